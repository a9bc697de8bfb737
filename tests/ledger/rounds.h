#pragma once

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/settings.h"

namespace paceline {

// Builds rounds a part at a time and applies them to a ledger, as a coordinator would.
class LedgerTest : public testing::Test {
 protected:
  static constexpr Peer kOperator = 7;

  // A started job whose workers are all at clock 0.
  void Begin(int64_t bound, std::initializer_list<std::string> workers) {
    Genesis(bound);
    for (const std::string& name : workers) Join(name);
    next_.set_start(true);
    Commit();
  }

  pb::Settings& Genesis(int64_t bound) {
    pb::Genesis& genesis = *next_.mutable_genesis();
    genesis.set_shards(2);
    genesis.set_bound(bound);
    return *genesis.mutable_settings() = DefaultSettings();
  }

  pb::Join& Join(const std::string& name) {
    pb::Join& join = *next_.add_joins();
    join.set_name(name);
    join.set_session(++last_session_);
    if (const pb::WorkerRecord* last = ledger_.FindWorker(name)) join.set_replaces(last->member());
    return join;
  }

  // The worker's next step. One a round.
  pb::Step& Step(const std::string& name, Clock skip_to = 0) {
    pb::Step& step = *next_.add_steps();
    step.set_member(Worker(name).member());
    step.set_clock(Worker(name).next_clock());
    step.set_next_clock(std::max(skip_to, step.clock() + 1));
    step.set_bound(BoundAt(state().schedule(), step.clock()).value());
    return step;
  }

  void Depart(const std::string& name, const std::string& death = "") {
    pb::Departure& departure = *next_.add_departures();
    departure.set_member(Worker(name).member());
    departure.set_death(death);
  }

  pb::Command& Command(Peer session = kOperator) {
    pb::Command& command = *next_.add_commands();
    command.set_session(session);
    command.set_sequence(++last_sequence_);
    command.set_seen_version(ledger_.version());
    return command;
  }

  pb::Command::JoinPass& AskForPass(const std::string& worker, const std::string& pass,
                                    uint64_t items) {
    pb::Command::JoinPass& join = *Command(Worker(worker).session()).mutable_join_pass();
    join.set_member(Worker(worker).member());
    join.set_name(pass);
    join.set_items(items);
    join.set_chunk(10);
    join.set_want(2);
    return join;
  }

  void SetMode(int64_t bound) { Command().mutable_set_mode()->set_bound(bound); }

  // The round so far, as it would be sealed.
  pb::Manifest Seal() {
    next_.set_rules(rules_);
    next_.set_unix_millis(unix_millis_);
    next_.set_parent(ledger_.round());
    next_.set_round(ledger_.round() + 1);
    next_.set_version(ledger_.version() + 1);
    return std::exchange(next_, {});
  }

  RoundEffect Commit() { return ledger_.Apply(Seal()); }

  // A round for each step.
  void Advance(const std::string& name, Clock to) {
    while (Worker(name).next_clock() < to) {
      Step(name);
      Commit();
    }
  }

  const pb::LedgerState& state() const { return ledger_.state(); }
  const pb::WorkerRecord& Worker(const std::string& name) const {
    return *ledger_.FindWorker(name);
  }
  const pb::Outcome& LastOutcome() const { return *state().outcomes().rbegin(); }

  Ledger ledger_;
  pb::Manifest next_;
  uint32_t rules_ = kRules;
  int64_t unix_millis_ = 0;

 private:
  Peer last_session_ = 100;
  uint64_t last_sequence_ = 0;
};

}  // namespace paceline
