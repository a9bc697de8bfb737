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

void SortRanges(Ranges& ranges);
// Joins those that touch.
void MergeRanges(Ranges& ranges);
// False if no range has it.
bool RemoveItem(Ranges& sorted, uint64_t item);
// Flags the first `count` items.
void MarkSlow(Ranges& share, uint64_t count, uint32_t lost_retries);
void SaveItems(pb::PassRecord& pass, Ranges& share, uint64_t count);
void ReturnShare(pb::PassRecord& pass, Ranges& share);
// Claims whole chunks, which shrink as the queue empties so that `workers` end together. The share
// becomes a multiple of `batch`, unless that is 0, so that a pass has one short batch at most.
void TopUpShare(pb::PassRecord& pass, Ranges& share, uint64_t want, size_t workers,
                uint64_t batch = 0);

// Whether its process is in that pass, or has left it for another and may come back.
bool BelongsToPass(const pb::WorkerRecord& worker, const std::string& pass);

}  // namespace paceline
