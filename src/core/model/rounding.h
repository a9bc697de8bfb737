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

// Gives each section of float32 its coarsest encoding. Finite values stay finite, and zeros stay.
// Rows of gradients are rounded to 8 bits at random, so that the mean is right. One `seed` always
// gives the same bytes, and each step or round needs another.
Payload RoundSlice(const Payload& slice, uint64_t seed);
inline uint64_t SeedOf(uint64_t member, int64_t clock) { return Mix(member) + clock; }
void RoundStep(std::span<Payload> slices, uint64_t member, int64_t clock);
// Likewise, as far as the query allows, and to the nearest.
Payload RoundAnswer(const Payload& answer, const Payload& query);

// Gives float32 again. Throws InvalidArgument for a malformed slice.
Payload WidenSlice(const Payload& slice);
// What that would take, and so the most that the slice adds to a sum.
size_t WideSizeOf(const Payload& slice);
// Fills `to` with whole rows of float32 from a section in any encoding, starting at that row.
void WidenFrom(const Section& section, size_t row, std::span<float> to);

bool AllFinite(const Section& section);

}  // namespace paceline
