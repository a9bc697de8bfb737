// The lossy forms of a slice, for the wire and the log. Only float32 is added up or kept in tables.
//
// A worker marks each section with the coarsest encoding that it allows. The mark goes wherever the
// values go, and a sum keeps the finest mark of its parts. So whoever sends a slice can round it
// without knowing whose it is, and an exact step stays exact among rounded ones.
#pragma once

#include <cstdint>
#include <span>

#include "core/base/hash.h"
#include "core/model/slice_format.h"

namespace paceline {

// What a slice is. Some are rounded less far than their marks allow, since they cost few bytes and
// their errors do more harm. See journal/narrow-rows.md.
enum class Cargo : uint8_t {
  kPush,     // A step or a host's sum, or what is left of it without its urgent part.
  kUrgent,   // Its rows are hot, and keep 8 bits.
  kDelta,    // Rows keep 4 bits and towers 16, since no other sum averages their errors out.
  kPreview,  // Rows keep 8 bits and towers 16, and both go to the nearest.
};

// Gives each section of float32 its coarsest encoding. Finite values stay finite, and rows of zeros
// stay so. Gradients are rounded at random, so that the mean is right. One `seed` always gives the
// same bytes, and each step or round needs another.
//
// Rows in 8 bits or fewer come out in the order of key_order.h. They keep 8 bits unless they pass
// rotation_fit.h.
Payload RoundSlice(const Payload& slice, uint64_t seed, Cargo cargo = Cargo::kPush);
inline uint64_t SeedOf(uint64_t member, int64_t clock) { return Mix(member) + clock; }
void RoundStep(std::span<Payload> slices, uint64_t member, int64_t clock,
               Cargo cargo = Cargo::kPush);
// Likewise, as far as the query allows, in the query's order, and to the nearest.
Payload RoundAnswer(const Payload& answer, const Payload& query);

// Gives float32 again. Throws InvalidArgument for a malformed slice.
Payload WidenSlice(const Payload& slice);
// What that would take, and so the most that the slice adds to a sum.
size_t WideSizeOf(const Payload& slice);
// Fills `to` with whole rows of float32 from a section in any encoding, starting at that row.
void WidenFrom(const Section& section, size_t row, std::span<float> to);
// For rows from among the section's, in any encoding that rows may have.
void SumRowsOf(const Section& section, std::span<const RowSum> rows);

bool AllFinite(const Section& section);

}  // namespace paceline
