// Whoever holds the others and makes no progress for long enough loses its clock. It is parked if
// it has no step open, and otherwise declared dead. One that is awaited to rejoin is judged alike.
#pragma once

#include <optional>
#include <string>

#include "core/protocol/host.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

struct WorkerEvidence {
  const pb::LedgerState& state;
  const pb::WorkerRecord& record;
  const pb::ClientBeat& beat;  // The latest.
  bool lockstep = false;       // At its next clock.

  // Of the job. See FleetGauge.
  size_t live_workers = 0;
  Duration cycle{};
  Duration stuck_after{};
  Duration allowance{};
  Duration round_trip{};
  bool servers_at_fault = false;

  Duration silence{};
  bool connected = true;  // As far as this coordinator knows.
  bool quit = false;
  bool seen_sending = false;  // Others have just had its bytes.

  std::optional<Duration> waited;  // By the others, if they wait for it.
  Duration time_on_task{};
  bool has_lapsed = false;      // The others have had to go on without it of late.
  bool holds_newcomer = false;  // See ClientRoster::AwaitsGoneTrainers.
  uint32_t lost_retries = 0;
  bool others_go_on = false;  // Those who have pushed the lowest clock, though it has paused.
  bool others_close = false;  // They only want their last steps saved, after a stop.
  std::string complaint;      // What it cannot reach.
  bool cut_off = false;       // That is its own fault, and current.
};

struct WorkerVerdict {
  std::string death;        // Why the next round should declare it dead.
  bool is_excused = false;  // That death is no strike against it.
  bool parks = false;
  uint64_t slow_items = 0;  // Those of a step that took too long.
  uint32_t retry = 0;       // Which retry of a batch that death ends, if any.
};

WorkerVerdict Judge(const WorkerEvidence& evidence);

// Whether its process has ended. A connection that was only reset is made again in less time.
bool HasDied(const pb::Settings& settings, bool quit, Duration silence);
// Nobody waits for such a worker at a barrier: the adapter refuses one that comes back too late.
bool SitsOnlyInAdapter(const pb::WorkerBeat& beat);

inline bool IsInTransit(const pb::ClientBeat& beat) {
  return beat.transferring() || beat.reading() || beat.worker().staging();
}

}  // namespace paceline
