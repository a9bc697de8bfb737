#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/host.h"
#include "core/protocol/hosts/etcd_seats.h"
#include "core/protocol/meter.h"
#include "core/protocol/wire/bound_range.h"

namespace paceline {

// What etcd held once a request had run; empty if it held nothing. None if etcd did not answer in
// time, in which case a swap may have happened, or may yet happen.
using RecordAnswer = std::optional<std::string>;

// A member of the bundled etcd that answers this coordinator.
struct EtcdMemberReport {
  pb::Node node;
  Meters meters;
  bool leads = false;
  bool votes = false;       // It follows a leader, and is no learner.
  bool could_lead = false;  // It follows a leader, and its log grows.
  bool in_use = false;      // This coordinator's requests go to it.
};

class CoordinatorHost : public Host {
 public:
  // Each calls `done` exactly once, later, as it would call the state machine. Both are
  // linearizable.
  virtual void ReadRecord(std::function<void(RecordAnswer)> done) = 0;
  virtual void SwapRecord(std::string expected, std::string desired,
                          std::function<void(RecordAnswer)> done) = 0;
  // Of the latest answer. An etcd has forgotten nothing between two answers with the same life, so
  // it draws a new one whenever it starts from its disks. 0 if it cannot tell.
  virtual uint64_t RecordLife() const = 0;
  // The seated members are watched only while this is called. Empty if there is no lead to move.
  virtual std::vector<EtcdMemberReport> WatchEtcd() = 0;
  // By member of the config. Requests need not go to one that is retired.
  virtual void OnSeatsChanged(const EtcdSeats& /*seats*/) {}
  // Sends requests to that member, and has it lead. Either may fail.
  virtual void PreferEtcdMember(const std::string& name) = 0;
  // For the operator's list of events only.
  virtual int64_t UnixMillis() const = 0;
};

struct CoordinatorConfig {
  std::string name;
  uint64_t boot = 0;  // Random, and new at each start.
  std::vector<pb::Node> coordinators;
  std::vector<pb::Node> spare_coordinators;   // Also among those above.
  std::vector<EtcdCandidate> etcd_members;    // Of the bundled etcd, if it is on several hosts.
  std::vector<std::vector<pb::Node>> shards;  // Each shard's replicas.
  std::vector<pb::Node> spares;
  bool in_memory = false;  // Replicas write their disks only as they stop.
  BoundRange initial_bound = 3;
  pb::Settings initial_settings;  // Fields that are not set take their defaults.
  uint32_t layout = 0;            // Of those servers. The commit record may name a later one.
  pb::Layout next_layout;         // If the job file lists one, whose addresses then count.
};

}  // namespace paceline
