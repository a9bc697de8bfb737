#pragma once

#include <span>
#include <string>

#include "train/click_log.h"
#include "train/files/row_parser.h"
#include "train/files/spool.h"

namespace paceline {

// The examples of data files, in order, with the last fifth held out. The files are streamed once
// into temporary files, so a bad line is found before anything is trained, memory stays small, and
// workers can jump to any example, even of a gzipped file or a pipe.
class FileLog final : public ClickLog {
 public:
  // Shows a progress bar.
  FileLog(std::span<const std::string> paths, const ColumnOptions& options);

  uint64_t training_size() const override { return size_ * 4 / 5; }
  Range held_out() const override { return {training_size(), size_}; }
  uint64_t digest() const override { return digest_; }
  void Load(Range examples, Batch& into) const override;

 private:
  void Append(const ParsedRow& row);

  Spool records_;
  Spool offsets_;  // Where each record starts, and where the last one ends.
  std::vector<uint64_t> record_;
  uint64_t size_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace paceline
