// What a worker's caller, or else its launcher, says of the fleet that it belongs to.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace paceline {

// torchrun's number for this process. It may differ after a restart, and other programs inherit it.
std::optional<uint32_t> Rank();

class DeclaredFleet {
 public:
  // Reads the environment.
  explicit DeclaredFleet(std::optional<uint32_t> workers);

  void Set(uint32_t workers);
  // Throws InvalidArgument if that rests on a malformed $WORLD_SIZE.
  std::optional<uint32_t> workers() const;
  // For a step with weight outside a pass, and 0 for none. A rank must have one.
  uint32_t ForStep() const;
  // Whether the size comes of $WORLD_SIZE with no $RANK, so that nothing says that this process is
  // one of those workers.
  bool MayBeInherited() const { return !given_ && !rank_ && workers() > 1; }

 private:
  std::optional<uint32_t> given_;
  std::string world_size_;
  std::optional<uint32_t> rank_ = Rank();
};

}  // namespace paceline
