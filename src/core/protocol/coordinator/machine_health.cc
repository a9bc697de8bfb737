#include "core/protocol/coordinator/machine_health.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <ranges>
#include <utility>

#include "core/base/host_name.h"
#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

using Evidence = SlowVerdict::Evidence;

constexpr double kSlowFactor = 3;
// A machine with this many times another's bytes is not compared with it.
constexpr double kHotFactor = 4;
// What is left after each span. Bytes fade well within a slow spell, or a machine that has just
// become hot would be compared with one that was hot before, and is idle now.
constexpr double kBytesKept = 0.5;
constexpr double kCreditKept = 0.9;
// A burst lasts while a task takes this share of each span.
constexpr double kShareInBurst = 0.5;
constexpr int kMostCompared = 32;

constexpr uint8_t kAllDuties = kServeReads | kBePrimary | kCoordinate | kLeadEtcd;

struct AilmentTraits {
  uint8_t lost_duties;
  std::string_view text;
};

// By Ailment, which has causes before their effects.
constexpr std::array<AilmentTraits, kAilmentCount> kAilments = {{
    {kAllDuties, "its processes wait for cores"},
    {kLeadEtcd, "its disk is slow under etcd"},
    {kAllDuties, "its link or cores are slow to move data"},
    {kServeReads, "its link or cores do not keep up with the rounds"},
    {kLeadEtcd, "its member of etcd is slow to answer"},
}};

struct TaskTraits {
  Ailment shows;
  double harmless_share;  // Of the time.
  bool uses_link;
};

constexpr std::array<TaskTraits, pb::Meter::Task_ARRAYSIZE> kTasks = {{
    {kSlowCores, 0.25, false},    // WAKE
    {kSlowEtcdDisk, 0.3, false},  // ETCD_SYNC
    {kSlowLink, 0.1, true},       // TAKE_IN
    {kSlowLink, 0.1, true},       // ANSWER
    {kSlowLink, 0.1, true},       // DELIVER
    {kLag, 0.1, true},            // KEEP_UP
    {kSlowEtcd, 0.25, true},      // ETCD_ANSWER
}};

// What is compared. A probe is repeated after a fixed rest, so its length is its share over the
// rest's. By shares alone, nothing could be slow beside machines that are a third busy.
double CostOf(MachineHealth::Task task, double share) {
  constexpr double kLeastRest = 0.01;
  const bool is_probe = task == pb::Meter::WAKE || task == pb::Meter::ETCD_ANSWER;
  return is_probe ? share / std::max(1 - share, kLeastRest) : share;
}

std::string Describe(std::string_view machine, const AilmentTraits& ailment) {
  return fmt::format("{} is much slower than other servers: {}", machine, ailment.text);
}

bool IsOnOneHost(const CoordinatorConfig& config) {
  return std::ranges::all_of(std::views::join(config.shards), [&](const pb::Node& node) {
    return OnOneHost(node.address(), config.shards[0][0].address());
  });
}

}  // namespace

// A machine that has lost its duties may have no way to show that it is well again. So a lack of
// evidence clears it too, only later.
void SlowVerdict::Add(Evidence evidence, Time now) {
  constexpr int kSpansToForgetOne = 5;
  constexpr int kMostDoublings = 6;
  if (evidence == Evidence::kSlow) balance_ += timing::kHealthSpan;
  if (evidence == Evidence::kNone) balance_ -= timing::kHealthSpan / kSpansToForgetOne;
  if (evidence == Evidence::kWell) balance_ -= timing::kHealthSpan;
  if (!slow_ && balance_ >= timing::kSlowSpell) {
    const bool is_relapse = cleared_ > now - timing::kRelapseWindow;
    relapses_ = is_relapse ? std::min(relapses_ + 1, kMostDoublings) : 0;
    slow_ = true;
    balance_ = Duration::max();
  } else if (slow_ && balance_ <= 0s) {
    slow_ = false;
    cleared_ = now;
  }
  balance_ = std::clamp<Duration>(balance_, 0s, timing::kSlowSpell * (1 << relapses_));
}

MachineHealth::MachineHealth(const CoordinatorConfig& config, Host& host,
                             const ReplicaRoster& roster)
    : host_(host), roster_(roster), on_one_host_(IsOnOneHost(config)), span_began_(host.Now()) {
  ReadRoster();
}

MachineHealth::Node& MachineHealth::Meet(const pb::Node& node) {
  Node& known = nodes_[PeerOfNode(node.name())];
  known.machine = &machines_[on_one_host_ ? node.name() : std::string(HostOf(node.address()))];
  return known;
}

void MachineHealth::OnMeters(const pb::Node& node, const Meters& meters) {
  Node& known = Meet(node);
  for (const pb::Meter& meter : meters) {
    if (!pb::Meter::Task_IsValid(meter.task())) continue;
    const Effort total{meter.micros() * 1us, meter.bytes()};
    const Effort before = std::exchange(known.totals[meter.task()], total).value_or(total);
    const bool has_restarted = total.time < before.time || total.bytes < before.bytes;
    if (has_restarted) continue;
    OnEffort(PeerOfNode(node.name()), meter.task(),
             {total.time - before.time, total.bytes - before.bytes});
  }
}

void MachineHealth::OnEffort(Peer replica, Task task, Effort effort) {
  const auto node = nodes_.find(replica);
  if (node == nodes_.end()) return;
  const Effort before = node->second.in_span[task].value_or(Effort());
  node->second.in_span[task] = {before.time + effort.time, before.bytes + effort.bytes};
}

void MachineHealth::Tick() {
  if (host_.Now() - span_began_ < timing::kHealthSpan) return;
  ReadRoster();
  EndSpan(host_.Now() - span_began_);
  span_began_ = host_.Now();
  for (auto& [name, machine] : machines_) Judge(name, machine);
}

void MachineHealth::ReadRoster() {
  for (Machine& machine : std::views::values(machines_)) machine.lacks_peer = false;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const bool is_whole = roster_.IsWhole(shard);
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      if (!is_whole) Meet(slot.node).machine->lacks_peer = true;
      if (roster_.Reachable(slot)) OnMeters(slot.node, slot.beat.meters());
    }
  }
}

void MachineHealth::EndSpan(Duration span) {
  for (Machine& machine : std::views::values(machines_)) {
    machine.reported = {};
    for (Record& record : machine.tasks) {
      record.share = 0;
      record.recent_bytes *= kBytesKept;
    }
  }
  for (auto& [peer, node] : nodes_) {
    for (size_t task = 0; task < kTasks.size(); ++task) {
      const std::optional<Effort> effort = std::exchange(node.in_span[task], std::nullopt);
      if (!effort) continue;
      node.machine->reported[task] = true;
      Record& record = node.machine->tasks[task];
      record.share = std::clamp(ToSeconds(effort->time) / ToSeconds(span), record.share, 1.0);
      record.recent_bytes += static_cast<double>(effort->bytes);
    }
  }
}

double MachineHealth::Machine::LinkBytes() const {
  double bytes = 0;
  for (size_t task = 0; task < kTasks.size(); ++task) {
    if (kTasks[task].uses_link) bytes += tasks[task].recent_bytes;
  }
  return bytes;
}

// A machine's replicas share its link, so a hot shard there excuses the others too.
std::optional<double> MachineHealth::Allowance(const Machine& one, const Machine& other,
                                               Task task) {
  if (&one == &other || !other.reported[task]) return std::nullopt;
  const auto ratio = [](double bytes, double fewer) {
    return bytes / std::max(fewer, std::numeric_limits<double>::min());
  };
  const double allowance =
      std::max({1.0, ratio(one.tasks[task].recent_bytes, other.tasks[task].recent_bytes),
                kTasks[task].uses_link ? ratio(one.LinkBytes(), other.LinkBytes()) : 1.0});
  return allowance <= kHotFactor ? std::optional(allowance) : std::nullopt;
}

// A slow sender keeps a few machines busy at a time, so a median would call each slow in turn.
// But etcd's answers are timed from here, and if this machine is far away, only its own member's
// come soon. So a member is compared with the slowest of the others.
std::optional<double> MachineHealth::UsualShare(const Machine& machine, Task task) const {
  double sum = 0;
  double most = 0;
  int others = 0;
  for (const Machine& other : std::views::values(machines_)) {
    const std::optional<double> allowance = Allowance(machine, other, task);
    if (!allowance) continue;
    sum += *allowance * other.tasks[task].share;
    most = std::max(most, other.tasks[task].share);
    if (++others == kMostCompared) break;
  }
  if (others == 0) return std::nullopt;
  return task == pb::Meter::ETCD_ANSWER ? most : sum / others;
}

Evidence MachineHealth::Compare(Machine& machine, Task task) {
  Record& own = machine.tasks[task];
  const double credit = std::exchange(own.credit, 0) * kCreditKept;
  // It may be supplying the peer that is behind, or waiting for the only other one.
  if (own.share == 0 || (machine.lacks_peer && kTasks[task].uses_link)) return Evidence::kNone;
  if (own.share <= kTasks[task].harmless_share) return Evidence::kWell;
  const std::optional<double> usual = UsualShare(machine, task);
  if (!usual) return Evidence::kNone;
  // Any task may wait for the machines that it talks to, or for this coordinator.
  const double stalls =
      task == pb::Meter::WAKE ? 0 : UsualShare(machine, pb::Meter::WAKE).value_or(0);
  const auto cost = std::bind_front(CostOf, task);
  const double slack = kSlowFactor * cost(*usual) + cost(stalls) +
                       cost(kTasks[task].harmless_share) - cost(own.share);
  // Some machine is the last to finish each burst, while the others are idle.
  if (own.share >= kShareInBurst) own.credit = std::max(credit + slack, 0.0);
  if (slack >= 0) return Evidence::kWell;
  return credit + slack < 0 ? Evidence::kSlow : Evidence::kNone;
}

void MachineHealth::Judge(const std::string& name, Machine& machine) {
  std::array<Evidence, kAilmentCount> evidence{};
  for (size_t task = 0; task < kTasks.size(); ++task) {
    Evidence& weightiest = evidence[kTasks[task].shows];
    weightiest = std::max(weightiest, Compare(machine, static_cast<Task>(task)));
  }
  machine.lost_duties = 0;
  for (size_t ailment = 0; ailment < kAilments.size(); ++ailment) {
    SlowVerdict& verdict = machine.verdicts[ailment];
    const bool was_slow = verdict.slow();
    verdict.Add(evidence[ailment], host_.Now());
    if (!verdict.slow()) continue;
    machine.lost_duties |= kAilments[ailment].lost_duties;
    if (!was_slow) host_.Log(Describe(name, kAilments[ailment]));
  }
}

bool MachineHealth::IsFit(Peer node, Duty duty) const {
  const auto known = nodes_.find(node);
  return known == nodes_.end() || (known->second.machine->lost_duties & duty) == 0;
}

std::vector<std::string> MachineHealth::Warnings() const {
  constexpr size_t kMachinesNamed = 3;
  std::vector<std::string> warnings;
  for (const auto& [name, machine] : machines_) {
    const auto* cause = std::ranges::find_if(machine.verdicts, &SlowVerdict::slow);
    if (cause == machine.verdicts.end()) continue;
    warnings.push_back(Describe(name, kAilments[cause - machine.verdicts.begin()]));
    if (warnings.size() == kMachinesNamed) break;
  }
  return warnings;
}

}  // namespace paceline
