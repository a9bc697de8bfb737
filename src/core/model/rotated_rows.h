// Rows in 4 or 2 bits a value, after EDEN (Vargaftik and others, 2022).
//
// A row is cut into pieces of 64 values, and what is left is padded with zeros to 16, 32 or 64.
// Each piece is rotated at random, by two rounds of random signs and a Hadamard transform. Whatever
// it held, its values then look like draws from one normal distribution, so even levels suit them.
// It is stored as a scale in bf16 and then each value's level, from the low bits up. The scale
// makes the error perpendicular to the piece, and so leaves next to no bias.
//
// A section's values start with a seed of 8 bytes. That and a piece's offset give its signs.
// Logs hold such rows, so what they decode to must never change.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/model/kernels.h"

namespace paceline {

struct RotatedRows {
  static constexpr size_t kSeedBytes = sizeof(uint64_t);
  static constexpr uint32_t kShortestPiece = 16;
  static constexpr uint32_t kLongestPiece = 64;

  uint32_t width;
  uint32_t bits;

  // The length of the piece that starts at this column, with its padding.
  constexpr uint32_t PieceAt(uint32_t column) const {
    return std::bit_ceil(std::clamp(width - column, kShortestPiece, kLongestPiece));
  }
  constexpr size_t BytesOfPiece(uint32_t length) const {
    return sizeof(uint16_t) + length * bits / 8;
  }
  constexpr size_t row_bytes() const {
    const uint32_t rest = width % kLongestPiece;
    return width / kLongestPiece * BytesOfPiece(kLongestPiece) +
           (rest > 0 ? BytesOfPiece(PieceAt(width - rest)) : 0);
  }
};

// Fills a section's values. The error is typically 0.11 of a piece's length in 4 bits and 0.36 in
// 2, and is spread over all of its columns. A piece of zeros stays so.
void EncodeRotated(RotatedRows format, std::span<const float* const> rows, uint64_t seed,
                   std::byte* values);
// Each `from` is a row within `values`. All of its arithmetic but the last addition is exact.
void SumRotatedRows(RotatedRows format, const std::byte* values, std::span<const RowSum> rows);
bool AllFiniteRotated(RotatedRows format, const std::byte* values, size_t rows);

}  // namespace paceline
