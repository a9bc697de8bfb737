#include "runtime/config/rescue_notice.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "runtime/config/files.h"
#include "runtime/net/credentials.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

fs::path NoticeOf(const Job& job) { return job.file.parent_path() / "run" / "_rescue-v1"; }

}  // namespace

void RescueNotice::Post(const Job& job) {
  const fs::path place = canonical(job.file.parent_path()).parent_path() /
                         fmt::format("paceline-rescued-{:016x}", RandomId());
  Remove(job);  // On a full disk, this frees the block that is needed.
  WritePrivateFile(NoticeOf(job), place.string());
  File(NoticeOf(job), O_RDONLY).ForgetReads();
}

void RescueNotice::Remove(const Job& job) { remove(NoticeOf(job)); }

bool RescueNotice::IsPosted(const Job& job) { return exists(NoticeOf(job)); }

RescueNotice::RescueNotice(const Job& job) : file_(NoticeOf(job), O_RDONLY | O_NOATIME) {
  std::string text(file_.Size(), '\0');
  file_.Read(0, std::as_writable_bytes(std::span(text)));
  place_ = text;
}

}  // namespace paceline
