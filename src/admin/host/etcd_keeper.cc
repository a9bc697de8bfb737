#include "admin/host/etcd_keeper.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>

#include "admin/local_cluster/etcd_member.h"
#include "runtime/config/files.h"
#include "runtime/etcd/log_end.h"

namespace paceline {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kPeriodWithoutLeader = 150ms;
constexpr Duration kRequestTimeout = 2s;
// A leader hands over in much less. Without a majority it would try for seconds.
constexpr Duration kTimeToHandOver = 1s;
constexpr const char* kStandingFile = "standing.json";

size_t IndexOf(const NodeSpec& member, const Job& job) {
  return std::ranges::find(job.etcd_members, member.name, &NodeSpec::name) -
         job.etcd_members.begin();
}

}  // namespace

EtcdKeeper::EtcdKeeper(const Job& job, EtcdMemberSpec member)
    : member_(std::move(member)), job_(job), thread_(std::bind_front(&EtcdKeeper::Keep, this)) {}

void EtcdKeeper::Update(const Job& job) {
  const std::scoped_lock lock(mutex_);
  job_ = job;
}

void EtcdKeeper::Keep(const std::stop_token& stop) {
  std::condition_variable_any only_stop_wakes;
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Job job = job_;
    lock.unlock();
    try {
      Tend(job);
    } catch (const std::exception& error) {
      Say(error.what());
    }
    lock.lock();
    only_stop_wakes.wait_for(lock, stop, published_.led ? kPeriod : kPeriodWithoutLeader,
                             [] { return false; });
  }
  lock.unlock();
  if (process_) StopProcesses({&*process_, 1}, SIGTERM, kTimeToHandOver);
}

void EtcdKeeper::Tend(const Job& job) {
  if (!warden_) warden_.emplace(IndexOf(member_, job), StandingOnDisk());
  EtcdWarden& warden = *warden_;
  WatchProcess(job, warden);
  Publish(warden.standing());
  // Tried again and again, since a new pod's name takes a while to resolve.
  if (!server_) {
    const auto standing = [this] {
      const std::scoped_lock lock(mutex_);
      return published_;
    };
    server_.emplace(job.credentials, member_, standing,
                    [this](uint64_t founding) { ordered_founding_ = founding; });
  }
  if (const uint64_t founding = ordered_founding_.exchange(0)) warden.GoOn(founding);
  const auto survey = SurveyStandings(job);
  if (links_.ShouldRedial(IndexOf(member_, job), survey, Time::clock::now()) && process_ &&
      !leads_) {
    Say("restarts, since its connections may have stalled in a cut that has healed");
    Kill();
    return Start(job, {});
  }
  if (warden.standing().led) return Say("is part of a majority");
  if (pace_.IsDue()) Act(job, warden, survey);
}

void EtcdKeeper::WatchProcess(const Job& job, EtcdWarden& warden) {
  if (!process_) return;
  if (!process_->Running()) {
    spdlog::warn("{} ended with code {}", member_.name, process_->Wait());
    process_.reset();
    return warden.OnEnded(HasEtcdData(member_));
  }
  const EtcdHealth health =
      EtcdClient({{"https://" + member_.address}, job.etcd.tls, kPeriod}).Health(0);
  const bool has_leader = health.has_leader;
  leads_ = health.is_leader;
  // Etcd would go on for a while with files that were deleted under it.
  if (has_leader && !HasEtcdData(member_)) {
    Kill();
    return warden.OnEnded(/*has_data=*/false);
  }
  if (has_leader && !warden.standing().established) Record({warden.standing().founding, true});
  warden.OnHealth(has_leader);
}

void EtcdKeeper::Act(const Job& job, EtcdWarden& warden, EtcdWarden::Survey survey) {
  const EtcdDecision decision = warden.Decide(survey, Time::clock::now());
  if (decision.action == EtcdDecision::kWait) {
    std::vector<std::string> silent;
    for (size_t i = 0; i < survey.size(); ++i) {
      if (!survey[i]) silent.push_back(job.etcd_members[i].http);
    }
    if (warden.standing().voting || silent.empty()) return Say("waits for a leader");
    return Say(fmt::format("may not vote yet, and waits for `paceline host` to answer at {}",
                           fmt::join(silent, " and ")));
  }
  std::vector<std::string> flags;
  if (decision.action == EtcdDecision::kJoin) {
    flags = Join(job);
  } else if (decision.action == EtcdDecision::kFound) {
    Say("starts a new etcd cluster with the others");
    flags = FoundingFlags(job, fmt::format("{}-{}", job.credentials.job_id, decision.founding));
  }
  if (decision.action != EtcdDecision::kRun) {
    Kill();
    warden.OnEnded(/*has_data=*/false);
    RemoveEtcdData(member_);
    Record({decision.founding, decision.action == EtcdDecision::kJoin});
  }
  pace_.NoteStart();
  Start(job, flags);
  warden.OnStarted(decision);
  Publish(warden.standing());
}

void EtcdKeeper::Start(const Job& job, const std::vector<std::string>& flags) {
  process_ = Process::Spawn(EtcdLaunch(job, member_, flags));
  run_ = RandomId();
  spdlog::info("started {} as process {}", member_.name, process_->pid());
}

std::vector<std::string> EtcdKeeper::Join(const Job& job) {
  Say("joins etcd as a new member");
  EtcdOptions options{.tls = job.etcd.tls, .timeout = kRequestTimeout};
  for (const NodeSpec& other : job.etcd_members) {
    if (other.name != member_.name) options.endpoints.push_back("https://" + other.address);
  }
  // Each attempt asks another member first.
  std::ranges::swap(options.endpoints.front(),
                    options.endpoints[RandomId() % options.endpoints.size()]);
  EtcdClient etcd(options);
  return AddAfresh(job, member_, etcd);
}

void EtcdKeeper::Kill() {
  if (process_) std::exchange(process_, std::nullopt)->Kill();
}

void EtcdKeeper::Record(const EtcdStanding& standing) const {
  MakePrivateFolder(member_.data_dir);
  WritePrivateFile(member_.data_dir / kStandingFile, ToString(standing));
}

// Data that no host has described, such as an operator's own etcd's, is of the first founding.
EtcdStanding EtcdKeeper::StandingOnDisk() const {
  const std::filesystem::path file = member_.data_dir / kStandingFile;
  auto standing = exists(file) ? ParseStanding(ReadFile(file)) : EtcdStanding{};
  const std::optional<LogEnd> log = ReadLogEnd(member_.data_dir);
  if (!standing || !log) return {};
  if (standing->founding == 0) standing = {1, true};
  standing->log = *log;
  return *standing;
}

void EtcdKeeper::Publish(const EtcdStanding& standing) {
  const std::scoped_lock lock(mutex_);
  published_ = standing;
  published_.run = process_ ? run_ : 0;
}

void EtcdKeeper::Say(const std::string& text) {
  if (std::exchange(last_said_, text) != text) spdlog::info("{}: {}", member_.name, text);
}

}  // namespace paceline
