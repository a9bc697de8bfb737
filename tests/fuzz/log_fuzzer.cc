// Whatever happens to a log's files, recovery gives a prefix of it, and the log can go on.
#include <spdlog/spdlog.h>

#include "admin/process/process.h"
#include "core/base/check.h"
#include "fuzz/damage.h"
#include "runtime/storage/log.h"
#include "storage/stored_text.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

const std::vector<Texts> kRecords = {
    {"promise"}, {"round", std::string(5000, 'd')}, {}, {"a", "", "b"}, {"promise"}, {"last"}};

struct OpenLog {
  explicit OpenLog(const fs::path& path)
      : folder(OpenFolder(path)), log(folder, "fuzzer", 3 * kBlockBytes) {
    log.Recover([&](const Payload& record) { records.push_back(TextsOf(record)); });
  }
  File folder;
  Log log;
  std::vector<Texts> records;
};

struct GoodLog {
  GoodLog() {
    spdlog::set_level(spdlog::level::off);
    OpenLog open(folder.path());
    for (const Texts& record : kRecords) open.log.Append(1, PayloadOf(record));
    paths = open.log.SegmentFiles();
    for (const fs::path& path : paths) files.push_back(ContentsOf(path));
  }
  TempFolder folder;
  std::vector<fs::path> paths;
  std::vector<std::string> files;
};

void RecoverFrom(FuzzedDataProvider input) {
  static const GoodLog good;
  std::vector<std::string> files = good.files;
  Damage(input, files);
  // A whole later segment under the first one's name is a log whose start was dropped.
  if (!files[0].starts_with(good.files[0].substr(0, 8))) files[0].clear();
  for (const fs::path& path : fs::directory_iterator(good.folder.path())) fs::remove(path);
  for (size_t i = 0; i < files.size(); ++i) Overwrite(good.paths[i], files[i]);

  OpenLog damaged(good.folder.path());
  PACELINE_CHECK(std::ranges::mismatch(damaged.records, kRecords).in1 == damaged.records.end());
  damaged.records.push_back(kRecords[damaged.records.size() % kRecords.size()]);
  damaged.log.Append(1, PayloadOf(damaged.records.back()));
  PACELINE_CHECK(OpenLog(good.folder.path()).records == damaged.records);
}

}  // namespace
}  // namespace paceline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  paceline::RecoverFrom({data, size});
  return 0;
}
