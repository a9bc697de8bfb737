#include "runtime/storage/record.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "admin/process/process.h"
#include "runtime/storage/piece_file.h"
#include "storage/stored_text.h"

namespace paceline {
namespace {

const std::vector<Texts> kRecords = {
    {"8 bytes.", "an odd length"}, {}, {"", std::string(200, 'x')}, {"the last"}};

class RecordTest : public testing::Test {
 protected:
  RecordTest() {
    const File file(path_, O_WRONLY | O_CREAT);
    RecordWriter writer(file);
    for (const Texts& record : kRecords) {
      writer.Append(0, PayloadOf(record));
      ends_.push_back(writer.position().offset);
    }
    writer.Flush();
    whole_ = ContentsOf(path_).substr(0, ends_.back());
  }

  void ExpectOnlyRecordsBefore(size_t damage, std::string_view contents) {
    Overwrite(path_, contents);
    RecordReader reader(path_);
    std::vector<Texts> read;
    while (const auto record = reader.Next()) read.push_back(TextsOf(record->parts));
    const auto kept = std::ranges::upper_bound(ends_, damage) - ends_.begin();
    EXPECT_EQ(read, std::vector(kRecords.begin(), kRecords.begin() + kept)) << "at " << damage;
  }

  TempFolder folder_;
  std::filesystem::path path_ = folder_.path() / "records";
  std::vector<size_t> ends_;
  std::string whole_;
};

TEST_F(RecordTest, TruncationAtEveryByteKeepsWhatCameBefore) {
  for (size_t size = 0; size <= whole_.size(); ++size) {
    ExpectOnlyRecordsBefore(size, whole_.substr(0, size));
  }
}

TEST_F(RecordTest, CorruptionAtEveryByteKeepsWhatCameBefore) {
  for (size_t at = 0; at < whole_.size(); ++at) {
    std::string damaged = whole_;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << at % 8));
    ExpectOnlyRecordsBefore(at, damaged);
  }
}

TEST_F(RecordTest, ATearAtEveryByteKeepsWhatCameBefore) {
  for (size_t at = 0; at < whole_.size(); ++at) {
    std::string torn = whole_;
    for (size_t i = at; i < torn.size(); ++i) torn[i] = static_cast<char>(~torn[i]);
    ExpectOnlyRecordsBefore(at, torn);
  }
}

TEST_F(RecordTest, LeftoversDoNotFollowAnEqualRecordWrittenOverTheirs) {
  const File file(path_, O_WRONLY);
  RecordWriter writer(file);
  writer.Append(0, PayloadOf(kRecords[0]));
  writer.Flush();
  ExpectOnlyRecordsBefore(ends_[0],
                          ContentsOf(path_).substr(0, ends_[0]) + whole_.substr(ends_[0]));
}

TEST_F(RecordTest, APieceFileCountsOnlyIfWhole) {
  PieceWriter writer(path_, {.kind = "snapshot", .owner = "a tester"});
  for (const Texts& piece : kRecords) writer.Append(PayloadOf(piece));
  const uint64_t checksum = writer.Finish();
  const auto checksum_of = [&](std::string_view contents) {
    Overwrite(path_, contents);
    PieceReader reader(path_);
    while (reader.Next()) {
    }
    return reader.checksum();
  };

  const std::string whole = ContentsOf(path_);
  EXPECT_EQ(checksum_of(whole), checksum);
  EXPECT_EQ(checksum_of(whole + "more"), std::nullopt);
  for (size_t at = 0; at < whole.size(); ++at) {
    EXPECT_EQ(checksum_of(whole.substr(0, at)), std::nullopt) << "cut at " << at;
    std::string damaged = whole;
    damaged[at] = static_cast<char>(~damaged[at]);
    EXPECT_EQ(checksum_of(damaged), std::nullopt) << "changed at " << at;
  }
}

}  // namespace
}  // namespace paceline
