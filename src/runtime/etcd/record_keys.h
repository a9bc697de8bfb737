// Where a job's commit record lies in etcd. See nodes/coordinator/etcd_record.h.
#pragma once

#include <string>

#include "core/base/hash.h"

namespace paceline {

inline std::string RecordKeyOf(const std::string& job_id) {
  return "/paceline/" + job_id + "/record";
}

inline std::string SlotMapKeyOf(const std::string& job_id) {
  return "/paceline/" + job_id + "/seating";
}

inline uint64_t HashOfSlotMap(std::string_view slot_map) { return HashOf(slot_map) | 1; }

}  // namespace paceline
