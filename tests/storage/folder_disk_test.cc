#include "runtime/storage/folder_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "admin/process/process.h"
#include "runtime/storage/piece_file.h"
#include "storage/stored_text.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kRecordsInSegment = 3;

Texts RecordOf(Version version) { return {fmt::format("round {}", version), "delta"}; }

std::vector<Texts> Records(Version first, Version last) {
  std::vector<Texts> records;
  for (Version version = first; version <= last; ++version) records.push_back(RecordOf(version));
  return records;
}

// While it lives, writes past `bytes` fail as they would on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    (void)std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

class FolderDiskTest : public testing::Test {
 protected:
  FolderDiskTest() { Restart(); }

  std::vector<Texts> Restart() {
    disk_.emplace(folder_, "job-a", ShardIndex{2, 8}, (1 + kRecordsInSegment) * kBlockBytes);
    return LogOf(*disk_);
  }

  void Append(Version first, Version last) {
    for (Version version = first; version <= last; ++version) {
      disk_->Append(version, PayloadOf(RecordOf(version)));
    }
  }

  fs::path Segment(uint64_t number) const { return folder_ / fmt::format("{:010}.log", number); }

  static void FlipByte(const fs::path& path, size_t at) {
    std::string contents = ContentsOf(path);
    contents.at(at) = static_cast<char>(~contents.at(at));
    Overwrite(path, contents);
  }

  TempFolder temp_;
  fs::path folder_ = temp_.path() / "nodes" / "s2r0";
  std::optional<FolderDisk> disk_;
};

TEST_F(FolderDiskTest, KeepsRecordsOfAnySizeWithAlignedParts) {
  std::mt19937 random(1);
  std::vector<Texts> records;
  for (const size_t size : {0, 1, 100, 4039, 4040, 4041, (1 << 20) - 56, 5'000'001}) {
    std::string part(size, '\0');
    for (char& byte : part) byte = static_cast<char>(random());
    for (const Texts& record : {Texts{part}, Texts{"odd", part, "", "end"}}) {
      records.push_back(record);
      disk_->Append(1, PayloadOf(record));
    }
  }
  EXPECT_TRUE(Restart() == records);
  disk_.emplace(folder_, "job-a", ShardIndex{2, 8});
  disk_->ReadLog([](const Payload& record) {
    for (const Bytes& part : record) EXPECT_EQ(reinterpret_cast<uintptr_t>(part.data()) % 8, 0);
  });
}

TEST_F(FolderDiskTest, GoesOnAfterEachRestart) {
  for (Version version = 1; version <= 8; ++version) {
    Append(version, version);
    EXPECT_EQ(Restart(), Records(1, version));
  }
}

TEST_F(FolderDiskTest, CutsAtTheFirstBadBlockAndWhatFollowedNeverReturns) {
  constexpr uint64_t kBlocks = 1 + kRecordsInSegment;
  for (uint64_t block = 0; block < 3 * kBlocks; ++block) {
    fs::remove_all(folder_);
    Restart();
    Append(1, 9);
    FlipByte(Segment(1 + block / kBlocks), block % kBlocks * kBlockBytes + 20);
    const Version kept = block - (block + kBlocks - 1) / kBlocks;
    ASSERT_EQ(Restart(), Records(1, kept)) << "block " << block;
    Append(kept + 1, kept + 1);  // The very bytes that were lost.
    ASSERT_EQ(Restart(), Records(1, kept + 1)) << "block " << block;
  }
}

TEST_F(FolderDiskTest, CutsAtAMissingOrShortenedSegment) {
  Append(1, 12);
  fs::remove(Segment(3));
  EXPECT_EQ(Restart(), Records(1, 6));
  fs::resize_file(Segment(1), 3 * kBlockBytes);
  EXPECT_EQ(Restart(), Records(1, 2));
}

TEST_F(FolderDiskTest, KeepsEveryRecordAboveTheDroppedVersion) {
  Append(1, 3);
  Append(9, 9);  // A round may be logged before lower ones that replace it.
  Append(4, 8);
  disk_->DropThrough(8);
  std::vector<Texts> expected = Records(4, 8);
  expected.insert(expected.begin(), RecordOf(9));
  EXPECT_EQ(Restart(), expected);
}

TEST_F(FolderDiskTest, RecycledSegmentsShowNoOldRecordsAndKeepTheFolderSmall) {
  Append(1, 1);
  for (Version last = 7; last < 60; last += 6) {
    Append(last - 5, last);
    disk_->DropThrough(last);
    ASSERT_EQ(Restart(), Records(last, last));
    EXPECT_LE(std::distance(fs::directory_iterator(folder_), {}), 4);
  }
}

TEST_F(FolderDiskTest, RecordsThatShareASyncMaySpanSegments) {
  for (Version version = 1; version < 8; ++version) {
    disk_->AppendAhead(version, PayloadOf(RecordOf(version)));
  }
  Append(8, 8);
  EXPECT_EQ(Restart(), Records(1, 8));
}

TEST_F(FolderDiskTest, FreesItsSparesAlsoAfterARestart) {
  Append(1, 7);
  disk_->DropThrough(6);
  Restart();
  disk_->FreeSpares();
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_), {}), 2);
  Append(8, 11);
  EXPECT_EQ(Restart(), Records(7, 11));
}

TEST_F(FolderDiskTest, ErasesAnyRecordsAndKeepsTheOthersInOrder) {
  constexpr Version kRecords = 7;
  for (unsigned chosen = 0; chosen < 1U << kRecords; chosen += 5) {
    fs::remove_all(folder_);
    Restart();
    Append(1, kRecords);
    std::set<RecordNumber> erased;
    std::vector<Texts> kept;
    for (RecordNumber number = 0; number < kRecords; ++number) {
      if ((chosen >> number & 1U) == 0) {
        kept.push_back(RecordOf(number + 1));
      } else {
        erased.insert(number);
      }
    }
    ASSERT_EQ(disk_->Erase(erased), erased);
    if (chosen % 2 == 0) Restart();
    Append(8, 11);
    std::ranges::copy(Records(8, 11), std::back_inserter(kept));
    std::vector<Texts> scanned;
    disk_->ScanLog(0, [&](const Payload& record) {
      scanned.push_back(TextsOf(record));
      return true;
    });
    ASSERT_EQ(scanned, kept) << chosen;
    ASSERT_EQ(Restart(), kept) << chosen;
  }
}

TEST_F(FolderDiskTest, ErasesFromOneSegmentAgainAndNumbersAfreshAtARestart) {
  Append(1, 5);
  disk_->Erase({0});
  disk_->Erase({1});
  EXPECT_EQ(Restart(), Records(3, 5));
  disk_->Erase({0, 1});
  Append(6, 6);
  EXPECT_EQ(Restart(), Records(5, 6));
}

TEST_F(FolderDiskTest, FreesALargeRecordButCopiesNone) {
  const Texts large = {std::string(1 << 20, 'x')};
  Append(1, 1);
  disk_->Append(2, PayloadOf(large));
  Append(2, 2);
  EXPECT_THAT(disk_->Erase({0}), testing::IsEmpty());
  EXPECT_THAT(disk_->Erase({1}), testing::ElementsAre(1));
  EXPECT_EQ(fs::file_size(Segment(1)), 3 * kBlockBytes);
  EXPECT_EQ(Restart(), Records(1, 2));
}

TEST_F(FolderDiskTest, AnErasureThatIsCutShortChangesNothing) {
  Append(1, 5);
  for (size_t blocks = 0; blocks < 4; ++blocks) {
    {
      const FileSizeLimit limit(blocks * kBlockBytes);
      EXPECT_THROW(disk_->Erase({1}), Error);
    }
    EXPECT_THROW(Append(6, 6), Error);
    EXPECT_EQ(Restart(), Records(1, 5));
  }
  disk_->Erase({0});
  Append(6, 12);
  EXPECT_EQ(Restart(), Records(2, 12));
}

TEST_F(FolderDiskTest, ADamagedRecordIsNotMendedByAnErasureOrHiddenByASeam) {
  Append(1, 5);
  disk_->Erase({0});
  FlipByte(Segment(1), 2 * kBlockBytes + 70);
  EXPECT_THAT([&] { disk_->Erase({1}); }, ThrowsMessage<Error>(HasSubstr("is damaged")));
  EXPECT_EQ(Restart(), Records(2, 2));
}

TEST_F(FolderDiskTest, AFailedAppendThrowsAndEndsTheLog) {
  Append(1, 1);
  {
    const FileSizeLimit limit(1 << 20);
    EXPECT_THAT([&] { disk_->Append(2, PayloadOf({std::string(2 << 20, 'x')})); },
                ThrowsMessage<Error>(HasSubstr("cannot write " + Segment(1).string())));
  }
  EXPECT_THROW(Append(3, 3), Error);
  EXPECT_EQ(Restart(), Records(1, 1));
}

TEST_F(FolderDiskTest, ReplacesTheSnapshotWholeOrNotAtAll) {
  EXPECT_EQ(SnapshotOf(*disk_), std::nullopt);
  disk_->WriteSnapshot(ImageOf(Records(1, 5)));
  disk_->WriteSnapshot(ImageOf(Records(6, 7)));
  {
    const FileSizeLimit limit(1 << 20);
    EXPECT_THROW(disk_->WriteSnapshot(ImageOf({{std::string(3 << 20, 'x')}})), Error);
  }
  EXPECT_FALSE(fs::exists(folder_ / "snapshot.partial"));
  Restart();
  EXPECT_EQ(SnapshotOf(*disk_), Records(6, 7));
}

TEST_F(FolderDiskTest, SetsADamagedSnapshotAside) {
  disk_->WriteSnapshot(ImageOf(Records(1, 5)));
  FlipByte(folder_ / "snapshot", ContentsOf(folder_ / "snapshot").find("round 4"));
  EXPECT_EQ(SnapshotOf(*disk_), std::nullopt);
  EXPECT_TRUE(fs::exists(folder_ / "snapshot.damaged"));
  EXPECT_FALSE(fs::exists(folder_ / "snapshot"));
}

TEST_F(FolderDiskTest, RefusesASecondUser) {
  EXPECT_THAT(
      [&] {
        FolderDisk(folder_, "job-a", {2, 8});
      },
      ThrowsMessage<Error>(HasSubstr("in use by another")));
}

TEST_F(FolderDiskTest, RefusesAnotherJobOrShard) {
  disk_.reset();
  EXPECT_THAT(
      [&] {
        FolderDisk(folder_, "job-b", {2, 8});
      },
      ThrowsMessage<Error>(AllOf(HasSubstr("job-a"), HasSubstr("job-b"), HasSubstr("`id`"))));
  EXPECT_THAT(
      [&] {
        FolderDisk(folder_, "job-a", {3, 8});
      },
      ThrowsMessage<Error>(HasSubstr("put back this server's `shard`")));
  EXPECT_THAT(
      [&] {
        FolderDisk(folder_, "job-a", {2, 4});
      },
      ThrowsMessage<Error>(AllOf(HasSubstr("2 of 8"), HasSubstr("2 of 4"),
                                 HasSubstr("made with 8 shards, and its file now lists 4"))));
}

TEST_F(FolderDiskTest, ADamagedIdentityAdmitsOnlyTheOwner) {
  Append(1, 2);
  disk_.reset();
  FlipByte(folder_ / "identity", 3);
  EXPECT_THROW(FolderDisk(folder_, "job-b", {2, 8}), Error);
  EXPECT_EQ(Restart(), Records(1, 2));
}

TEST_F(FolderDiskTest, RefusesAnotherFormat) {
  const File file(folder_ / "identity", O_WRONLY);
  RecordWriter writer(file);
  writer.Append(kStorageFormat.version + 1, {});
  writer.Flush();
  EXPECT_THAT([&] { Restart(); }, ThrowsMessage<Error>(HasSubstr("reads only up to format")));
}

TEST_F(FolderDiskTest, MarksAnEarlierReleasesFolderAsItsOwn) {
  disk_.reset();
  const fs::path identity = folder_ / "identity";
  FileHeader header = RecordReader(identity).ReadHeader().value();
  header.version = 1;
  PieceWriter(identity, header).Finish();
  Restart();
  EXPECT_THAT(
      [&] {
        RecordReader(identity).ReadHeader({"storage", 1});
      },
      ThrowsMessage<Error>(HasSubstr("reads only up to format 1")));
}

TEST_F(FolderDiskTest, ScansFromAVersionAcrossSegments) {
  Append(1, 40);
  size_t visited = 0;
  disk_->ScanLog(10, [&](const Payload& record) {
    EXPECT_THAT(std::string(record.at(0).text()), HasSubstr(std::to_string(11 + visited)));
    return ++visited < 25;
  });
  EXPECT_EQ(visited, 25);
}

TEST_F(FolderDiskTest, GoesOnInARenamedFolder) {
  Append(1, 2);
  const fs::path renamed = folder_.string() + ".renamed";
  fs::rename(folder_, renamed);
  Append(3, 40);
  disk_->WriteSnapshot(ImageOf(Records(1, 5)));
  EXPECT_FALSE(fs::exists(folder_));
  fs::rename(renamed, folder_);
  EXPECT_EQ(Restart(), Records(1, 40));
  EXPECT_EQ(SnapshotOf(*disk_), Records(1, 5));
}

TEST_F(FolderDiskTest, ACopyTakesItOverForGood) {
  Append(1, 2);
  disk_.reset();
  EXPECT_NO_THROW(FolderDisk(folder_, "job-b", {2, 8}, FolderDisk::kSegmentBytes, {"job-a"}));
  EXPECT_THAT([&] { Restart(); }, ThrowsMessage<Error>(HasSubstr("in job job-b")));
}

}  // namespace
}  // namespace paceline
