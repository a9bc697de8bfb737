// How a server without a log is asked to save, and how it answers. The answer is a file in its
// memory, which others read through /proc: the disk may be full, which is when it matters.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace paceline {

constexpr int kSaveSignal = SIGUSR1;

// What a replica held when its save began.
struct SavedState {
  bool caught_up = false;
  uint64_t applied_version = 0;
  uint64_t logged_round = 0;
};

struct SaveReport {
  uint32_t shard = 0;
  uint32_t layout = 0;
  uint64_t begun = 0;  // Counts of saves.
  uint64_t ended = 0;
  std::string failure;  // Of the last that ended; empty if it succeeded.
  SavedState state;     // Likewise.
};

// The server's end. From construction on, it must be ready for kSaveSignal.
class SaveReporter {
 public:
  explicit SaveReporter(uint32_t shard, uint32_t layout = 0);
  ~SaveReporter();
  SaveReporter(const SaveReporter&) = delete;
  SaveReporter& operator=(const SaveReporter&) = delete;

  // Returns the folder that this save was directed to, or else an empty path.
  std::filesystem::path Begin();
  void End(std::string failure, const SavedState& state);

 private:
  void Publish() const;

  const int descriptor_;
  const int destination_;
  SaveReport report_;
};

// None if the process has nothing to save: it has a log, is still loading, or is an idle spare.
std::optional<SaveReport> ReadSaveReport(pid_t server);
// Has the server's next save go to this empty folder, in place of its own. False if it cannot.
bool DirectNextSave(pid_t server, const std::filesystem::path& folder);

}  // namespace paceline
