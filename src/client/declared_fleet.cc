#include "client/declared_fleet.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstdlib>

#include "paceline/errors.h"

namespace paceline {

std::optional<uint32_t> Rank() {
  const char* text = std::getenv("RANK");
  uint32_t rank = 0;
  return text != nullptr && absl::SimpleAtoi(text, &rank) ? std::optional(rank) : std::nullopt;
}

DeclaredFleet::DeclaredFleet(std::optional<uint32_t> workers) {
  if (workers) Set(*workers);
  if (const char* text = std::getenv("WORLD_SIZE")) world_size_ = text;
}

void DeclaredFleet::Set(uint32_t workers) {
  if (workers == 0) throw InvalidArgument("workers must be 1 or more");
  given_ = workers;
}

std::optional<uint32_t> DeclaredFleet::workers() const {
  if (given_ || world_size_.empty()) return given_;
  uint32_t workers = 0;
  if (!absl::SimpleAtoi(world_size_, &workers) || workers == 0) {
    throw InvalidArgument(
        fmt::format("$WORLD_SIZE must be a number of workers, 1 or more, not '{}'. Correct it, or "
                    "give workers=",
                    world_size_));
  }
  return workers;
}

uint32_t DeclaredFleet::ForStep() const {
  const std::optional<uint32_t> declared = workers();
  if (!declared && rank_) {
    throw InvalidArgument(fmt::format(
        "$RANK says that this worker is rank {}, but not of how many, so its steps would weigh "
        "more than the others' if it began late. Give workers= when you connect, or set "
        "$WORLD_SIZE. A lone worker gives workers=1",
        *rank_));
  }
  return declared.value_or(0);
}

}  // namespace paceline
