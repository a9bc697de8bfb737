#include "admin/checkpoint/series.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "admin/checkpoint/take.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPrefix = "checkpoint-";

// They are counted, not named by version: a restored job's versions start again.
fs::path PathOf(const fs::path& series, uint64_t number) {
  return series / fmt::format("{}{:06}", kPrefix, number);
}

std::vector<uint64_t> NumbersIn(const fs::path& series) {
  std::vector<uint64_t> numbers;
  if (!fs::is_directory(series)) return numbers;
  for (const fs::path& path : fs::directory_iterator(series)) {
    uint64_t number = 0;
    if (absl::SimpleAtoi(absl::StripPrefix(path.filename().string(), kPrefix), &number) &&
        path == PathOf(series, number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace

Checkpoint AddToSeries(const JobAccess& access, const fs::path& series, size_t keep) {
  if (Checkpoint::IsAt(series)) {
    throw InvalidArgument(
        fmt::format("{} is a single checkpoint. Name a new folder", series.string()));
  }
  const std::vector<uint64_t> older = NumbersIn(series);
  const uint64_t last = older.empty() ? 0 : older.back();
  const std::optional<Checkpoint> earlier = Checkpoint::TryOpen(PathOf(series, last));
  Checkpoint newest =
      TakeCheckpoint(access, PathOf(series, last + 1), earlier ? &*earlier : nullptr);
  for (size_t i = 0; i + keep <= older.size(); ++i) {
    // Another job's may be all that is left of it, and what this one is about to be restored from.
    const fs::path path = PathOf(series, older[i]);
    if (Checkpoint::JobOf(path) == newest.index().job_id()) fs::remove_all(path);
  }
  return newest;
}

Checkpoint OpenCheckpoint(const fs::path& folder) {
  const std::vector<uint64_t> numbers = NumbersIn(folder);
  return Checkpoint(numbers.empty() ? folder : PathOf(folder, numbers.back()));
}

}  // namespace paceline
