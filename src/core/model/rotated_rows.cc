// Eight rows go through these loops together, one in each lane of a vector. So the transform and
// the sums over a row need no shuffle, and no result depends on how wide the processor's vectors
// are.
#include "core/model/rotated_rows.h"

#include <array>
#include <cmath>
#include <cstring>

#include "core/base/hash.h"
#include "core/model/vectorize.h"

// No vector crosses a call: every function here is inlined into those at the end.
#pragma GCC diagnostic ignored "-Wpsabi"

namespace paceline {
namespace {

constexpr size_t kLanes = 8;
using Floats [[gnu::vector_size(kLanes * 4)]] = float;
using Words [[gnu::vector_size(kLanes * 4)]] = uint32_t;
using Ints [[gnu::vector_size(kLanes * 4)]] = int32_t;

constexpr uint32_t kSign = 0x80000000;
constexpr int kFractionBits = 23;
// A decoded value is its scale times a whole number below 2^13, so this keeps it finite.
constexpr uint16_t kLargestScale = 0x78ff;
constexpr float kTiny = 0x1p-100F;

// The gap between levels that has the least error for a normal distribution, in its deviations.
template <uint32_t kBits>
constexpr float kGap = kBits == 4 ? 0.3352F : 0.9957F;
template <uint32_t kBits>
constexpr uint32_t kTopLevel = (1U << kBits) - 1;

template <typename To, typename From>
To As(const From& from) {
  return reinterpret_cast<To>(from);
}
template <typename Vector>
Vector Min(const Vector& a, const Vector& b) {
  return a < b ? a : b;
}
template <typename Vector>
Vector Max(const Vector& a, const Vector& b) {
  return a > b ? a : b;
}

// Levels stand for the odd numbers around zero.
template <uint32_t kBits>
Floats NumbersOf(const Ints& levels) {
  return __builtin_convertvector(levels + levels - int32_t{kTopLevel<kBits>}, Floats);
}

void Transpose(Floats* square) {
  Floats pairs[kLanes];
  Floats fours[kLanes];
  for (size_t i = 0; i < kLanes; i += 2) {
    pairs[i] = __builtin_shufflevector(square[i], square[i + 1], 0, 8, 1, 9, 4, 12, 5, 13);
    pairs[i + 1] = __builtin_shufflevector(square[i], square[i + 1], 2, 10, 3, 11, 6, 14, 7, 15);
  }
  for (size_t i = 0; i < kLanes; i += 2) {
    const size_t from = i / 4 * 4 + i / 2 % 2;
    fours[i] = __builtin_shufflevector(pairs[from], pairs[from + 2], 0, 1, 8, 9, 4, 5, 12, 13);
    fours[i + 1] =
        __builtin_shufflevector(pairs[from], pairs[from + 2], 2, 3, 10, 11, 6, 7, 14, 15);
  }
  for (size_t i = 0; i < kLanes / 2; ++i) {
    square[i] = __builtin_shufflevector(fours[i], fours[i + 4], 0, 1, 2, 3, 8, 9, 10, 11);
    square[i + 4] = __builtin_shufflevector(fours[i], fours[i + 4], 4, 5, 6, 7, 12, 13, 14, 15);
  }
}

// The Hadamard transform of as many columns as fit in registers.
template <size_t kCount, size_t kStride>
void Butterflies(Floats* columns) {
#pragma GCC unroll 4
  for (size_t half = 1; half < kCount; half *= 2) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kCount; ++i) {
      if ((i & half) != 0) continue;
      const Floats low = columns[i * kStride];
      const Floats high = columns[(i + half) * kStride];
      columns[i * kStride] = low + high;
      columns[(i + half) * kStride] = low - high;
    }
  }
}

// One piece of each of eight rows.
template <size_t kLength>
struct Pieces {
  Floats columns[kLength];
  Words signs[2][2];  // For each round, 32 columns a word, from the top bit down.

  void DrawSigns(size_t lane, uint64_t seed, size_t offset) {
    for (size_t round = 0; round < 2; ++round) {
      const uint64_t bits = Mix(seed + offset + round);
      signs[round][0][lane] = static_cast<uint32_t>(bits);
      signs[round][1][lane] = static_cast<uint32_t>(bits >> 32);
    }
  }

  void FlipEight(size_t round, size_t first) {
    Words bits = signs[round][first / 32] << first % 32;
    for (size_t i = first; i < first + 8; ++i, bits += bits)
      columns[i] = As<Floats>(As<Words>(columns[i]) ^ (bits & kSign));
  }

  // Each of these two makes a piece kLength times as long.
  void Rotate() {
    for (size_t round = 0; round < 2; ++round) {
      for (size_t i = 0; i < kLength; i += 8) {
        FlipEight(round, i);
        Butterflies<8, 1>(&columns[i]);
      }
      for (size_t i = 0; i < 8; ++i) Butterflies<kLength / 8, 8>(&columns[i]);
    }
  }
  void RotateBack() {
    for (size_t round = 2; round-- > 0;) {
      for (size_t i = 0; i < 8; ++i) Butterflies<kLength / 8, 8>(&columns[i]);
      for (size_t i = 0; i < kLength; i += 8) {
        Butterflies<8, 1>(&columns[i]);
        FlipEight(round, i);
      }
    }
  }

  // Divides by a power of two that brings each piece near 1, so that no square leaves a float's
  // range. Returns that power.
  Floats Normalise() {
    auto largest = Ints{} + (1 << kFractionBits);
    for (const Floats& column : columns)
      largest = Max(largest, As<Ints>(As<Words>(column) & ~kSign));
    const Ints power = Min(largest >> kFractionBits, Ints{} + 253) << kFractionBits;
    for (Floats& column : columns) column *= As<Floats>((254 << kFractionBits) - power);
    return As<Floats>(power);
  }

  Floats SumsOfSquares() const {
    Floats sums[4] = {};
    for (size_t i = 0; i < kLength; i += 4) {
      for (size_t j = 0; j < 4; ++j) sums[j] += columns[i + j] * columns[i + j];
    }
    return (sums[0] + sums[1]) + (sums[2] + sums[3]);
  }
};

// To the nearest bf16 within the range of scales. One too small to be normal becomes zero.
uint16_t ScaleFor(float exact) {
  const uint32_t half = (std::bit_cast<uint32_t>(exact) + 0x8000) >> 16;
  return half < 0x80 ? 0 : std::min<uint32_t>(half, kLargestScale);
}

uint16_t ScaleAt(const std::byte* piece) {
  uint16_t scale = 0;
  std::memcpy(&scale, piece, sizeof scale);
  return scale;
}

// Where one piece lies in each row of a section.
struct Place {
  uint32_t column;
  uint32_t columns;  // Without the padding.
  size_t offset;
};

template <size_t kLength>
void Load(std::span<const float* const> rows, Place place, Pieces<kLength>& pieces) {
  std::array<std::array<float, kLength>, kLanes> padded;
  std::array<const float*, kLanes> from;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    from[lane] = rows[std::min(lane, rows.size() - 1)] + place.column;
    if (place.columns == kLength) continue;
    padded[lane].fill(0);
    std::copy_n(from[lane], place.columns, padded[lane].begin());
    from[lane] = padded[lane].data();
  }
  for (size_t i = 0; i < kLength; i += kLanes) {
    Floats square[kLanes];
    for (size_t lane = 0; lane < kLanes; ++lane)
      std::memcpy(&square[lane], from[lane] + i, sizeof(Floats));
    Transpose(square);
    for (size_t j = 0; j < kLanes; ++j) pieces.columns[i + j] = square[j];
  }
}

template <size_t kLength, uint32_t kBits>
void EncodePieces(std::span<const float* const> rows, Place place, size_t row_bytes, uint64_t seed,
                  std::byte* values) {
  constexpr size_t kLevelsInWord = 32 / kBits;
  constexpr float kLevelsBelowZero = 1U << (kBits - 1);
  Pieces<kLength> pieces;
  for (size_t lane = 0; lane < kLanes; ++lane)
    pieces.DrawSigns(lane, seed, place.offset + lane * row_bytes);
  Load(rows, place, pieces);
  const Floats power = pieces.Normalise();
  pieces.Rotate();

  const Floats squares = pieces.SumsOfSquares();
  Floats per_gap = squares * (kGap<kBits> * kGap<kBits> / kLength) + kTiny;
  for (size_t lane = 0; lane < kLanes; ++lane) per_gap[lane] = 1 / std::sqrt(per_gap[lane]);
  Words words[kLength / kLevelsInWord] = {};
  Floats products[2] = {};
  for (size_t word = 0; word < std::size(words); ++word) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kLevelsInWord; ++i) {
      const Floats& column = pieces.columns[word * kLevelsInWord + i];
      const Ints near = __builtin_convertvector(column * per_gap + kLevelsBelowZero, Ints);
      const Ints levels = Min(Max(near, Ints{}), Ints{} + kTopLevel<kBits>);
      products[i % 2] += column * NumbersOf<kBits>(levels);
      words[word] |= As<Words>(levels) << i * kBits;
    }
  }
  const Floats scales =
      squares / (products[0] + products[1] + kTiny) * (1.0F / (kLength * kLength)) * power;

  for (size_t lane = 0; lane < rows.size(); ++lane) {
    std::byte* to = values + place.offset + lane * row_bytes;
    const uint16_t scale = ScaleFor(scales[lane]);
    std::memcpy(to, &scale, sizeof scale);
    for (size_t word = 0; word < std::size(words); ++word) {
      const uint32_t levels = words[word][lane];
      std::memcpy(to + sizeof scale + word * sizeof levels, &levels, sizeof levels);
    }
  }
}

void AddTo(float* sum, const Floats& values, bool first) {
  Words old;
  std::memcpy(&old, sum, sizeof old);
  const Floats total = As<Floats>(old & (static_cast<uint32_t>(first) - 1)) + values;
  const Floats finite = Min(Max(total, Floats{} - kMaxFloat), Floats{} + kMaxFloat);
  std::memcpy(sum, &finite, sizeof finite);
}

template <size_t kLength, uint32_t kBits>
void SumPieces(std::span<const RowSum> rows, Place place, uint64_t seed, const std::byte* values) {
  constexpr size_t kLevelsInWord = 32 / kBits;
  Pieces<kLength> pieces;
  Words words[kLength / kLevelsInWord];
  Words scales;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const void* row = rows[std::min(lane, rows.size() - 1)].from;
    const std::byte* piece = static_cast<const std::byte*>(row) + place.offset;
    pieces.DrawSigns(lane, seed, piece - values);
    scales[lane] = uint32_t{ScaleAt(piece)} << 16;
    for (size_t word = 0; word < std::size(words); ++word) {
      uint32_t levels = 0;
      std::memcpy(&levels, piece + sizeof(uint16_t) + word * sizeof levels, sizeof levels);
      words[word][lane] = levels;
    }
  }
  for (size_t word = 0; word < std::size(words); ++word) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kLevelsInWord; ++i) {
      pieces.columns[word * kLevelsInWord + i] =
          NumbersOf<kBits>(As<Ints>(words[word] >> i * kBits & kTopLevel<kBits>));
    }
  }
  pieces.RotateBack();

  for (size_t i = 0; i < place.columns; i += kLanes) {
    Floats square[kLanes];
    for (size_t j = 0; j < kLanes; ++j) square[j] = pieces.columns[i + j] * As<Floats>(scales);
    Transpose(square);
    if (rows.size() == kLanes && i + kLanes <= place.columns) {
      for (size_t lane = 0; lane < kLanes; ++lane)
        AddTo(rows[lane].to + place.column + i, square[lane], rows[lane].first);
      continue;
    }
    std::array<std::array<float, kLanes>, kLanes> few;
    std::memcpy(few.data(), square, sizeof few);
    for (size_t lane = 0; lane < rows.size(); ++lane) {
      float* sum = rows[lane].to + place.column + i;
      for (size_t j = 0; j < std::min(kLanes, place.columns - i); ++j)
        sum[j] = Saturate((rows[lane].first ? 0 : sum[j]) + few[lane][j]);
    }
  }
}

// Calls `visit<length, bits>(place)` for each piece of a row that starts at `offset`.
template <typename Visit>
void ForEachPiece(RotatedRows format, size_t offset, const Visit& visit) {
  const auto of_length = [&]<size_t kLength>(Place place) {
    format.bits == 4 ? visit.template operator()<kLength, 4>(place)
                     : visit.template operator()<kLength, 2>(place);
  };
  for (uint32_t column = 0; column < format.width; column += RotatedRows::kLongestPiece) {
    const uint32_t length = format.PieceAt(column);
    const Place place = {column, std::min(length, format.width - column), offset};
    length == 64   ? of_length.template operator()<64>(place)
    : length == 32 ? of_length.template operator()<32>(place)
                   : of_length.template operator()<16>(place);
    offset += format.BytesOfPiece(length);
  }
}

template <typename Row>
std::span<const Row> EightFrom(std::span<const Row> rows, size_t first) {
  first = std::min(first, rows.size());
  return rows.subspan(first, std::min(kLanes, rows.size() - first));
}

}  // namespace

PACELINE_VECTORIZED void EncodeRotated(RotatedRows format, std::span<const float* const> rows,
                                       uint64_t seed, std::byte* values) {
  std::memcpy(values, &seed, sizeof seed);
  const size_t row_bytes = format.row_bytes();
  for (size_t done = 0; done < rows.size(); done += kLanes) {
    for (const float* row : EightFrom(rows, done + kLanes)) PrefetchRow(row, format.width);
    ForEachPiece(
        format, sizeof seed + done * row_bytes, [&]<size_t kLength, uint32_t kBits>(Place place) {
          EncodePieces<kLength, kBits>(EightFrom(rows, done), place, row_bytes, seed, values);
        });
  }
}

PACELINE_VECTORIZED void SumRotatedRows(RotatedRows format, const std::byte* values,
                                        std::span<const RowSum> rows) {
  uint64_t seed = 0;
  std::memcpy(&seed, values, sizeof seed);
  for (size_t done = 0; done < rows.size(); done += kLanes) {
    for (const RowSum& row : EightFrom(rows, done + kLanes)) PrefetchRow(row.to, format.width);
    ForEachPiece(format, 0, [&]<size_t kLength, uint32_t kBits>(Place place) {
      SumPieces<kLength, kBits>(EightFrom(rows, done), place, seed, values);
    });
  }
}

bool AllFiniteRotated(RotatedRows format, const std::byte* values, size_t rows) {
  uint16_t largest = 0;
  const size_t row_bytes = format.row_bytes();
  for (size_t row = 0; row < rows; ++row) {
    ForEachPiece(format, RotatedRows::kSeedBytes + row * row_bytes,
                 [&]<size_t, uint32_t>(Place place) {
                   largest = std::max(largest, ScaleAt(values + place.offset));
                 });
  }
  return largest <= kLargestScale;
}

}  // namespace paceline
