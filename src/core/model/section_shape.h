#pragma once

#include "core/model/slice_format.h"

namespace paceline {

enum class SectionUse : uint8_t { kGradient, kUpload, kQuery };

// Throws InvalidArgument unless the section fits the table and the shard, and suits this use.
void CheckSectionShape(const SectionHeader& section, const pb::TableSpec& spec, ShardIndex shard,
                       SectionUse use);

[[noreturn]] void RefuseUnknownTable(TableId table);

}  // namespace paceline
