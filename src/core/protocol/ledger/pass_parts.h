// A growing pass is made of named parts, such as files. Each takes the next run of item numbers
// when it is first listed, and shrinks to two hashes once it is trained.
#pragma once

#include <cstdint>

#include "core/protocol/ledger/pass_queue.h"

namespace paceline {

using Parts = google::protobuf::RepeatedPtrField<pb::Part>;

// The record travels in commands, and in every failover while the pass is in use.
constexpr size_t kMaxPassBytes = size_t{8} << 20;
// It keeps more of each file. An entry of the archive must stay under 16 MB.
constexpr size_t kMaxFilePassBytes = size_t{14} << 20;
constexpr uint64_t kMaxPartItems = uint64_t{1} << 40;

inline uint64_t EndOf(const pb::Part& part) { return part.first() + part.items(); }
inline bool Grows(const pb::PassRecord& pass) { return !pass.listing_hashes().empty(); }
// Whether the pass is sure to have every part of that listing.
bool HasTakenIn(const pb::PassRecord& pass, uint64_t listing_hash);

// Returns how many parts were new. Throws InvalidArgument, leaving the pass unusable, if a known
// part differs or a limit is passed.
uint64_t TakeIn(pb::PassRecord& pass, uint64_t listing_hash, const pb::Listing& listing,
                uint32_t rules);
// Every item below `saved_below` must be saved. A part with items set aside stays as it is.
void ShrinkParts(pb::PassRecord& pass, uint64_t saved_below);
Parts PartsOf(const pb::PassRecord& pass, const Ranges& unsaved);

}  // namespace paceline
