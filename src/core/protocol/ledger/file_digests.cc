#include "core/protocol/ledger/file_digests.h"

#include <algorithm>

#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

// In place of a whole hash.
constexpr uint64_t kAwaited = 0;
constexpr uint64_t kNever = 1;

using Heads = google::protobuf::RepeatedField<uint64_t>;
enum HeadWord : uint8_t { kPath, kLayout, kRows, kHead, kHeadWords };
constexpr int kHeadsKept = 4096;
// Beyond four for each file. One that is forgotten only costs a read.
constexpr int kSpareSightings = 1 << 16;

uint64_t SightingOf(const pb::Origin& origin) {
  return origin.path() ^ origin.contents() ^ origin.changed();
}

bool HasHead(const pb::PassRecord& pass, const pb::Origin& origin) {
  for (int at = pass.heads_size() - kHeadWords; at >= 0; at -= kHeadWords) {
    if (pass.heads(at + kPath) != origin.path()) continue;
    return pass.heads(at + kLayout) == origin.layout() && pass.heads(at + kHead) == origin.head();
  }
  return false;
}

void AddHead(Heads& heads, const pb::Part& part) {
  const pb::Origin& origin = part.origin();
  for (const uint64_t word : {origin.path(), origin.layout(), part.items(), origin.head()}) {
    heads.Add(word);
  }
  heads.erase(heads.begin(), heads.end() - std::min(heads.size(), kHeadsKept * kHeadWords));
}

void NameHeads(const Heads& heads, std::span<pb::Part> added, bool by_layout) {
  absl::flat_hash_map<uint64_t, int> latest;  // By path and by layout.
  for (int at = 0; at + kHeadWords <= heads.size(); at += kHeadWords) {
    latest[heads[at + kPath]] = at;
    if (by_layout) latest[heads[at + kLayout]] = at;
  }
  for (pb::Part& part : added) {
    if (!part.has_origin() || part.origin().mark() != 0) continue;
    for (const uint64_t key : {part.origin().path(), part.origin().layout()}) {
      const auto found = latest.find(key);
      if (key == 0 || found == latest.end()) continue;
      pb::Extent& kin = *part.mutable_origin()->add_kin();
      kin.set_items(heads[found->second + kRows]);
      kin.set_mark(heads[found->second + kHead]);
    }
  }
}

}  // namespace

FileDigests::FileDigests(pb::PassRecord& pass, uint32_t rules)
    : pass_(pass), rules_(rules), sightings_(pass.sightings().begin(), pass.sightings().end()) {
  for (int at = 1; at < pass.wholes_size(); at += 2) wholes_[pass.wholes(at - 1)].push_back(at);
  for (const pb::Part& part : pass.parts()) unfinished_.insert(part.origin().sample());
}

bool FileDigests::CanTell(const pb::Origin& origin) const {
  const auto found = wholes_.find(origin.sample());
  return found != wholes_.end() && !unfinished_.contains(origin.sample()) &&
         std::ranges::all_of(found->second, [&](int at) { return pass_.wholes(at) > kNever; });
}

bool FileDigests::HasWhole(const pb::Origin& origin) const {
  const auto found = wholes_.find(origin.sample());
  return found != wholes_.end() && std::ranges::any_of(found->second, [&](int at) {
           return pass_.wholes(at) == origin.whole();
         });
}

bool FileDigests::HasSeen(const pb::Origin& origin) const {
  return rules_ < kRulesWithSightings || sightings_.contains(SightingOf(origin));
}

void FileDigests::Take(const pb::Listing& listing, std::span<pb::Part> added) {
  TakeWholes(listing, added);
  TakeHeads(listing, added);
  if (rules_ >= kRulesWithReturns) FollowHeads(listing, added);
  NameHeads(pass_.heads(), added, /*by_layout=*/true);
  NameHeads(pass_.moved_heads(), added, /*by_layout=*/false);
  TakeSightings(listing);
}

void FileDigests::TakeSightings(const pb::Listing& listing) {
  for (const pb::Part& part : listing.parts()) {
    if (part.origin().sample() == 0 || HasSeen(part.origin())) continue;
    sightings_.insert(SightingOf(part.origin()));
    pass_.add_sightings(SightingOf(part.origin()));
  }
  if (rules_ < kRulesWithTwins) return;
  auto& sightings = *pass_.mutable_sightings();
  const int kept = std::min(sightings.size(), kSpareSightings + 2 * pass_.wholes_size());
  sightings.erase(sightings.begin(), sightings.end() - kept);
}

void FileDigests::TakeWholes(const pb::Listing& listing, std::span<const pb::Part> added) {
  absl::flat_hash_map<uint64_t, size_t> listed;
  for (const pb::Part& part : listing.parts()) ++listed[part.origin().sample()];
  for (const pb::Part& part : added) {
    if (part.origin().sample() != 0) AddWhole(part.origin().sample(), part.origin().whole());
  }
  // A file that was taken in with no such record must not pass for a lookalike of a later one.
  for (const pb::Part& part : added) {
    const uint64_t sample = part.origin().sample();
    while (sample != 0 && wholes_[sample].size() < listed[sample]) AddWhole(sample, kNever);
  }
  for (const pb::Part& part : listing.parts()) {
    const pb::Origin& origin = part.origin();
    const auto found = wholes_.find(origin.sample());
    if (origin.whole() == 0 || found == wholes_.end() || HasWhole(origin)) continue;
    const auto awaited =
        std::ranges::find(found->second, kAwaited, [&](int at) { return pass_.wholes(at); });
    if (awaited != found->second.end()) pass_.set_wholes(*awaited, origin.whole());
  }
}

void FileDigests::TakeHeads(const pb::Listing& listing, std::span<const pb::Part> added) {
  // After a rollback, a worker reports the head of a file that is new again.
  absl::flat_hash_set<uint64_t> untrained;
  for (const pb::Part& part : added) untrained.insert(part.origin().path());
  for (const pb::Part& part : listing.parts()) {
    const pb::Origin& origin = part.origin();
    if (origin.head() == 0 || untrained.contains(origin.path())) continue;
    if (rules_ < kRulesWithSightings || !HasHead(pass_, origin))
      AddHead(*pass_.mutable_heads(), part);
  }
}

// A table that has moved keeps its head, in case it is written again where it now lies.
void FileDigests::FollowHeads(const pb::Listing& listing, std::span<const pb::Part> added) {
  absl::flat_hash_map<uint64_t, uint64_t> layouts, moved_layouts;  // The latest at each path.
  absl::flat_hash_map<uint64_t, uint64_t> heads;                   // By layout.
  for (int at = 0; at + kHeadWords <= pass_.heads_size(); at += kHeadWords) {
    layouts[pass_.heads(at + kPath)] = pass_.heads(at + kLayout);
    heads[pass_.heads(at + kLayout)] = pass_.heads(at + kHead);
  }
  for (int at = 0; at + kHeadWords <= pass_.moved_heads_size(); at += kHeadWords) {
    moved_layouts[pass_.moved_heads(at + kPath)] = pass_.moved_heads(at + kLayout);
  }
  for (const pb::Part& part : added) layouts[part.origin().path()] = part.origin().layout();
  for (const pb::Part& part : listing.parts()) {
    const pb::Origin& origin = part.origin();
    const auto head = heads.find(origin.layout());
    if (head == heads.end() || layouts[origin.path()] == origin.layout()) continue;
    if (moved_layouts[origin.path()] == origin.layout()) continue;
    pb::Part moved = part;
    moved.mutable_origin()->set_head(head->second);
    AddHead(*pass_.mutable_moved_heads(), moved);
  }
}

void FileDigests::AddWhole(uint64_t sample, uint64_t whole) {
  pass_.add_wholes(sample);
  wholes_[sample].push_back(pass_.wholes_size());
  pass_.add_wholes(whole);
}

void NoteDigests(pb::PassRecord& pass, const pb::Part& part) {
  const pb::Origin& origin = part.origin();
  if (origin.head() != 0 && !HasHead(pass, origin)) AddHead(*pass.mutable_heads(), part);
  int awaited = 0;
  for (int at = 1; at < pass.wholes_size(); at += 2) {
    if (pass.wholes(at - 1) != origin.sample()) continue;
    if (pass.wholes(at) == origin.whole()) return;
    if (pass.wholes(at) == kAwaited && awaited == 0) awaited = at;
  }
  if (awaited != 0) pass.set_wholes(awaited, origin.whole());
}

void DistrustWholes(pb::PassRecord& pass, uint64_t sample) {
  for (int at = 1; at < pass.wholes_size(); at += 2) {
    if (pass.wholes(at - 1) == sample) pass.set_wholes(at, kNever);
  }
}

void ForgetDigests(pb::PassRecord& pass, size_t bytes) {
  auto& wholes = *pass.mutable_wholes();
  const int words = 2 * static_cast<int>(bytes / (2 * sizeof(uint64_t)) + 1);
  if (words > wholes.size()) {
    pass.clear_heads();
    pass.clear_moved_heads();
    pass.clear_sightings();
    pass.clear_openings();
  }
  const int forgotten = std::min(words, wholes.size());
  absl::flat_hash_set<uint64_t> samples;
  for (int at = 0; at < forgotten; at += 2) samples.insert(wholes[at]);
  wholes.erase(wholes.begin(), wholes.begin() + forgotten);
  for (int at = 1; at < wholes.size(); at += 2) {
    if (samples.contains(wholes[at - 1])) wholes[at] = kNever;
  }
}

}  // namespace paceline
