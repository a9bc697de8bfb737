#include "apps/train/trainer.h"

#include <functional>
#include <utility>

#include "apps/train/synthetic_log.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

constexpr uint64_t kExamples = 200;

// A trainer first loads examples once it has declared its rows, and before it has read them.
class InterruptingLog : public ClickLog {
 public:
  explicit InterruptingLog(std::function<void()> at_first_load)
      : at_first_load_(std::move(at_first_load)) {}

  uint64_t training_size() const override { return log_.training_size(); }
  Range held_out() const override { return log_.held_out(); }
  uint64_t digest() const override { return log_.digest(); }
  void Load(Range examples, Batch& into) const override {
    if (at_first_load_) std::exchange(at_first_load_, nullptr)();
    log_.Load(examples, into);
  }

 private:
  SyntheticLog log_{kExamples};
  mutable std::function<void()> at_first_load_;
};

class StartingTrainer : public ClusterTest {
 protected:
  // Returns how many examples were saved.
  uint64_t TrainAcross(const std::vector<std::string>& command) const {
    const InterruptingLog log([&] {
      const Finished finished = Paceline(command);
      EXPECT_EQ(finished.exit_code, 0) << finished.output;
    });
    const TrainOptions options{.job = job(), .worker_prefix = "w", .workers = 1};
    TrainCounters counters;
    Trainer trainer(log, options, 0, counters);
    trainer.Train(Time::clock::now());
    trainer.Finish();
    return counters.examples;
  }
};

TEST_F(StartingTrainer, DeclaresItsModelAgainAfterARollback) {
  StartCluster();
  const std::string saved = scratch() / "saved";
  ASSERT_EQ(Paceline({"checkpoint", saved}).exit_code, 0);
  EXPECT_EQ(TrainAcross({"restore", saved, "--replace"}), kExamples);
  EXPECT_EQ(cluster().Status().examples(), kExamples);
}

TEST_F(StartingTrainer, DoesNotBringBackADroppedTable) {
  StartCluster();
  EXPECT_THROW(TrainAcross({"table", "drop", "click.rows"}), InvalidArgument);
}

}  // namespace
}  // namespace paceline
