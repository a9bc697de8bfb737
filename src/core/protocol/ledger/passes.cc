// The ledger's part that lets workers into passes.
#include <fmt/core.h>

#include "core/model/size_limits.h"
#include "core/protocol/ledger/exclusions.h"
#include "core/protocol/ledger/file_digests.h"
#include "core/protocol/ledger/file_rules.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/named_files.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_limit.h"
#include "core/protocol/ledger/pass_parts.h"

namespace paceline {
namespace {

bool IsFinished(const pb::PassRecord& pass) { return pass.saved() == pass.items(); }

std::string MismatchOf(const pb::PassRecord& pass, const pb::Command::JoinPass& join) {
  if (Grows(pass) != (join.listing_hash() != 0)) {
    return fmt::format("pass '{}' is over {}, so this one needs another name", join.name(),
                       Grows(pass) ? "files" : "numbered items");
  }
  if (!Grows(pass) && pass.items() != join.items()) {
    return fmt::format("pass '{}' has {} items, not {}", join.name(), pass.items(), join.items());
  }
  if (!IsFinished(pass) &&
      (pass.has_shuffle() != join.has_shuffle() || pass.shuffle() != join.shuffle())) {
    return fmt::format("pass '{}' was begun {}, and every worker must take it in that order",
                       join.name(),
                       pass.has_shuffle() ? fmt::format("with shuffle={}", pass.shuffle())
                                          : std::string("unshuffled"));
  }
  if (pass.fingerprint().empty() || join.fingerprint().empty() ||
      pass.fingerprint() == join.fingerprint()) {
    return "";
  }
  return fmt::format(
      "pass '{}' {} on other data: its fingerprint differs from this one. Give new data a pass "
      "with a new name",
      join.name(), IsFinished(pass) ? "was finished" : "was begun");
}

// Nobody can tell its restart from new data under an old name. A worker belongs to the pass's run
// if it was connected while that was in use, or if one that belongs to it still is.
bool MayBeOfAnotherRun(const pb::Command::JoinPass& join, const pb::PassRecord& pass) {
  if (pass.saved() == 0 || pass.last_member() == 0) return false;
  return join.first_member() > pass.last_member() && !join.has_heard_user();
}

// One that was killed looks the same here, until it is given up.
bool MayHaveUsers(const pb::PassRecord& pass, const pb::LedgerState& state, int64_t unix_millis) {
  return std::ranges::any_of(state.workers(), [&](const pb::WorkerRecord& worker) {
    // A rollback ends every membership, and a worker rejoins only with its next step.
    const double away = static_cast<double>(unix_millis - worker.dismissed_unix_millis()) / 1000;
    const bool may_return = worker.state() == pb::WorkerRecord::DEAD && worker.rolled_back() &&
                            away < state.settings().idle_timeout();
    return (!HasGone(worker) || may_return) && BelongsToPass(worker, pass.name());
  });
}

// A worker may leave a pass for another, as to validate, and come back.
void NoteUnnamedData(const std::string& name, const Ledger& ledger, pb::WorkerRecord& worker) {
  constexpr int kMostOpenPasses = 8;
  auto& names = *worker.mutable_unnamed_data_passes();
  const auto is_over = [&](const std::string& other) {
    const pb::PassRecord* pass = ledger.FindPass(other);
    return other == name || pass == nullptr || IsFinished(*pass);
  };
  for (int i = names.size() - 1; i >= 0; --i) {
    if (is_over(names[i]) || names.size() - i >= kMostOpenPasses) names.DeleteSubrange(i, 1);
  }
  worker.add_unnamed_data_passes(name);
}

bool MayBringParts(const pb::Command::JoinPass& join, const pb::PassRecord* pass, uint32_t rules) {
  // A step that wants more items is in the pass already, and has no listing to give.
  if (join.extend() && pass != nullptr && rules >= kRulesWithPlainExtensions) return false;
  return join.listing_hash() != 0 && (pass == nullptr || !HasTakenIn(*pass, join.listing_hash()));
}

// A worker that leaves the pass names no batch, and a laggard has used some items.
bool DeclinesShare(const pb::PassUse& use) {
  return use.release() && use.used() == 0 && use.batch() > 0;
}

// Release 0.4.0 counted none, so what it saved is estimated, as its schedules did.
void CountExamples(pb::PassRecord& pass, const pb::PassUse& use) {
  if (use.batch_examples() == 0 || use.batch() == 0) return;
  if (!pass.has_examples()) {
    pass.set_examples(pass.saved() / use.batch() * use.batch_examples() +
                      pass.saved() % use.batch() * use.batch_examples() / use.batch());
  }
  pass.set_examples(pass.examples() + use.examples());
}

// News that can change nothing needs no round.
bool IsOutdated(const pb::Survey::News& news, const pb::PassRecord* pass,
                const pb::LedgerState& state) {
  if (news.has_rolled_back_at() && news.rolled_back_at() != state.rolled_back_at()) return true;
  return news.has_advance() &&
         news.advance().from() != (pass == nullptr ? "" : pass->files().cursor());
}

pb::PassRecord NewPass(const pb::Command::JoinPass& join) {
  pb::PassRecord pass;
  pass.set_name(join.name());
  pass.set_items(join.items());
  pass.set_chunk(join.chunk());
  if (join.has_shuffle()) pass.set_shuffle(join.shuffle());
  if (join.items() > 0) pass.add_unclaimed()->set_end(join.items());
  return pass;
}

pb::PassUse FirstUse(const pb::Command::JoinPass& join) {
  pb::PassUse use;
  use.set_want(join.want());
  use.set_batch(join.batch());
  use.set_until(join.until());
  use.set_want_permits(1);
  return use;
}

pb::PassCount CountOf(const pb::PassRecord& pass) {
  pb::PassCount count;
  count.set_items(pass.items());
  count.set_saved(pass.saved());
  count.set_examples(pass.examples());
  count.set_steps(pass.steps());
  return count;
}

// Nobody was in it when it was forgotten, so each item is saved or unclaimed.
bool IsWhole(const pb::PassRecord& pass) {
  uint64_t next = 0;
  for (const pb::Range& range : pass.unclaimed()) {
    if (range.begin() < next || range.end() < range.begin()) return false;
    next = range.end();
  }
  return next <= pass.items() && pass.saved() == pass.items() - CountItems(pass.unclaimed());
}

}  // namespace

const pb::PassRecord* Ledger::PassOf(const pb::Command::JoinPass& join) const {
  const pb::PassRecord* pass = FindPass(join.name());
  return pass == nullptr && join.has_recalled() ? &join.recalled() : pass;
}

std::optional<pb::Outcome> Ledger::TurnAway(const pb::Command::JoinPass& join) const {
  pb::Outcome outcome;
  const bool is_known = FindPass(join.name()) != nullptr;
  if (!is_known && !join.survey().peeks() && join.absent_at() < ForgottenSince(join.name())) {
    outcome.set_absent_at(version());
    return outcome;
  }
  const pb::PassRecord* pass = PassOf(join);
  const std::string mismatch = pass == nullptr ? "" : MismatchOf(*pass, join);
  if (!is_known && pass != nullptr && (pass->name() != join.name() || !IsWhole(*pass))) {
    outcome.set_error(fmt::format("the archive's record of pass '{}' is damaged", join.name()));
  } else if (join.survey().counts()) {
    if (pass != nullptr) *outcome.mutable_pass_count() = CountOf(*pass);
  } else if (!mismatch.empty()) {
    outcome.set_error(mismatch);
  } else if (join.has_survey()) {
    if (join.survey().has_news() && !IsOutdated(join.survey().news(), pass, state_))
      return std::nullopt;
    *outcome.mutable_findings() = FindingsOf(join);
  } else if (MayBringParts(join, pass, state_.rules())) {
    if (join.has_listing()) return std::nullopt;
    outcome.set_wants_listing(true);
  } else if (pass != nullptr && IsFinished(*pass)) {
    outcome.set_pass_finished(true);
    outcome.set_pass_finished_unix_millis(pass->finished_unix_millis());
    outcome.set_pass_finish_number(pass->finish_number());
    outcome.set_pass_examples(pass->examples());
    outcome.set_pass_verified(Grows(*pass) ||
                              (!join.fingerprint().empty() && !pass->fingerprint().empty()));
  } else if (pass != nullptr && MayBeOfAnotherRun(join, *pass)) {
    outcome.set_wants_user(MayHaveUsers(*pass, state_, unix_millis_));
    outcome.set_error(fmt::format(
        "pass '{}' was left at {} of its {} items before this worker connected, and no fingerprint "
        "says whether this is the same data. Give new data a new name. To go on with the same "
        "data, give the pass any text that names it, as in fingerprint=\"clicks of May 3\"",
        join.name(), pass->saved(), pass->items()));
  } else {
    return std::nullopt;
  }
  return outcome;
}

void Ledger::JoinPass(const pb::Command::JoinPass& join, pb::Outcome& outcome) {
  if (join.name().empty() || join.name().size() > kMaxNameBytes) {
    Refuse(fmt::format("a pass needs a name of 1 to {} bytes", kMaxNameBytes));
  }
  if (join.fingerprint().size() > kMaxNameBytes) {
    Refuse(fmt::format("a pass's fingerprint has {} bytes at most", kMaxNameBytes));
  }
  if (join.listing_hash() != 0 && (join.items() > 0 || join.has_shuffle())) {
    Refuse("a pass of parts has neither a number of items nor a shuffle");
  }
  const pb::WorkerRecord* asker = FindLive(join.member());
  // It asks again once it rejoins.
  if (asker == nullptr || asker->session() != outcome.session()) return;
  // A late copy of one that was answered without a round. It would take the share from under steps.
  if (outcome.sequence() < asker->pass_sequence()) return;
  if (const std::optional<pb::Outcome> answer = TurnAway(join)) {
    outcome.set_wants_user(answer->wants_user());
    Refuse(answer->error());
    // A later command of this round may bring the pass back.
    if (answer->has_absent_at()) return outcome.set_absent_at(version() - 1);
    if (!UnderFirstRules()) outcome.MergeFrom(*answer);
    if (answer->wants_listing()) return;
  }
  if (MayBringParts(join, PassOf(join), state_.rules())) GrowPass(join, outcome);
  pb::PassRecord* pass = MutablePass(join.name());
  if (pass == nullptr) pass = &AddPass(join);
  const bool takes_fingerprint = !IsFinished(*pass) || state_.rules() >= kRulesWithFinishNumbers;
  if (pass->fingerprint().empty() && takes_fingerprint) pass->set_fingerprint(join.fingerprint());
  // Nobody knew the size of its files when it was begun.
  if (pass->has_files()) pass->set_chunk(join.chunk());
  pb::WorkerRecord& worker = Live(join.member());
  if (!join.extend() || worker.pass() != join.name()) LeavePass(worker);
  worker.set_pass(join.name());
  if (join.first_member() != 0) {
    NoteUnnamedData(join.name(), *this, worker);
    pass->set_last_member(state_.last_member());
  }
  if (!UnderFirstRules()) worker.set_pass_sequence(outcome.sequence());
  TopUp(*pass, worker, FirstUse(join), live_.size());
}

pb::PassRecord& Ledger::AddPass(const pb::Command::JoinPass& join) {
  passes_by_name_[join.name()] = state_.passes_size();
  pb::PassRecord& pass = *state_.add_passes();
  if (join.has_recalled()) {
    pass = join.recalled();
    state_.set_archived_passes(std::max<uint64_t>(state_.archived_passes(), 1) - 1);
    KeepExclusions(pass);
  } else {
    pass = NewPass(join);
    NoteIfFinished(pass);
  }
  if (!UnderFirstRules()) pass.set_since_version(version());
  return pass;
}

void Ledger::GrowPass(const pb::Command::JoinPass& join, pb::Outcome& outcome) {
  const pb::PassRecord* before = PassOf(join);
  pb::PassRecord grown = before != nullptr ? *before : NewPass(join);
  ShrinkParts(grown, FirstUnsavedItem(grown));
  const bool is_hashed = state_.rules() >= kRulesWithHashedFiles;
  std::vector<std::string> events;
  outcome.set_new_parts(
      is_hashed ? TakeListing(grown, join.listing_hash(), join.listing(), version(), events)
                : TakeInAsBefore(grown, join.listing_hash(), join.listing(), state_.rules()));
  pb::PassRecord* pass = MutablePass(join.name());
  if (pass == nullptr) pass = &AddPass(join);
  grown.set_since_version(pass->since_version());
  *pass = std::move(grown);
  for (std::string& event : events) Note("pass", std::move(event));
  NoteNewParts(*pass, outcome.new_parts());
  if (is_hashed) {
    // Workers that survey the files join with an empty listing.
    if (!join.listing().parts().empty()) NoteWholeListing(*pass, outcome);
    return;
  }
  const auto gone = SettleUndoneFilesAsBefore(state_, join.name(), join.listing());
  if (gone.empty()) return;
  outcome.set_notice(DescribeGoneFiles(join.name(), gone));
  Note("pass", outcome.notice());
}

pb::PassRecord& Ledger::PassInUse(const std::string& name) {
  pb::PassRecord* pass = MutablePass(name);
  if (pass == nullptr) Refuse(fmt::format("no pass '{}' is in use", name));
  return *pass;
}

std::string Ledger::Retire(const pb::Command::Retire& retire) {
  pb::PassRecord& pass = PassInUse(retire.pass());
  const std::vector<std::string> names =
      state_.rules() >= kRulesWithHashedFiles
          ? RetireFiles(pass, retire.file())
          : RetireFilesAsBefore(pass, retire.file(), state_.rules());
  if (names.empty()) {
    Refuse(fmt::format("pass '{}' has set aside no file{}", retire.pass(),
                       retire.file().empty() ? "" : fmt::format(" '{}'", retire.file())));
  }
  return ListFiles(names);
}

std::string Ledger::Admit(const pb::Command::Retire& admit) {
  pb::PassRecord& pass = PassInUse(admit.pass());
  const int parts_before = pass.parts_size();
  const std::vector<std::string> names = AdmitFiles(pass, admit.file());
  NoteNewParts(pass, pass.parts_size() - parts_before);
  if (pass.has_files()) pass.mutable_files()->set_changed_unix_millis(unix_millis_);
  return ListFiles(names);
}

void Ledger::Exclude(const pb::Command::Exclude& exclude, pb::Outcome& outcome) {
  ChangeExclusions(state_, exclude);
  // A rollback may have taken it away.
  if (pb::PassRecord* pass = MutablePass(exclude.files().pass()); pass && pass->has_files()) {
    KeepExclusions(*pass);
    if (state_.rules() >= kRulesWithExcludedBytes && !exclude.files().path().empty()) {
      for (std::string& name : HoldersOfExcluded(state_, *pass))
        outcome.add_holders(std::move(name));
    }
    pass->mutable_files()->set_changed_unix_millis(unix_millis_);
  }
  for (const pb::Exclusion& each : state_.exclusions()) {
    if (each.pass() == exclude.files().pass()) outcome.add_names(each.path());
  }
}

void Ledger::KeepExclusions(pb::PassRecord& pass) {
  std::vector<std::string> elsewhere;
  if (ApplyExclusions(state_, pass, elsewhere)) NoteIfFinished(pass);
  if (elsewhere.empty() || state_.rules() < kRulesWithExcludedBytes) return;
  Note("pass", fmt::format("pass '{}' goes on without what is excluded at another path: {}",
                           pass.name(), ListFiles(elsewhere)));
}

void Ledger::NoteNewParts(pb::PassRecord& pass, uint64_t count) {
  NoteTakenFiles(state_, pass, count);
  KeepExclusions(pass);
}

uint64_t Ledger::FirstUnsavedItem(const pb::PassRecord& pass) const {
  uint64_t first = pass.unclaimed().empty() ? pass.items() : pass.unclaimed(0).begin();
  for (const Member member : live_) {
    if (record(member).pass() != pass.name()) continue;
    for (const pb::Range& range : record(member).share()) first = std::min(first, range.begin());
  }
  return first;
}

void Ledger::UsePass(pb::WorkerRecord& worker, const pb::PassUse& use) {
  pb::PassRecord* pass = MutablePass(worker.pass());
  if (pass == nullptr) return;
  const bool was_finished = IsFinished(*pass);
  for (const pb::SetAside& aside : use.set_aside()) {
    const pb::Part* part =
        SetItemsAside(*pass, aside, PeekItems(worker.share(), 0, use.used()), state_.rules());
    if (part == nullptr) continue;
    Note("pass", fmt::format("{} set aside {} of pass '{}': {}", worker.name(), PathOf(*part),
                             pass->name(), aside.cause()));
  }
  for (const pb::Part& part : use.hashed()) NoteDigests(*pass, part);
  if (pass->last_member() != 0) pass->set_last_member(state_.last_member());
  CountExamples(*pass, use);
  if (state_.rules() >= kRulesWithPassSteps) CountStep(*pass, worker, use);
  if (use.used() > 0 && use.until() > 0 && pass->steps() == use.until())
    pass_finished_at_ = version();
  SaveItems(*pass, *worker.mutable_share(), use.used());
  if (!was_finished) NoteIfFinished(*pass);
  if (DeclinesShare(use)) {
    // To one who still has items, so that the fleet's leftovers make whole batches.
    const auto heir = std::ranges::find_if(live_, [&](Member member) {
      const pb::WorkerRecord& other = record(member);
      return &other != &worker && other.pass() == worker.pass() && !other.share().empty();
    });
    if (heir == live_.end()) return;
    Live(record(*heir).member()).mutable_share()->MergeFrom(worker.share());
    worker.clear_share();
    ReturnPermits(*pass, worker);
  } else if (use.release()) {
    GiveBackShare(*pass, worker);
  } else {
    TopUp(*pass, worker, use, live_.size());
  }
}

void Ledger::NoteIfFinished(pb::PassRecord& pass) {
  if (!IsFinished(pass)) return;
  pass_finished_at_ = version();
  ShrinkParts(pass, pass.items());
  if (!UnderFirstRules()) pass.set_finished_unix_millis(unix_millis_);
  if (state_.rules() < kRulesWithFinishNumbers) return;
  state_.set_finished_passes(state_.finished_passes() + 1);
  pass.set_finish_number(state_.finished_passes());
}

void Ledger::LeavePass(pb::WorkerRecord& worker) {
  if (pb::PassRecord* pass = MutablePass(worker.pass())) GiveBackShare(*pass, worker);
  worker.clear_pass();
}

void Ledger::GiveBackShare(pb::PassRecord& pass, pb::WorkerRecord& worker) {
  ReturnShare(pass, *worker.mutable_share());
  ReturnPermits(pass, worker);
  if (!UnderFirstRules()) MergeRanges(*pass.mutable_unclaimed());
}

const pb::PassRecord* Ledger::FindPass(std::string_view name) const {
  const auto found = passes_by_name_.find(absl::string_view(name.data(), name.size()));
  return found == passes_by_name_.end() ? nullptr : &state_.passes(found->second);
}

pb::PassRecord* Ledger::MutablePass(std::string_view name) {
  return const_cast<pb::PassRecord*>(FindPass(name));
}

void Ledger::IndexPasses() {
  passes_by_name_.clear();
  for (int i = 0; i < state_.passes_size(); ++i) passes_by_name_[state_.passes(i).name()] = i;
}

}  // namespace paceline
