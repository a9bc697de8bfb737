#include "runtime/config/save_report.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <climits>
#include <filesystem>
#include <sstream>

#include "runtime/config/files.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kName = "paceline-save-report";
constexpr const char* kDestinationName = "paceline-save-destination";

int MakeFileInMemory(const char* name) {
  const int descriptor = memfd_create(name, MFD_CLOEXEC);
  if (descriptor < 0) ThrowErrno("cannot make a file in memory");
  return descriptor;
}

std::optional<fs::path> FindFileInMemory(pid_t process, const char* name) {
  for (const fs::path& link : fs::directory_iterator(fmt::format("/proc/{}/fd", process))) {
    std::error_code closed;
    if (fs::read_symlink(link, closed).string() == fmt::format("/memfd:{} (deleted)", name))
      return link;
  }
  return std::nullopt;
}

}  // namespace

SaveReporter::SaveReporter(uint32_t shard, uint32_t layout)
    : descriptor_(MakeFileInMemory(kName)),
      destination_(MakeFileInMemory(kDestinationName)),
      report_{.shard = shard, .layout = layout} {
  Publish();
}

SaveReporter::~SaveReporter() {
  close(descriptor_);
  close(destination_);
}

fs::path SaveReporter::Begin() {
  std::string folder(PATH_MAX, '\0');
  const ssize_t size = pread(destination_, folder.data(), folder.size(), 0);
  if (size < 0 || ftruncate(destination_, 0) != 0) ThrowErrno("cannot read a file in memory");
  folder.resize(size);
  ++report_.begun;
  Publish();
  return folder;
}

void SaveReporter::End(std::string failure, const SavedState& state) {
  report_.state = state;
  ++report_.ended;
  report_.failure = std::move(failure);
  Publish();
}

void SaveReporter::Publish() const {
  const SavedState& state = report_.state;
  const std::string text = fmt::format("{} {} {} {}{}{:d} {} {} {}", report_.shard, report_.begun,
                                       report_.ended, report_.failure, '\0', state.caught_up,
                                       state.applied_version, state.logged_round, report_.layout);
  flock(descriptor_, LOCK_EX);
  const absl::Cleanup unlock = [this] { flock(descriptor_, LOCK_UN); };
  if (ftruncate(descriptor_, 0) != 0 || pwrite(descriptor_, text.data(), text.size(), 0) < 0) {
    ThrowErrno("cannot write a file in memory");
  }
}

std::optional<SaveReport> ReadSaveReport(pid_t server) {
  const std::optional<fs::path> link = FindFileInMemory(server, kName);
  if (!link) return std::nullopt;
  const File file(*link, O_RDONLY);
  file.Lock();
  std::istringstream text(ReadFile(*link));
  SaveReport report;
  if (!(text >> report.shard >> report.begun >> report.ended)) return std::nullopt;
  std::getline(text >> std::ws, report.failure, '\0');
  text >> report.state.caught_up >> report.state.applied_version >> report.state.logged_round >>
      report.layout;
  return report;
}

bool DirectNextSave(pid_t server, const fs::path& folder) {
  const std::optional<fs::path> link = FindFileInMemory(server, kDestinationName);
  if (link) File(*link, O_WRONLY | O_TRUNC).Write(0, std::as_bytes(std::span(folder.native())));
  return link.has_value();
}

}  // namespace paceline
