#include "core/model/row_history.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace paceline {
namespace {

constexpr Chapter kLastChapter = std::numeric_limits<Chapter>::max();
// A day of checkpoints, ten minutes apart, may lie between an export and its increment.
constexpr size_t kMostOrigins = 160;
constexpr size_t kMostMarks = 224;
// A follower that catches up may get this part of the rows needlessly.
constexpr size_t kRowsPerChangeBetweenMarks = 32;
// A removal takes 17 bytes, so they add a sixteenth to the table at most.
constexpr size_t kTableBytesPerRemoval = 16 * 17;
constexpr size_t kLeastRemovals = 4096;

}  // namespace

void RowHistory::Add(uint64_t version, uint64_t origin, std::span<const uint64_t> followed) {
  if (marks_.empty()) {
    removed_ = std::make_unique<RowMap>(0, rows_.salt());
  } else {
    const Mark& last = marks_.back();
    const bool serves =
        (rows_.changes() - last.changes) * kRowsPerChangeBetweenMarks < rows_.size();
    if (version < last.version || (origin == 0 && serves)) return;
    if (last.chapter == kLastChapter) Renumber();
  }
  const auto chapter = static_cast<Chapter>(marks_.empty() ? 1 : marks_.back().chapter + 1);
  marks_.push_back({version, origin, chapter, rows_.changes()});
  rows_.OpenChapter(chapter);
  removed_->OpenChapter(chapter);
  DropUnneededMarks(followed);
}

void RowHistory::DropUnneededMarks(std::span<const uint64_t> followed) {
  std::vector<Mark> kept;
  size_t origins = 0;
  uint64_t next_version = UINT64_MAX;
  for (const Mark& mark : std::views::reverse(marks_)) {
    const auto first_served = std::ranges::lower_bound(followed, mark.version);
    const bool is_followed = first_served != followed.end() && *first_served < next_version;
    const bool is_recent = mark.origin != 0 && ++origins <= kMostOrigins;
    if (kept.empty() || (kept.size() < kMostMarks && (is_followed || is_recent)))
      kept.push_back(mark);
    next_version = mark.version;
  }
  marks_.assign(kept.rbegin(), kept.rend());
}

// A chapter whose mark is gone joins the one before.
void RowHistory::Renumber() {
  ChapterMap map = {};
  Chapter next = 0;
  for (Mark& mark : marks_) {
    std::fill(map.begin() + mark.chapter, map.end(), ++next);
    mark.chapter = next;
  }
  rows_.MapChapters(map);
  removed_->MapChapters(map);
}

void RowHistory::NoteRemoval(uint64_t key) {
  if (marks_.empty()) return;
  Slot slot = kNoSlot;
  removed_->AddMissing({&key, 1}, &slot);
  removed_->Unshare({&slot, 1}, RunInTurn);
  const size_t most = std::max(rows_.bytes() / kTableBytesPerRemoval, kLeastRemovals);
  if (removed_->size() > most) DropOldRemovals(most - most / 4);
}

void RowHistory::DropOldRemovals(size_t most) {
  std::array<size_t, size_t{kLastChapter} + 1> since = {};
  for (Slot slot = 0; slot < removed_->size(); ++slot) ++since[removed_->ChapterAt(slot)];
  for (size_t chapter = kLastChapter; chapter > 0; --chapter) since[chapter - 1] += since[chapter];
  std::erase_if(marks_, [&](const Mark& mark) { return since[mark.chapter] > most; });
  if (marks_.empty()) return Forget();
  for (Slot slot = removed_->size(); slot-- > 0;) {
    if (removed_->ChapterAt(slot) < marks_.front().chapter) removed_->Erase(slot);
  }
}

void RowHistory::Forget() {
  marks_.clear();
  removed_ = nullptr;
  rows_.DropChapters();
}

const RowHistory::Mark* RowHistory::MarkFor(uint64_t version) const {
  const auto after = std::ranges::upper_bound(marks_, version, {}, &Mark::version);
  return after == marks_.begin() ? nullptr : &*std::prev(after);
}

}  // namespace paceline
