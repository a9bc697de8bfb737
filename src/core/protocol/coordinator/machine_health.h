#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/meter.h"

namespace paceline {

// What a slow machine can be relieved of.
enum Duty : uint8_t { kServeReads = 1, kBePrimary = 2, kCoordinate = 4, kLeadEtcd = 8 };

enum Ailment : uint8_t { kSlowCores, kSlowEtcdDisk, kSlowLink, kLag, kSlowEtcd, kAilmentCount };

// Turns a finding for each span into one that changes seldom.
class SlowVerdict {
 public:
  enum class Evidence : uint8_t { kNone, kWell, kSlow };  // A later one outweighs an earlier one.

  void Add(Evidence evidence, Time now);
  bool slow() const { return slow_; }

 private:
  Duration balance_{};
  bool slow_ = false;
  int relapses_ = 0;
  std::optional<Time> cleared_;
};

// Finds the machines that are slow, and says which duties they should lose.
//
// There is one rule for every task. A machine is slow at it if it takes three times as long as
// others do, allowing for their bytes. So an overload that all share blames nobody. A machine with
// far more bytes than any other is hot, and is not judged. See journal/slow-machines.md.
class MachineHealth {
 public:
  using Task = pb::Meter::Task;

  MachineHealth(const CoordinatorConfig& config, Host& host, const ReplicaRoster& roster);

  // A node's totals. Those of the replicas are taken from the roster.
  void OnMeters(const pb::Node& node, const Meters& meters);
  // What this coordinator has timed itself, since the last call.
  void OnEffort(Peer replica, Task task, Effort effort);
  void Tick();

  bool IsFit(Peer node, Duty duty) const;
  // A sentence for each of the first few slow machines.
  std::vector<std::string> Warnings() const;

 private:
  template <typename T>
  using ByTask = std::array<T, pb::Meter::Task_ARRAYSIZE>;

  struct Record {
    double share = 0;         // Of the last span, at the machine's busiest node.
    double recent_bytes = 0;  // Of the last few spans.
    double credit = 0;        // How much longer it may go on with its present burst.
  };
  struct Machine {
    ByTask<Record> tasks;
    ByTask<bool> reported{};  // In the last span.
    std::array<SlowVerdict, kAilmentCount> verdicts;
    bool lacks_peer = false;
    uint8_t lost_duties = 0;

    double LinkBytes() const;
  };
  struct Node {
    Machine* machine = nullptr;
    ByTask<std::optional<Effort>> totals;
    ByTask<std::optional<Effort>> in_span;
  };

  Node& Meet(const pb::Node& node);
  void ReadRoster();
  void EndSpan(Duration span);
  // How many times as long a task may take on the one as on the other. None if there is no telling.
  static std::optional<double> Allowance(const Machine& one, const Machine& other, Task task);
  // The share of the last span that others would have taken in its place.
  std::optional<double> UsualShare(const Machine& machine, Task task) const;
  SlowVerdict::Evidence Compare(Machine& machine, Task task);
  void Judge(const std::string& name, Machine& machine);

  Host& host_;
  const ReplicaRoster& roster_;
  const bool on_one_host_;  // Each node then counts as a machine.
  std::map<std::string, Machine> machines_;
  absl::flat_hash_map<Peer, Node> nodes_;
  Time span_began_;
};

}  // namespace paceline
