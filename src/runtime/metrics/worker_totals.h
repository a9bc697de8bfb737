#pragma once

#include "core/protocol/wire/status.pb.h"

namespace paceline {

// Each worker has its own limit, but workers need not agree on their names.
constexpr size_t kMaxMetricsOfFleet = 256;

inline void AddGrowth(const pb::WorkerTotals& from, const pb::WorkerTotals& to,
                      pb::WorkerTotals& sum) {
  sum.set_steps(sum.steps() + to.steps() - from.steps());
  sum.set_busy_seconds(sum.busy_seconds() + (to.busy_seconds() - from.busy_seconds()));
  sum.set_blocked_seconds(sum.blocked_seconds() + (to.blocked_seconds() - from.blocked_seconds()));
  sum.set_quorum_seconds(sum.quorum_seconds() + (to.quorum_seconds() - from.quorum_seconds()));
  sum.set_transfer_seconds(sum.transfer_seconds() +
                           (to.transfer_seconds() - from.transfer_seconds()));
  sum.set_input_seconds(sum.input_seconds() + (to.input_seconds() - from.input_seconds()));
  sum.set_reads(sum.reads() + to.reads() - from.reads());
  sum.set_read_age(sum.read_age() + (to.read_age() - from.read_age()));
  sum.set_loss_examples(sum.loss_examples() + to.loss_examples() - from.loss_examples());
  sum.set_loss(sum.loss() + (to.loss() - from.loss()));
  for (const auto& [name, now] : to.metrics()) {
    const auto found = from.metrics().find(name);
    const auto& then = found != from.metrics().end() ? found->second
                                                     : pb::WorkerTotals::Metric::default_instance();
    const bool has_room = sum.metrics().size() < kMaxMetricsOfFleet || sum.metrics().contains(name);
    if (now.examples() <= then.examples() || !has_room) continue;
    pb::WorkerTotals::Metric& metric = (*sum.mutable_metrics())[name];
    metric.set_sum(metric.sum() + (now.sum() - then.sum()));
    metric.set_examples(metric.examples() + now.examples() - then.examples());
  }
}

}  // namespace paceline
