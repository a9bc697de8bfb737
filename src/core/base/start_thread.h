#pragma once

#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include "paceline/errors.h"

namespace paceline {

// Throws Error if the system has no thread to give.
template <typename Body>
std::jthread StartThread(Body body) {
  try {
    return std::jthread(std::move(body));
  } catch (const std::system_error& error) {
    throw Error("cannot start a thread (see `ulimit -u` and `-d`, or the container's limits): " +
                error.code().message());
  }
}

}  // namespace paceline
