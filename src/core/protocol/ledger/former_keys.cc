#include "core/protocol/ledger/former_keys.h"

#include <algorithm>
#include <charconv>

#include "core/base/hash.h"
#include "core/protocol/ledger/file_history.h"

namespace paceline {
namespace {

constexpr uint64_t kLeastHash = 2;  // The smaller numbers stand for none.
constexpr const char* kMayRepeat =
    "was half trained before the upgrade, and may repeat the rows of another file";

// Whether a worker once saved a hash of all these bytes.
bool HasWhole(const pb::PassRecord& pass, const pb::FormerKeys& keys) {
  for (int at = 0; keys.sample() != 0 && at + 1 < pass.wholes_size(); at += 2) {
    if (pass.wholes(at) == keys.sample() && pass.wholes(at + 1) == keys.whole()) return true;
  }
  return false;
}

// Equal files of one name were numbered, as NAME#MARK#1 and NAME#MARK#2.
std::string_view StemOf(std::string_view name) { return name.substr(0, name.rfind('#')); }

bool HasName(const pb::Part& part, const pb::FormerKeys& keys) {
  return std::ranges::any_of(
      keys.names(), [&](const std::string& name) { return StemOf(name) == StemOf(part.name()); });
}

// Its mark if the two ends are all of it, or else 0.
uint64_t MarkOfAll(const pb::FormerKeys& keys) {
  return keys.sample() == 0 && !keys.names().empty() ? MarkIn(keys.names(0)) : 0;
}

// Equal Parquet may be in another partition, and a twin's bytes are those of its original.
bool IsSmallTextOf(const pb::Origin& origin, const pb::FormerKeys& keys) {
  return origin.mark() != 0 && origin.mark() == MarkOfAll(keys) && !origin.twin();
}

bool HasPath(const pb::Part& part, const pb::FormerKeys& keys) {
  return part.origin().path() == HashOf(keys.path());
}

// A good copy has another name if the damage was among the bytes that named the file.
bool IsGoodCopy(const pb::Part& part, const pb::FormerKeys& keys) {
  return (part.set_aside().damaged() != 0 || part.was_damaged()) && HasPath(part, keys) &&
         part.origin().layout() == keys.layout();
}

bool IsFileOf(const pb::PassRecord& pass, const pb::Part& part, const pb::FormerKeys& keys) {
  if (part.items() != keys.items()) return false;
  if (IsGoodCopy(part, keys)) return true;
  const bool has_contents = keys.contents() != 0 && part.origin().contents() == keys.contents();
  const bool has_bytes = IsSmallTextOf(part.origin(), keys) ||
                         (part.origin().sample() == keys.sample() && HasWhole(pass, keys));
  if (!has_contents && !has_bytes && !HasName(part, keys)) return false;
  return part.origin().whole() != 0 ? part.origin().whole() == keys.whole()
                                    : !DiffersInTheMiddle(pass, keys);
}

// 0 if it is not known.
uint64_t OpeningOf(const pb::PassRecord& pass, uint64_t mark) {
  for (int length = 0; length < CountLengths(pass); ++length) {
    const uint64_t opening = OpeningAt(pass, length);
    if (pass.places(length * kPlaceWords + kMark) == mark && opening != 0) return opening;
  }
  return 0;
}

// Its workers compared it with earlier files, and left out the rows that it shares with those.
bool MayRepeatAnother(const pb::PassRecord& pass, const pb::Origin& origin) {
  if (origin.partial() || origin.twin() || origin.has_at_place()) return true;
  return std::ranges::any_of(origin.kin(), [&](const pb::Extent& kin) {
    const uint64_t opening = OpeningOf(pass, kin.mark());
    return opening == 0 || origin.opening() == 0 || opening == origin.opening();
  });
}

}  // namespace

bool HasFormerKeys(const pb::PassRecord& pass) {
  if (pass.has_files()) return pass.files().has_former_keys();
  return !pass.parts().empty() || !pass.earlier_parts().empty() || !pass.places().empty();
}

pb::FileRecord& FileRecordOf(pb::PassRecord& pass) {
  if (pass.has_files()) return *pass.mutable_files();
  const bool has_former_keys = HasFormerKeys(pass);
  pb::FileRecord& record = *pass.mutable_files();
  record.set_has_former_keys(has_former_keys);
  record.set_is_upgrading(has_former_keys);
  record.set_kind(FormerKindOf(pass));
  // They say nothing about which files were trained, and their room is needed.
  pass.clear_sightings();
  pass.clear_families();
  return record;
}

std::string FormerKindOf(const pb::PassRecord& pass) {
  if (pass.table_files() > 0 && pass.table_files() >= pass.text_files()) return "parquet";
  return pass.places().empty() ? "" : "text";
}

bool MayBeGrowth(const pb::Origin& origin) {
  return origin.has_at_place() && !origin.packed() && !origin.twin();
}

pb::Part* BindFormerPart(pb::PassRecord& pass, const pb::Reading& reading) {
  const pb::FormerKeys& keys = reading.former();
  pb::Part* found = nullptr;
  for (pb::Part& part : *pass.mutable_parts()) {
    // Files that look alike have a part each. Before any is trained, its path tells which.
    const bool may_rebind = pass.files().is_upgrading() && part.source().is_former() &&
                            HasPath(part, keys) &&
                            part.source().path() != reading.part().source().path();
    if ((part.has_source() && !may_rebind) || !IsFileOf(pass, part, keys)) continue;
    if (found == nullptr || HasPath(part, keys)) found = &part;
  }
  if (found == nullptr) return nullptr;
  pb::Source& source = *found->mutable_source() = reading.part().source();
  source.set_is_former(true);
  if (!keys.grown_details().empty() && MayBeGrowth(found->origin())) {
    source.set_details(keys.grown_details());
  } else if (MayRepeatAnother(pass, found->origin())) {
    source.set_refusal(kMayRepeat);
  }
  return found;
}

FormerMatch MatchFormerKeys(const pb::PassRecord& pass, const pb::FormerKeys& keys) {
  if (!DiffersInTheMiddle(pass, keys)) {
    for (const std::string& name : keys.names()) {
      if (HasWord(pass.earlier_parts(), 2, HashOf(name))) return FormerMatch::kName;
    }
    if (HasWhole(pass, keys) || HasWord(pass.places(), kPlaceWords, MarkOfAll(keys), kMark) ||
        (keys.contents() != 0 && HasWord(pass.contents(), 1, keys.contents())))
      return FormerMatch::kContents;
  }
  const uint64_t path = HashOf(keys.path());
  // Release 0.2.0 had an empty part for each path.
  if (HasWord(pass.places(), kPlaceWords, path) || HasWord(pass.earlier_parts(), 2, path) ||
      HasWord(pass.heads(), kHeadWords, path) || HasWord(pass.moved_heads(), kHeadWords, path) ||
      std::ranges::any_of(pass.parts(),
                          [&](const pb::Part& part) { return HasPath(part, keys); })) {
    return FormerMatch::kPath;
  }
  return FormerMatch::kNone;
}

bool HasFormerFile(const pb::PassRecord& pass, const pb::FormerKeys& keys) {
  const FormerMatch match = MatchFormerKeys(pass, keys);
  return match == FormerMatch::kName || match == FormerMatch::kContents ||
         std::ranges::any_of(pass.parts(),
                             [&](const pb::Part& part) { return IsFileOf(pass, part, keys); });
}

bool HasWord(const google::protobuf::RepeatedField<uint64_t>& words, int entry_words, uint64_t word,
             int place) {
  for (int at = place; at < words.size(); at += entry_words) {
    if (words[at] == word) return true;
  }
  return false;
}

bool DiffersInTheMiddle(const pb::PassRecord& pass, const pb::FormerKeys& keys) {
  bool differs = false;
  for (int at = 0; keys.sample() != 0 && at + 1 < pass.wholes_size(); at += 2) {
    if (pass.wholes(at) != keys.sample()) continue;
    if (pass.wholes(at + 1) < kLeastHash || pass.wholes(at + 1) == keys.whole()) return false;
    differs = true;
  }
  return differs;
}

uint64_t MarkIn(std::string_view name) {
  const std::string_view stem = StemOf(name);
  const size_t sign = stem.rfind('#');
  if (sign == std::string_view::npos) return 0;
  const std::string_view digits = stem.substr(sign + 1, 16);
  uint64_t mark = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), mark, 16);
  return mark == 0 ? 0 : mark | kLeastHash;
}

int CountLengths(const pb::PassRecord& pass) { return pass.places_size() / kPlaceWords; }

uint64_t OpeningAt(const pb::PassRecord& pass, int length) {
  const int at = length - (CountLengths(pass) - pass.openings_size());
  return at < 0 ? 0 : pass.openings(at);
}

}  // namespace paceline
