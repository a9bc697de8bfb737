#pragma once

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/status.pb.h"

namespace paceline {

// How long until every live worker has reached a boundary, at their recent speeds.
struct SwitchWait {
  double likely_seconds = 0;   // If laggards catch up, as they do by default.
  double longest_seconds = 0;  // If each works through every clock.
};

SwitchWait EstimateSwitchWait(const pb::Status& status, Clock boundary);

}  // namespace paceline
