// Reads the files of a real etcd member.
#include "runtime/etcd/member_files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "admin/local_cluster/etcd_folder.h"
#include "admin/local_cluster/etcd_member.h"
#include "runtime/config/files.h"
#include "runtime/etcd/record_keys.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class EtcdFiles : public testing::Test {
 protected:
  EtcdFiles() { cluster_.StartEtcd(); }

  const Job& job() const { return cluster_.job(); }
  const NodeSpec& member() const { return job().etcd_members[0]; }
  const std::string& id() const { return job().credentials.job_id; }

  std::string RecordAt(uint64_t round) const {
    pb::CommitRecord record;
    record.set_format(2);
    record.set_round(round);
    record.set_holder("round " + std::to_string(round) + ".");
    record.set_slot_map_hash(HashOfSlotMap("the slots"));
    return record.SerializeAsString();
  }

  void Commit(uint64_t round, const std::map<std::string, std::string>& others = {}) {
    const std::string key = RecordKeyOf(id());
    ASSERT_EQ(etcd_.Swap(key, etcd_.Read(key), RecordAt(round), others), RecordAt(round));
  }

  void CommitUpTo(uint64_t last) {
    Commit(1, {{SlotMapKeyOf(id()), "the slots"}});
    for (uint64_t round = 2; round <= last; ++round) Commit(round);
  }

  std::vector<fs::path> LogFiles() const {
    std::vector<fs::path> files;
    for (const auto& file : fs::directory_iterator(member().data_dir / "member" / "wal")) {
      if (file.path().extension() == ".wal") files.push_back(file);
    }
    return files;
  }

  void OverwriteInLog(const std::string& text, const std::string& garbage) const {
    const fs::path log = LogFiles().at(0);
    std::fstream file(log, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(ReadFile(log).find(text))) << garbage;
  }

  RecordFloor Floor() const { return ReadMemberFiles(member().data_dir, id()).floor; }

  size_t SetAside() const {
    return std::ranges::count_if(fs::directory_iterator(member().data_dir), [](const auto& entry) {
      return entry.path().filename().string().starts_with("set-aside-");
    });
  }

  TempFolder folder_;
  // One member, which has logged whatever it has answered.
  LocalCluster cluster_ = LocalCluster::Create(
      folder_.path() / "job", {.edit = [](Job& job) {
        job.etcd_members.resize(1);
        job.etcd_flags = {"--max-request-bytes=9000000", "--snapshot-count=100"};
      }});
  EtcdClient etcd_{{job().etcd.endpoints, job().etcd.tls, 60s}};
};

TEST_F(EtcdFiles, SwapsThatFailedAreNotTheRecord) {
  CommitUpTo(5);
  etcd_.Swap(RecordKeyOf(id()), RecordAt(4), RecordAt(99));
  etcd_.Swap(RecordKeyOf(id()), RecordAt(77), RecordAt(78));
  etcd_.Swap(RecordKeyOf(id()), RecordAt(2), RecordAt(3));
  etcd_.Swap(RecordKeyOf(id()), RecordAt(3), RecordAt(4));
  EXPECT_EQ(Floor().record, RecordAt(5));
  EXPECT_EQ(Floor().slot_map, "the slots");
  EXPECT_EQ(Floor().cluster, etcd_.cluster());
}

TEST_F(EtcdFiles, AReadThroughTheLogIsLoggedAndIsNobodysRecord) {
  CommitUpTo(5);
  const uint64_t syncs = etcd_.Syncs().count;
  EXPECT_EQ(etcd_.ReadThroughLog(RecordKeyOf(id())), RecordAt(5));
  EXPECT_GT(etcd_.Syncs().count, syncs);
  EXPECT_EQ(Floor().record, RecordAt(5));
  EXPECT_EQ(ReadMemberFiles(member().data_dir, id()).other_key, "");
}

TEST_F(EtcdFiles, ANewClusterIsGivenTheRecordAndTheOldFilesGo) {
  CommitUpTo(5);
  const uint64_t before = etcd_.cluster();
  for (int restart = 0; restart < 2; ++restart) {  // The second time, no commit is in the log.
    cluster_.Kill(member().name);
    cluster_.StartEtcd();
  }
  EtcdClient etcd({job().etcd.endpoints, job().etcd.tls, 60s});
  EXPECT_EQ(ReadRecord(job(), etcd), (RecordFloor{RecordAt(5), "the slots"}));
  EXPECT_NE(etcd.cluster(), before);
  EXPECT_EQ(SetAside(), 0);
}

TEST_F(EtcdFiles, WhatFollowsABadSectorIsReadAndTheFilesAreSetAside) {
  CommitUpTo(40);
  cluster_.Kill(member().name);
  OverwriteInLog("round 10.", std::string(512, '\xa5'));
  OverwriteInLog("round 25.", std::string(512, '\0'));
  EXPECT_EQ(Floor().record, RecordAt(40));
  cluster_.StartEtcd();
  EXPECT_EQ(SetAside(), 1);
}

TEST_F(EtcdFiles, ARecordWithAWrongBitIsNotTaken) {
  CommitUpTo(5);
  cluster_.Kill(member().name);
  OverwriteInLog("round 5.", "round 7.");
  EXPECT_EQ(Floor().record, RecordAt(4));
}

TEST_F(EtcdFiles, TheRecordAndItsSlotMapOutlastTheLogsRotation) {
  CommitUpTo(5);
  const std::string filler(8'000'000, 'x');
  while (LogFiles().size() < 2) etcd_.Swap("filler", "fails", filler);
  EXPECT_EQ(Floor().record, RecordAt(5));
  for (uint64_t round = 6; round <= 9; ++round) Commit(round);
  // Etcd drops its old log files, and the slot map is then only in its database.
  const fs::path database = member().data_dir / "member" / "snap" / "db";
  ASSERT_TRUE(Eventually([&] { return ReadFile(database).find("round 9.") != std::string::npos; }));
  cluster_.Kill(member().name);
  fs::remove(std::ranges::min(LogFiles()));
  const MemberFiles files = ReadMemberFiles(member().data_dir, id());
  EXPECT_EQ(files.floor.record, RecordAt(9));
  EXPECT_EQ(files.floor.slot_map, "the slots");
  EXPECT_FALSE(files.damaged);
}

TEST_F(EtcdFiles, AnotherJobIsRefusedTheFolderAlsoOfAnEarlierRelease) {
  CommitUpTo(2);
  Job other = job();
  other.credentials.job_id = "other";
  const auto take = [&] { EtcdFolder(other, member()).Read(); };
  EXPECT_THAT(take, ThrowsMessage<InvalidArgument>(HasSubstr("data of the job " + id())));
  fs::remove(member().data_dir / kStandingFile);
  EXPECT_THAT(take, ThrowsMessage<InvalidArgument>(HasSubstr("/paceline/" + id())));

  EtcdFolder own(job(), member());
  EXPECT_EQ(own.Read().record, RecordAt(2));
  EXPECT_THAT(take, ThrowsMessage<InvalidArgument>(HasSubstr("another process keeps")));
}

}  // namespace
}  // namespace paceline
