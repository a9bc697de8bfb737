#include "admin/host/etcd_keeper.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>
#include <future>

#include "admin/local_cluster/etcd_member.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kRequestTimeout = 2s;
// A leader hands over in much less. Without a majority it would try for seconds.
constexpr Duration kTimeToHandOver = 1s;
// After this many, the member's data counts as unusable.
constexpr int kMostFailedStarts = 3;
constexpr const char* kStandingFile = "standing.json";

std::vector<NodeSpec> OthersThan(const NodeSpec& own, const Job& job) {
  std::vector<NodeSpec> others;
  for (const NodeSpec& member : job.etcd_members) {
    if (member.name != own.name) others.push_back(member);
  }
  return others;
}

std::vector<std::optional<EtcdStanding>> Survey(const Job& job,
                                                const std::vector<NodeSpec>& members) {
  std::vector<std::future<std::optional<EtcdStanding>>> asked(members.size());
  for (size_t i = 0; i < members.size(); ++i) {
    asked[i] = std::async(std::launch::async, AskStanding, std::cref(job.credentials),
                          std::cref(members[i]));
  }
  std::vector<std::optional<EtcdStanding>> answers(asked.size());
  for (size_t i = 0; i < asked.size(); ++i) answers[i] = asked[i].get();
  return answers;
}

}  // namespace

EtcdKeeper::EtcdKeeper(const Job& job, const EtcdMemberSpec& member)
    : member_(member),
      job_(job),
      standing_(StandingOnDisk()),
      thread_(std::bind_front(&EtcdKeeper::Keep, this)) {}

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
    only_stop_wakes.wait_for(lock, stop, kPeriod, [] { return false; });
  }
  lock.unlock();
  if (process_) StopProcesses({&*process_, 1}, SIGTERM, kTimeToHandOver);
}

void EtcdKeeper::Tend(const Job& job) {
  // Tried again and again, since a new pod's name takes a while to resolve.
  if (!server_) server_.emplace(job.credentials, member_, [this] { return standing(); });
  if (process_ && !process_->Running()) {
    spdlog::warn("{} ended with code {}", member_.name, process_->Wait());
    process_.reset();
    ++failed_starts_;
    const EtcdStanding left = StandingOnDisk();
    const std::scoped_lock lock(mutex_);
    standing_ = left;
  }
  if (process_ &&
      EtcdClient({{"https://" + member_.address}, job.etcd.tls, kPeriod}).Health(0).has_leader) {
    Say("is part of a majority");
    failed_starts_ = 0;
    // Etcd would go on for a while with files that were deleted under it.
    if (!HasEtcdData(member_)) return Discard();
    if (!standing().established) Record({standing().founding, true});
  } else if (process_ || pace_.IsDue()) {
    Act(job);
  }
}

void EtcdKeeper::Act(const Job& job) {
  const std::vector<NodeSpec> others = OthersThan(member_, job);
  const auto answers = Survey(job, others);
  const auto [action, founding] = DecideAboutEtcd(standing(), answers);
  if (action == EtcdDecision::kDiscard) {
    Say("holds data of an etcd cluster that has lost its majority and been replaced");
    Discard();
  } else if (action == EtcdDecision::kJoin) {
    Join(job, founding);
  } else if (action == EtcdDecision::kFound) {
    Say("starts a new etcd cluster with the others");
    RemoveEtcdData(member_);
    Record({founding, false});
    Start(job, FoundingFlags(job, fmt::format("{}-{}", job.credentials.job_id, founding)));
  } else if (action == EtcdDecision::kWait) {
    std::vector<std::string> silent;
    for (size_t i = 0; i < others.size(); ++i) {
      if (!answers[i]) silent.push_back(others[i].http);
    }
    Say(fmt::format("has no data, and waits for `paceline host` to answer at {}",
                    fmt::join(silent, " and ")));
  } else if (!process_) {
    // A standing without etcd's data is left by a start that failed early.
    if (!HasEtcdData(member_)) return Discard();
    const EtcdDecision if_empty = DecideAboutEtcd({}, answers);
    if (failed_starts_ < kMostFailedStarts || if_empty.action != EtcdDecision::kJoin)
      return Start(job, {});
    failed_starts_ = 0;  // If it cannot join, its data gets more tries.
    Join(job, if_empty.founding);
  }
}

void EtcdKeeper::Join(const Job& job, uint64_t founding) {
  Say("has no usable data, and joins etcd as a new member");
  EtcdOptions options{.tls = job.etcd.tls, .timeout = kRequestTimeout};
  for (const NodeSpec& other : OthersThan(member_, job))
    options.endpoints.push_back("https://" + other.address);
  // Each attempt asks another member first.
  std::ranges::swap(options.endpoints.front(),
                    options.endpoints[RandomId() % options.endpoints.size()]);
  EtcdClient etcd(options);
  const std::vector<std::string> flags = AddAfresh(job, member_, etcd);
  RemoveEtcdData(member_);
  Record({founding, true});
  Start(job, flags);
}

void EtcdKeeper::Start(const Job& job, const std::vector<std::string>& flags) {
  pace_.NoteStart();
  process_ = Process::Spawn(EtcdLaunch(job, member_, flags));
  spdlog::info("started {} as process {}", member_.name, process_->pid());
}

void EtcdKeeper::Discard() {
  if (process_) std::exchange(process_, std::nullopt)->Kill();
  RemoveEtcdData(member_);
  Record({});
}

void EtcdKeeper::Record(const EtcdStanding& standing) {
  MakePrivateFolder(member_.data_dir);
  WritePrivateFile(member_.data_dir / kStandingFile, ToString(standing));
  const std::scoped_lock lock(mutex_);
  standing_ = standing;
}

// Data that no host has described, such as an operator's own etcd's, is of the first founding.
EtcdStanding EtcdKeeper::StandingOnDisk() const {
  if (!HasEtcdData(member_)) return {};
  const std::filesystem::path file = member_.data_dir / kStandingFile;
  const auto standing = exists(file) ? ParseStanding(ReadFile(file)) : EtcdStanding{};
  if (!standing) throw Error(fmt::format("{} is damaged, or of a later release", file.string()));
  return standing->founding == 0 ? EtcdStanding{1, true} : *standing;
}

EtcdStanding EtcdKeeper::standing() {
  const std::scoped_lock lock(mutex_);
  return standing_;
}

void EtcdKeeper::Say(const std::string& text) {
  if (std::exchange(last_said_, text) != text) spdlog::info("{}: {}", member_.name, text);
}

}  // namespace paceline
