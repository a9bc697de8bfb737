#include "nodes/coordinator/coordinator_process.h"

#include <deque>
#include <mutex>
#include <thread>

#include "admin/dashboard/dashboard.h"
#include "core/base/cores.h"
#include "core/base/host_name.h"
#include "core/base/stall_meter.h"
#include "core/base/wall_clock.h"
#include "core/protocol/coordinator/coordinator.h"
#include "nodes/coordinator/etcd_member_watch.h"
#include "nodes/coordinator/etcd_record.h"
#include "runtime/config/certificate_expiry.h"
#include "runtime/metrics/monitor.h"
#include "runtime/net/network_host.h"
#include "runtime/net/process.h"

namespace paceline {
namespace {

// Besides one for each node and worker.
constexpr size_t kSpareFiles = 128;
// A coordinator's messages are small, and each supersedes the one before.
constexpr size_t kMaxBacklogBytes = size_t{16} << 20;
constexpr Duration kTimeToSend = 5ms;
// In lockstep every worker waits for its view, and one thread takes 35 ms to send 800.
constexpr uint32_t kMostClientThreads = 4;

// The nodes have a thread of their own, so a round never queues behind heartbeats.
NetworkOptions NetworkOptionsFor(const Job& job, const NodeSpec& node) {
  return {.credentials = job.credentials,
          .role = Role::kNode,
          .self = PeerOfNode(node.name),
          .listen = node.ListenAddress(),
          .data_threads = std::min(UsableCores(), kMostClientThreads),
          .controls_all_nodes = true,
          .hand_over_writes = true,
          .tick = Coordinator::kTick,
          .max_backlog_bytes = kMaxBacklogBytes};
}

// Only the bundled etcd's lead is ours to move, and only another machine is worth moving it to.
bool MovesEtcdLead(const Job& job) {
  return job.etcd.endpoints == job.EtcdMemberUrls() &&
         std::ranges::any_of(job.etcd_members, [&](const EtcdMemberSpec& member) {
           return !OnOneHost(member.address, job.etcd_members.front().address);
         });
}

CoordinatorConfig ConfigFor(const Job& job, const NodeSpec& node) {
  std::vector<pb::Node> spare_coordinators;
  for (const NodeSpec& coordinator : job.coordinators) {
    if (coordinator.spare) spare_coordinators.push_back(coordinator.ToProto());
  }
  return {.name = node.name,
          .boot = RandomId(),
          .coordinators = job.CoordinatorNodes(),
          .spare_coordinators = std::move(spare_coordinators),
          .etcd_members = MovesEtcdLead(job) ? job.EtcdCandidates() : std::vector<EtcdCandidate>(),
          .shards = job.ShardNodes(),
          .spares = job.SpareNodes(),
          .in_memory = job.durability == Durability::kMemory,
          .initial_bound = job.initial_bound,
          .initial_settings = job.initial_settings,
          .layout = job.layout,
          .next_layout = job.Next().LayoutProto()};
}

class CoordinatorProcess final : public NetworkHost<CoordinatorHost> {
 public:
  CoordinatorProcess(const Job& job, const NodeSpec& node)
      : NetworkHost(NetworkOptionsFor(job, node)),
        record_(
            job.etcd, job.credentials.job_id,
            job.etcd_members.empty() ? EtcdRecord::Etcd::kOperators : EtcdRecord::Etcd::kBundled),
        coordinator_(ConfigFor(job, node), *this) {
    if (MovesEtcdLead(job)) {
      for (const EtcdMemberSpec& member : job.etcd_members) members_.emplace_back(job, member);
    }
    network().Start(HandlersFor(coordinator_, mutex_));
  }

  ~CoordinatorProcess() override {
    std::unique_lock lock(mutex_);
    coordinator_.SayFarewell();
    lock.unlock();
    std::this_thread::sleep_for(kTimeToSend);
    network().Stop();
    record_.Stop();
  }

  void ReadRecord(EtcdRecord::Done done) override { record_.Read(Locked(std::move(done))); }

  void SwapRecord(std::string expected, std::string desired, EtcdRecord::Done done) override {
    record_.Swap(std::move(expected), std::move(desired), Locked(std::move(done)));
  }

  uint64_t RecordLife() const override { return record_.life(); }
  int64_t UnixMillis() const override { return UnixMillisNow(); }
  Duration TimeStalled() const override { return stalls_.total(); }

  std::vector<EtcdMemberReport> WatchEtcd() override {
    std::vector<EtcdMemberReport> reports;
    for (size_t i = 0; i < seats_.size(); ++i) {
      if (seats_[i] != EtcdSeat::kSeated) continue;
      if (const auto report = members_[i].Report())
        reports.emplace_back(*report).in_use = i == record_.member_in_use();
    }
    return reports;
  }

  void OnSeatsChanged(const EtcdSeats& seats) override {
    seats_ = seats;
    std::vector<bool> retired(seats.size());
    for (size_t i = 0; i < seats.size(); ++i) retired[i] = seats[i] == EtcdSeat::kRetired;
    record_.PassOver(std::move(retired));
  }

  void PreferEtcdMember(const std::string& name) override {
    const auto preferred = std::ranges::find(members_, name, &EtcdMemberWatch::name);
    record_.UseMember(preferred - members_.begin());
    for (EtcdMemberWatch& member : members_) member.GiveWayTo(*preferred);
  }

  Health Probe(Metrics& metrics) {
    std::unique_lock lock(mutex_);
    const pb::Status status = coordinator_.Status({});
    lock.unlock();
    return probe_(status, record_.reachable(), metrics);
  }

 private:
  EtcdRecord::Done Locked(EtcdRecord::Done done) {
    return [this, done = std::move(done)](RecordAnswer answer) {
      const std::scoped_lock lock(mutex_);
      done(std::move(answer));
    };
  }

  EtcdRecord record_;
  std::deque<EtcdMemberWatch> members_;  // In the order of the record's endpoints.
  EtcdSeats seats_;
  StallMeter stalls_;
  CoordinatorProbe probe_;
  std::mutex mutex_;
  Coordinator coordinator_;
};

}  // namespace

void RunCoordinator(const Job& job, const std::string& name) {
  const NodeSpec& node = job.FindCoordinator(name);
  BecomeNode(name);
  RequireOpenFiles(job.servers.size() + job.initial_settings.min_workers() + kSpareFiles);
  CoordinatorProcess process(job, node);
  std::optional<Dashboard> dashboard;
  if (!node.http.empty()) dashboard.emplace(job);
  const Monitor monitor(
      job, node, process.network(), [&](Metrics& metrics) { return process.Probe(metrics); },
      [&](httplib::Server& routes) { dashboard->AddRoutes(routes); });
  spdlog::info("listening on {}", process.network().address());
  CertificateWatch certificates(job);
  do {
    process.SetCertificatesEnd(certificates.End());
  } while (!WaitForStopSignal(1s));
  spdlog::info("stopping");
}

}  // namespace paceline
