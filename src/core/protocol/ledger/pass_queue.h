// Each item of a pass is in exactly one place: unclaimed, in one worker's share, or saved.
#pragma once

#include <cstdint>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

using Ranges = google::protobuf::RepeatedPtrField<pb::Range>;

uint64_t CountItems(const Ranges& ranges);
// Up to `count` items, after the first `skip`.
std::vector<pb::Range> PeekItems(const Ranges& ranges, uint64_t skip, uint64_t count);

// Joins those that touch.
void MergeRanges(Ranges& ranges);
// Flags the first `count` items.
void MarkSlow(Ranges& share, uint64_t count);
void SaveItems(pb::PassRecord& pass, Ranges& share, uint64_t count);
void ReturnShare(pb::PassRecord& pass, Ranges& share);
// Claims whole chunks, which shrink as the queue empties so that `workers` end together.
void TopUpShare(pb::PassRecord& pass, Ranges& share, uint64_t want, size_t workers);

}  // namespace paceline
