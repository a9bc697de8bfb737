// Which rows of a sparse table have been written or removed since some marked versions, without
// their old values. Each mark opens a chapter, and each row notes that of its last write.
//
// It is one replica's own, and is in no image or digest. It may name rows that have not changed, or
// have forgotten a mark, but it never leaves out a change. See journal/large-shards.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/model/row_map.h"

namespace paceline {

class RowHistory {
 public:
  struct Mark {
    uint64_t version = 0;
    uint64_t origin = 0;  // Tells a checkpoint's version from that of another history. Else 0.
    Chapter chapter = 0;
    uint64_t changes = 0;  // Of the rows, until then.
  };

  // `rows` must outlive it.
  explicit RowHistory(RowMap& rows) : rows_(rows) {}

  // The rows are now those of this version. A mark with no origin is for the `followed` versions,
  // which are sorted, and is skipped if the one before serves nearly as well.
  void Add(uint64_t version, uint64_t origin, std::span<const uint64_t> followed);
  // Call after a row has gone. The oldest marks give way if their removals take too much memory.
  void NoteRemoval(uint64_t key);
  void Forget();

  // Oldest first. While there is none, the history costs nothing.
  const std::vector<Mark>& marks() const { return marks_; }
  // What has changed since this mark includes all that has since the version. Null if there is
  // none.
  const Mark* MarkFor(uint64_t version) const;
  // Keys with the chapters in which they last went. Some may be back. Only while there are marks.
  const RowMap& removed() const { return *removed_; }

 private:
  void DropUnneededMarks(std::span<const uint64_t> followed);
  void Renumber();
  void DropOldRemovals(size_t most);

  RowMap& rows_;
  std::vector<Mark> marks_;
  std::unique_ptr<RowMap> removed_;
};

}  // namespace paceline
