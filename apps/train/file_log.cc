#include "apps/train/file_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <filesystem>

#include "apps/train/files/continuity.h"
#include "apps/train/files/data_file.h"
#include "apps/train/progress_bar.h"
#include "core/base/hash.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// A record is 64-bit words: this header, the weight, the keys and the values. A weight of 1 is left
// out, and so are the values if all are 1.
struct Header {
  uint32_t features;
  uint8_t has_values;
  uint8_t has_weight;
  uint16_t clicked;
};
using ValuePair = std::array<float, 2>;

constexpr uint64_t kRowsPerProgressUpdate = 4096;

void Encode(const ParsedRow& row, bool reversed, std::vector<uint64_t>& words) {
  const std::vector<Feature>& features = row.features;
  const bool has_values = std::ranges::any_of(features, [](Feature f) { return f.value != 1; });
  words.assign(1, std::bit_cast<uint64_t>(Header{.features = static_cast<uint32_t>(features.size()),
                                                 .has_values = has_values,
                                                 .has_weight = row.weight != 1,
                                                 .clicked = row.clicked != reversed}));
  if (row.weight != 1) words.push_back(std::bit_cast<uint64_t>(double{row.weight}));
  for (const Feature& feature : features) words.push_back(feature.key);
  for (size_t i = 0; has_values && i < features.size(); i += 2) {
    const ValuePair pair{features[i].value, i + 1 < features.size() ? features[i + 1].value : 0};
    words.push_back(std::bit_cast<uint64_t>(pair));
  }
}

void Decode(std::span<const uint64_t> words, bool classes_swapped, Batch& into) {
  std::vector<Feature> features;
  while (!words.empty()) {
    const auto header = std::bit_cast<Header>(words.front());
    words = words.subspan(header.has_weight);
    const double weight = header.has_weight != 0 ? std::bit_cast<double>(words.front()) : 1;
    const std::span<const uint64_t> values = words.subspan(1 + header.features);
    features.resize(header.features);
    for (size_t i = 0; i < features.size(); ++i) {
      features[i] = {.key = words[1 + i]};
      if (header.has_values != 0)
        features[i].value = std::bit_cast<ValuePair>(values[i / 2])[i % 2];
    }
    into.Add((header.clicked != 0) != classes_swapped, features, static_cast<float>(weight));
    words = values.subspan(header.has_values != 0 ? (features.size() + 1) / 2 : 0);
  }
}

uint64_t TrainingSize(uint64_t examples, double last) {
  constexpr double kRounding = 1e-6;  // A fifth of 15 is 3, not a little more.
  const auto all = static_cast<double>(examples);
  const double held = last < 1 ? std::ceil(last * all - kRounding) : last;
  return examples - static_cast<uint64_t>(std::min(held, all));
}

// 0 for a pipe, or for a file that the reader will refuse.
uint64_t KnownSize(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

void AppendWord(Spool& spool, uint64_t word) { spool.Append(std::as_bytes(std::span(&word, 1))); }

uint64_t WordAt(const Spool& spool, uint64_t index) {
  uint64_t word = 0;
  spool.ReadAt(index * sizeof(word), std::as_writable_bytes(std::span(&word, 1)));
  return word;
}

}  // namespace

FileLog::FileLog(std::span<const std::string> paths, ColumnOptions options,
                 const HeldOut& held_out) {
  if (!(held_out.last >= 0) || (held_out.last > 1 && held_out.last != std::floor(held_out.last))) {
    throw InvalidArgument(
        fmt::format("--holdout takes a share below 1 or a whole number, not {}", held_out.last));
  }
  Labels labels(options.positive, options.known_labels);
  as_if_unnamed_ = !options.were_named && labels.Repeats();
  AppendWord(offsets_, 0);
  Read(paths, options, labels);
  reading_.data = options.earlier;
  const uint64_t read = size_;
  const uint64_t digest = digest_;
  Read(held_out.files, options, labels);
  records_.FinishWriting();
  offsets_.FinishWriting();
  if (options.scoring) return;
  labels.Finish();
  classes_swapped_ = as_if_unnamed_ ? labels.Reverses() : labels.Swapped();
  if (!as_if_unnamed_) reading_.positive = options.positive;
  reading_.labels = labels.Known();
  training_size_ = held_out.files.empty() ? TrainingSize(read, held_out.last) : read;
  if (training_size_ == 0) {
    throw InvalidArgument(
        fmt::format("all {} examples would be held out: give more, or lower --holdout", read));
  }
  // Jobs hold passes under the plain digest for the default part.
  digest_ =
      training_size_ == TrainingSize(read, HeldOut().last) ? digest : Mix(digest + training_size_);
  if (classes_swapped_) digest_ = ~digest_;
}

void FileLog::Read(std::span<const std::string> paths, ColumnOptions& options, Labels& labels) {
  uint64_t all_bytes = 1;
  for (const std::string& path : paths) all_bytes += KnownSize(path);
  ProgressBar bar;
  uint64_t earlier_bytes = 0;
  const RowSink sink = [&](const ParsedRow& row, uint64_t bytes_read) {
    Append(row, as_if_unnamed_ && labels.Reverses());
    if (size_ % kRowsPerProgressUpdate != 0) return;
    bar.Show("reading",
             static_cast<double>(earlier_bytes + bytes_read) / static_cast<double>(all_bytes),
             fmt::format("{} examples", size_));
  };
  const uint64_t size_before = size_;
  for (const std::string& path : paths) {
    try {
      const TableLayout layout = ReadDataFile(path, options, labels, sink);
      if (!options.scoring) NoteFile(layout, options.earlier);
    } catch (const NoExamples& error) {
      if (&path == &paths.back() && size_ == size_before) throw;
      spdlog::warn("{}", error.what());
    }
    earlier_bytes += KnownSize(path);
  }
}

void FileLog::Append(const ParsedRow& row, bool reversed) {
  Encode(row, reversed, record_);
  const std::span<const std::byte> bytes = std::as_bytes(std::span(record_));
  digest_ = HashOf({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, digest_);
  records_.Append(bytes);
  AppendWord(offsets_, records_.size());
  ++size_;
}

void FileLog::Load(Range examples, Batch& into) const {
  const uint64_t begin = WordAt(offsets_, examples.begin);
  std::vector<uint64_t> words((WordAt(offsets_, examples.end) - begin) / sizeof(uint64_t));
  records_.ReadAt(begin, std::as_writable_bytes(std::span(words)));
  Decode(words, classes_swapped_, into);
}

bool CanReadAgain(std::span<const std::string> paths, const HeldOut& held_out) {
  const auto is_file = [](const std::string& path) {
    std::error_code error;
    return std::filesystem::is_regular_file(path, error);
  };
  return std::ranges::all_of(paths, is_file) && std::ranges::all_of(held_out.files, is_file);
}

std::unique_ptr<FileLog> ReadTrainingFiles(std::span<const std::string> paths,
                                           ColumnOptions options, const HeldOut& held_out) {
  options.can_read_again = CanReadAgain(paths, held_out);
  while (true) {
    try {
      return std::make_unique<FileLog>(paths, options, held_out);
    } catch (const ListsShown& shown) {
      std::ranges::copy(shown.columns, std::back_inserter(options.shown_lists));
    }
  }
}

}  // namespace paceline
