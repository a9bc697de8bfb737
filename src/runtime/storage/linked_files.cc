#include "runtime/storage/linked_files.h"

#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// No server's name, and no file of a server, begins so.
fs::path DraftOf(const fs::path& path) {
  return path.parent_path() / ("_" + path.filename().string());
}

}  // namespace

LinkedFiles::LinkedFiles(const fs::path& source, const std::vector<std::string>& names,
                         fs::path folder)
    : folder_(std::move(folder)) {
  Discard(folder_);
  const File draft = OpenFolder(DraftOf(folder_));
  for (const std::string& name : names) create_hard_link(source / name, draft.path() / name);
  File::SyncFolder(draft.path());
  Rename(draft.path(), folder_);
}

void LinkedFiles::Add(const fs::path& file) const {
  const fs::path link = folder_ / file.filename();
  if (exists(link) && equivalent(link, file)) return;
  create_hard_link(file, DraftOf(link));
  Rename(DraftOf(link), link);
}

void LinkedFiles::Remove(const std::string& name) const { remove(folder_ / name); }

void LinkedFiles::Discard(const fs::path& folder) {
  remove_all(DraftOf(folder));
  if (!exists(folder)) return;
  Rename(folder, DraftOf(folder));
  remove_all(DraftOf(folder));
}

}  // namespace paceline
