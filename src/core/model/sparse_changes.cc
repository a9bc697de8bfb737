// The sparse table's part that copies its changed rows, for a reshard.
#include <array>

#include "core/model/kernels.h"
#include "core/model/sparse_table.h"
#include "core/model/work_sharing.h"

namespace paceline {
namespace {

Payload CopyRows(const SparseTable& table, std::span<const uint64_t> keys, const Expiry& expired) {
  std::vector<const float*> rows(keys.size());
  for (size_t done = 0; done < keys.size(); done += kBatchRows)
    table.Locate(keys.subspan(done, std::min(kBatchRows, keys.size() - done)), expired,
                 &rows[done]);
  std::vector<uint64_t> present;
  std::vector<uint64_t> gone;
  for (size_t i = 0; i < keys.size(); ++i) (rows[i] != nullptr ? present : gone).push_back(keys[i]);
  std::erase(rows, nullptr);

  const RowLayout& layout = table.layout();
  const Buffer values(std::max<size_t>(rows.size() * layout.width, 1) * sizeof(float));
  float* out = values.As<float>().data();
  GatherRows(rows, layout.width, out);
  for (size_t i = 0; expired.stamp != 0 && expired.stamp < layout.width && i < rows.size(); ++i)
    out[i * layout.width + expired.stamp] = expired.StampIn(rows[i]);
  Drafts drafts;
  AppendRows(
      {.table = table.id(), .shape = layout.dim, .width = layout.width, .plane = layout.plane()},
      present, values.Share(), drafts);
  AppendRows({.table = table.id(), .shape = layout.dim}, gone, values.Share(), drafts);
  return LayOutSlice(drafts);
}

}  // namespace

CopiedBytes SparseTable::FreezeRows(std::span<const uint64_t> keys, int64_t clock,
                                    const Parallel& parallel,
                                    std::vector<PieceMaker>& pieces) const {
  const size_t row_bytes = sizeof(uint64_t) + layout_.width * sizeof(float);
  const size_t batch = std::max<size_t>(kPartBytes / row_bytes, 1);
  const size_t bytes = keys.size() * row_bytes;
  std::vector<Payload> copies((keys.size() + batch - 1) / batch);
  ShareWork(parallel, bytes, copies.size(), [&](size_t i) {
    const std::span<const uint64_t> rest = keys.subspan(i * batch);
    copies[i] = CopyRows(*this, rest.first(std::min(batch, rest.size())), lifetime_.At(clock));
  });
  for (Payload& copy : copies) pieces.emplace_back([piece = std::move(copy)] { return piece; });
  admission_.Freeze(clock, pieces);
  if (whitener_) whitener_->Freeze(pieces);
  return [all = bytes + admission_.bytes()] { return all; };
}

}  // namespace paceline
