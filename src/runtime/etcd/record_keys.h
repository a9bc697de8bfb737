// Where a job's commit record lies in etcd. See nodes/coordinator/etcd_record.h.
#pragma once

#include <string>

#include "core/base/hash.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

inline std::string RecordKeyOf(const std::string& job_id) {
  return "/paceline/" + job_id + "/record";
}

inline std::string SlotMapKeyOf(const std::string& job_id) {
  return "/paceline/" + job_id + "/seating";
}

inline uint64_t HashOfSlotMap(std::string_view slot_map) { return HashOf(slot_map) | 1; }

// Makes a record whole that was stored with a slot map's hash. False if this is not that slot map.
inline bool AddSlotMap(const std::string& slot_map, pb::CommitRecord& record) {
  if (HashOfSlotMap(slot_map) != record.slot_map_hash()) return false;
  record.clear_slot_map_hash();
  return record.mutable_slot_map()->ParseFromString(slot_map);
}

}  // namespace paceline
