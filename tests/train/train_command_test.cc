#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "apps/train/model_reading.h"
#include "apps/train/synthetic_log.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

using testing::HasSubstr;

class TrainCommandTest : public ClusterTest {
 protected:
  // Half of the sites are clicked nine times in ten, and the others about one time in four.
  std::string WriteTable(uint64_t rows) const {
    std::string path = scratch() / "clicks.csv";
    std::ofstream file(path);
    file << "site,click,ad\n";
    for (uint64_t row = 0; row < rows; ++row) {
      const SyntheticLog::Example example = SyntheticLog(rows).At(row);
      const uint64_t site = example.features[0].key;
      const bool clicked = site % 2 == 0 ? row % 10 != 0 : example.clicked;
      file << fmt::format("s{:x},{:d},a{:x}\n", site, clicked, example.features[1].key);
    }
    return path;
  }

  nlohmann::json Train(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"train", "--json"});
    const Finished finished = Paceline(arguments);
    EXPECT_EQ(finished.exit_code, 0) << finished.output;
    return nlohmann::json::parse(finished.output.substr(finished.output.find("{\"log_loss\"")));
  }
};

TEST_F(TrainCommandTest, LearnsAFileAndTrainsEachEpochOnlyOnce) {
  StartCluster();
  const std::string file = WriteTable(5000);
  const nlohmann::json first = Train({file});
  EXPECT_EQ(first["examples"], 4000);
  EXPECT_EQ(first["held_out_examples"], 1000);
  EXPECT_GT(first["auc"], 0.78);

  const nlohmann::json again = Train({file});
  EXPECT_EQ(again["examples"], 0);
  EXPECT_EQ(again["log_loss"], first["log_loss"]);
  EXPECT_THAT(Paceline({"train", file}).output, testing::Not(HasSubstr("a name of its own")));
  EXPECT_EQ(Train({file, "--epochs", "2"})["examples"], 4000);
  EXPECT_EQ(Train({file, "--model", "other"})["examples"], 4000);
  EXPECT_EQ(cluster().Status().examples(), 12'000);
}

TEST_F(TrainCommandTest, PartsWithoutRowsAreSkippedUnlessAllAre) {
  StartCluster();
  const std::string empty = scratch() / "empty.csv";
  const std::string header = scratch() / "header.csv";
  std::ofstream(empty) << "";
  std::ofstream(header) << "label,a\n";
  EXPECT_THAT(Paceline({"train", empty, header}).output, HasSubstr("there are no examples"));
  EXPECT_EQ(Paceline({"train", empty, WriteTable(200), header}).exit_code, 0);
  EXPECT_EQ(cluster().Status().examples(), 160);
}

TEST_F(TrainCommandTest, ADroppedModelDoesNotPassForTrained) {
  StartCluster();
  const std::string file = WriteTable(200);
  Train({file});
  ASSERT_EQ(Paceline({"table", "drop", "click.rows"}).exit_code, 0);
  const Finished again = Paceline({"train", file});
  EXPECT_EQ(again.exit_code, 2);
  EXPECT_THAT(again.output, HasSubstr("has since been dropped"));
}

TEST_F(TrainCommandTest, ANewModelOfTheSameNameDoesNotPassForTrained) {
  StartCluster();
  Train({WriteTable(200)});
  ASSERT_EQ(Paceline({"table", "drop", "click.rows"}).exit_code, 0);
  Train({WriteTable(300)});
  const Finished again = Paceline({"train", WriteTable(200), "--epochs", "2"});
  EXPECT_EQ(again.exit_code, 2);
  EXPECT_THAT(again.output, HasSubstr("has since been dropped"));
}

TEST_F(TrainCommandTest, AModelIsToldFromADroppedOneAfterItsNumberHasExpired) {
  StartCluster();
  Train({WriteTable(200)});
  ASSERT_EQ(Paceline({"table", "set", "click.rows", "expire_after=5"}).exit_code, 0);
  Train({WriteTable(300)});
  Train({WriteTable(400)});
  ASSERT_EQ(Paceline({"table", "set", "click.rows", "expire_after=none"}).exit_code, 0);
  EXPECT_EQ(Train({WriteTable(300), "--epochs", "2"})["examples"], 240);
  ASSERT_EQ(Paceline({"table", "drop", "click.rows"}).exit_code, 0);
  EXPECT_THAT(Paceline({"train", WriteTable(400), "--epochs", "2"}).output,
              HasSubstr("has since been dropped"));
}

TEST_F(TrainCommandTest, AModelWithNoCopyOfItsExpiredNumberGoesOn) {
  StartCluster();
  Train({"--synthetic", "200"});
  ASSERT_EQ(Paceline({"table", "set", "click.rows", "expire_after=5"}).exit_code, 0);
  Train({"--synthetic", "300"});
  EXPECT_EQ(Train({"--synthetic", "300", "--epochs", "2"})["examples"], 300);
}

TEST_F(TrainCommandTest, ARecordOfColumnsThatHasExpiredIsMissed) {
  StartCluster();
  connect(job()).sparse("click.columns", 256);
  ASSERT_EQ(Paceline({"table", "set", "click.columns", "expire_after=5"}).exit_code, 0);
  Train({WriteTable(200)});
  for (const char* command : {"predict", "train"})
    EXPECT_THAT(Paceline({command, WriteTable(300)}).output, HasSubstr("expire_after=none"));
  ASSERT_EQ(Paceline({"table", "set", "click.columns", "expire_after=none"}).exit_code, 0);
  EXPECT_THAT(Paceline({"predict", WriteTable(300)}).output, HasSubstr("Train the model further"));
  Train({WriteTable(300)});
  EXPECT_EQ(Paceline({"predict", WriteTable(300)}).exit_code, 0);
}

TEST_F(TrainCommandTest, AModelKeepsTheOptionsThatItWasMadeWith) {
  StartCluster();
  Train({WriteTable(200), "--lr", "0.02", "--seed", "7", "--bf16", "--no-age-aware"});
  EXPECT_EQ(Train({WriteTable(300)})["examples"], 240);
  const Finished other = Paceline({"train", WriteTable(400), "--lr", "0.07"});
  EXPECT_EQ(other.exit_code, 2);
  EXPECT_THAT(other.output, HasSubstr("made with another --lr"));
}

TEST_F(TrainCommandTest, PredictScoresUnlabelledRowsAsTheTrainerReadThem) {
  StartCluster();
  EXPECT_THAT(Paceline({"predict", WriteTable(10)}).output, HasSubstr("no model 'click'"));
  const std::string labelled = scratch() / "labelled.csv";
  const std::string bare = scratch() / "bare.tsv";
  const auto is_bought = [](int row) { return row % 7 < 2 || row % 11 == 0; };
  {
    std::ofstream all(labelled);
    std::ofstream last(bare);
    all << "id,words,result\n";
    last << "extra\twords\n";
    for (int row = 0; row < 1000; ++row) {
      const std::string words = fmt::format("{} w{}", row % 7, row % 3);
      all << fmt::format("r{},{},{}\n", row, words, is_bought(row) ? "sale" : "no sale");
      if (row >= 900) last << fmt::format("x\t{}\n", words);
    }
  }
  const nlohmann::json report = Train(
      {labelled, "--label", "result", "--ignore", "id", "--multi", "words", "--holdout", "100"});
  EXPECT_EQ(report["examples"], 900);
  std::istringstream chances(Paceline({"predict", bare}).output);
  double loss = 0;
  int row = 900;
  for (double chance = 0; chances >> chance; ++row)
    loss -= std::log(is_bought(row) ? chance : 1 - chance);
  EXPECT_EQ(row, 1000);
  EXPECT_NEAR(loss / 100, report["log_loss"], 1e-5);
  EXPECT_THAT(Paceline({"predict", WriteTable(10)}).output, HasSubstr("the model's 3 columns"));
}

TEST_F(TrainCommandTest, AModelsColumnsInFormat1StillLoad) {
  StartCluster();
  const std::string record = "\x82\247columns\x91\x93\xA4tags\x04\xC3\246format\x01";
  std::vector<float> values(2 * size_t{256});
  values[0] = static_cast<float>(record.size());
  std::ranges::transform(record, values.begin() + 256, [](uint8_t byte) { return byte; });
  const std::vector<uint64_t> keys{0, 1};
  connect(job()).sparse("click.columns", 256, {.initial_keys = keys, .initial_values = values});
  Observer observer = observe(job());
  const std::vector<Column> columns = LoadReading(observer, {}).data.layout.columns;
  ASSERT_EQ(columns.size(), 1);
  EXPECT_EQ(columns[0].name, "tags");
  EXPECT_EQ(columns[0].kind, Column::Kind::kMulti);
  EXPECT_TRUE(columns[0].comma_lists);
}

TEST_F(TrainCommandTest, WeightsCountInTrainingAndInScores) {
  StartCluster();
  const std::string file = scratch() / "weighted.csv";
  {
    std::ofstream out(file);
    out << "click,slot,w\n";
    for (int row = 0; row < 2000; ++row) out << (row % 2 == 0 ? "1,top,1\n" : "0,top,4\n");
  }
  const double entropy = -0.2 * std::log(0.2) - 0.8 * std::log(0.8);
  EXPECT_NEAR(Train({file, "--weight", "w"})["log_loss"], entropy, 0.01);
  EXPECT_NEAR(std::stod(Paceline({"predict", file}).output), 0.2, 0.05);
  const nlohmann::json all = Train({file, "--weight", "w", "--holdout", "0"});
  EXPECT_EQ(all["examples"], 2000);
  EXPECT_TRUE(all["log_loss"].is_null());
}

TEST_F(TrainCommandTest, AKilledRunGoesOnFromWhatWasSaved) {
  StartCluster();
  Process run = Process::Spawn({.arguments = {PacelineProgram(), "train", "--job", job(),
                                              "--synthetic", "100000", "--step-time", "0.2"},
                                .output = scratch() / "train.log"});
  ASSERT_TRUE(Eventually([&] { return cluster().Status().examples() > 0; }));
  run.Kill();
  const nlohmann::json rest = Train({"--synthetic", "100000", "--batch", "512"});
  EXPECT_LT(rest["examples"], 100'000);
  EXPECT_EQ(cluster().Status().examples(), 100'000);
}

TEST_F(TrainCommandTest, EveryReadPolicyLearnsTheSyntheticLogWithLaggards) {
  StartCluster();
  for (const char* reads : {"fresh", "cached", "prefetched"}) {
    const nlohmann::json report =
        Train({"--synthetic", "40000", "--model", reads, "--reads", reads, "--batch", "128",
               "--step-time", "0.01", "--slow-share", "0.25", "--curve", "0.2"});
    EXPECT_EQ(report["examples"], 40'000) << reads;
    EXPECT_LT(report["log_loss"], 0.555) << reads;
    EXPECT_GT(report["goodput"], 0);
    EXPECT_LE(report["goodput"], 1);
    EXPECT_FALSE(report["curve"].empty());
  }
}

TEST_F(TrainCommandTest, ABadLineStopsItBeforeAnythingIsTrained) {
  StartCluster();
  const std::string file = WriteTable(100);
  std::ofstream(file, std::ios::app) << "s1,maybe,a1\n";
  const Finished finished = Paceline({"train", file});
  EXPECT_NE(finished.exit_code, 0);
  EXPECT_THAT(finished.output, HasSubstr("clicks.csv:102: the label is \"maybe\""));
  EXPECT_EQ(cluster().Status().tables_size(), 0);
}

}  // namespace
}  // namespace paceline
