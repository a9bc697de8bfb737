// A loop may end once its pass has `until` steps. Each of its steps then needs a permit, and the
// pass's steps and permits together never exceed that number. A worker in such a loop has either
// both permits and a share of the items, or neither, so whatever frees its share frees its permits.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Those that no worker holds.
uint64_t FreePermits(uint64_t until, uint64_t steps, uint64_t permits);

// If the step has trained any items, it counts, and uses up a permit.
void CountStep(pb::PassRecord& pass, pb::WorkerRecord& worker, const pb::PassUse& use);
// Tops up the share and the permits as `use` wants. Near the limit, a worker gets one at a time.
void TopUp(pb::PassRecord& pass, pb::WorkerRecord& worker, const pb::PassUse& use, size_t workers);
void ReturnPermits(pb::PassRecord& pass, pb::WorkerRecord& worker);

}  // namespace paceline
