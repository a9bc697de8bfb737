#include "core/protocol/hosts/record_floor.h"

#include <algorithm>
#include <tuple>

#include "core/protocol/coordinator/record_keeper.h"

namespace paceline {
namespace {

// A record that a recovery has lowered stands for the one that it gave up.
RoundId HeightOf(const pb::CommitRecord& record) {
  return std::max(record.round(), record.provenance().replaced_round());
}

}  // namespace

pb::CommitRecord RecordOf(const RecordFloor& floor) {
  pb::CommitRecord record;
  if (!record.ParseFromString(floor.record)) record.Clear();
  return record;
}

bool IsAway(const std::string& member, const RecordFloor& floor) {
  pb::CommitRecord record = RecordOf(floor);
  if (record.slot_map_hash() != 0 && !record.mutable_slot_map()->ParseFromString(floor.slot_map))
    return false;
  return std::ranges::any_of(record.slot_map().releases(), [&](const pb::Release& release) {
    return release.name() == member && release.away();
  });
}

bool IsAhead(const RecordFloor& floor, const RecordFloor& other) {
  const pb::CommitRecord a = RecordOf(floor);
  const pb::CommitRecord b = RecordOf(other);
  return std::tuple(HeightOf(a), a.generation(), a.write()) >
         std::tuple(HeightOf(b), b.generation(), b.write());
}

RecordFloor HighestFloor(std::span<const RecordFloor> floors) {
  RecordFloor highest;
  for (const RecordFloor& floor : floors) {
    const auto supersedes = [&](const RecordFloor& other) {
      return floor.cluster != 0 && other.cluster == floor.cluster && other.place > floor.place;
    };
    if (std::ranges::any_of(floors, supersedes)) continue;
    if (highest.record.empty() || IsAhead(floor, highest)) highest = floor;
  }
  // A member whose database is damaged may know the record, but not the slot map that it names.
  const uint64_t slot_map_hash = RecordOf(highest).slot_map_hash();
  for (const RecordFloor& floor : floors) {
    if (highest.slot_map.empty() && RecordOf(floor).slot_map_hash() == slot_map_hash)
      highest.slot_map = floor.slot_map;
  }
  return highest;
}

std::optional<RecordFloor> RaiseTo(const RecordFloor& floor, const RecordFloor& held,
                                   uint64_t cluster) {
  const pb::CommitRecord present = RecordOf(held);
  pb::CommitRecord raised = RecordOf(floor);
  if (!held.record.empty() && (present.provenance().life() == cluster || floor.cluster == cluster ||
                               HeightOf(raised) <= HeightOf(present))) {
    return std::nullopt;
  }
  if (raised.format() == 0) raised.set_format(RecordKeeper::kFormat);
  raised.set_generation(std::max(raised.generation(), present.generation()));
  raised.clear_holder_boot();  // So that it matches no swap of a coordinator that held it before.
  if (raised.has_provenance()) raised.mutable_provenance()->clear_life();
  // They name the members of the cluster that runs.
  if (!held.record.empty()) *raised.mutable_successions() = present.successions();
  if (floor.slot_map.empty()) raised.clear_slot_map_hash();  // The replicas keep a copy.
  return RecordFloor{raised.SerializeAsString(), floor.slot_map};
}

}  // namespace paceline
