#pragma once

#include <memory>
#include <span>
#include <string>

#include "apps/train/click_log.h"
#include "apps/train/files/row_parser.h"
#include "apps/train/spool.h"

namespace paceline {

// The examples that are scored and not trained on.
struct HeldOut {
  double last = 0.2;               // A share of the examples if below 1, and else their number.
  std::vector<std::string> files;  // In place of that.
};

// The examples of data files, in order. The files are streamed once into temporary files, so a bad
// line is found before anything is trained, memory stays small, and workers can jump to any
// example, even of a compressed file or a pipe.
class FileLog final : public ClickLog {
 public:
  // Shows a progress bar.
  FileLog(std::span<const std::string> paths, ColumnOptions options, const HeldOut& held_out = {});

  uint64_t training_size() const override { return training_size_; }
  Range held_out() const override { return {training_size(), size_}; }
  uint64_t digest() const override { return digest_; }
  void Load(Range examples, Batch& into) const override;
  Reading reading() const override { return reading_; }

 private:
  void Read(std::span<const std::string> paths, ColumnOptions& options, Labels& labels);
  void Append(const ParsedRow& row, bool reversed);

  Spool records_;
  Spool offsets_;  // Where each record starts, and where the last one ends.
  std::vector<uint64_t> record_;
  uint64_t size_ = 0;
  uint64_t training_size_ = 0;
  uint64_t digest_ = 0;
  bool classes_swapped_ = false;
  // --positive only repeats what the model took by itself. The records, whose digest names the
  // pass, are then those of a run without it.
  bool as_if_unnamed_ = false;
  Reading reading_;
};

// False if one of them is a pipe.
bool CanReadAgain(std::span<const std::string> paths, const HeldOut& held_out);
// For training. It reads the files again, unless one is a pipe, if a later one shows that a
// column's commas separate values.
std::unique_ptr<FileLog> ReadTrainingFiles(std::span<const std::string> paths,
                                           ColumnOptions options, const HeldOut& held_out);

}  // namespace paceline
