#include "admin/host/etcd_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>

#include "admin/host/seated_members.h"
#include "admin/local_cluster/etcd_member.h"
#include "core/base/hash.h"
#include "runtime/etcd/member_log.h"

namespace paceline {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kPeriodWithoutLeader = 150ms;
constexpr Duration kPeriodWhenRefused = 3s;
// A leader hands over in much less. Without a majority it would try for seconds.
constexpr Duration kTimeToHandOver = 1s;
// A keeper that takes longer over one turn is stuck on its disk, and what it last said is void.
constexpr Duration kLongestTurn = 10s;
// A joining member ends if no peer answers it in this time, so a second try is given all it needs.
constexpr Duration kPatienceOfFirstJoin = 500ms;

size_t IndexOf(const NodeSpec& member, const Job& job) {
  return std::ranges::find(job.etcd_members, member.name, &NodeSpec::name) -
         job.etcd_members.begin();
}

uint64_t RosterOf(const Job& job) {
  uint64_t roster = 0;
  for (const EtcdMemberSpec& member : job.etcd_members)
    roster = HashOf(member.name + (member.spare ? " spare " : " ") + member.peer_address, roster);
  return roster;
}

}  // namespace

EtcdKeeper::EtcdKeeper(const Job& job, EtcdMemberSpec member)
    : job_(job),
      member_(std::move(member)),
      folder_(job, member_),
      warden_(IndexOf(member_, job), job.EtcdCandidates()),
      thread_(std::bind_front(&EtcdKeeper::Keep, this)) {}

void EtcdKeeper::Update(const Job& job) {
  const std::scoped_lock lock(mutex_);
  job_ = job;
}

bool EtcdKeeper::HasSpoken() const {
  return has_spoken_ || (cannot_read_ && Time::clock::now() - began_ > kLongestTurn);
}

void EtcdKeeper::Keep(const std::stop_token& stop) {
  std::condition_variable_any only_stop_wakes;
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Job job = job_;
    lock.unlock();
    Duration pause = kPeriodWithoutLeader;
    try {
      Tend(job);
      if (warden_.standing().led || stands_aside_) pause = kPeriod;
    } catch (const InvalidArgument& refusal) {
      Say(refusal.what());
      pause = kPeriodWhenRefused;
      has_spoken_ = true;
    } catch (const std::exception& error) {
      Say(error.what());
    }
    lock.lock();
    only_stop_wakes.wait_for(lock, stop, pause, [] { return false; });
  }
  lock.unlock();
  if (process_) StopProcesses({&*process_, 1}, SIGTERM, kTimeToHandOver);
}

void EtcdKeeper::Tend(const Job& job) {
  warden_.Follow(IndexOf(member_, job), job.EtcdCandidates(), RosterOf(job));
  if (process_) relay_->Revive(job);
  WatchProcess(job);
  absl::Cleanup note_failure = [this] { cannot_read_ = true; };
  if (!process_) FollowOwnEntry(job);
  if (warden_.ShouldOffer(Time::clock::now())) {
    Publish();
    warden_.Offer(RandomId(), folder_.Read());
  }
  std::move(note_failure).Cancel();
  cannot_read_ = false;
  Publish();
  // Tried again and again, since a new pod's name takes a while to resolve.
  if (!server_) {
    server_.emplace(job.credentials, member_, std::bind_front(&EtcdKeeper::Published, this),
                    [this] { ordered_to_go_on_ = true; });
  }
  const auto survey = SurveyStandings(job, warden_.seats());
  unheard_.clear();
  for (size_t i = 0; i < survey.size(); ++i) {
    if (!survey[i]) unheard_.push_back(i);
  }
  const Time now = Time::clock::now();
  if (!has_spoken_ && !warden_.HasNews(survey)) has_spoken_ = true;
  if (!has_spoken_ && now - began_ > kLongestTurn && !std::exchange(has_warned_, true)) {
    spdlog::warn(
        "this host's servers wait until etcd has been told of the commit record in {}, which may "
        "be the last. That needs the hosts of etcd's other members",
        member_.data_dir.string());
  }
  if (ordered_to_go_on_.exchange(false)) warden_.GoOn(now);
  const EtcdDecision decision = warden_.Decide(survey, now);
  stands_aside_ = decision.action == EtcdDecision::kStandAside;
  if (stands_aside_) return StandAside(job);
  if (decision.action == EtcdDecision::kWait)
    return Say(warden_.standing().led ? "is part of a majority" : WhyItWaits(job, survey));
  if (!pace_.IsDue()) return;
  decision.action == EtcdDecision::kJoin ? Join(job, decision) : Found(job, decision);
}

// Only a read shows that it is led. A member whose disk hangs goes on naming its last leader.
void EtcdKeeper::WatchProcess(const Job& job) {
  if (!process_) return;
  if (!process_->Running()) {
    spdlog::warn("{} ended with code {}", member_.name, process_->Wait());
    return Kill();
  }
  std::optional<RecordFloor> read;
  const EtcdHealth health = client_->Health(0);
  try {
    if (health.has_leader && health.is_learner) TakeVote(job, health.member);
    if (health.has_leader && carried_over_) read = ReadRecord(job, *client_);
    if (health.has_leader && (!read || read->record.empty()))
      read = CarryOver(job, warden_.standing().floor, *client_);
  } catch (const Unavailable&) {
    read.reset();
  }
  if (read) {
    if (!std::exchange(carried_over_, true)) pace_ = {};
    has_hurried_ = false;
    // Etcd would go on for a while with files that were deleted under it.
    if (!HasEtcdLog(member_.data_dir)) warden_.OnFilesLost();
  }
  warden_.OnHealth(std::move(read), Time::clock::now());
}

// Only while no process runs.
void EtcdKeeper::FollowOwnEntry(const Job& job) {
  const EtcdMemberSpec& entry = job.etcd_members.at(IndexOf(member_, job));
  if (entry.data_dir != member_.data_dir) MoveRecord(job, entry);
  if (entry.http != member_.http) server_.reset();
  member_ = entry;
}

// The old folder may hold the only record of the last commits. If it cannot be read, the member is
// as one whose disk was replaced.
void EtcdKeeper::MoveRecord(const Job& job, const EtcdMemberSpec& to) {
  RecordFloor old;
  try {
    // That unlocks it too, since the new path may lead to the same folder.
    old = std::exchange(folder_, EtcdFolder(job, member_)).Read();
  } catch (const std::exception& error) {
    Say(fmt::format("takes no record from its old folder: {}", error.what()));
  }
  EtcdFolder next(job, to);
  next.Clear(HighestFloor(std::array{old, next.Read()}));
  folder_ = std::move(next);
  warden_.OnEnded();  // What it has offered was of the old folder alone.
}

void EtcdKeeper::Join(const Job& job, const EtcdDecision& decision) {
  EtcdClient etcd(OptionsForOthers(job, warden_.seats(), member_));
  const RecordFloor held = CarryOver(job, warden_.standing().floor, etcd);
  has_spoken_ = true;
  Say("joins etcd as a new member");
  pace_.NoteStart();
  Kill();
  FollowOwnEntry(job);
  // Before the others are asked, so that a disk that cannot be written disturbs nobody.
  folder_.Clear(held);
  warden_.OnCleared(held);
  Start(job, decision, AddAfresh(WithoutRetired(job, member_, etcd), member_, etcd));
}

// A successor removes this learner before it adds its own, so a late promotion finds nobody.
void EtcdKeeper::TakeVote(const Job& job, uint64_t learner) {
  EtcdClient etcd(OptionsForOthers(job, warden_.seats(), member_));
  WithoutRetired(job, member_, etcd);
  etcd.Promote(learner);
  Say("has caught up, and has a vote");
}

void EtcdKeeper::StandAside(const Job& job) {
  Kill();
  if (!has_spoken_) {
    EtcdClient etcd(OptionsForOthers(job, warden_.seats(), member_));
    CarryOver(job, warden_.standing().floor, etcd);
    has_spoken_ = true;
  }
  const bool is_spare = warden_.seats().at(IndexOf(member_, job)) == EtcdSeat::kSpare;
  Say(is_spare ? "stands by as a spare" : "has been replaced, and does not run again");
}

void EtcdKeeper::Found(const Job& job, const EtcdDecision& decision) {
  Say("starts a new etcd cluster with the others");
  has_spoken_ = true;
  pace_.NoteStart();
  const bool ran = process_.has_value();
  Kill();
  FollowOwnEntry(job);
  const auto floor = warden_.FloorOfFounder(decision, ran ? folder_.Read() : RecordFloor());
  if (!floor) return;
  folder_.Clear(*floor);
  warden_.OnCleared(*floor);
  Start(job, decision, FoundingFlags(WithSeated(job, warden_.seats()), decision.founding));
}

void EtcdKeeper::Start(const Job& job, const EtcdDecision& decision,
                       const std::vector<std::string>& flags) {
  client_.emplace(EtcdOptions{{"https://" + member_.address}, job.etcd.tls, kPeriod});
  carried_over_ = false;
  const bool hurries = decision.action == EtcdDecision::kJoin && !std::exchange(has_hurried_, true);
  relay_.emplace(job, member_, hurries ? kPatienceOfFirstJoin : 0s);
  process_ = Process::Spawn(relay_->LaunchBehind(job, flags));
  spdlog::info("started {} as process {}", member_.name, process_->pid());
  warden_.OnStarted(decision, RandomId(), Time::clock::now());
  Publish();
}

void EtcdKeeper::Kill() {
  if (!process_) return;
  std::exchange(process_, std::nullopt)->Kill();
  relay_.reset();
  warden_.OnEnded();
  Publish();
}

std::string EtcdKeeper::WhyItWaits(const Job& job, EtcdWarden::Survey survey) const {
  const EtcdSeats& seats = warden_.seats();
  if (seats.empty())
    return "may not start, since etcd has a member that this host's job file lacks. Give every "
           "host the newest file";
  std::vector<std::string> silent;
  for (size_t i = 0; i < survey.size(); ++i) {
    if (seats[i] == EtcdSeat::kRetired) continue;
    const std::string& host = job.etcd_members[i].http;
    if (!survey[i] && !IsAway(job.etcd_members[i].name, HighestFloorIn(survey)))
      silent.push_back(host);
    if (survey[i] && survey[i]->roster != warden_.standing().roster) {
      return fmt::format(
          "may not start, since the job file at {} lists other etcd members than this host's. Give "
          "every host the newest file",
          host);
    }
  }
  if (process_ || silent.empty()) return "waits for a leader";
  return fmt::format("may not vote yet, and waits for `paceline host` to answer at {}",
                     fmt::join(silent, " and "));
}

void EtcdKeeper::Publish() {
  const std::scoped_lock lock(mutex_);
  published_ = warden_.standing();
  published_.unheard = unheard_;
  if (published_.led) published_.floor.slot_map.clear();  // Nobody needs it, and it may be large.
  published_at_ = Time::clock::now();
}

// With a dead disk it can offer no record, so to the others it is as lost as a silent host.
std::optional<EtcdStanding> EtcdKeeper::Published() {
  const std::scoped_lock lock(mutex_);
  if (cannot_read_ || Time::clock::now() - published_at_ > kLongestTurn) return std::nullopt;
  return published_;
}

void EtcdKeeper::Say(const std::string& text) {
  if (std::exchange(last_said_, text) != text) spdlog::info("{}: {}", member_.name, text);
}

}  // namespace paceline
