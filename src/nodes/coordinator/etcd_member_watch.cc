#include "nodes/coordinator/etcd_member_watch.h"

#include <spdlog/spdlog.h>

#include "core/base/start_thread.h"

namespace paceline {
namespace {

constexpr Duration kGapBetweenQuestions = 50ms;
// Every span must see news of a disk that is busy. Telling it takes the member milliseconds, so one
// that is all but idle is asked less often.
constexpr Duration kGapWithBusyDisk = timing::kHealthSpan - timing::kStandbyBeatGap;
constexpr Duration kGapWithIdleDisk = 3 * timing::kHealthSpan;
constexpr double kShareOfIdleDisk = 0.05;

}  // namespace

EtcdMemberWatch::EtcdMemberWatch(const Job& job, const EtcdMemberSpec& member)
    : node_(member.ToProto()),
      etcd_({{"https://" + member.address}, job.etcd.tls, timing::kHealthSpan}),
      thread_(StartThread(std::bind_front(&EtcdMemberWatch::Run, this))) {}

std::optional<EtcdMemberReport> EtcdMemberWatch::Report() {
  const std::scoped_lock lock(mutex_);
  asked_about_ = Time::clock::now();
  if (!health_.reachable) return std::nullopt;
  const bool votes = health_.has_leader && !health_.is_learner;
  EtcdMemberReport report{
      .node = node_, .leads = health_.is_leader, .votes = votes, .could_lead = votes && log_grows_};
  AddMeter(pb::Meter::ETCD_ANSWER, {answering_}, report.meters);
  if (syncs_) AddMeter(pb::Meter::ETCD_SYNC, {syncs_->time}, report.meters);
  return report;
}

void EtcdMemberWatch::GiveWayTo(EtcdMemberWatch& other) {
  if (&other == this) return;
  const std::scoped_lock lock(mutex_, other.mutex_);
  if (health_.is_leader) successor_ = other.health_.member;
}

void EtcdMemberWatch::Run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kGapBetweenQuestions)) {
    std::unique_lock lock(mutex_);
    const uint64_t successor = std::exchange(successor_, 0);
    if (asked_about_ < Time::clock::now() - timing::kLongestStall) {
      health_ = {};
      continue;
    }
    lock.unlock();
    TimeAnswer();
    try {
      if (successor != 0) etcd_.MoveLeader(successor);
      if (Time::clock::now() - syncs_read_ >= gap_between_sync_reads_) ReadSyncs();
    } catch (const Unavailable& error) {
      if (successor != 0) spdlog::warn("cannot move etcd's lead: {}", error.what());
    }
  }
}

// The answer needs neither the disk nor the other members.
void EtcdMemberWatch::TimeAnswer() {
  const Time asked = Time::clock::now();
  const EtcdHealth health = etcd_.Health(0);
  const std::scoped_lock lock(mutex_);
  health_ = health;
  if (health.reachable) answering_ += Time::clock::now() - asked;
}

void EtcdMemberWatch::ReadSyncs() {
  const Duration elapsed = Time::clock::now() - syncs_read_;
  syncs_read_ += elapsed;
  const EtcdSyncs syncs = etcd_.Syncs();
  const std::scoped_lock lock(mutex_);
  log_grows_ = syncs_ && syncs.count > syncs_->count;
  const bool is_idle = syncs_ && syncs.time - syncs_->time < kShareOfIdleDisk * elapsed;
  gap_between_sync_reads_ = is_idle ? kGapWithIdleDisk : kGapWithBusyDisk;
  syncs_ = syncs;
}

}  // namespace paceline
