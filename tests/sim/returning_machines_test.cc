// Machines that return with any job file and any disk that they once had, across reshards and
// retirements. Each `--gtest_random_seed` gives another run.
#include "core/protocol/coordinator/lost_machines.h"
#include "sim/job/machines.h"
#include "sim/story.h"

namespace paceline::sim {
namespace {

class ReturningMachines : public Story {
 protected:
  static constexpr size_t kMachines = 9;

  void StartMachines() {
    plan_.shards_share_hosts = true;
    plan_.spare_machines = kMachines - Machines::kCount;
    plan_.settings.set_replace_timeout(5);
    plan_.habits.step_time = 300ms;
    Start(1);
    machines_.emplace(*job_);
    AwaitProgress();
    RunFor(3s);
    for (ReplicaProcess& replica : job_->replicas())
      replica.set_founding(pb::PromiseReply::FOUNDED);
    Remember();
  }

  void Remember() {
    files_.push_back(machines_->job_file());
    for (size_t i = 0; i < kMachines; ++i) disks_[i].push_back(machines_->CopyDisk(i));
  }

  void HandOut() {
    for (size_t i = 0; i < kMachines; ++i) machines_->HandOut(i, machines_->job_file());
  }

  bool IsRetired(size_t machine) { return machines_->seats()[machine] == EtcdSeat::kRetired; }

  void Prepare(const std::vector<size_t>& hosts, const std::vector<size_t>& spare_hosts) {
    machines_->job_file().next_layout =
        job_->AddLayout(world_.random().Between(1, 2), hosts, spare_hosts);
    HandOut();
    Remember();
    job_->admin().Reshard(machines_->job_file().next_layout);
  }

  // Any machine that is not retired may get replicas, spares or no server.
  void PrepareAnyReshard() {
    std::vector<size_t> left;
    for (size_t i = 0; i < kMachines; ++i) {
      if (!IsRetired(i)) left.insert(left.begin() + world_.random().Between(0, left.size()), i);
    }
    const auto spares = left.begin() + Machines::kCount;
    Prepare({left.begin(), spares},
            {spares, spares + world_.random().Between(0, left.end() - spares)});
  }

  void FinishReshard() {
    CoordinatorConfig& file = machines_->job_file();
    const pb::Layout next = std::exchange(file.next_layout, {});
    if (next.number() == 0) return;
    Await(
        "the move",
        [&] {
          return job_->server_oracle().layout() == next.number() &&
                 version() > ledger().resharded_at();
        },
        60s);
    SetLayout(next, file);
    HandOut();
  }

  void GoBack(size_t machine) {
    Random& random = world_.random();
    machines_->CutPower(machine);
    if (!random.OneIn(4)) machines_->HandOut(machine, random.Among(files_));
    if (random.OneIn(4)) return;
    machines_->ReplaceDisk(machine,
                           random.OneIn(3) ? Machines::DiskImage() : random.Among(disks_[machine]));
  }

  // The retired go back all at once, and of the others one does.
  void Strike() {
    Random& random = world_.random();
    const size_t spoilt = random.Below(kMachines);
    const bool all_go = random.OneIn(2);
    for (size_t i = 0; i < kMachines; ++i) {
      if (i == spoilt || (IsRetired(i) && ServersOf(i) == 0)) GoBack(i);
      if (all_go) machines_->CutPower(i);
    }
    for (size_t i = 0; i < kMachines; ++i)
      world_.After(random.Between(0s, 2s), [this, i] { machines_->SwitchOn(i); });
    RunFor(4s);
  }

  // Those that may hold a slot, now or after the reshard.
  size_t ServersOf(size_t machine) {
    const CoordinatorConfig& file = machines_->job_file();
    const auto releases = job_->etcd().record().slot_map().releases();
    const auto servers = ServersBeside(file.coordinators[machine], file);
    return std::ranges::count_if(servers,
                                 [&](auto& name) { return !paceline::IsRetired(name, releases); });
  }

  std::optional<Machines> machines_;
  std::vector<CoordinatorConfig> files_;
  std::array<std::vector<Machines::DiskImage>, kMachines> disks_;
};

TEST_F(ReturningMachines, LoseNoStepAndStopNothingForGood) {
  StartMachines();
  Random& random = world_.random();
  for (int episode = 0; episode < 6; ++episode) {
    SCOPED_TRACE(episode);
    if (random.OneIn(2)) {
      PrepareAnyReshard();
      RunFor(random.Skewed(1s));
      if (random.OneIn(2)) FinishReshard();
    } else if (std::ranges::count(machines_->seats(), EtcdSeat::kSpare) > 0) {
      std::vector voters(machines_->voters().begin(), machines_->voters().end());
      const size_t lost = random.Among(voters);
      machines_->CutPower(lost);
      RunFor(random.Between(4500ms, 9s));
      machines_->SwitchOn(lost);
      RunFor(2s);
    }
    Strike();
    HandOut();
    AwaitProgress(30s);
    FinishReshard();
    RunFor(4s);
    Observe();
    Remember();
  }
}

TEST_F(ReturningMachines, ThatAReshardLeftWithoutServersNeverLeadOnceTheyAreReplaced) {
  StartMachines();
  Prepare({3, 4, 5}, {6, 7, 8});
  FinishReshard();
  for (const size_t machine : {0, 1, 2}) {
    machines_->CutPower(machine);
    RunFor(10s);
    ASSERT_TRUE(IsRetired(machine));
  }
  for (const size_t machine : {0, 1, 2}) {
    machines_->HandOut(machine, files_.front());
    machines_->ReplaceDisk(machine, {});
    machines_->SwitchOn(machine);
  }
  for (int failover = 0; failover < 4; ++failover) {
    RunFor(3s);
    CoordinatorProcess& leader = job_->ActiveCoordinator();
    leader.Kill();
    AwaitProgress();
    EXPECT_GT(job_->ActiveCoordinator().name(), "cc");
    leader.Start();
  }
  EXPECT_THAT(ledger().slot_map().releases(), testing::SizeIs(3));
}

}  // namespace
}  // namespace paceline::sim
