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
constexpr std::string_view kFiller = "\n";  // An empty object's age cannot be read.

Location NewPlace(const Location& folder, std::string_view kind) {
  return folder.WithSuffix(fmt::format("{}{}", kind, NewWriterMark()));
}

Location Written(Location object) {
  const std::unique_ptr<NewFile> file = object.Create();
  file->Append(std::as_bytes(std::span(kFiller)));
  file->Publish(kFiller.size());
  return object;
}

}  // namespace

NoticeInBucket::NoticeInBucket(const Location& folder, std::string_view kind)
    : NoticeInBucket(Written(NewPlace(folder, kind))) {}

NoticeInBucket::NoticeInBucket(Location object)
    : object_(std::move(object)),
      renewer_(StartThread([this](const std::stop_token& stop) { KeepRenewing(stop); })) {}

std::shared_ptr<const NoticeInBucket> NoticeInBucket::IfPossible(const Location& folder,
                                                                 std::string_view kind) {
  Location object = NewPlace(folder, kind);
  if (!object.bucket()->TryToWrite(object.key(), kFiller)) return nullptr;
  return std::shared_ptr<const NoticeInBucket>(new NoticeInBucket(std::move(object)));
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

void NoticeInBucket::KeepRenewing(const std::stop_token& stop) const {
  SetInterruptCheck([stop] { return stop.stop_requested(); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, kBetweenRenewals, [&] { return stop.stop_requested(); })) {
    try {
      Written(object_);
    } catch (const Error&) {
      continue;  // The lease outlasts many tries.
    }
  }
}

}  // namespace paceline
