#pragma once

#include <filesystem>
#include <vector>

#include "runtime/exports/export_file.h"

namespace paceline {

// A full export and the increments after it, which together hold the last one's version.
class ExportChain {
 public:
  // Throws InvalidArgument if one is missing or out of order.
  explicit ExportChain(const std::vector<std::filesystem::path>& paths);
  // The same, but what the first path builds on is looked for in its folder.
  static ExportChain Complete(std::vector<std::filesystem::path> paths);

  const ExportHead& head() const { return files_.back().head(); }
  bool Holds(const std::filesystem::path& path) const;

  // Visits every weight once, and returns their checksum. Throws at the end if that is wrong.
  uint64_t ForEachSection(const VisitSection& visit) const;

 private:
  std::vector<ExportFile> files_;
};

}  // namespace paceline
