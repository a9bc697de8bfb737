#include "admin/process/pid_file.h"

#include <csignal>
#include <fstream>

#include "runtime/config/files.h"

namespace paceline {

namespace fs = std::filesystem;

fs::path PidFile(const Job& job, std::string_view name) {
  return job.file.parent_path() / "run" / (std::string(name) + ".pid");
}

// The folder's identity keeps a copy's pid files from naming the original's processes.
void WritePidFile(const fs::path& file, const Process& process) {
  fs::remove(file);  // On a full disk, this frees the block that is needed.
  const fs::path draft = file.string() + ".new";
  if (!(std::ofstream(draft) << process.Identity() << '\n'
                             << FolderIdentity(file.parent_path()) << std::endl)) {
    const int cause = errno;
    process.Signal(SIGKILL);  // Nobody could ever find it to stop it.
    errno = cause;
    ThrowErrno("cannot write " + file.string());
  }
  rename(draft, file);
}

std::optional<Process> ReadPidFile(const fs::path& file) {
  std::ifstream lines(file);
  std::string process;
  std::string folder;
  if (!std::getline(lines, process) || !std::getline(lines, folder)) return std::nullopt;
  if (folder != FolderIdentity(file.parent_path())) return std::nullopt;
  return Process::Find(process);
}

}  // namespace paceline
