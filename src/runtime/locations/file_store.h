#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/storage/file_access.h"

namespace paceline {

// What the local file system and a bucket can both do. Location has the meaning of each call.
class FileStore {
 public:
  virtual ~FileStore() = default;

  virtual std::optional<uint64_t> SizeOf(const std::string& path) const = 0;
  virtual std::string StampOf(const std::string& path) const = 0;
  virtual std::vector<std::string> List(const std::string& folder) const = 0;
  virtual std::unique_ptr<ReadableFile> Open(const std::string& path) const = 0;
  virtual std::unique_ptr<NewFile> Create(const std::string& path, uint64_t likely_bytes) const = 0;
};

}  // namespace paceline
