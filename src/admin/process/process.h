#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/time.h"

namespace paceline {

struct Launch {
  std::vector<std::string> arguments;  // The first is the program, looked up in PATH.
  std::map<std::string, std::string> environment;
  bool inherit_environment = true;
  std::filesystem::path folder;  // To run in; empty for ours.
  std::filesystem::path output;  // Takes stdout and stderr, appended. Empty to share ours.
  // An owned process, and any that it starts, dies with this one, however this one ends. Any other
  // gets a session of its own, and stays.
  bool owned = true;
  // For a program that waits for SIGTERM, and has work to do then: one that comes early is kept.
  bool defers_sigterm = false;
};

// A handle on one process, which never reaches another that has been given the same pid.
// Dropping it leaves the process running. One thread at a time may use it.
class Process {
 public:
  static constexpr int kSignalled = 128;

  // The program runs only once `announce` has returned, so not if this process dies first.
  static Process Spawn(const Launch& launch,
                       const std::function<void(const Process&)>& announce = {});
  // Runs `body` in a copy of this process, which must have no connection open yet. The copy exits
  // with what that returns, or when the calling thread ends.
  static Process Fork(const std::function<int()>& body);
  // None if the process that had this Identity() has ended.
  static std::optional<Process> Find(const std::string& identity);

  pid_t pid() const { return pid_; }
  // Text that names this process and no other, also after a reboot.
  std::string Identity() const;

  bool Running() { return !WaitFor(0s); }
  bool Paused() const;
  // Whether its log is deleted, and the folder that it runs in has no such file.
  bool HasLostItsFolder(const std::filesystem::path& file_name) const;
  std::vector<std::string> Arguments() const;
  void Signal(int signal) const;
  // True once it has ended.
  bool WaitFor(Duration timeout);
  // Returns a child's exit code, or kSignalled plus the signal that ended it.
  int Wait();
  // SIGKILL, then waits.
  void Kill();

 private:
  Process(pid_t pid, int descriptor);
  static Process Adopt(pid_t child);

  pid_t pid_;
  std::shared_ptr<const int> descriptor_;
  int exit_code_ = -1;
};

// Signals them all, and kills any that outlast `patience`. The default is long enough for a server
// without a log to write its last snapshot.
void StopProcesses(std::span<Process> processes, int signal, Duration patience = 300s);

struct Finished {
  int exit_code = 0;
  std::string output;  // Stdout and stderr.
};

// Runs a program to its end.
Finished RunToEnd(std::vector<std::string> arguments);

// `paceline`, or a program beside it: in this process's own folder, or in the build that made this
// test.
std::filesystem::path PacelineProgram(std::string_view name = "paceline");

// A private folder under TMPDIR. It goes when this object or this process does, however that ends.
class TempFolder {
 public:
  TempFolder();
  ~TempFolder();
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;

  const std::filesystem::path& path() const { return path_; }

 private:
  struct Sweeper;
  std::filesystem::path path_;
  std::unique_ptr<Sweeper> sweeper_;
};

// Differs between machines, and after a reboot.
const std::string& BootId();

}  // namespace paceline
