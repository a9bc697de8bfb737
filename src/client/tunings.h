#pragma once

#include <span>

#include "client/driver.h"
#include "core/model/slice.h"
#include "core/protocol/client/membership.h"

namespace paceline {

// Checks a push's schedule, and writes it into the rows and the step. Throws InvalidArgument.
void ApplyTunings(Driver& driver, Clock clock, const PushOptions& options,
                  std::span<TableRows> rows, StepContents& step);

}  // namespace paceline
