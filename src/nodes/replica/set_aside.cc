#include "nodes/replica/set_aside.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "core/base/wall_clock.h"
#include "nodes/replica/spare.h"
#include "runtime/config/files.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhole = "set-aside-";
constexpr std::string_view kUnfinished = "setting-aside-";

bool IsUnfinished(const fs::path& file) {
  return file.filename().string().starts_with(kUnfinished);
}

bool Stays(const fs::path& file) {
  const std::string name = file.filename();
  return name.starts_with(kWhole) || IsUnfinished(file) || name == "lost+found" ||
         name == kSpareShardFile;
}

}  // namespace

void SetAside(const fs::path& folder, Version version) {
  MakePrivateFolder(folder / fmt::format("{}{}-{}", kUnfinished, version, UnixMillisNow()));
  FinishSettingAside(folder);
}

void FinishSettingAside(const fs::path& folder) {
  if (!fs::is_directory(folder)) return;
  const std::vector<fs::path> files(fs::directory_iterator(folder), {});
  const auto unfinished = std::ranges::find_if(files, IsUnfinished);
  if (unfinished == files.end()) return;
  const File lock = OpenFolder(folder);
  if (!lock.TryLock())
    throw Error(fmt::format("{} is in use by another Paceline process", folder.string()));
  File::SyncFolder(folder);
  for (const fs::path& file : files) {
    if (!Stays(file)) Rename(file, *unfinished / file.filename());
  }
  File::SyncFolder(folder);
  const std::string suffix = unfinished->filename().string().substr(kUnfinished.size());
  const fs::path whole = folder / fmt::format("{}{}", kWhole, suffix);
  Rename(*unfinished, whole);
  spdlog::error(
      "the job has gone on without steps that this replica held, up to version {}. Its files are "
      "kept in {}",
      suffix.substr(0, suffix.find('-')), whole.string());
}

}  // namespace paceline
