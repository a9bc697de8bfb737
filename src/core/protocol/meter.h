#pragma once

#include "core/base/time.h"
#include "core/protocol/wire/message.h"

namespace paceline {

using Meters = google::protobuf::RepeatedPtrField<pb::Meter>;

// Time that was spent on a task, and the bytes that it was spent on.
struct Effort {
  Duration time{};
  uint64_t bytes = 0;
};

inline void AddMeter(pb::Meter::Task task, Effort total, Meters& meters) {
  pb::Meter& meter = *meters.Add();
  meter.set_task(task);
  meter.set_micros(total.time / 1us);
  meter.set_bytes(total.bytes);
}

}  // namespace paceline
