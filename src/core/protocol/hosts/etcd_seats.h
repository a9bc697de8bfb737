// Which of the job file's members make up the bundled etcd.
//
// The commit record lists who has left, and who has come in its place. So a majority of the old
// members has logged a change before anybody acts on it, and every floor says which members it
// belongs to. One that has left never comes back. See journal/spare-machines.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/protocol/hosts/record_floor.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Successions = google::protobuf::RepeatedPtrField<pb::Succession>;

struct EtcdCandidate {
  pb::Node node;
  bool spare = false;  // It has no seat to begin with.
};

enum class EtcdSeat : uint8_t { kSeated, kSpare, kRetired };
using EtcdSeats = std::vector<EtcdSeat>;  // By member of the job file.

// Empty if a seated member is missing from them, as from a job file that is out of date.
EtcdSeats SeatsOf(std::span<const EtcdCandidate> members, const Successions& successions);
EtcdSeats SeatsOf(std::span<const EtcdCandidate> members, const RecordFloor& floor);

}  // namespace paceline
