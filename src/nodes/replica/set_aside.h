// Moves a replica's files into a folder within its own, which may be a mount point.
//
// They move one by one, into a folder whose existence says that all must go. One rename then makes
// that `set-aside-VERSION-TIME`, so a folder of that name is always whole.
#pragma once

#include <filesystem>

#include "core/protocol/wire/ids.h"

namespace paceline {

void SetAside(const std::filesystem::path& folder, Version version);
// Completes one that a crash has cut short, if any. Call it before anything reads the folder.
void FinishSettingAside(const std::filesystem::path& folder);

}  // namespace paceline
