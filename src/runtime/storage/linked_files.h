#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace paceline {

// Second names, in another folder, for some of a folder's files. They keep the files through a
// deletion of the first, with no process running. Every failure throws.
class LinkedFiles {
 public:
  // Replaces `folder`, which appears with all of the names or not at all.
  LinkedFiles(const std::filesystem::path& source, const std::vector<std::string>& names,
              std::filesystem::path folder);

  // In place of an earlier file of that name.
  void Add(const std::filesystem::path& file) const;
  void Remove(const std::string& name) const;

  // No part of it is ever left under its name.
  static void Discard(const std::filesystem::path& folder);

 private:
  const std::filesystem::path folder_;
};

}  // namespace paceline
