#include "core/model/frozen_rows.h"

#include <algorithm>
#include <mutex>

#include "core/model/key_numbering.h"
#include "core/model/slice_format.h"
#include "core/model/vectorize.h"
#include "core/model/work_sharing.h"

namespace paceline {
namespace {

constexpr size_t kCopiesPerTask = 1024;

size_t RowBytes(const RowPages& rows) { return sizeof(uint64_t) + rows.width() * sizeof(float); }

FrozenRows::Entry EntryAt(const RowPages& rows, Slot slot) {
  return {rows.Key(slot), rows.Row(slot), rows.has_chapters() ? rows.ChapterAt(slot) : Chapter{0}};
}

}  // namespace

FrozenRows::FrozenRows(RowPages live)
    : live_(std::move(live)),
      batch_rows_(std::max<size_t>((kPartBytes - kRowPageBytes) / RowBytes(live_), 1)),
      copies_(live_.width()),
      copied_(live_.size()),
      copies_by_batch_((live_.size() + batch_rows_ - 1) / batch_rows_) {
  if (live_.has_chapters()) copies_.MapChapters({});
}

void FrozenRows::Preserve(std::span<const Slot> slots, const Parallel& parallel) {
  const std::scoped_lock lock(mutex_);
  std::vector<Copy> copies;
  for (const Slot marked : slots) {
    const Slot slot = marked & ~kFresh;
    if (slot >= live_.size() || copied_[slot]) continue;
    copied_[slot] = true;
    copies.push_back({slot, copies_.Append()});
    copies_by_batch_[slot / batch_rows_].push_back(copies.back());
  }
  const size_t tasks = (copies.size() + kCopiesPerTask - 1) / kCopiesPerTask;
  ShareWork(parallel, copies.size() * RowBytes(live_), tasks, [&](size_t task) {
    const size_t end = std::min(copies.size(), (task + 1) * kCopiesPerTask);
    for (size_t i = task * kCopiesPerTask; i < end; ++i) {
      if (const size_t ahead = i + kPrefetchRows; ahead < end) {
        PrefetchRow(live_.Row(copies[ahead].source), live_.width());
      }
      copies_.CopyRow(live_, copies[i].source, copies[i].target);
    }
  });
}

void FrozenRows::Visit(size_t batch,
                       const std::function<void(std::span<const Entry>)>& visit) const {
  const size_t first = batch * batch_rows_;
  std::vector<Entry> entries(std::min(batch_rows_, live_.size() - first));
  const std::shared_lock lock(mutex_);
  for (Slot slot = first; slot < first + entries.size(); ++slot) {
    if (!copied_[slot]) entries[slot - first] = EntryAt(live_, slot);
  }
  for (const auto [source, target] : copies_by_batch_[batch]) {
    entries[source - first] = EntryAt(copies_, target);
  }
  visit(entries);
}

size_t FrozenRows::copied_bytes() const {
  const std::scoped_lock lock(mutex_);
  return copies_.bytes() + copies_.size() * sizeof(Copy) * 3 / 2;  // Those lists double.
}

}  // namespace paceline
