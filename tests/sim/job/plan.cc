#include "sim/job/plan.h"

namespace paceline::sim {
namespace {

int64_t RandomBound(Random& random) {
  return random.OneOf<int64_t>({kLockstep, kLockstep, 1, 2, 3, 10, kAsync, kAsync});
}

int64_t RandomWidestBound(int64_t bound, Random& random) {
  return bound > 0 && random.OneIn(3) ? bound + 5 : bound;
}

}  // namespace

BoundRange RandomMode(Random& random) {
  const int64_t bound = RandomBound(random);
  return {bound, RandomWidestBound(bound, random)};
}

Plan RandomPlan(Random& random) {
  Plan plan;
  plan.shards = random.OneOf<uint32_t>({1, 1, 2, 2, 2, 3});
  plan.replicas = random.OneIn(16) ? random.OneOf<size_t>({1, 5}) : 3;
  plan.coordinators = random.OneOf<size_t>({1, 2, 3, 3});
  plan.spares = random.OneOf<size_t>({0, 0, 1, 2});
  plan.age_aware = random.OneIn(8);
  plan.bound = plan.age_aware ? kLockstep : RandomBound(random);
  plan.optimizer = random.OneOf({pb::Optimizer::SGD, pb::Optimizer::ADAGRAD});
  plan.pass_items = random.OneOf<uint64_t>({0, 0, 7, 60});
  plan.host_groups = random.OneOf({0, 0, 1, 2});
  plan.habits.step_time = random.OneOf<Duration>({30ms, 100ms, 100ms, 300ms});
  plan.habits.trains_tower = random.OneIn(2);
  plan.habits.previews = plan.habits.step_time <= 100ms;
  plan.in_waves =
      plan.habits.trains_tower && plan.habits.previews && !plan.age_aware && !random.OneIn(4);
  if (plan.in_waves) plan.bound = random.OneOf<int64_t>({1, 1, 2, 3, 10});
  plan.widest_bound = RandomWidestBound(plan.bound, random);

  plan.settings.set_min_workers(random.OneOf<uint32_t>({1, 1, 2}));
  plan.settings.set_window(random.OneOf<uint32_t>({1, 2, 4, 8}));
  plan.settings.set_max_round_delay(random.OneOf({0.0, 0.05, 0.2}));
  // Shorter than the defaults, so that they pass within a run.
  plan.settings.set_idle_timeout(2);
  plan.settings.set_stuck_timeout(2);
  plan.settings.set_start_timeout(3);
  plan.settings.set_replace_timeout(1);

  // Tiny limits make snapshots, skipped rounds and image transfers common.
  plan.limits.min_log_bytes = random.OneOf<size_t>({1, 40000, 1 << 20});
  plan.limits.max_replay_work = 16 * plan.limits.min_log_bytes;
  plan.limits.min_recent_bytes = random.OneOf<size_t>({1, 2000, 1 << 20});
  plan.limits.max_recent_bytes = plan.limits.min_recent_bytes;
  plan.limits.max_backlog_bytes = random.OneOf<size_t>({600, 10000, 1 << 20});
  return plan;
}

Habits RandomHabits(const Plan& plan, Random& random) {
  Habits habits{.step_time = plan.habits.step_time * random.OneOf({1, 1, 1, 3}),
                .catches_up = random.OneIn(2),
                .trims = random.OneIn(3),
                .read_percent = random.OneOf<uint64_t>({20, 60, 100}),
                .cache_percent = random.OneOf<uint64_t>({0, 50, 100}),
                .wait_percent = random.OneOf<uint64_t>({0, 0, 20, 100}),
                .sparse_percent = random.OneOf<uint64_t>({0, 30, 70}),
                .host_group = plan.host_groups == 0 || random.OneIn(8)
                                  ? 0
                                  : random.Between(1, plan.host_groups),
                .redoes = random.OneIn(2),
                .idle_percent = random.OneOf<uint64_t>({0, 0, 10}),
                .pause_percent = random.OneOf<uint64_t>({0, 0, 0, 5}),
                .trains_tower = plan.habits.trains_tower && !random.OneIn(10),
                .previews = plan.habits.previews,
                .clip_norm = plan.habits.clip_norm};
  if (const Encoding most = plan.habits.coarsest; most != Encoding::kFloat32)
    habits.coarsest = random.OneOf({most, most, most, Encoding::kBf16, Encoding::kFloat32});
  if (!plan.in_waves || random.OneIn(8)) return habits;
  habits.trains_tower = true;
  habits.read_percent = 100;
  habits.cache_percent = random.OneOf<uint64_t>({0, 0, 0, 10});
  habits.wait_percent = random.OneOf<uint64_t>({0, 0, 0, 10});
  if (!random.OneIn(3)) habits.step_time = plan.habits.step_time;
  if (random.OneIn(5)) habits.load_time = plan.habits.step_time / 2;
  return habits;
}

}  // namespace paceline::sim
