// The ledger's part that runs commands and remembers their outcomes.
#include <fmt/core.h>

#include <functional>

#include "core/protocol/ledger/describe.h"
#include "core/protocol/ledger/fault.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/pins.h"
#include "core/protocol/ledger/rules.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/ledger/stops.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr int kOutcomesKept = 4096;
constexpr int kOverwritesSpared = kOutcomesKept / 2;

Version ForgottenOverwritesVersion(const pb::LedgerState& state) {
  return state.has_forgotten_overwrites_version() ? state.forgotten_overwrites_version()
                                                  : state.forgotten_version();
}

// A new snapshot must not bring back what was dropped or undone.
pb::PinRequest Narrow(pb::PinRequest request, const pb::LedgerState& state) {
  const auto& pins = state.pins().pins();
  if (!pins.empty() && pins.rbegin()->version() < state.reshaped_at()) request.clear_may_be_older();
  if (state.rules() >= kRulesWithLateSharing && LimitedPins(state.pins()) < kMaxPins)
    request.clear_may_be_older();
  return request;
}

std::string DescribeBeginning(const pb::Command::Restore& restore) {
  if (!restore.replace()) return "began a restore";
  return fmt::format("began to roll the job back to a checkpoint of version {}",
                     restore.begin().version());
}

std::string DescribeStop(const pb::Command::Stop& stop) {
  const std::string name = stop.name().empty() ? "" : fmt::format(", for '{}'", stop.name());
  return "stopped the workers' loops" + name;
}

}  // namespace

void Ledger::Refuse(const std::string& error) {
  if (!error.empty()) throw InvalidArgument(error);
}

void Ledger::ApplyCommands(const pb::Manifest& manifest, RoundEffect& effect) {
  auto& outcomes = *state_.mutable_outcomes();
  if (outcomes.size() >= 2 * kOutcomesKept) ForgetOutcomes();
  free_bytes_ = manifest.has_free_bytes() ? manifest.free_bytes() : UINT64_MAX;
  capacity_bytes_ = manifest.has_capacity_bytes() ? manifest.capacity_bytes() : UINT64_MAX;
  reserves_rounds_ = manifest.reserves_rounds();
  size_t position = 0;
  for (const pb::Command& command : manifest.commands()) {
    Insist(!Reshapes(command) || manifest.commands_size() == 1, "a reshaping command is alone");
    outcomes_[{command.session(), command.sequence()}] = outcomes.size();
    pb::Outcome& outcome = *outcomes.Add();
    outcome.set_session(command.session());
    outcome.set_sequence(command.sequence());
    outcome.set_version(version());
    outcome.set_boundary(Boundary());
    outcome.set_expendable(state_.rules() >= kRulesWithKeptOverwrites && !Overwrites(command));
    IndexOverwrite(outcome);
    try {
      Run(command, position++, outcome, effect);
    } catch (const InvalidArgument& error) {
      outcome.set_error(error.what());
    }
  }
}

void Ledger::Evict(const pb::Command& command) {
  const pb::WorkerRecord* worker = FindWorker(command.evict());
  if (worker != nullptr)
    NoteEviction(*state_.mutable_workers(workers_by_name_.at(command.evict())));
  if (worker == nullptr || !HasPlace(*worker)) {
    if (worker == nullptr || !IsSeated(*worker)) {
      throw InvalidArgument(fmt::format("no live worker is named '{}'", command.evict()));
    }
    GiveUp(*state_.mutable_workers(workers_by_name_.at(command.evict())));
    return NoteCommand(command, "death", "evicted " + command.evict());
  }
  return Expel(worker->member(), "evicted by " + command.author());
}

void Ledger::Run(const pb::Command& command, size_t position, pb::Outcome& outcome,
                 RoundEffect& effect) {
  const auto note = std::bind_front(&Ledger::NoteCommand, this, std::cref(command));
  Refuse(command.refusal());
  if (restoring() && !RunsDuringRestore(command)) Refuse(kHalfRestored);
  switch (command.action_case()) {
    case pb::Command::kSetMode:
      SetMode(ModeIn(command.set_mode()));
      return note("mode", fmt::format("set {} from clock {}",
                                      DescribeBound(ModeIn(command.set_mode())), Boundary()));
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
    case pb::Command::kEvict:
      return Evict(command);
    case pb::Command::kJoinPass:
      if (command.join_pass().has_survey()) return TakeNews(command, outcome);
      return JoinPass(command.join_pass(), outcome);
    case pb::Command::kAdmit:
      outcome.set_notice(Admit(command.admit()));
      return note("pass", fmt::format("admitted {} to pass '{}'", outcome.notice(),
                                      command.admit().pass()));
    case pb::Command::kRetire:
      outcome.set_notice(Retire(command.retire()));
      return note("pass", fmt::format("retired {} of pass '{}'", outcome.notice(),
                                      command.retire().pass()));
    case pb::Command::kExclude: {
      const pb::Exclusion& files = command.exclude().files();
      Exclude(command.exclude(), outcome);
      if (files.path().empty()) return;
      return note("pass", fmt::format("{} {} from pass '{}'",
                                      command.exclude().undo() ? "ceased to exclude" : "excluded",
                                      files.path(), files.pass()));
    }
    case pb::Command::kPromote:
      *state_.mutable_promotion() = command.promote();
      state_.mutable_promotion()->set_unix_millis(unix_millis_);
      return note("promotion", fmt::format("promoted version {}, in {}",
                                           command.promote().version(), command.promote().path()));
    case pb::Command::kReshard:
      if (!BeginReshard(command.reshard())) return;
      return note("reshard", fmt::format("began to move the job from {} shards to {}",
                                         state_.shards(), command.reshard().shards_size()));
    case pb::Command::kAbandonReshard:
      if (!AbandonReshard(command.abandon_reshard())) return;
      return note("reshard", "abandoned the reshard");
    case pb::Command::kCheckpoint:
      effect.checkpoint = true;
      return note("checkpoint", "began a checkpoint");
    case pb::Command::kPin:
      NoteTablesChangedBy(effect);
      outcome.set_pinned(RunPinRequest(*state_.mutable_pins(), Narrow(command.pin(), state_),
                                       {command.session(), command.sequence()}, MomentOf(state_),
                                       state_.resharded_at()));
      if (command.pin().base() == 0) return;
      return outcome.set_pinned_before(SetResting(*state_.mutable_pins(),
                                                  {command.session(), command.pin().base()},
                                                  command.pin().hold() != 0));
    case pb::Command::kStop:
      Refuse(StopError(command.stop(), state_));
      if (!CountStop(command.stop(), state_)) return;
      return note("stop", DescribeStop(command.stop()));
    default:
      if (command.has_piece() && !TakePiece(command, position, outcome, effect)) return;
      if (ChangeTables(command, outcome, effect) && command.has_upload()) {
        effect.uploads.push_back(position);
        for (const TableId table : command.condition().added())
          effect.added[position].insert(table);
      }
  }
}

// Returns whether the command's upload counts.
bool Ledger::ChangeTables(const pb::Command& command, pb::Outcome& outcome, RoundEffect& effect) {
  const auto note = std::bind_front(&Ledger::NoteCommand, this, std::cref(command));
  const auto declare = [&](const pb::TableSpec& spec, bool must_exist) {
    if (command.has_condition() && state_.rolled_back_at() > command.condition().since()) {
      Refuse(fmt::format("table '{}' is not declared: the job was rolled back meanwhile",
                         spec.name()));
    }
    if (must_exist) NumberOf(spec.name());  // It may have been dropped.
    if (!Declare(spec)) return false;
    effect.declared.push_back(spec);
    note("table", "declared " + spec.name());
    return true;
  };
  switch (command.action_case()) {
    case pb::Command::kDeclare:
      return declare(command.declare(), command.known_table());
    case pb::Command::kLoad: {
      const pb::Command::Load& load = command.load();
      const bool is_new = declare(load.spec(), load.finish());
      if (!Load(load, command.session(), is_new)) return false;
      if (load.afresh() && !is_new) {
        effect.emptied.push_back(catalog_.at(TableIdOf(load.spec().name())));
      }
      return true;
    }
    case pb::Command::kAssign:
      if (command.has_condition() && !AssignIf(command, outcome, effect)) return false;
      if (command.has_upload() && command.condition().written() == 0 &&
          state_.rules() >= kRulesWithAllWrites) {
        state_.set_assigned_at(version());
      }
      return true;
    case pb::Command::kDrop:
      Drop(NumberOf(command.drop()));
      effect.dropped = TableIdOf(command.drop());
      note("table", "dropped " + command.drop());
      return false;
    case pb::Command::kAlter:
      Alter(command.alter(), effect);
      if (!effect.altered) return false;
      note("table",
           fmt::format("changed {} to ({}){}", command.alter().name(), Describe(*effect.altered),
                       effect.resets_state ? ", and reset its optimizer's state" : ""));
      return false;
    case pb::Command::kRestore:
      Restore(command.restore(), outcome, effect);
      if (command.restore().has_begin()) note("restore", DescribeBeginning(command.restore()));
      if (command.restore().finish()) note("restore", kRestoreFinished);
      return !effect.cleared;
    default:
      throw InvalidArgument("unknown command");
  }
}

void Ledger::NoteCommand(const pb::Command& command, std::string_view kind, std::string_view what) {
  Note(kind, fmt::format("{} {}", command.author().empty() ? "someone" : command.author(), what));
}

void Ledger::NoteTablesChangedBy(const RoundEffect& effect) {
  const bool stepped = state_.rules() >= kRulesWithAllWrites && state_.stepped_at() == version();
  const bool trained = stepped || (effect.scale && effect.scale->share > 0);
  const Version described_at = std::max(state_.reshaped_at(), state_.catalog_version());
  if (trained || described_at == version() || !effect.uploads.empty()) {
    NoteTablesChanged(*state_.mutable_pins(), version());
  }
}

void Ledger::MoveBound(int64_t bound) {
  const BoundRange range = RangeOf(*state_.schedule().rbegin());
  Insist(range.Holds(bound), "the bound stays in the operator's range");
  ScheduleBound(*state_.mutable_schedule(), Boundary(), bound, range, state_.minimum());
}

void Ledger::SetMode(BoundRange mode) {
  Refuse(RangeError(mode));
  ScheduleBound(*state_.mutable_schedule(), Boundary(), mode.least, mode, state_.minimum());
  if (live_.empty()) state_.set_minimum(std::max(state_.minimum(), Boundary()));
}

// Drops the older half, but for the outcome that each session is likeliest to be waiting for still.
void Ledger::ForgetOutcomes() {
  auto& outcomes = *state_.mutable_outcomes();
  int spared = 0;
  const Version forgotten = outcomes[kOutcomesKept - 1].version();
  if (state_.rules() >= kRulesWithKeptOverwrites) {
    state_.set_forgotten_overwrites_version(ForgottenOverwritesVersion(state_));
    for (int i = 0; i < kOutcomesKept; ++i) {
      const auto last = last_overwrites_.find(outcomes[i].session());
      if (last != last_overwrites_.end() && last->second == outcomes[i].sequence())
        outcomes.SwapElements(spared++, i);
    }
  }
  outcomes.DeleteSubrange(spared, kOutcomesKept - spared);
  if (const int excess = spared - kOverwritesSpared; excess > 0) {
    state_.set_forgotten_overwrites_version(forgotten);
    outcomes.DeleteSubrange(0, excess);
  }
  state_.set_forgotten_version(forgotten);
  IndexOutcomes();
}

bool Ledger::MayHaveForgotten(const pb::Command& command) const {
  if (command.seen_version() >= state_.forgotten_version()) return false;
  if (!Overwrites(command) || command.seen_version() < ForgottenOverwritesVersion(state_))
    return true;
  const auto last = last_overwrites_.find(command.session());
  return last != last_overwrites_.end() && last->second > command.sequence();
}

void Ledger::IndexOverwrite(const pb::Outcome& outcome) {
  if (outcome.expendable()) return;
  uint64_t& last = last_overwrites_[outcome.session()];
  last = std::max(last, outcome.sequence());
}

void Ledger::IndexOutcomes() {
  outcomes_.clear();
  last_overwrites_.clear();
  for (int i = 0; i < state_.outcomes_size(); ++i) {
    outcomes_[{state_.outcomes(i).session(), state_.outcomes(i).sequence()}] = i;
    IndexOverwrite(state_.outcomes(i));
  }
}

}  // namespace paceline
