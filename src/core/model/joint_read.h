#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/parallel.h"
#include "core/model/read_plan.h"

namespace paceline {

inline size_t FloatsOf(const TableKeys& table) {
  return table.spec->size() + table.keys.size() * table.spec->dim();
}
// All that a read needs to know of a table.
pb::TableSpec ShapeOf(const pb::TableSpec& spec);

// Several workers' reads as one, which names each row once. Whatever they are given lies in
// `memory`, if that is not null.
class JointRead {
 public:
  // The keys must last until Plan has returned.
  explicit JointRead(std::span<const std::vector<TableKeys>> reads);

  // Any thread may ask, at any time before Clear.
  bool Covers(std::span<const TableKeys> dense_tables) const;

  // Throws InvalidArgument if the rows are too many for one read.
  Places Plan(uint32_t shards, BufferSource* memory, const Parallel& parallel);
  const std::vector<Payload>& queries() const { return plan_.value().queries(); }
  // Throws Error if an answer is malformed.
  void Assemble(std::span<const Payload> answers, BufferSource* memory,
                const Parallel& parallel = RunInTurn);

  // For the read at `index`, or for any read of dense tables that this covers.
  Payload ShareOf(std::span<const TableKeys> tables, size_t index) const;
  size_t bytes() const { return SizeOf(values_); }
  void Clear();

 private:
  struct Table {
    pb::TableSpec spec;
    Encoding coarsest;                            // Reads that differ in this share nothing.
    std::vector<std::span<const uint64_t>> keys;  // For each read.
    std::vector<Bytes> rows;                      // For each read, the row of each of its keys.
  };

  size_t IndexOf(const TableKeys& asked) const;
  static std::vector<uint64_t> Unite(Table& table, uint32_t shards, BufferSource* memory,
                                     const Parallel& parallel);

  std::vector<Table> tables_;
  std::optional<ReadPlan> plan_;
  std::vector<Bytes> values_;
};

// Takes a JointRead's share, and gives each table's floats. Sparse rows are copied, but no others.
std::vector<Bytes> PickValues(std::span<const TableKeys> tables, const Payload& share);

}  // namespace paceline
