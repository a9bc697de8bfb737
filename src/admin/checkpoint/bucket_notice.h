// As in notice.h: whoever loads a checkpoint and a rotation each put up their own, and then look
// for the other's. No lock tells whether its owner lives, so a notice is renewed, or else lapses.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <thread>

#include "runtime/locations/location.h"

namespace paceline {

// An object named CHECKPOINT, `kind` and a random mark. It goes with this.
class NoticeInBucket {
 public:
  NoticeInBucket(const Location& folder, std::string_view kind);
  NoticeInBucket(const NoticeInBucket&) = delete;
  NoticeInBucket& operator=(const NoticeInBucket&) = delete;
  ~NoticeInBucket();

  // Null unless the bucket takes it at once. It may be full, or these keys may only read.
  static std::shared_ptr<const NoticeInBucket> IfPossible(const Location& folder,
                                                          std::string_view kind);
  // It removes those that have lapsed.
  static std::optional<Location> Find(const Location& folder, std::string_view kind);

 private:
  // Of one that is written.
  explicit NoticeInBucket(Location object);

  void KeepRenewing(const std::stop_token& stop) const;

  const Location object_;
  std::jthread renewer_;
};

}  // namespace paceline
