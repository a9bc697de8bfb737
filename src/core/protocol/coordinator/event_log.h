#pragma once

#include <string>
#include <vector>

#include "core/protocol/host.h"

namespace paceline {

// Things that happened to the servers. Each is logged, and kept until a manifest has carried it
// into the job's events.
class EventLog {
 public:
  explicit EventLog(Host& host) : host_(host) {}

  void Note(std::string_view kind, std::string text) {
    host_.Log(text);
    if (pending_.size() >= kMaxPending) return;
    pending_.emplace_back().set_kind(std::string(kind));
    pending_.back().set_text(std::move(text));
  }
  const std::vector<pb::Event>& pending() const { return pending_; }
  void OnCommit(const pb::Manifest& manifest) {
    pending_.erase(pending_.begin(), pending_.begin() + manifest.notes_size());
  }

 private:
  static constexpr size_t kMaxPending = 256;

  Host& host_;
  std::vector<pb::Event> pending_;
};

}  // namespace paceline
