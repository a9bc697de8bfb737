#include "testing/check/history.h"

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <random>
#include <set>

#include "core/base/time.h"
#include "core/base/wall_clock.h"
#include "paceline/errors.h"

namespace paceline::history {
namespace {

namespace fs = std::filesystem;
namespace protobuf = google::protobuf;

constexpr uint32_t kFormat = 1;
constexpr std::string_view kExtension = ".history";

void AppendDelimited(const protobuf::MessageLite& message, std::string& out) {
  protobuf::io::StringOutputStream stream(&out);
  protobuf::util::SerializeDelimitedToZeroCopyStream(message, &stream);
}

Header HeaderOnThisMachine(const Run& run, const std::string& name, uint64_t session) {
  Header header;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> *header.mutable_machine();
  header.set_unix_offset(SteadyToUnixSeconds());
  header.set_name(name);
  header.set_session(session);
  header.set_part(run.part);
  header.set_shards(run.shards);
  header.set_replicas(run.replicas);
  header.set_run(run.name);
  return header;
}

// Puts a file's records together. Each Add returns false for a record that is out of place.
class LogBuilder {
 public:
  explicit LogBuilder(Log& log) : log_(log) {}

  bool Add(Record& record) {
    switch (record.body_case()) {
      case Record::kBegin:
        return Add(record.begin());
      case Record::kPush:
        return Add(record.push());
      case Record::kFate:
        return Add(record.fate());
      case Record::kRead:
        return Add(std::move(*record.mutable_read()));
      case Record::kAudit:
        log_.audits.push_back(std::move(*record.mutable_audit()));
        return true;
      case Record::kModeSwitch:
        log_.switches.push_back(record.mode_switch());
        return true;
      case Record::kFault:
        log_.faults.push_back(record.fault());
        return true;
      case Record::BODY_NOT_SET:
        break;
    }
    return false;
  }

 private:
  bool StepIsOpen() const {
    return !log_.steps.empty() && log_.steps.back().outcome == Outcome::kNotPushed;
  }

  bool Add(const Begin& begin) {
    log_.steps.push_back({.clock = begin.clock(),
                          .bound = begin.bound(),
                          .begun_at = begin.at(),
                          .read_at = begin.at()});
    return begin.clock() >= 0 && log_.header.session() != 0;
  }

  bool Add(Read&& read) {
    if (!StepIsOpen()) return false;
    log_.steps.back().read_at = read.answered_at();
    log_.reads.push_back({std::move(read), log_.steps.size() - 1, acknowledged_});
    return true;
  }

  bool Add(const Push& push) {
    if (!StepIsOpen()) return false;
    StepEntry& step = log_.steps.back();
    step.pushed_at = push.at();
    step.examples = push.examples();
    step.token = push.token();
    step.outcome = Outcome::kUnknown;
    pending_.push_back(log_.steps.size() - 1);
    return true;
  }

  bool Add(const Fate& fate) {
    if (pending_.empty()) return false;
    StepEntry& step = log_.steps[pending_.front()];
    pending_.pop_front();
    step.outcome = fate.saved() ? Outcome::kSaved : Outcome::kDropped;
    step.settled_at = fate.at();
    if (fate.saved()) ++acknowledged_;
    return true;
  }

  Log& log_;
  std::deque<size_t> pending_;
  size_t acknowledged_ = 0;
};

Log LoadFile(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  protobuf::io::IstreamInputStream stream(&file);
  Log log;
  if (!protobuf::util::ParseDelimitedFromZeroCopyStream(&log.header, &stream, nullptr)) {
    throw InvalidArgument(fmt::format("{} is not a history file", path.string()));
  }
  if (log.header.format() != kFormat) {
    throw InvalidArgument(fmt::format("{} has format {}, and this program reads format {}",
                                      path.string(), log.header.format(), kFormat));
  }
  LogBuilder builder(log);
  bool in_place = true;
  for (Record record;
       in_place && protobuf::util::ParseDelimitedFromZeroCopyStream(&record, &stream, nullptr);
       record.Clear()) {
    in_place = builder.Add(record);
  }
  if (!in_place || static_cast<uintmax_t>(stream.ByteCount()) < fs::file_size(path)) {
    throw InvalidArgument(
        fmt::format("{} is damaged near byte {}", path.string(), stream.ByteCount()));
  }
  return log;
}

void RequireOneRun(const History& history) {
  std::set<uint64_t> sessions;
  for (const Log& log : history) {
    if (log.header.run() != history.front().header.run()) {
      throw InvalidArgument(fmt::format("the history mixes runs '{}' and '{}'",
                                        history.front().header.run(), log.header.run()));
    }
    if (log.header.session() != 0 && !sessions.insert(log.header.session()).second) {
      throw InvalidArgument(
          fmt::format("the history holds two copies of a file of {}", log.header.name()));
    }
  }
}

}  // namespace

double Now() { return ToSeconds(std::chrono::steady_clock::now().time_since_epoch()); }

Writer::Writer(const Run& run, const std::string& name, uint64_t session)
    : Writer(run.folder, HeaderOnThisMachine(run, name, session)) {}

Writer::Writer(const fs::path& folder, Header header) {
  std::random_device random;
  fs::create_directories(folder);
  path_ = folder / fmt::format("{:08x}{:08x}{}", random(), random(), kExtension);
  file_.open(path_, std::ios::binary);
  header.set_format(kFormat);
  AppendDelimited(header, unflushed_);
  Flush();
}

void Writer::Append(const Record& record) { AppendDelimited(record, unflushed_); }

void Writer::Flush() {
  if (!(file_ << unflushed_ << std::flush)) {
    throw Error(fmt::format("cannot write {}", path_.string()));
  }
  unflushed_.clear();
}

History Load(const fs::path& folder) {
  if (!fs::is_directory(folder)) {
    throw InvalidArgument(fmt::format("{} is not a history folder", folder.string()));
  }
  std::set<fs::path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    // A worker that was killed as it started leaves an empty file.
    if (entry.path().extension() == kExtension && entry.file_size() > 0) paths.insert(entry);
  }
  if (paths.empty()) {
    throw InvalidArgument(fmt::format("{} holds no {} files", folder.string(), kExtension));
  }
  History history;
  std::ranges::transform(paths, std::back_inserter(history), LoadFile);
  RequireOneRun(history);
  return history;
}

Log LoadFaults(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw InvalidArgument(fmt::format("cannot read {}", path.string()));
  Log log;
  log.header.set_machine(path.string());
  int number = 0;
  for (std::string line; std::getline(file, line);) {
    ++number;
    if (line.empty()) continue;
    const auto status = protobuf::util::JsonStringToMessage(line, &log.faults.emplace_back());
    if (!status.ok()) {
      throw InvalidArgument(
          fmt::format("{}, line {}: {}", path.string(), number, status.message().as_string()));
    }
  }
  return log;
}

}  // namespace paceline::history
