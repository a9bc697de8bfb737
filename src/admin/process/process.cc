#include "admin/process/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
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

bool Redirect(int from, int to) {
  return from >= 0 && (from == to ? fcntl(to, F_SETFD, 0) : dup2(from, to)) >= 0;
}

// In the child, where other threads' locks may be held for ever, so nothing here allocates. Returns
// only on a failure. It may move `line`, and starts nothing if that closes with no word on it.
void BecomeProgram(const Launch& launch, const Attachment& attachment, int& line,
                   char* const* arguments, char* const* environment) {
  constexpr int kLine = STDERR_FILENO + 1;
  if ((attachment.group ? setpgid(0, *attachment.group) : setsid()) < 0) return;
  const int input = attachment.input >= 0 ? attachment.input : open("/dev/null", O_RDONLY);
  if (!Redirect(input, STDIN_FILENO)) return;
  if (!launch.output.empty()) {
    const int output =
        open(launch.output.c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
    if (!Redirect(output, STDOUT_FILENO) || !Redirect(output, STDERR_FILENO)) return;
  }
  if (!launch.folder.empty() && chdir(launch.folder.c_str()) != 0) return;
  if (line != kLine && dup3(line, kLine, O_CLOEXEC) < 0) return;
  line = kLine;
  closefrom(kLine + 1);
  if (char word = 0; read(line, &word, 1) != 1) return;

  for (int number = 1; number < NSIG; ++number) signal(number, SIG_DFL);
  sigset_t blocked;
  sigemptyset(&blocked);
  if (launch.defers_sigterm) sigaddset(&blocked, SIGTERM);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  execvpe(arguments[0], arguments, environment);
}

// The program runs only once `announce` has returned. A signal to this thread waits until then.
pid_t StartProcess(Launch launch, const Attachment& attachment,
                   const std::function<void(pid_t)>& announce = {}) {
  const std::string failure = "cannot start " + launch.arguments.at(0);
  std::vector<std::string> entries = EnvironmentOf(launch);
  const std::vector<char*> environment = PointersTo(entries);
  const std::vector<char*> arguments = PointersTo(launch.arguments);
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) ThrowErrno(failure);
  const absl::Cleanup hang_up = [&] { close(ends[0]); };
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  const absl::Cleanup unblock = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };

  const pid_t pid = fork();
  if (pid == 0) {
    close(ends[0]);
    int line = ends[1] > STDERR_FILENO ? ends[1] : fcntl(ends[1], F_DUPFD_CLOEXEC, 3);
    BecomeProgram(launch, attachment, line, arguments.data(), environment.data());
    const int error = errno;
    send(line, &error, sizeof error, MSG_NOSIGNAL);
    _exit(EXIT_FAILURE);
  }
  close(ends[1]);
  if (pid < 0) ThrowErrno(failure);
  absl::Cleanup abandon = [pid] {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  };
  if (announce) announce(pid);
  send(ends[0], "", 1, MSG_NOSIGNAL);
  int error = 0;
  ssize_t count = 0;
  // A child that has failed before it read the word resets the line ahead of its answer.
  while ((count = read(ends[0], &error, sizeof error)) < 0 && errno == ECONNRESET) {
  }
  if (count > 0) {
    errno = error;
    ThrowErrno(failure);
  }
  std::move(abandon).Cancel();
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

Process Process::Spawn(const Launch& launch, const std::function<void(const Process&)>& announce) {
  std::optional<Process> process;
  StartProcess(launch, {.group = launch.owned ? std::optional(OwnedGroup()) : std::nullopt},
               [&](pid_t child) {
                 process = Adopt(child);
                 if (announce) announce(*process);
               });
  return std::move(process).value();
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

const std::string& BootId() {
  static const std::string kBoot(
      absl::StripAsciiWhitespace(ReadFile("/proc/sys/kernel/random/boot_id")));
  return kBoot;
}

std::string Process::Identity() const {
  constexpr size_t kStartTime = 19;
  const std::vector<std::string> stat = StatOf(pid_);
  return stat.empty() ? "gone" : fmt::format("{} {} {}", pid_, stat.at(kStartTime), BootId());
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
