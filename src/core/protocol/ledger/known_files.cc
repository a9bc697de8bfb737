#include "core/protocol/ledger/known_files.h"

#include <algorithm>
#include <map>

#include "core/base/hash.h"

namespace paceline {
namespace {

enum Word : uint8_t { kPath, kStamp, kFirstHalf, kSecondHalf, kOpening, kWords };

constexpr uint64_t kShortAndTaken = 1;

// Little-endian. A hash that is too short has zeros for the rest.
uint64_t HalfOf(std::string_view hash, size_t half) {
  uint64_t word = 0;
  for (size_t i = 0; i < 8 && 8 * half + i < hash.size(); ++i) {
    word |= uint64_t{static_cast<uint8_t>(hash[8 * half + i])} << (8 * i);
  }
  return word;
}

std::vector<std::string_view> HashesOf(const pb::Source& file) {
  std::vector<std::string_view> hashes;
  for (size_t at = 0; at < file.hash().size(); at += kHashBytes) {
    hashes.push_back(std::string_view(file.hash()).substr(at, kHashBytes));
  }
  return hashes;
}

std::string HashIn(const google::protobuf::RepeatedField<uint64_t>& words, int entry) {
  std::string hash;
  for (const uint64_t half : {words[entry + kFirstHalf], words[entry + kSecondHalf]}) {
    for (size_t i = 0; i < 8; ++i) hash.push_back(static_cast<char>(half >> (8 * i)));
  }
  return hash;
}

}  // namespace

KnownFiles::KnownFiles(pb::FileRecord& record, std::span<const pb::Reading> readings)
    : words_(*record.mutable_known()) {
  if (readings.empty()) return;
  for (const pb::Reading& reading : readings) {
    const pb::Source& file = reading.part().source();
    by_path_.try_emplace(HashOf(file.path()));
    for (const std::string_view hash : HashesOf(file)) {
      by_hash_.try_emplace(HalfOf(hash, 0));
      by_path_.try_emplace(HalfOf(hash, 0));
    }
    has_opening_.try_emplace(file.opening(), false);
    if (reading.key_as_read() == 0) continue;
    by_path_.try_emplace(reading.key_as_read());
    by_hash_.try_emplace(BytesKeyOf(file));
    has_opening_.try_emplace(BytesKeyOf(file), false);
  }
  for (int entry = 0; entry + kWords <= words_.size(); entry += kWords) Enter(entry);
}

std::string KnownFiles::Identify(const pb::Source& file) {
  for (const std::string_view each : HashesOf(file)) {
    if (Has(each)) return std::string(each);
    const std::vector<int>& as_alias = by_path_.at(HalfOf(each, 0));
    if (as_alias.empty()) continue;
    std::string hash = HashAt(as_alias.front());
    by_hash_[HalfOf(hash, 0)].push_back(as_alias.front());  // No reading need have had this key.
    return hash;
  }
  return file.hash().substr(0, kHashBytes);
}

void KnownFiles::NoteAliases(const pb::Source& file, std::string_view hash) {
  for (const std::string_view alias : HashesOf(file)) {
    const uint64_t key = HalfOf(alias, 0);
    if (alias != hash && by_path_.at(key).empty()) Add(key, /*stamp=*/0, hash, /*opening=*/0);
  }
}

bool KnownFiles::HasBytes(const pb::Source& file) const { return Has(file.hash()); }

bool KnownFiles::HasPath(const pb::Source& file) const {
  return !by_path_.at(HashOf(file.path())).empty();
}

bool KnownFiles::HasOpening(const pb::Source& file) const {
  return file.opening() != 0 && has_opening_.at(file.opening());
}

bool KnownFiles::MayHaveMoved(const pb::Reading& reading) const {
  if (reading.key_as_read() == 0) return false;
  const uint64_t bytes = BytesKeyOf(reading.part().source());
  return has_opening_.at(bytes) || !by_hash_.at(bytes).empty() ||
         !by_path_.at(reading.key_as_read()).empty();
}

std::string KnownFiles::HashAsRead(const pb::Reading& reading) const {
  const std::vector<int>& entries = by_path_.at(reading.key_as_read());
  return entries.empty() ? "" : HashAt(entries.front());
}

bool KnownFiles::Note(const pb::Source& file) {
  const uint64_t path = HashOf(file.path());
  bool is_new = true;
  for (const int entry : by_path_.at(path)) {
    // What lay there before is no longer there.
    const bool is_same = HashAt(entry) == file.hash();
    words_[entry + kStamp] = is_same ? file.stamp() : 0;
    if (is_same && file.bytes_key() != 0) words_[entry + kOpening] = file.bytes_key();
    is_new = is_new && !is_same;
  }
  const uint64_t opening = file.bytes_key() != 0 ? file.bytes_key() : file.opening();
  if (is_new) Add(path, file.stamp(), file.hash(), opening);
  return is_new;
}

void KnownFiles::NoteTakenText(const pb::Source& file) {
  if (file.opening() != 0) return;
  for (const int entry : by_hash_.at(HalfOf(file.hash(), 0))) {
    if (HashAt(entry) == file.hash()) words_[entry + kOpening] = kShortAndTaken;
  }
}

void KnownFiles::Add(uint64_t path, uint64_t stamp, std::string_view hash, uint64_t opening) {
  for (const uint64_t word : {path, stamp, HalfOf(hash, 0), HalfOf(hash, 1), opening}) {
    words_.Add(word);
  }
  Enter(words_.size() - kWords);
}

void KnownFiles::Enter(int entry) {
  if (const auto found = by_path_.find(words_[entry + kPath]); found != by_path_.end())
    found->second.push_back(entry);
  if (const auto found = by_hash_.find(words_[entry + kFirstHalf]); found != by_hash_.end())
    found->second.push_back(entry);
  if (const auto found = has_opening_.find(words_[entry + kOpening]); found != has_opening_.end())
    found->second = true;
}

bool KnownFiles::Has(std::string_view hash) const {
  return std::ranges::any_of(by_hash_.at(HalfOf(hash, 0)),
                             [&](int entry) { return HashAt(entry) == hash; });
}

std::string KnownFiles::HashAt(int entry) const { return HashIn(words_, entry); }

int CountKnown(const pb::FileRecord& record) { return record.known_size() / kWords; }

absl::flat_hash_set<uint64_t> KnownAmong(const pb::FileRecord& record,
                                         const google::protobuf::RepeatedField<uint64_t>& stamps) {
  if (stamps.empty()) return {};
  const absl::flat_hash_set<uint64_t> asked(stamps.begin(), stamps.end());
  absl::flat_hash_set<uint64_t> known;
  for (int entry = 0; entry + kWords <= record.known_size(); entry += kWords) {
    const uint64_t stamp = record.known(entry + kStamp);
    if (stamp != 0 && asked.contains(stamp)) known.insert(stamp);
  }
  return known;
}

void FindKin(const pb::FileRecord& record, const google::protobuf::RepeatedField<uint64_t>& traces,
             pb::Findings& findings) {
  if (traces.empty()) return;
  const absl::flat_hash_set<uint64_t> asked(traces.begin(), traces.end());
  absl::flat_hash_set<uint64_t> aside;
  for (const pb::NamedFile& file : record.named()) {
    if (file.kind() == pb::NamedFile::SET_ASIDE) aside.insert(KeyOf(file.part().source()));
  }
  std::map<uint64_t, std::string> hashes;
  for (int entry = 0; entry + kWords <= record.known_size(); entry += kWords) {
    const uint64_t trace = record.known(entry + kOpening);
    if (asked.contains(trace) && !aside.contains(record.known(entry + kFirstHalf)))
      hashes[trace] += HashIn(record.known(), entry);
  }
  for (auto& [trace, found] : hashes) {
    pb::Findings::Kin& kin = *findings.add_kin();
    kin.set_trace(trace);
    kin.set_hashes(std::move(found));
  }
}

void ForgetStamps(pb::PassRecord& pass, std::string_view hash) {
  if (hash.empty() || !pass.has_files()) return;
  const uint64_t key = HalfOf(hash, 0);
  auto& words = *pass.mutable_files()->mutable_known();
  for (int entry = 0; entry + kWords <= words.size(); entry += kWords) {
    if (words[entry + kFirstHalf] == key) words[entry + kStamp] = 0;
  }
}

uint64_t KeyOf(const pb::Source& file) {
  return file.hash().empty() ? HashOf(file.path()) : HalfOf(file.hash(), 0);
}

uint64_t BytesKeyOf(const pb::Source& file) {
  return file.bytes_key() != 0 ? file.bytes_key() : KeyOf(file);
}

absl::flat_hash_set<uint64_t> KeysOfKnown(const pb::FileRecord& record) {
  absl::flat_hash_set<uint64_t> keys;
  for (int entry = 0; entry + kWords <= record.known_size(); entry += kWords) {
    keys.insert(record.known(entry + kFirstHalf));
  }
  return keys;
}

absl::flat_hash_set<std::pair<uint64_t, uint64_t>> PlacesOfKnown(const pb::FileRecord& record) {
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> places;
  for (int entry = 0; entry + kWords <= record.known_size(); entry += kWords) {
    places.emplace(record.known(entry + kPath), record.known(entry + kFirstHalf));
  }
  return places;
}

}  // namespace paceline
