#include "runtime/config/founding.h"

#include <unistd.h>

#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr std::string_view kFirstLine = "paceline founded 1\n";

std::filesystem::path MarkOf(const Job& job) {
  return std::filesystem::path(job.file).replace_extension(".founded");
}

}  // namespace

// A damaged mark counts, and so does a later release's. Only another job's does not.
bool IsMarkedAsFounded(const Job& job) {
  if (!exists(MarkOf(job))) return false;
  const std::string text = ReadFile(MarkOf(job));
  return !text.starts_with(kFirstLine) || text.substr(kFirstLine.size()) == job.credentials.job_id;
}

bool CanKeepFoundingMark(const Job& job) {
  return access(job.file.parent_path().c_str(), W_OK) == 0;
}

void MarkAsFounded(const Job& job) {
  if (!CanKeepFoundingMark(job) || IsMarkedAsFounded(job)) return;
  WritePrivateFile(MarkOf(job), std::string(kFirstLine) + job.credentials.job_id);
}

}  // namespace paceline
