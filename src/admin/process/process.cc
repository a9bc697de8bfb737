#include "admin/process/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "paceline/errors.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

struct Attachment {
  int input = -1;              // Standard input; /dev/null if negative.
  std::optional<pid_t> group;  // 0 for a new one. None for a new session.
};

std::vector<char*> PointersTo(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::vector<std::string> EnvironmentOf(const Launch& launch) {
  std::vector<std::string> entries;
  for (char** entry = environ; launch.inherit_environment && *entry != nullptr; ++entry) {
    const std::string text = *entry;
    if (!launch.environment.contains(text.substr(0, text.find('=')))) entries.push_back(text);
  }
  for (const auto& [name, value] : launch.environment) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  return entries;
}

pid_t StartProcess(Launch launch, const Attachment& attachment) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  };
  if (attachment.input >= 0) {
    posix_spawn_file_actions_adddup2(&files, attachment.input, STDIN_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  if (!launch.output.empty()) {
    posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, launch.output.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
    posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  }
  if (!launch.folder.empty()) posix_spawn_file_actions_addchdir_np(&files, launch.folder.c_str());
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setpgroup(&attributes, attachment.group.value_or(0));
  const int detach = attachment.group ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID;
  posix_spawnattr_setflags(
      &attributes, static_cast<int16_t>(POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | detach));

  std::vector<std::string> environment = EnvironmentOf(launch);
  pid_t pid = 0;
  errno = posix_spawnp(&pid, launch.arguments.at(0).c_str(), &files, &attributes,
                       PointersTo(launch.arguments).data(), PointersTo(environment).data());
  if (errno != 0) ThrowErrno("cannot start " + launch.arguments[0]);
  return pid;
}

// A shell that leads a process group, and runs a script once its input ends. The kernel closes our
// end of that pipe however we die, which no signal handler could promise.
struct Watcher {
  Watcher(const std::string& script, const std::string& argument) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) ThrowErrno("cannot make a pipe");
    const absl::Cleanup close_input = [&] { close(ends[0]); };
    lifeline = ends[1];
    pid = StartProcess({.arguments = {"/bin/sh", "-c", "trap '' HUP INT TERM; read _; " + script,
                                      "paceline-watcher", argument},
                        .output = "/dev/null"},
                       {.input = ends[0], .group = 0});
  }

  pid_t pid;
  int lifeline;
};

pid_t OwnedGroup() {
  static const Watcher kWatcher("kill -KILL 0", "");
  return kWatcher.pid;
}

int OpenPid(pid_t pid) { return static_cast<int>(syscall(SYS_pidfd_open, pid, 0)); }

// The fields of /proc/PID/stat from the state on; none if the process is gone.
std::vector<std::string> StatOf(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  std::string line;
  if (!std::getline(file, line)) return {};
  return absl::StrSplit(line.substr(line.rfind(')') + 2), ' ');
}

}  // namespace

Process::Process(pid_t pid, int descriptor)
    : pid_(pid), descriptor_(new int(descriptor), [](const int* owned) {
        close(*owned);
        delete owned;
      }) {}

Process Process::Spawn(const Launch& launch) {
  return Adopt(
      StartProcess(launch, {.group = launch.owned ? std::optional(OwnedGroup()) : std::nullopt}));
}

Process Process::Fork(const std::function<int()>& body) {
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) ThrowErrno("cannot start a process");
  if (pid > 0) return Adopt(pid);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  _exit(getppid() == parent ? body() : EXIT_FAILURE);
}

Process Process::Adopt(pid_t child) {
  const int descriptor = OpenPid(child);
  if (descriptor < 0) {
    const absl::Cleanup abandon = [child] { kill(child, SIGKILL); };
    ThrowErrno("cannot keep track of a new process");
  }
  return {child, descriptor};
}

std::optional<Process> Process::Find(const std::string& identity) {
  const auto pid = static_cast<pid_t>(std::strtol(identity.c_str(), nullptr, 10));
  // Opened before the comparison, so that it names the process that was compared.
  const int descriptor = OpenPid(pid);
  if (descriptor < 0) {
    if (errno == EMFILE || errno == ENFILE || errno == ENOSYS) ThrowErrno("cannot find a process");
    return std::nullopt;
  }
  Process process(pid, descriptor);
  if (process.Identity() != identity || !process.Running()) return std::nullopt;
  return process;
}

std::string Process::Identity() const {
  constexpr size_t kStartTime = 19;
  static const std::string kBoot(
      absl::StripAsciiWhitespace(ReadFile("/proc/sys/kernel/random/boot_id")));
  const std::vector<std::string> stat = StatOf(pid_);
  return stat.empty() ? "gone" : fmt::format("{} {} {}", pid_, stat.at(kStartTime), kBoot);
}

bool Process::Paused() const {
  const std::vector<std::string> stat = StatOf(pid_);
  return !stat.empty() && stat[0] == "T";
}

bool Process::HasLostItsFolder(const fs::path& file_name) const {
  const fs::path own = fmt::format("/proc/{}", pid_);
  std::error_code gone;
  return hard_link_count(own / "fd/1", gone) == 0 && !exists(own / "cwd" / file_name, gone);
}

std::vector<std::string> Process::Arguments() const {
  const std::string line = ReadFile(fmt::format("/proc/{}/cmdline", pid_));
  return absl::StrSplit(line, absl::ByChar('\0'), absl::SkipEmpty());
}

void Process::Signal(int signal) const {
  if (syscall(SYS_pidfd_send_signal, *descriptor_, signal, nullptr, 0) != 0 && errno != ESRCH) {
    ThrowErrno(fmt::format("cannot signal process {}", pid_));
  }
}

bool Process::WaitFor(Duration timeout) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  pollfd ended{.fd = *descriptor_, .events = POLLIN};
  int ready = 0;
  do {
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    ready = poll(&ended, 1, static_cast<int>(std::max<int64_t>(left.count(), 0)));
  } while (ready < 0 && errno == EINTR);
  if (ready <= 0) return false;
  siginfo_t info{};
  if (waitid(P_PIDFD, *descriptor_, &info, WEXITED) == 0) {  // Fails unless it is our child.
    exit_code_ = info.si_status + (info.si_code == CLD_EXITED ? 0 : kSignalled);
  }
  return true;
}

int Process::Wait() {
  while (!WaitFor(1h)) {
  }
  return exit_code_;
}

void Process::Kill() {
  Signal(SIGKILL);
  Wait();
}

void StopProcesses(std::span<Process> processes, int signal, Duration patience) {
  for (const Process& process : processes) {
    process.Signal(signal);
    process.Signal(SIGCONT);
  }
  const Time deadline = std::chrono::steady_clock::now() + patience;
  for (Process& process : processes) {
    if (!process.WaitFor(deadline - std::chrono::steady_clock::now())) process.Kill();
  }
}

Finished RunToEnd(std::vector<std::string> arguments) {
  const TempFolder folder;
  const fs::path output = folder.path() / "output";
  const int code = Process::Spawn({.arguments = std::move(arguments), .output = output}).Wait();
  return {code, ReadFile(output)};
}

fs::path PacelineProgram(std::string_view name) {
  fs::path self = fs::read_symlink("/proc/self/exe");
  for (fs::path folder = self.parent_path(); folder.has_relative_path();
       folder = folder.parent_path()) {
    if (is_regular_file(folder / "paceline")) return folder / name;
  }
  return name == "paceline" ? self : self.parent_path() / name;
}

struct TempFolder::Sweeper : Watcher {
  using Watcher::Watcher;
};

TempFolder::TempFolder() {
  std::string name = fs::temp_directory_path() / "paceline-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) ThrowErrno("cannot make " + name);
  path_ = fs::absolute(name);
  // Owned processes that are being killed may write for a moment yet.
  sweeper_ = std::make_unique<Sweeper>(R"(rm -rf "$1"; sleep 0.3; rm -rf "$1")", path_);
}

TempFolder::~TempFolder() {
  std::error_code ignored;
  remove_all(path_, ignored);
  kill(sweeper_->pid, SIGKILL);
  waitpid(sweeper_->pid, nullptr, 0);
  close(sweeper_->lifeline);
}

}  // namespace paceline
