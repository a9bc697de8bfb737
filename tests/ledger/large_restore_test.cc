// Whatever a ledger holds, the commands of its restore fit their messages.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "core/protocol/client/command_queue.h"
#include "core/protocol/client/restore_script.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::HasSubstr;

constexpr size_t kLongPath = 3500;

void AddPass(const std::string& name, size_t bytes, pb::LedgerState& state) {
  pb::PassRecord& pass = *state.add_passes();
  pass.set_name(name);
  for (size_t done = 0; done < bytes; done += kLongPath)
    pass.mutable_files()->add_named()->set_cause(std::string(kLongPath, 'c'));
}

void AddFiles(size_t count, google::protobuf::RepeatedPtrField<pb::TakenFile>& files) {
  while (count-- > 0) {
    pb::TakenFile& file = *files.Add();
    file.set_name(fmt::format("{}{}", std::string(kLongPath, 'n'), count));
    file.set_path(std::string(kLongPath, 'p'));
  }
}

class LargeRestores : public LedgerTest {
 protected:
  void BeginWithCursors(size_t workers) {
    Genesis(kAsync).set_departed_kept(10'000);
    for (size_t i = 0; i < workers; ++i) Join(fmt::format("w{}", i));
    next_.set_start(true);
    Commit();
    for (size_t i = 0; i < workers; ++i)
      Step(fmt::format("w{}", i)).set_cursor(std::string(kMaxCursorBytes, static_cast<char>(i)));
    Commit();
  }

  pb::Outcome Run(const pb::Command& command) {
    EXPECT_EQ(CommandSizeError(command), "");
    *Command().mutable_restore() = command.restore();
    Commit();
    EXPECT_EQ(LastOutcome().error(), "");
    return LastOutcome();
  }

  void RollBackTo(const pb::LedgerState& saved) {
    const RestoreScript script({1, saved, 0, [](const auto&, const auto&) {}}, {.replace = true});
    const auto send = [&](const pb::Command& command, const std::vector<Payload>& upload) {
      Run(command);
      for (const Section& rows : upload.empty() ? Sections() : DecodeSlice(upload.front())) {
        for (size_t i = 0; i < rows.rows; ++i)
          archive_[rows.keys[i]].assign(rows.Row(i).begin(), rows.Row(i).end());
      }
    };
    script.SendTheRest(Run(script.first_command()), {send, [] {}});
    EXPECT_FALSE(ledger_.restoring());
  }

  pb::PassRecord PassNamed(const std::string& name) {
    if (const pb::PassRecord* pass = ledger_.FindPass(name)) return *pass;
    std::vector<float> rows = archive_.at(KeyOfPass(name));
    for (size_t row = 1, all = RowsOfEntry(rows); row < all; ++row)
      std::ranges::copy(archive_[KeyOfPass(name) + row], std::back_inserter(rows));
    pb::PassRecord pass;
    EXPECT_TRUE(pass.ParseFromString(RecordIn(rows).value()));
    return pass;
  }

  void ExpectAllOf(const pb::LedgerState& saved) {
    for (const pb::WorkerRecord& worker : saved.workers())
      ASSERT_TRUE(Worker(worker.name()).cursor() == worker.cursor()) << worker.name();
    for (const pb::PassRecord& pass : saved.passes())
      ASSERT_EQ(PassNamed(pass.name()).files().named_size(), pass.files().named_size());
    EXPECT_EQ(state().taken_files_size(), saved.taken_files_size());
    EXPECT_EQ(state().exclusions_size(), saved.exclusions_size());
  }

  std::map<ArchiveKey, std::vector<float>> archive_;
};

TEST_F(LargeRestores, BringsBackThousandsOfLongCursors) {
  BeginWithCursors(4200);
  const pb::LedgerState saved = state();
  RollBackTo(saved);
  ExpectAllOf(saved);
}

TEST_F(LargeRestores, LargePassesGoToTheArchiveAndUnfinishedOnesLast) {
  BeginWithCursors(1);
  pb::LedgerState saved = state();
  for (int i = 0; i < 5; ++i) AddPass(fmt::format("epoch{}", i), size_t{14} << 20, saved);
  saved.mutable_passes(0)->add_unclaimed()->set_end(1);
  RollBackTo(saved);
  ExpectAllOf(saved);
  EXPECT_NE(ledger_.FindPass("epoch0"), nullptr);
  EXPECT_NE(ledger_.FindPass("epoch4"), nullptr);
  EXPECT_EQ(state().passes_size() + state().archived_passes(), 5);
}

TEST_F(LargeRestores, ALedgerThatNoCommandCouldHoldIsKnownBeforehand) {
  BeginWithCursors(1);
  pb::LedgerState saved = state();
  saved.add_exclusions()->mutable_keys()->Resize(8 << 20, 1);
  EXPECT_THAT(RestoreScript::SizeError(saved), HasSubstr("60 MB at most"));
}

class DrawnRestores : public LargeRestores, public testing::WithParamInterface<int> {};

TEST_P(DrawnRestores, BringBackAllThatTheLedgerHeld) {
  std::mt19937 random(GetParam());
  // None, the most, or any number between.
  const auto up_to = [&](size_t most) {
    return std::array<size_t, 3>{0, most, random() % most}.at(random() % 3);
  };
  BeginWithCursors(1 + up_to(4200));
  pb::LedgerState saved = state();
  const size_t passes = up_to(400);
  for (size_t i = 0; i < passes; ++i)
    AddPass(fmt::format("p{}", i), random() % passes < 5 ? up_to(20 << 20) : 1, saved);
  AddFiles(up_to(4096), *saved.mutable_taken_files());
  AddFiles(up_to(4096), *saved.mutable_undone_files());
  for (size_t left = up_to(1024); left > 0; --left) {
    pb::Exclusion& files = *saved.add_exclusions();
    files.set_path(fmt::format("{}{}", std::string(2000, 'x'), left));
    files.mutable_keys()->Resize(static_cast<int>(up_to(2000)), 1);
  }
  for (size_t left = up_to(kMaxTables); left > 0; --left) {
    pb::TableRecord& table = *saved.add_tables();
    table.mutable_spec()->set_name(fmt::format("{}{}", std::string(245, 't'), left));
    table.mutable_spec()->set_dim(1);
    for (size_t rates = 1 + up_to(63); rates > 0; --rates) table.add_rates()->set_lr(0.5);
  }
  for (size_t left = up_to(4096); left > 0; --left)
    saved.add_events()->set_text(std::string(8 * kLongPath, 'e'));
  EXPECT_EQ(RestoreScript::SizeError(saved), "");
  RollBackTo(saved);
  ExpectAllOf(saved);
  EXPECT_EQ(ledger_.catalog().size(), saved.tables_size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnRestores, testing::Range(0, 4));

// A float holds only every other length from there on.
TEST(ArchiveRows, HoldARecordOfOver16MB) {
  for (const size_t more : {0, 1, 2, 3}) {
    const ArchiveEntry entry{0, std::string((size_t{1} << 24) + more, 'r')};
    SliceBuilder slices(1);
    AddRows(entry, slices);
    const Payload slice = slices.Finish().front();
    std::vector<float> rows;
    for (const Section& section : DecodeSlice(slice))
      rows.insert(rows.end(), section.values.begin(), section.values.end());
    EXPECT_GE(RowsOfEntry(rows), RowsOfEntry(entry));
    EXPECT_TRUE(RecordIn(rows) == entry.record);
  }
}

}  // namespace
}  // namespace paceline
