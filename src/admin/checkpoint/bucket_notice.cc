#include "admin/checkpoint/bucket_notice.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "core/base/interrupt.h"
#include "core/base/start_thread.h"
#include "runtime/locations/s3_bucket.h"
#include "runtime/locations/s3_upload.h"

namespace paceline {
namespace {

constexpr Duration kLease = std::chrono::hours(1);
constexpr Duration kBetweenRenewals = std::chrono::minutes(5);

}  // namespace

NoticeInBucket::NoticeInBucket(const Location& folder, std::string_view kind)
    : object_(folder.WithSuffix(fmt::format("{}{}", kind, NewWriterMark()))) {
  Write();
  renewer_ = StartThread([this](const std::stop_token& stop) { KeepRenewing(stop); });
}

NoticeInBucket::~NoticeInBucket() {
  renewer_ = {};
  try {
    object_.bucket()->Remove(object_.key());
  } catch (const std::exception& error) {
    spdlog::warn("{} is left behind: {}", object_.string(), error.what());
  }
}

std::optional<Location> NoticeInBucket::Find(const Location& folder, std::string_view kind) {
  const std::string prefix = folder.WithSuffix(kind).name();
  for (const std::string& name : folder.Parent().List()) {
    if (!name.starts_with(prefix)) continue;
    Location notice = folder.Parent() / name;
    if (notice.bucket()->AgeOf(notice.key()).value_or(0s) < kLease) return notice;
    notice.bucket()->Remove(notice.key());
  }
  return std::nullopt;
}

// An empty object's age cannot be read.
void NoticeInBucket::Write() const {
  const std::byte filler{'\n'};
  const std::unique_ptr<NewFile> file = object_.Create();
  file->Append({&filler, 1});
  file->Publish(1);
}

void NoticeInBucket::KeepRenewing(const std::stop_token& stop) const {
  SetInterruptCheck([stop] { return stop.stop_requested(); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, kBetweenRenewals, [&] { return stop.stop_requested(); })) {
    try {
      Write();
    } catch (const Error&) {
      continue;  // The lease outlasts many tries.
    }
  }
}

}  // namespace paceline
