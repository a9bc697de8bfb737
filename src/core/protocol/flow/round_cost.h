// What a round takes of a replica's memory and disk, beside the tables. A primary lets no round
// grow past the room for it, so whatever is logged can also be replayed. journal/room-for-rounds.md
// has the measurements.
#pragma once

#include <cstdint>
#include <span>

#include "core/model/slice_format.h"
#include "core/protocol/wire/status.pb.h"

namespace paceline {

// Of sparse rows alone. A dense table takes the same in each round, and has that room set aside.
struct RoundCost {
  uint64_t rows = 0;     // As their tables store them. Each may be new, or be copied for an image.
  uint64_t scratch = 0;  // For their slices, their sum, and the lists of their keys.
  // In the log, for tables with `max_rows`. Other rows exist, or count against the shard's limit.
  uint64_t disk = 0;

  uint64_t memory() const { return rows + scratch; }
  bool FitsIn(const RoundCost& room) const {
    return memory() <= room.memory() && disk <= room.disk;
  }

  RoundCost& operator+=(const RoundCost& other) { return *this = *this + other; }
  RoundCost& operator-=(const RoundCost& other) {
    return *this = {rows - other.rows, scratch - other.scratch, disk - other.disk};
  }
  RoundCost operator+(const RoundCost& other) const {
    return {rows + other.rows, scratch + other.scratch, disk + other.disk};
  }
};

// Leaves out the tables that the catalog lacks.
RoundCost CostOf(std::span<const SectionHeader> sections, const Catalog& catalog);

// For tables, images, pins and a round together. The rest is the program's own.
uint64_t UsableMemory(const pb::Capacity& capacity);
// For one round, when tables and their dense rounds take so much.
RoundCost RoomForRound(uint64_t taken_bytes, const pb::Capacity& capacity);

}  // namespace paceline
