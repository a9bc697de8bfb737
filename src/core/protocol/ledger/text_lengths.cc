#include "core/protocol/ledger/text_lengths.h"

#include <algorithm>
#include <optional>
#include <set>

#include "core/protocol/ledger/file_history.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

// Of one path. A log's copy is listed within seconds, and a log gains one length a second at most.
constexpr size_t kLengthsKept = 32;
// Of logs that begin alike, as those with a banner do: for one new file, and for all of a listing.
constexpr size_t kForerunnersOfAFile = 1024;
constexpr size_t kForerunnersOfAListing = size_t{1} << 17;

// Of a length that release 0.3.0 kept, until its file is listed.
constexpr uint64_t kUnknownFamily = 1;

// Stands for a path that a file has left. Leaving it again must not bring it back.
constexpr uint64_t Left(uint64_t path) { return (path & ~uint64_t{0xffffff}) | 0x555555; }

// As a.csv.gz is: no rotation has numbered it, so it may be unpacked again.
bool IsOnlyPacked(const pb::Part& part) {
  const std::string name = FileNameOf(part.name());
  return part.origin().packed() &&
         name.find_last_of("0123456789", name.rfind('.')) + 1 != name.rfind('.');
}

bool MayBeRotationOf(const pb::Part& part, uint64_t path, uint64_t opening) {
  return opening != 0 && opening == part.origin().opening() &&
         !(path == part.origin().family() && IsOnlyPacked(part));
}

}  // namespace

bool IsFirstArchive(const pb::Part& part) {
  std::string name = FileNameOf(part.name());
  if (part.origin().packed()) name = name.substr(0, name.rfind('.'));
  return name.ends_with(".0") || name.ends_with(".1");
}

TextLengths::TextLengths(const pb::PassRecord& pass, const pb::Listing& listing, uint32_t rules)
    : looks_far_back_(rules >= kRulesWithTwins) {
  const int count = pass.places_size() / kPlaceWords;
  const int first_opening = count - pass.openings_size();
  for (int at = 0; at < count; ++at) {
    const auto word = [&](PlaceWord which) { return pass.places(at * kPlaceWords + which); };
    const uint64_t family = at < pass.families_size() ? pass.families(at) : kUnknownFamily;
    const uint64_t opening = at < first_opening ? 0 : pass.openings(at - first_opening);
    lengths_.push_back({word(kPath), word(kInode), word(kItems), word(kMark), family, opening});
    Enter(at);
  }
  for (const pb::Part& part : listing.parts()) {
    listed_marks_[part.origin().path()] = part.origin().mark();
    listed_paths_[part.origin().inode()] = part.origin().path();
  }
}

uint64_t TextLengths::OpeningOf(uint64_t mark) const {
  const std::vector<size_t> alike = Latest(marks_, &Length::mark, mark);
  return alike.empty() ? 0 : lengths_[alike.back()].opening;
}

bool TextLengths::MayBeginWith(const pb::Part& part) const {
  const auto has_longer = [&](const Index& index, uint64_t Length::*field, uint64_t value) {
    const auto found = index.find(value);
    return found != index.end() && std::ranges::any_of(found->second, [&](size_t at) {
             return lengths_[at].*field == value && lengths_[at].items >= part.items();
           });
  };
  return has_longer(openings_, &Length::opening, part.origin().opening()) ||
         has_longer(families_, &Length::family, kUnknownFamily);
}

bool TextLengths::HasShorter(const pb::Part& part) const {
  const uint64_t opening = part.origin().opening();
  const auto found = openings_.find(opening);
  return opening != 0 && found != openings_.end() &&
         std::ranges::any_of(found->second, [&](size_t at) {
           return lengths_[at].opening == opening && lengths_[at].items < part.items();
         });
}

bool TextLengths::BeginsAsAnother(const pb::Origin& origin) const {
  return std::ranges::any_of(WithOpening(origin.opening()),
                             [&](size_t at) { return lengths_[at].mark != origin.mark(); });
}

bool TextLengths::HaveAllLeft(uint64_t mark) const {
  const std::vector<size_t> alike = Latest(marks_, &Length::mark, mark);
  return !alike.empty() &&
         std::ranges::all_of(alike, [&](size_t at) { return HasLeft(lengths_[at]); });
}

bool TextLengths::Displaces(const pb::Origin& origin) const {
  const std::vector<size_t> at_path = AtPath(origin.path());
  if (at_path.empty()) return false;
  const uint64_t opening = lengths_[at_path.back()].opening;
  return opening != 0 && opening != origin.opening() &&
         std::ranges::all_of(WithOpening(opening),
                             [&](size_t at) { return lengths_[at].path == origin.path(); });
}

void TextLengths::NoteKnown(const pb::Part& part) {
  const pb::Origin& origin = part.origin();
  // Files with the same mark each have a length of their own.
  std::optional<size_t> own;
  if (const auto alike = marks_.find(origin.mark()); alike != marks_.end()) {
    for (const size_t at : alike->second) {
      const Length& length = lengths_[at];
      if (length.mark != origin.mark()) continue;
      if (length.path == origin.path() || HasLeft(length)) own = at;
      if (length.path == origin.path()) break;
    }
  }
  if (!own) {
    if (AtPath(origin.path()).empty()) Append(part);
    return;
  }
  Length& length = lengths_[*own];
  if (length.path != origin.path()) FreePath(*own);
  length = {origin.path(), origin.inode(),  length.items,
            length.mark,   origin.family(), origin.opening()};
  Enter(*own);
}

void TextLengths::Add(pb::Part& part, size_t count, bool may_be_equal) {
  pb::Origin& origin = *part.mutable_origin();
  const auto fill = [&](size_t at, pb::Extent& extent) {
    extent.set_items(lengths_[at].items);
    extent.set_mark(lengths_[at].mark);
  };
  const std::vector<size_t> at_path = AtPath(origin.path());
  const std::vector<size_t> at_inode = AtInode(origin.inode());
  if (!at_path.empty() && MayBeEditOf(part, lengths_[at_path.back()]))
    fill(at_path.back(), *origin.mutable_at_place());
  if (!at_inode.empty()) fill(at_inode.back(), *origin.mutable_at_inode());
  std::set<size_t> kin;
  for (const uint64_t path : {origin.path(), origin.family(), Left(origin.family())}) {
    for (const size_t at : AtPath(path)) kin.insert(at);
  }
  for (const size_t at : at_inode) {
    if (lengths_[at].path == lengths_[at_inode.back()].path) kin.insert(at);
  }
  // Numbered files, such as part-1 and part-2, are no copies of each other.
  if (origin.packed() || origin.family() == origin.path()) {
    for (const size_t at : InFamily(origin.family())) kin.insert(at);
  }
  if (origin.packed()) {
    for (const size_t at : InFamily(kUnknownFamily)) kin.insert(at);
  }
  // Whatever its name, it may be what became of a file that has gone.
  const size_t most = std::clamp(kForerunnersOfAListing / count, kLengthsKept, kForerunnersOfAFile);
  for (const size_t at : Forerunners(part, most, may_be_equal)) kin.insert(at);
  for (const size_t at : kin) fill(at, *origin.add_kin());

  if (at_path.size() == kLengthsKept) MakeRoom(at_path);
  if (!at_inode.empty() && !listed_marks_.contains(lengths_[at_inode.back()].path)) {
    FreePath(at_inode.back());
  }
  // Likewise if it was copied or compressed, so its archive may be deleted before the next log
  // comes.
  for (const size_t at : kin) {
    const Length& length = lengths_[at];
    if (!looks_far_back_ || !MayBeRotationOf(part, length.path, length.opening)) continue;
    if (length.path != Left(length.path) && !listed_marks_.contains(length.path)) FreePath(at);
  }
  Append(part);
}

uint64_t TextLengths::Replaced(const pb::Origin& origin) const {
  const std::vector<size_t> at_path = AtPath(origin.path());
  if (at_path.empty()) return 0;
  const Length& former = lengths_[at_path.back()];
  const auto moved = listed_paths_.find(former.inode);
  if (moved != listed_paths_.end() && moved->second != origin.path()) return 0;
  // A later file may have left those bytes to it.
  for (const std::vector<size_t>& later : {AtInode(former.inode), InFamily(former.path)}) {
    if (!later.empty() && later.back() > at_path.back()) return 0;
  }
  return former.mark;
}

void TextLengths::ForgetLatestAt(uint64_t path) { lengths_[AtPath(path).back()].mark = 0; }

void TextLengths::Mend(const pb::Origin& damaged, uint64_t mark) {
  for (const size_t at : AtPath(damaged.path())) {
    if (lengths_[at].mark == damaged.mark()) lengths_[at].mark = mark;
  }
}

void TextLengths::Save(pb::PassRecord& pass) const {
  pass.clear_places();
  pass.clear_families();
  pass.clear_openings();
  for (const Length& length : lengths_) {
    if (length.mark == 0) continue;
    for (const uint64_t word : {length.path, length.inode, length.items, length.mark}) {
      pass.add_places(word);
    }
    pass.add_families(length.family);
    if (length.opening != 0 || !pass.openings().empty()) pass.add_openings(length.opening);
  }
}

void TextLengths::Append(const pb::Part& part) {
  const pb::Origin& origin = part.origin();
  lengths_.push_back({origin.path(), origin.inode(), part.items(), origin.mark(), origin.family(),
                      origin.opening()});
  Enter(lengths_.size() - 1);
}

void TextLengths::Enter(size_t at) {
  const auto enter = [at](std::vector<size_t>& places) {
    const auto place = std::ranges::lower_bound(places, at);
    if (place == places.end() || *place != at) places.insert(place, at);
  };
  enter(paths_[lengths_[at].path]);
  enter(inodes_[lengths_[at].inode]);
  enter(families_[lengths_[at].family]);
  enter(marks_[lengths_[at].mark]);
  enter(openings_[lengths_[at].opening]);
}

bool TextLengths::HasLeft(const Length& length) const {
  const auto there = listed_marks_.find(length.path);
  return there == listed_marks_.end() || there->second != length.mark;
}

bool TextLengths::MayBeEditOf(const pb::Part& part, const Length& former) const {
  const pb::Origin& origin = part.origin();
  if (origin.opening() != 0 && origin.opening() == former.opening) return true;
  // Each rotation brings a log to this name, whether or not the pass has seen it live.
  if (looks_far_back_ && IsFirstArchive(part)) return false;
  // One that begins as another file did has come from there.
  return std::ranges::all_of(WithOpening(origin.opening()),
                             [&](size_t at) { return lengths_[at].path == origin.path(); });
}

std::vector<size_t> TextLengths::Forerunners(const pb::Part& part, size_t most,
                                             bool may_be_equal) const {
  const pb::Origin& origin = part.origin();
  const auto found = openings_.find(origin.opening());
  std::vector<size_t> gone;
  if (origin.opening() == 0 || found == openings_.end()) return gone;
  const std::vector<size_t> latest = WithOpening(origin.opening());
  const std::vector<size_t>& alike = looks_far_back_ ? found->second : latest;
  for (size_t left = alike.size(); left > 0 && gone.size() < most; --left) {
    const Length& length = lengths_[alike[left - 1]];
    if (length.mark == 0 || length.opening != origin.opening() || !HasLeft(length)) continue;
    if (origin.packed() || length.items < part.items() ||
        (may_be_equal && length.mark == origin.mark()))
      gone.push_back(alike[left - 1]);
  }
  return gone;
}

std::vector<size_t> TextLengths::Latest(const Index& index, uint64_t Length::*field,
                                        uint64_t value) const {
  std::vector<size_t> latest;
  const auto found = index.find(value);
  if (value == 0 || found == index.end()) return latest;
  for (size_t left = found->second.size(); left > 0; --left) {
    const size_t at = found->second[left - 1];
    if (lengths_[at].mark != 0 && lengths_[at].*field == value) latest.push_back(at);
    if (latest.size() == kLengthsKept) break;
  }
  std::ranges::reverse(latest);
  return latest;
}

// The last length of an earlier log is kept, since its compressed form may come days later.
void TextLengths::MakeRoom(const std::vector<size_t>& at_path) {
  Length& oldest = lengths_[at_path[0]];
  if (looks_far_back_ && oldest.opening != 0 && oldest.opening != lengths_[at_path[1]].opening) {
    oldest.path = Left(oldest.path);
    Enter(at_path[0]);
  } else {
    oldest.mark = 0;
  }
}

// A file that has moved leaves its path free for another, whatever lay there before it.
void TextLengths::FreePath(size_t at) {
  const uint64_t path = lengths_[at].path;
  for (const size_t earlier : AtPath(path)) {
    if (earlier > at) break;
    lengths_[earlier].path = Left(path);
    Enter(earlier);
  }
}

}  // namespace paceline
