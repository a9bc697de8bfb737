// The ledger's part that runs commands and remembers their outcomes.
#include <fmt/core.h>

#include <cmath>

#include "paceline/errors.h"
#include "protocol/ledger/ledger.h"
#include "protocol/ledger/pass_queue.h"
#include "protocol/ledger/settings.h"

namespace paceline {
namespace {

constexpr int kOutcomesKept = 4096;

void Refuse(const std::string& error) {
  if (!error.empty()) throw InvalidArgument(error);
}

void AddRate(pb::TableRecord& table, Clock from, double lr) {
  pb::TableRecord::Rate& rate = *table.add_rates();
  rate.set_from_clock(from);
  rate.set_lr(lr);
}

}  // namespace

void Ledger::ApplyCommands(const pb::Manifest& manifest, RoundEffect& effect) {
  auto& outcomes = *state_.mutable_outcomes();
  if (outcomes.size() >= 2 * kOutcomesKept) {
    state_.set_forgotten_version(outcomes[kOutcomesKept - 1].version());
    outcomes.DeleteSubrange(0, kOutcomesKept);
    IndexOutcomes();
  }
  size_t position = 0;
  for (const pb::Command& command : manifest.commands()) {
    outcomes_[{command.session(), command.sequence()}] = outcomes.size();
    pb::Outcome& outcome = *outcomes.Add();
    outcome.set_session(command.session());
    outcome.set_sequence(command.sequence());
    outcome.set_version(version());
    outcome.set_boundary(Boundary());
    try {
      Run(command, position++, effect);
    } catch (const InvalidArgument& error) {
      outcome.set_error(error.what());
    }
  }
}

void Ledger::Run(const pb::Command& command, size_t position, RoundEffect& effect) {
  const auto note = [&](std::string_view kind, std::string_view what) {
    Note(kind, fmt::format("{} {}", command.author().empty() ? "someone" : command.author(), what));
  };
  if (restoring() && !command.has_restore() && !command.has_configure()) Refuse(kHalfRestored);
  switch (command.action_case()) {
    case pb::Command::kDeclare:
      if (!Declare(command.declare())) return;
      effect.declared.push_back(command.declare());
      if (command.has_upload()) effect.uploads.push_back(position);
      return note("table", "declared " + command.declare().name());
    case pb::Command::kSetMode:
      SetMode(command.set_mode().bound());
      return note("mode", fmt::format("set {} from clock {}",
                                      DescribeBound(command.set_mode().bound()), Boundary()));
    case pb::Command::kSetRate: {
      const pb::Command::SetRate& change = command.set_rate();
      SetRate(change);
      return note("rate", fmt::format("set the learning rate of {} to {} from clock {}",
                                      change.table().empty() ? "every table" : change.table(),
                                      change.lr(), Boundary()));
    }
    case pb::Command::kConfigure:
      Refuse(SettingsError(command.configure()));
      state_.mutable_settings()->MergeFrom(command.configure());
      return note("settings", "set " + command.configure().ShortDebugString());
    case pb::Command::kEvict: {
      const pb::WorkerRecord* worker = FindWorker(command.evict());
      if (worker == nullptr || HasGone(*worker)) {
        Refuse(fmt::format("no live worker is named '{}'", command.evict()));
      }
      return Expel(worker->member(), "evicted by " + command.author());
    }
    case pb::Command::kJoinPass:
      return JoinPass(command.join_pass(), command.session());
    case pb::Command::kCheckpoint:
      effect.checkpoint = true;
      return note("checkpoint", "began a checkpoint");
    case pb::Command::kStop:
      if (command.stop().seen() < state_.stops()) return;
      state_.set_stops(state_.stops() + 1);
      return note("stop", "stopped the workers' loops");
    case pb::Command::kRestore:
      Restore(command.restore(), effect);
      if (command.has_upload()) effect.uploads.push_back(position);
      if (command.restore().has_begin()) note("restore", "began a restore");
      if (command.restore().finish()) note("restore", "finished a restore");
      return;
    default:
      Refuse("unknown command");
  }
}

std::string Ledger::DeclarationError(const pb::TableSpec& spec) const {
  const auto known = catalog_.find(TableIdOf(spec.name()));
  if (known == catalog_.end()) {
    return catalog_.size() < kMaxTables ? ""
                                        : fmt::format("a job has {} tables at most", kMaxTables);
  }
  if (known->second.SerializeAsString() == spec.SerializeAsString()) return "";
  return fmt::format("table '{}' is ({}), so it cannot be declared as ({})", spec.name(),
                     Describe(known->second), Describe(spec));
}

bool Ledger::Declare(const pb::TableSpec& spec) {
  CheckSpec(spec);
  Refuse(DeclarationError(spec));
  if (catalog_.contains(TableIdOf(spec.name()))) return false;
  pb::TableRecord& table = *state_.add_tables();
  *table.mutable_spec() = spec;
  AddRate(table, 0, spec.optimizer().lr());
  IndexTable(state_.tables_size() - 1);
  state_.set_catalog_version(version());
  return true;
}

void Ledger::SetMode(int64_t bound) {
  if (bound < kAsync || bound > kMaxBound) {
    Refuse(fmt::format("a bound must be between 0 and {}, not {}", kMaxBound, bound));
  }
  ScheduleBound(*state_.mutable_schedule(), Boundary(), bound, state_.minimum());
  if (live_.empty()) state_.set_minimum(std::max(state_.minimum(), Boundary()));
}

void Ledger::SetRate(const pb::Command::SetRate& change) {
  if (!std::isfinite(change.lr()) || change.lr() < 0) {
    Refuse(fmt::format("a learning rate must be finite and not negative, not {}", change.lr()));
  }
  bool found = false;
  for (pb::TableRecord& table : *state_.mutable_tables()) {
    if (table.spec().optimizer().kind() == pb::Optimizer::ADD) continue;
    if (!change.table().empty() && change.table() != table.spec().name()) continue;
    found = true;
    auto& rates = *table.mutable_rates();
    while (!rates.empty() && rates.rbegin()->from_clock() >= Boundary()) rates.RemoveLast();
    AddRate(table, Boundary(), change.lr());
    while (rates.size() > 1 && rates[1].from_clock() <= state_.minimum())
      rates.DeleteSubrange(0, 1);
  }
  if (!found) {
    Refuse(change.table().empty()
               ? "no table has an optimizer"
               : fmt::format("no table with an optimizer is named '{}'", change.table()));
  }
  if (live_.empty()) state_.set_minimum(std::max(state_.minimum(), Boundary()));
}

void Ledger::JoinPass(const pb::Command::JoinPass& join, Peer session) {
  if (join.name().empty() || join.name().size() > kMaxNameBytes) {
    Refuse(fmt::format("a pass needs a name of 1 to {} bytes", kMaxNameBytes));
  }
  const pb::WorkerRecord* asker = FindLive(join.member());
  if (asker == nullptr || asker->session() != session) return;  // It asks again once it rejoins.
  pb::PassRecord* pass = MutablePass(join.name());
  if (pass == nullptr) {
    pass = state_.add_passes();
    pass->set_name(join.name());
    pass->set_items(join.items());
    pass->set_chunk(join.chunk());
    if (join.items() > 0) pass->add_unclaimed()->set_end(join.items());
  } else if (pass->items() != join.items()) {
    Refuse(fmt::format("pass '{}' has {} items, not {}", join.name(), pass->items(), join.items()));
  }
  pb::WorkerRecord& worker = Live(join.member());
  if (pb::PassRecord* old = MutablePass(worker.pass())) ReturnShare(*old, *worker.mutable_share());
  worker.set_pass(join.name());
  TopUpShare(*pass, *worker.mutable_share(), join.want(), live_.size());
}

void Ledger::IndexOutcomes() {
  outcomes_.clear();
  for (int i = 0; i < state_.outcomes_size(); ++i) {
    outcomes_[{state_.outcomes(i).session(), state_.outcomes(i).sequence()}] = i;
  }
}

}  // namespace paceline
