#pragma once

#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <string>

#include "protocol/client/row_cache.h"
#include "sim/job/client.h"

namespace paceline::sim {

// A training loop: declare the tables, then begin, read, compute and push for ever.
class Worker : public Client {
 public:
  static constexpr Clock kNever = std::numeric_limits<Clock>::max();

  // `label` tells apart the processes that use one name.
  Worker(const Surroundings& job, const std::string& name, std::string label, Habits habits);

  Habits& habits() { return habits_; }
  // It stays inside any step from this clock on, and still heartbeats.
  void HangFrom(Clock clock) { hang_from_ = clock; }
  // Its process ends once it has left.
  void Leave();

  const std::string& worker_name() const { return worker_name_; }
  bool leaving() const { return phase_ == Phase::kLeaving; }
  Clock begun() const { return step_.clock; }
  size_t pending() const { return tickets_.size(); }
  uint64_t saved() const { return saved_; }
  uint64_t dropped() const { return dropped_; }
  int passes_done() const { return passes_done_; }
  // Saved steps, and passes that others finished while it waited for items.
  uint64_t progress() const { return saved_ + passes_sat_out_; }

 private:
  enum class Phase : uint8_t {
    kConnecting,
    kDeclaring,
    kAtGate,
    kReading,
    kCopying,
    kComputing,
    kComputed,
    kWaiting,
    kLeaving
  };

  void Advance() override;
  // Returns false if the phase has to wait.
  bool TryPhase();
  void FindSteward();
  void SettleTickets();
  void DeclareTables();
  bool TryBegin();
  void Read();
  bool ReadCache();
  bool TryFinishRead();
  bool StartCopy();
  bool TryFinishCopy();
  void Compute(int micro_batches);
  void Push();
  Rows RandomUpdates();
  void TakeItems(PushedStep& pushed);
  std::string PassName() const { return fmt::format("pass {}", passes_done_); }
  Membership& membership() { return session_->membership(); }

  const std::string worker_name_;
  Habits habits_;
  Clock hang_from_ = kNever;
  Phase phase_ = Phase::kConnecting;
  OpenStep step_{.clock = -1};
  bool trimmed_ = false;
  Peer steward_ = 0;
  std::optional<PendingRead> read_;
  std::optional<uint64_t> copy_;
  Version copy_floor_ = 0;
  std::optional<double> read_progress_;
  RowCache cache_;
  std::deque<std::shared_ptr<const StepFate>> tickets_;
  uint64_t saved_ = 0;
  uint64_t dropped_ = 0;
  int passes_done_ = 0;
  uint64_t passes_sat_out_ = 0;
  bool stepped_in_pass_ = false;
};

}  // namespace paceline::sim
