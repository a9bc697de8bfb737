#include "core/model/frozen_changes.h"

#include <algorithm>
#include <array>

#include "core/model/listing.h"
#include "core/model/narrow_kernels.h"
#include "core/model/row_checksum.h"

namespace paceline {
namespace {

// Most rows are only summed up, so a piece takes in more of them than one of an image.
constexpr size_t kBatchesOfPiece = 8;

struct Found {
  std::vector<uint64_t> keys;
  std::vector<float> weights;
  std::vector<uint64_t> gone;
  uint64_t unchanged_checksum = 0;
};

struct FrozenChanges {
  size_t row_pieces() const { return (rows->batches() + kBatchesOfPiece - 1) / kBatchesOfPiece; }

  Payload Piece(size_t piece, Chapter since, const Parallel& parallel) const {
    std::array<Found, kBatchesOfPiece> found;
    if (piece < row_pieces()) {
      const size_t first = piece * kBatchesOfPiece;
      parallel(std::min(kBatchesOfPiece, rows->batches() - first), [&](size_t i) {
        rows->Visit(first + i, [&](auto entries) { found[i] = Search(entries, since); });
      });
    } else {
      removed->Visit(piece - row_pieces(), [&](auto entries) {
        for (const FrozenRows::Entry& entry : entries) {
          if (entry.chapter >= since) found[0].gone.push_back(entry.key);
        }
      });
    }
    return Encode(found);
  }

  Found Search(std::span<const FrozenRows::Entry> entries, Chapter since) const {
    Found found;
    std::vector<float> unpacked(layout.packed ? layout.dim : 0);
    for (const auto [key, row, chapter] : entries) {
      if (expired.Covers(row)) {
        found.gone.push_back(key);
        continue;
      }
      if (layout.packed) UnpackRows({&row, 1}, layout.dim, unpacked.data());
      const std::span<const float> weights(layout.packed ? unpacked.data() : row, layout.dim);
      if (chapter < since) {
        found.unchanged_checksum += ChecksumOfRow(table, key, weights);
      } else {
        found.keys.push_back(key);
        found.weights.insert(found.weights.end(), weights.begin(), weights.end());
      }
    }
    return found;
  }

  Payload Encode(std::span<const Found> all) const {
    ListedRows listed;
    pb::ListPage::Unchanged& unchanged = *listed.page.mutable_unchanged();
    unchanged.set_table(table);
    Drafts drafts;
    for (const Found& found : all) {
      unchanged.set_checksum(unchanged.checksum() + found.unchanged_checksum);
      const Buffer weights(std::max<size_t>(found.weights.size(), 1) * sizeof(float));
      std::ranges::copy(found.weights, weights.As<float>().begin());
      AppendRows({.table = table, .shape = layout.dim, .width = layout.dim}, found.keys,
                 weights.Share(), drafts);
      AppendRows({.table = table, .shape = layout.dim}, found.gone, weights.Share(), drafts);
    }
    listed.slice = LayOutSlice(drafts);
    return EncodeListedRows(listed);
  }

  TableId table;
  RowLayout layout;
  Expiry expired;
  std::shared_ptr<const FrozenRows> rows;
  std::shared_ptr<const FrozenRows> removed;
};

}  // namespace

ChangeFinder FreezeChanges(const SparseTable& table, std::shared_ptr<const FrozenRows> rows,
                           int64_t clock) {
  const RowHistory& history = table.history();
  if (history.marks().empty()) return nullptr;
  const auto frozen = std::make_shared<const FrozenChanges>(
      FrozenChanges{table.id(), table.layout(), table.lifetime().At(clock), std::move(rows),
                    history.removed().Freeze()});
  return [frozen, marks = history.marks()](uint64_t version, uint64_t origin,
                                           const Parallel& parallel) -> std::optional<Pieces> {
    const auto mark = std::ranges::find_if(marks, [&](const RowHistory::Mark& each) {
      return each.version == version && each.origin == origin && origin != 0;
    });
    if (mark == marks.end()) return std::nullopt;
    return Pieces{frozen->row_pieces() + frozen->removed->batches(),
                  [frozen, since = mark->chapter, parallel](size_t piece) {
                    return frozen->Piece(piece, since, parallel);
                  }};
  };
}

}  // namespace paceline
