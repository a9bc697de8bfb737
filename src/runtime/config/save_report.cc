#include "runtime/config/save_report.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "runtime/config/files.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kName = "paceline-save-report";

}  // namespace

SaveReporter::SaveReporter(uint32_t shard)
    : descriptor_(memfd_create(kName, MFD_CLOEXEC)), report_{.shard = shard} {
  if (descriptor_ < 0) ThrowErrno("cannot make a file in memory");
  Publish();
}

SaveReporter::~SaveReporter() { close(descriptor_); }

void SaveReporter::Begin() {
  ++report_.begun;
  Publish();
}

void SaveReporter::End(std::string failure, const SavedState& state) {
  report_.state = state;
  ++report_.ended;
  report_.failure = std::move(failure);
  Publish();
}

void SaveReporter::Publish() const {
  const SavedState& state = report_.state;
  const std::string text = fmt::format("{} {} {} {}{}{:d} {} {}", report_.shard, report_.begun,
                                       report_.ended, report_.failure, '\0', state.caught_up,
                                       state.applied_version, state.logged_round);
  flock(descriptor_, LOCK_EX);
  const absl::Cleanup unlock = [this] { flock(descriptor_, LOCK_UN); };
  if (ftruncate(descriptor_, 0) != 0 || pwrite(descriptor_, text.data(), text.size(), 0) < 0) {
    ThrowErrno("cannot write a file in memory");
  }
}

std::optional<SaveReport> ReadSaveReport(pid_t server) {
  for (const fs::path& link : fs::directory_iterator(fmt::format("/proc/{}/fd", server))) {
    std::error_code closed;
    if (fs::read_symlink(link, closed).string() != fmt::format("/memfd:{} (deleted)", kName))
      continue;
    const File file(link, O_RDONLY);
    file.Lock();
    std::istringstream text(ReadFile(link));
    SaveReport report;
    if (!(text >> report.shard >> report.begun >> report.ended)) return std::nullopt;
    std::getline(text >> std::ws, report.failure, '\0');
    text >> report.state.caught_up >> report.state.applied_version >> report.state.logged_round;
    return report;
  }
  return std::nullopt;
}

}  // namespace paceline
