#pragma once

#include <filesystem>
#include <optional>

#include "core/protocol/hosts/etcd_standing.h"

namespace paceline {

// Whether a member's folder holds a log at all.
bool HasEtcdLog(const std::filesystem::path& data_dir);
// From the files of a member that is not running: etcd tells nothing until it has a majority. None
// if they hold no entry.
std::optional<LogEnd> ReadLogEnd(const std::filesystem::path& data_dir);

}  // namespace paceline
