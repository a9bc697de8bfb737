#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "testing/check/history.pb.h"

namespace paceline::history {

// Seconds on this machine's steady clock.
double Now();

// What all the files of one machine's share of a run have in common.
struct Run {
  std::filesystem::path folder;
  std::string name;  // Keeps the run's marks apart from those of earlier runs on the same job.
  uint32_t shards = 1;
  uint32_t replicas = 3;
  uint32_t part = 0;
  uint32_t parts = 1;
  uint32_t unmarked_shards =
      0;  // So many get none of a part's marks, so steps need not touch them.

  uint32_t marked_shards() const { return shards - unmarked_shards; }
  // Parts mark different shards, or one server would be the limit of the whole run.
  uint32_t FirstMarkedShard(uint32_t of_part) const {
    return parts == 1 ? 0 : of_part * unmarked_shards / (parts - 1);
  }
};

// Writes one new file of a history. What was flushed survives the process's SIGKILL.
class Writer {
 public:
  // Only a worker has a session.
  Writer(const Run& run, const std::string& name, uint64_t session = 0);
  Writer(const std::filesystem::path& folder, Header header);

  void Append(const Record& record);
  void Flush();

 private:
  std::filesystem::path path_;
  std::ofstream file_;
  std::string unflushed_;
};

enum class Outcome : uint8_t {
  kNotPushed,
  kUnknown,
  kSaved,
  kDropped,
  kFoundSaved,  // The worker never learned the outcome, and the audit settled it.
  kFoundDropped,
};

struct StepEntry {
  int64_t clock = 0;
  int64_t bound = 0;
  double begun_at = 0;
  double read_at = 0;  // When its last read was answered, or else when it began.
  double pushed_at = 0;
  double settled_at = 0;
  uint64_t examples = 0;
  int32_t token = 0;
  Outcome outcome = Outcome::kNotPushed;

  bool saved() const { return outcome == Outcome::kSaved || outcome == Outcome::kFoundSaved; }
};

struct ReadEntry {
  Read read;
  size_t step = 0;          // The open step.
  size_t acknowledged = 0;  // How many steps the reader knew to be saved.
};

// One file, with each step's records put together.
struct Log {
  Header header;
  std::vector<StepEntry> steps;
  std::vector<ReadEntry> reads;
  std::vector<Audit> audits;
  std::vector<Switch> switches;
  std::vector<Fault> faults;
};

using History = std::vector<Log>;

// Reads every file in the folder and below it. A last record that was cut short is left out.
History Load(const std::filesystem::path& folder);

// Reads faults that were injected by other means: one Fault a line, in JSON, with Unix times.
Log LoadFaults(const std::filesystem::path& path);

}  // namespace paceline::history
