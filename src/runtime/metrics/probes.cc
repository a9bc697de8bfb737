#include <algorithm>
#include <map>
#include <set>

#include "core/protocol/ledger/schedule.h"
#include "core/protocol/wire/capacity.h"
#include "runtime/metrics/monitor.h"
#include "runtime/metrics/worker_totals.h"

namespace paceline {
namespace {

void AddLedger(const pb::Status& status, Metrics& metrics) {
  metrics.Gauge("min_clock", "The lowest next clock of a live worker", status.minimum());
  metrics.Gauge("median_clock", "The median next clock of the live workers", status.median());
  metrics.Gauge("horizon_clock", "The highest clock that a worker may begin", status.horizon());
  if (const auto bound = BoundAt(status.schedule(), status.minimum())) {
    metrics.Gauge("bound", "The bound at the minimum clock: 0 is lockstep, -1 is async", *bound);
  }
  metrics.Gauge("promoted_version", "The version that gated followers serve, or 0",
                status.promotion().version());
}

void AddWorkers(const pb::Status& status, Metrics& metrics) {
  const auto& workers = status.workers();
  for (const auto& [state, label] :
       {std::pair(pb::WorkerRecord::LIVE, "live"), std::pair(pb::WorkerRecord::PARKED, "parked"),
        std::pair(pb::WorkerRecord::DEAD, "dead")}) {
    metrics.Gauge("workers", "Workers in each state",
                  std::ranges::count(workers, state, &pb::Status::Worker::state),
                  {{"state", label}});
  }
  metrics.Gauge("workers_waited_for", "Workers that others are waiting for",
                std::ranges::count_if(workers, &pb::Status::Worker::waited_for));
  std::map<std::string, int> cut;
  for (const auto& worker : workers) {
    for (const std::string& node : worker.cut_from()) ++cut[node];
  }
  for (const auto& [node, count] : cut) {
    metrics.Gauge("workers_cut_from", "Workers that cannot reach a node that others can", count,
                  {{"node", node}});
  }
  metrics.Gauge("workers_kept_out", "Workers that may not join for now",
                std::ranges::count_if(
                    workers, [](const auto& worker) { return !worker.kept_out().empty(); }));
  if (status.has_fresh_share()) {
    metrics.Gauge("fresh_share", "The share of recent examples that saw a fresh tower",
                  status.fresh_share());
  }
  metrics.Gauge("pace_seconds", "The fleet's median step", status.pace_seconds());
}

void AddTotals(const pb::Status& status, const pb::WorkerTotals& fleet, RisingCounters& counters,
               Metrics& metrics) {
  const auto count = [&](const std::string& name, const std::string& help, auto value) {
    return counters.Add(name, help, value, metrics);
  };
  count("commits", "Rounds committed: the model's version", status.version());
  count("examples", "Examples in saved steps, also those that a rollback has undone",
        status.examples());
  count("worker_steps", "Steps that workers have pushed", fleet.steps());
  count("worker_busy_seconds", "Time that workers have computed", fleet.busy_seconds());
  count("worker_blocked_seconds", "Time that workers have waited", fleet.blocked_seconds());
  count("worker_input_seconds", "Time that workers have spent between steps",
        fleet.input_seconds());
  count("worker_reads", "Reads that workers have made", fleet.reads());
  count("worker_read_age_clocks", "The sum of those reads' ages", fleet.read_age());
  count("worker_loss_examples", "Examples whose loss was reported", fleet.loss_examples());
  const double negative = count("worker_loss", "The sum of those examples' losses", fleet.loss());
  metrics.Counter("worker_negative_loss", "What negative losses take from that sum", negative);
}

void AddShards(const pb::Status& status, Metrics& metrics) {
  std::map<uint32_t, int> healthy;
  for (const auto& replica : status.replicas()) {
    healthy[replica.shard()] += static_cast<int>(replica.reachable() && replica.caught_up());
  }
  for (const auto& [shard, count] : healthy) {
    metrics.Gauge("shard_healthy_replicas", "Replicas that are reachable and caught up", count,
                  {{"shard", std::to_string(shard)}});
  }
}

}  // namespace

Health ProbeReplica(const pb::ReplicaBeat& report, Metrics& metrics) {
  const pb::ReplicaTotals& totals = report.totals();
  metrics.Gauge("applied_version", "The version that it has applied", report.applied_version());
  metrics.Gauge("rows", "Rows in its sparse tables", totals.rows());
  metrics.Counter("evicted_rows", "Rows that its shard gave up to make room",
                  totals.evicted_rows());
  metrics.Gauge("table_bytes", "Memory in its tables", totals.table_bytes());
  metrics.Gauge("table_limit_bytes", "What its memory and disk allow its tables",
                LimitOf(totals.capacity()));
  metrics.Gauge("staged_bytes", "Slices that wait for a commit", totals.staged_bytes());
  metrics.Counter("pushed_bytes", "Slices that it has taken", totals.pushed_bytes());
  metrics.Counter("logged_bytes", "Bytes written to its log", totals.logged_bytes());
  metrics.Counter("disk_busy_seconds", "Time spent writing its log", totals.disk_seconds());
  metrics.Counter("link_busy_seconds", "Time in which data waited for its link",
                  totals.link_seconds());
  metrics.Counter("reads", "Reads that it has answered", totals.reads());
  if (report.stall() == pb::ReplicaBeat::DISK) return {false, "its disk does not answer"};
  if (report.stall() == pb::ReplicaBeat::PEERS) return {false, "no peer sends it the rounds"};
  return {report.caught_up(), report.caught_up() ? "caught up" : "catching up"};
}

void CoordinatorProbe::Accumulate(const pb::Status& status) {
  std::map<std::string, pb::WorkerTotals> counted;
  for (const pb::Status::Worker& worker : status.workers()) {
    pb::WorkerTotals& seen = counted[worker.name()] = counted_[worker.name()];
    if (!worker.has_totals()) continue;
    const bool restarted = worker.totals().steps() < seen.steps();
    AddGrowth(restarted ? pb::WorkerTotals() : seen, worker.totals(), fleet_);
    seen = worker.totals();
  }
  counted_ = std::move(counted);
}

// A name goes with the last worker that has reported it, and leaves room for others.
void CoordinatorProbe::AddNamedMetrics(Metrics& metrics) {
  std::set<std::string_view> in_use;
  for (const auto& [worker, totals] : counted_) {
    for (const auto& [name, metric] : totals.metrics()) in_use.insert(name);
  }
  for (const auto& [name, metric] : fleet_.metrics()) named_sums_[name].MoveTo(metric.sum());
  std::erase_if(named_sums_, [&](const auto& each) {
    return !in_use.contains(each.first) && fleet_.mutable_metrics()->erase(each.first) > 0;
  });
  for (const auto& [name, sum] : named_sums_) {
    metrics.Counter("worker_metric_examples", "Examples for which a named metric was reported",
                    fleet_.metrics().at(name).examples(), {{"metric", name}});
  }
  for (const auto& [name, sum] : named_sums_) {
    metrics.Counter("worker_metric", "The sum of its values for those examples", sum.risen,
                    {{"metric", name}});
  }
  for (const auto& [name, sum] : named_sums_) {
    metrics.Counter("worker_negative_metric", "What negative values take from that sum", sum.fallen,
                    {{"metric", name}});
  }
}

Health CoordinatorProbe::operator()(const pb::Status& status, bool etcd_answers, Metrics& metrics) {
  metrics.Gauge("active", "1 on the active coordinator", status.active());
  metrics.Gauge("etcd_answers", "1 if etcd answered the last request", etcd_answers);
  if (status.active()) {
    metrics.Gauge("generation", "Rises each time a coordinator takes over", status.generation());
    metrics.Gauge("can_commit", "1 unless the job is stopped by a fault", status.can_commit());
    metrics.Gauge("warnings", "Trouble that does not stop the job: see `paceline status`",
                  status.warnings_size());
    AddLedger(status, metrics);
    AddWorkers(status, metrics);
    Accumulate(status);
    AddTotals(status, fleet_, counters_, metrics);
    AddNamedMetrics(metrics);
    AddShards(status, metrics);
  }
  if (!etcd_answers) return {false, "etcd does not answer"};
  if (!status.active()) return {true, "standing by"};
  if (!status.can_commit()) return {false, "active, but cannot commit: see `paceline status`"};
  if (status.exposed())
    return {true, "active, but one more loss would stop the job: see `paceline status`"};
  return {true, "active"};
}

}  // namespace paceline
