#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "runtime/exports/export_format.h"
#include "runtime/exports/safetensors.h"

namespace paceline {

// One export or increment on disk.
class ExportFile {
 public:
  // Reads the header only. Throws InvalidArgument, naming the file.
  explicit ExportFile(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  const ExportHead& head() const { return head_; }

  // Frees its descriptor. It can still be read, unless another file takes its name.
  void Close() { tensors_->Close(); }

  // These take one of the file's own tables.
  void ForEachSection(const pb::TableSpec& table, const VisitSection& visit) const;
  std::vector<uint64_t> Removed(const pb::TableSpec& table) const;

 private:
  void CheckTensors(const pb::TableSpec& table) const;
  bool IsUnchanged(const pb::TableSpec& table) const;

  std::filesystem::path path_;
  std::unique_ptr<SafetensorsReader> tensors_;
  ExportHead head_;
};

}  // namespace paceline
