#include "nodes/etcd_relay/start_watch.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

// Looks are counted, and not time, so that a stall of this process counts against no peer.
constexpr int kSilentLooks = 10;

}  // namespace

StartWatch::StartWatch(IoThread& thread, Duration patience)
    : thread_(thread), between_looks_(patience / kSilentLooks), is_starting_(patience > 0s) {
  if (is_starting_) thread_.After(between_looks_, [this] { Look(); });
}

void StartWatch::OnCall(const std::string& peer, const std::shared_ptr<Splice>& splice) {
  if (is_starting_) calls_.push_back({peer, splice});
}

void StartWatch::Look() {
  std::erase_if(calls_, [](const Call& call) { return call.splice.expired(); });
  // Its questions take one connection to each peer, and Raft takes several.
  is_starting_ = std::ranges::all_of(calls_, [this](const Call& call) {
    return std::ranges::count(calls_, call.peer, &Call::peer) == 1;
  });
  if (!is_starting_) return calls_.clear();
  for (Call& call : calls_) {
    const std::shared_ptr<Splice> splice = call.splice.lock();
    const uint64_t bytes = splice->bytes();
    call.silent_looks = std::exchange(call.bytes, bytes) == bytes ? call.silent_looks + 1 : 0;
    if (call.silent_looks == kSilentLooks) splice->Close();
  }
  thread_.After(between_looks_, [this] { Look(); });
}

}  // namespace paceline
