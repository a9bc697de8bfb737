#include "core/protocol/client/primary_watch.h"

#include <algorithm>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr uint64_t kMostPingBytes = 1 << 10;  // Of all that may be on their way.

}  // namespace

void PrimaryWatch::OnNewTerm(uint32_t shard, Peer peer) {
  // A new term, as after a takeover, does not mend the link.
  Primary& primary = primaries_[shard];
  if (primary.peer != peer) primary = {.peer = peer, .has_answered = primary.has_answered};
}

void PrimaryWatch::OnAsked(uint32_t shard) {
  Primary& primary = primaries_[shard];
  primary.asked = host_.Now();
  if (!primary.quiet_since) primary.quiet_since = primary.asked;
}

void PrimaryWatch::OnAnswer(uint32_t shard) {
  Primary& primary = primaries_[shard];
  Hear(primary, host_.Now());
  primary.has_answered = true;
  primary.quiet_since.reset();
}

void PrimaryWatch::Hear(Primary& primary, Time heard) {
  // The end of a cut says nothing of the load, and must not hide the next one.
  const Duration took = heard - primary.quiet_since.value_or(heard);
  if (!IsSilent(primary) && took >= Slowness()) slowest_answer_ = {took, heard};
  primary.presumed_silent = primary.ignores_packets = false;
  primary.quiet_since = heard;
}

bool PrimaryWatch::OnHearsay(uint32_t shard) {
  Primary& primary = primaries_[shard];
  if (primary.quiet_since && host_.Now() - *primary.quiet_since >= timing::kWatchAfter / 2) {
    primary.presumed_silent = true;
  }
  return primary.presumed_silent;
}

void PrimaryWatch::Tick() {
  const Time now = host_.Now();
  for (Primary& primary : primaries_) {
    if (!primary.quiet_since || now - *primary.quiet_since < timing::kWatchAfter) continue;
    const Progress progress = host_.ProgressWith(primary.peer);
    // The answer may be behind the bytes that are arriving.
    if (progress.receiving && progress.heard > primary.quiet_since) {
      primary.moved = progress.heard.value_or(now);
      Hear(primary, primary.moved);
    }
    if (progress.stalled >= timing::kTurnLapse) primary.ignores_packets = true;
    // Pings that a machine takes do not show that its process is back. But nothing can answer a
    // slice that is still on its way, and a machine takes only so much for a process that hangs.
    const bool takes_slice = progress.undelivered_bytes > kMostPingBytes && progress.stalled == 0s;
    if (takes_slice) primary.ignores_packets = false;
    if (IsSilent(primary) && !takes_slice) continue;
    // A backlog alone waits for a handshake.
    if (progress.undelivered_bytes > 0 || host_.Backlog(primary.peer) > 0)
      primary.moved = std::max(primary.moved, now - progress.stalled);
    primary.quiet_since = std::max(*primary.quiet_since, primary.moved);
  }
}

bool PrimaryWatch::PingIsDue(uint32_t shard) const {
  const Primary& primary = primaries_[shard];
  return (primary.quiet_since || primary.presumed_silent) &&
         host_.Now() - primary.asked >= timing::kFirstProbe && host_.Backlog(primary.peer) == 0;
}

// An overload delays now one primary and now another. Replacing them would only add to it.
Duration PrimaryWatch::Slowness() const {
  return host_.Now() - slowest_answer_.at < timing::kSlownessLifetime ? slowest_answer_.took : 0s;
}

Duration PrimaryWatch::Patience(const Primary& primary) const {
  // Its machine answers, so no link is cut, and other answers are late too. This one most likely
  // waits for TCP's next try at a full link. Were it paused, the coordinator would miss its beats.
  if (!primary.ignores_packets && Slowness() >= timing::kWatchAfter)
    return timing::kLongestCrowding;
  // As a job starts, every process connects and loads at once, and no answer has shown the load.
  return primary.has_answered ? timing::kPrimarySilence : timing::kLongestStall;
}

bool PrimaryWatch::IsSilent(const Primary& primary) const {
  return primary.presumed_silent ||
         (primary.quiet_since &&
          host_.Now() - *primary.quiet_since > std::max(Patience(primary), 3 * Slowness()));
}

bool PrimaryWatch::IsSilent(Peer peer) const {
  const auto primary = std::ranges::find(primaries_, peer, &Primary::peer);
  return primary != primaries_.end() && IsSilent(*primary);
}

std::vector<uint32_t> PrimaryWatch::Silent() const {
  std::vector<uint32_t> silent;
  for (uint32_t shard = 0; shard < primaries_.size(); ++shard) {
    if (primaries_[shard].peer != 0 && IsSilent(primaries_[shard])) silent.push_back(shard);
  }
  return silent;
}

}  // namespace paceline
