#include "nodes/coordinator/etcd_member_watch.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "core/base/start_thread.h"
#include "runtime/net/socket.h"

namespace paceline {
namespace {

constexpr Duration kGapBetweenQuestions = 50ms;
// Every span must see news of a disk that is busy. Telling it takes the member milliseconds, so one
// that is all but idle is asked less often.
constexpr Duration kGapWithBusyDisk = timing::kHealthSpan - timing::kStandbyBeatGap;
constexpr Duration kGapWithIdleDisk = 3 * timing::kHealthSpan;
constexpr double kShareOfIdleDisk = 0.05;
// Timing a relay takes a connection, so it is done with each question only while the relay is slow.
constexpr Duration kSlowRelay = 20ms;
constexpr Duration kGapWithQuickRelay = 1s;
constexpr Duration kGapWithUnreachedRelay = 10s;

// A relay ends a connection once it sees that its caller has. Throws Broken.
Duration TimeToHangUp(const Endpoint& relay) {
  const Socket socket = Socket::Connect(relay);
  const auto await = [&](short event) {
    pollfd wanted{.fd = socket.fd(), .events = event};
    if (poll(&wanted, 1, timing::kHealthSpan / 1ms) != 1) throw Broken("no answer in time");
  };
  await(POLLOUT);
  socket.FinishConnect();
  const Time connected = Time::clock::now();
  shutdown(socket.fd(), SHUT_WR);
  await(POLLIN);
  return Time::clock::now() - connected;
}

}  // namespace

EtcdMemberWatch::EtcdMemberWatch(const Job& job, const EtcdMemberSpec& member)
    : node_(member.ToProto()),
      etcd_({{"https://" + member.address}, job.etcd.tls, timing::kHealthSpan}),
      relay_(ParseAddress(member.peer_address)),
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
  const Duration took = Time::clock::now() - asked;
  if (health.reachable && asked >= relay_due_) TimeRelay(took);
  const std::scoped_lock lock(mutex_);
  health_ = health;
  if (health.reachable) answering_ += took;
}

// The other members' messages pass it, and this coordinator's questions do not.
void EtcdMemberWatch::TimeRelay(Duration round_trip) {
  std::unique_lock lock(mutex_);
  const std::optional<asio::ip::address> ip = relay_ip_;
  lock.unlock();
  if (!ip) return FindRelay();
  try {
    const Duration delay = TimeToHangUp({*ip, relay_.port}) - round_trip;
    const Time now = Time::clock::now();
    if (delay >= kSlowRelay) {
      relay_was_slow_ = now;
      lock.lock();
      answering_ += delay;
    }
    if (now - relay_was_slow_ > kGapWithQuickRelay) relay_due_ = now + kGapWithQuickRelay;
  } catch (const Broken&) {
    FindRelay();
    relay_due_ += kGapWithUnreachedRelay;
  }
}

void EtcdMemberWatch::FindRelay() {
  relay_due_ = Time::clock::now() + kGapWithQuickRelay;
  resolver_.Find(relay_.host, [this](const Resolver::Answer& found) {
    const std::scoped_lock lock(mutex_);
    relay_ip_ = found.ip;
  });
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
