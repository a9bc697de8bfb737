#include "core/protocol/wire/key_gaps.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace paceline {
namespace {

constexpr size_t kBlockGaps = 32;
constexpr size_t kSpareBytes = sizeof(uint64_t);
// So that no message unpacks to over eight times its size.
constexpr int kNarrowest = 8;
// A wider gap that starts within a byte would not fit one load. Those of 64 bits never start so.
constexpr int kWidestUnaligned = 56;

size_t BlocksFor(size_t gaps) { return (gaps + kBlockGaps - 1) / kBlockGaps; }

template <typename Number>
std::span<Number> BlockOf(std::span<Number> all, size_t block) {
  return all.subspan(block * kBlockGaps, std::min(kBlockGaps, all.size() - block * kBlockGaps));
}

size_t BytesFor(size_t gaps, int width) { return (gaps * width + 7) / 8; }

int WidthFor(int bits) { return bits > kWidestUnaligned ? 64 : std::max(bits, kNarrowest); }

}  // namespace

GapWriter::GapWriter(std::span<const uint64_t> gaps)
    : gaps_(gaps), widths_(BlocksFor(gaps.size())), bytes_(widths_.size() + kSpareBytes) {
  for (size_t block = 0; block < widths_.size(); ++block) {
    uint64_t bits = 0;
    for (const uint64_t gap : BlockOf(gaps, block)) bits |= gap;
    widths_[block] = WidthFor(static_cast<int>(std::bit_width(bits)));
    bytes_ += BytesFor(BlockOf(gaps, block).size(), widths_[block]);
  }
}

void GapWriter::Write(std::byte* to) const {
  std::memset(to + bytes_ - kSpareBytes, 0, kSpareBytes);
  to = std::ranges::copy(std::as_bytes(std::span(widths_)), to).out;
  for (size_t block = 0; block < widths_.size(); ++block) {
    const unsigned width = widths_[block];
    uint64_t pending = 0;  // The bits of the byte at `to`, so far.
    unsigned used = 0;
    for (const uint64_t gap : BlockOf(gaps_, block)) {
      pending |= gap << used;
      std::memcpy(to, &pending, sizeof pending);
      const unsigned bytes = (used + width) / 8;
      to += bytes;
      pending = pending >> 4 * bytes >> 4 * bytes;  // One shift could be by 64.
      used = (used + width) % 8;
    }
  }
}

bool AddUpGaps(std::span<const std::byte> gaps, uint64_t start, std::span<uint64_t> numbers) {
  const size_t blocks = BlocksFor(numbers.size());
  size_t done = blocks;
  if (done + kSpareBytes > gaps.size()) return false;
  for (size_t block = 0; block < blocks; ++block) {
    const int width = std::to_integer<int>(gaps[block]);
    const std::span<uint64_t> sums = BlockOf(numbers, block);
    const size_t end = done + BytesFor(sums.size(), width);
    if (width != WidthFor(width) || end + kSpareBytes > gaps.size()) return false;
    const uint64_t mask = ~uint64_t{0} >> (64 - width);
    for (size_t i = 0, bit = 0; i < sums.size(); ++i, bit += width) {
      uint64_t word = 0;
      std::memcpy(&word, &gaps[done + bit / 8], sizeof word);
      sums[i] = start += word >> bit % 8 & mask;
    }
    done = end;
  }
  return done + kSpareBytes == gaps.size();
}

}  // namespace paceline
