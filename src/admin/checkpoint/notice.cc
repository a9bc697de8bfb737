#include "admin/checkpoint/notice.h"

#include <fmt/core.h>

#include <regex>

#include "runtime/net/credentials.h"

namespace paceline {

namespace fs = std::filesystem;

Notice::Notice(const fs::path& checkpoint, std::string_view kind)
    : path_(fmt::format("{}.{}-{:016x}", checkpoint.string(), kind, RandomId())) {
  fs::create_directory(path_);
}

Notice::~Notice() {
  std::error_code ignored;
  fs::remove(path_, ignored);
}

std::vector<fs::path> Notice::Find(const fs::path& checkpoint, std::string_view kind) {
  const std::string start = fmt::format("{}.{}-", checkpoint.filename().string(), kind);
  std::vector<fs::path> found;
  for (const fs::path& entry : fs::directory_iterator(absolute(checkpoint).parent_path())) {
    if (entry.filename().string().starts_with(start)) found.push_back(entry);
  }
  return found;
}

std::vector<fs::path> Notice::LeftOverIn(const fs::path& series) {
  static const std::regex kEnding(
      fmt::format(R"(\.({}|{}).*-[0-9a-f]{{16}})", kRollback, kRemoval));
  std::vector<fs::path> found;
  for (const fs::path& entry : fs::directory_iterator(series)) {
    if (std::regex_match(entry.extension().string(), kEnding) && !exists(series / entry.stem()))
      found.push_back(entry);
  }
  return found;
}

}  // namespace paceline
