// A snapshot is read as it was written, or is known to be damaged.
#include <cstring>

#include "admin/process/process.h"
#include "core/base/check.h"
#include "fuzz/damage.h"
#include "runtime/storage/piece_file.h"
#include "storage/stored_text.h"

namespace paceline {
namespace {

const std::vector<Texts> kPieces = {
    {"ledger"}, {"keys", std::string(300, 'v')}, {}, {"a", "", "b"}};

struct GoodSnapshot {
  GoodSnapshot() {
    PieceWriter writer(path, {.kind = "snapshot", .owner = "fuzzer"});
    for (const Texts& piece : kPieces) writer.Append(PayloadOf(piece));
    writer.Finish();
    contents = ContentsOf(path);
  }
  TempFolder folder;
  std::filesystem::path path = folder.path() / "snapshot";
  std::string contents;
};

void ReadDamaged(const GoodSnapshot& good, FuzzedDataProvider& input) {
  std::vector<std::string> files = {good.contents};
  Damage(input, files);
  Overwrite(good.path, files[0]);
  PieceReader reader(good.path);
  std::vector<Texts> pieces;
  while (const std::optional<Payload> piece = reader.Next()) pieces.push_back(TextsOf(*piece));
  PACELINE_CHECK(std::ranges::mismatch(pieces, kPieces).in1 == pieces.end());
  PACELINE_CHECK(!reader.checksum() || pieces == kPieces);
}

// Gives any counts and sizes a right checksum, to reach the code that must not trust them.
void ReadForged(const GoodSnapshot& good, const std::string& record) {
  constexpr size_t kChecksummedBytes = 40;
  const uint64_t checksum = HashOf(record.substr(0, kChecksummedBytes));
  std::string head(sizeof checksum, '\0');
  std::memcpy(head.data(), &checksum, sizeof checksum);
  Overwrite(good.path, head + record);
  const std::optional<Record> read = RecordReader(good.path).Next();
  PACELINE_CHECK(!read || SizeOf(read->parts) <= record.size());
}

}  // namespace
}  // namespace paceline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const paceline::GoodSnapshot good;
  FuzzedDataProvider input(data, size);
  if (input.ConsumeBool()) {
    paceline::ReadDamaged(good, input);
  } else {
    paceline::ReadForged(good, input.ConsumeRemainingBytesAsString());
  }
  return 0;
}
