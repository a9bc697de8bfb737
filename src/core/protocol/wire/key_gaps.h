// Rising numbers as the gaps between them:
//
//   a byte for each block of 32 gaps, with the bits that each of them takes
//   each block's gaps, from the low bits up
//   8 spare bytes, so that any gap can be read in one load
//
// Blocks suit keys that crowd in places, and cost 1.3 bits a key over the least for even ones.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace paceline {

class GapWriter {
 public:
  // The gaps must outlive it.
  explicit GapWriter(std::span<const uint64_t> gaps);

  size_t bytes() const { return bytes_; }
  void Write(std::byte* to) const;

 private:
  std::span<const uint64_t> gaps_;
  std::vector<uint8_t> widths_;
  size_t bytes_;
};

// Fills `numbers` with the running sums from `start` on. False if `gaps` is not just so many.
[[nodiscard]] bool AddUpGaps(std::span<const std::byte> gaps, uint64_t start,
                             std::span<uint64_t> numbers);

}  // namespace paceline
