// The commands that `paceline` hands to a program beside it. So a node holds no code that starts
// processes, and only the lab holds code that injects faults.
#pragma once

#include <array>

#include "core/base/program_names.h"

namespace paceline {

struct ForwardedCommand {
  const char* name;
  const char* description;
  const char* program;
};

constexpr ForwardedCommand kServerCommand{"server", "Run one replica of a job", kNodeProgram};
constexpr ForwardedCommand kCoordinatorCommand{"coordinator", "Run one of a job's coordinators",
                                               kNodeProgram};
constexpr ForwardedCommand kBenchCommand{"bench", "Run a load with the checker on, and measure it",
                                         kLabProgram};
constexpr ForwardedCommand kChaosCommand{
    "chaos", "Check the promises under seeded faults of every kind", kLabProgram};
constexpr ForwardedCommand kCheckCommand{"check", "Check a recorded history against the promises",
                                         kLabProgram};

inline constexpr std::array kForwardedCommands = {kServerCommand, kCoordinatorCommand,
                                                  kBenchCommand, kChaosCommand, kCheckCommand};

}  // namespace paceline
