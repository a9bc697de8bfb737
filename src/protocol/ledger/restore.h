#pragma once

#include <vector>

#include "protocol/ledger/archive_rows.h"

namespace paceline {

// Makes a checkpoint's ledger small enough for a command, however large it was saved. Returns what
// must go into the archive instead, after the checkpoint's own archive.
std::vector<ArchiveEntry> SlimForRestore(pb::LedgerState& saved);

}  // namespace paceline
