#pragma once

#include <stdexcept>

#define PACELINE_API __attribute__((visibility("default")))

namespace paceline {

// Everything that Paceline throws.
struct PACELINE_API Error : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Bad input. Nothing of the call was applied.
struct PACELINE_API InvalidArgument : Error {
  using Error::Error;
};

// A wait reached its timeout. The message names what it waits for, and the call can be repeated.
struct PACELINE_API Unavailable : Error {
  using Error::Error;
};

// Nothing of a step was applied: its worker was declared dead first, or as the message says.
struct PACELINE_API StepDropped : Error {
  using Error::Error;
};

// A full shard refused a push, which was dropped with the steps after it. The worker can go on.
struct PACELINE_API PushRefused : Error {
  using Error::Error;
};

// Another process connected under this worker's name.
struct PACELINE_API Replaced : Error {
  using Error::Error;
};

// A worker has stopped the job, so there is no next step.
struct PACELINE_API Stopped : Error {
  using Error::Error;
};

// The servers no longer have a snapshot's version. A new snapshot can be taken.
struct PACELINE_API SnapshotLost : Error {
  using Error::Error;
};

// The thread's interrupt check ended a wait. The call can be repeated.
struct PACELINE_API Interrupted : Error {
  using Error::Error;
};

}  // namespace paceline
