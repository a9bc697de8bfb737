#include "core/protocol/coordinator/command_filter.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/wire/outcomes.h"

namespace paceline {
namespace {

// Outcomes and events quote a command's text, and the ledger keeps thousands of them.
constexpr size_t kMaxTextBytes = 2048;

bool WorkersMaySend(const pb::Command& command) {
  return command.has_barrier() || command.has_declare() || command.has_join_pass() ||
         command.has_stop() || command.has_load() || command.has_assign() || command.has_pin() ||
         command.alter().has_declared();
}

size_t TextBytesOf(const pb::Command& command) {
  size_t of_trials = 0;
  for (const pb::TableChange& trial : command.alter().trials())
    of_trials = std::max(of_trials, trial.name().size() + trial.declared().name().size());
  return of_trials + command.author().size() + command.refusal().size() + command.evict().size() +
         command.set_rate().table().size() + command.declare().name().size() +
         command.load().spec().name().size() + command.join_pass().name().size() +
         command.join_pass().fingerprint().size() + command.drop().size() +
         command.alter().name().size() + command.alter().declared().name().size() +
         command.retire().pass().size() + command.retire().file().size() +
         command.admit().pass().size() + command.admit().file().size() +
         command.stop().name().size() + command.promote().path().size() +
         command.exclude().files().ByteSizeLong();
}

pb::Outcome OutcomeOf(std::string error) {
  pb::Outcome outcome;
  outcome.set_error(std::move(error));
  return outcome;
}

}  // namespace

std::optional<pb::Join> CommandFilter::JoinOf(Peer session, const pb::ClientBeat& beat) const {
  const pb::WorkerBeat& worker = beat.worker();
  if (!worker.has_join_replacing() || barred_.contains(session)) return std::nullopt;
  pb::Join join;
  join.set_name(worker.name());
  join.set_session(session);
  join.set_replaces(worker.join_replacing());
  join.set_default_name(beat.default_name());
  if (ledger_.FindWorker(join.name()) == nullptr) {
    pb::Recollection recollection;
    if (!recollection.ParseFromString(beat.recollection())) return std::nullopt;
    join.set_absent_at(recollection.absent_at());
    if (recollection.has_record()) *join.mutable_recalled() = recollection.record();
  }
  return ledger_.Admits(join) ? std::optional(join) : std::nullopt;
}

// A repeatable command always names the latest version that its client has seen. With an old one it
// may be a late copy of a command whose refusal has been forgotten, or whose table was dropped.
bool CommandFilter::IsOpen(const pb::Command& command) const {
  const pb::LedgerState& state = ledger_.state();
  const bool is_late =
      command.seen_version() < std::max(state.forgotten_version(), state.reshaped_at());
  const bool must_wait = ledger_.replacing() && !RunsDuringRestore(command);
  return !command.has_barrier() && !(is_late && IsRepeatable(command)) && !must_wait &&
         ledger_.FindOutcome(command.session(), command.sequence()) == nullptr;
}

bool CommandFilter::NeedsRound(Role role, const pb::Command& command) const {
  return IsOpen(command) && !AnswerWithoutRound(role, command);
}

std::optional<pb::Outcome> CommandFilter::AnswerWithoutRound(Role role,
                                                             const pb::Command& command) const {
  if (!IsOpen(command)) return std::nullopt;
  if (role == Role::kWorker && !WorkersMaySend(command)) {
    return OutcomeOf("a worker's credentials do not allow this command");
  }
  if (TextBytesOf(command) > kMaxTextBytes) {
    return OutcomeOf(fmt::format("a command's names take {} bytes at most", kMaxTextBytes));
  }
  if (ledger_.MayHaveForgotten(command)) return OutcomeOf(std::string(kOutcomeForgotten));
  // What a process sent before it was replaced may arrive after its successor's steps.
  const pb::WorkerRecord* author = ledger_.FindWorker(command.author());
  if (command.has_assign() && author != nullptr &&
      (command.has_last_member() ? author->member() > command.last_member()
                                 : author->session() != command.session())) {
    return OutcomeOf(fmt::format("worker '{}' was replaced first", command.author()));
  }
  if (command.has_declare() && ledger_.catalog().contains(TableIdOf(command.declare().name()))) {
    std::string error = ledger_.DeclarationError(command.declare());
    // Primaries drop an upload once its table exists, so a command with one can take no round.
    if (error.empty() && !command.has_upload() && ledger_.LacksShapeOf(command.declare())) {
      return std::nullopt;
    }
    return OutcomeOf(std::move(error));
  }
  return command.has_join_pass() ? AnswerToJoinPass(command.join_pass()) : std::nullopt;
}

// A restarted worker goes through every finished pass, and holds the fleet's clock meanwhile. So
// such a join gets no round, unless the worker has items of another pass to give back, or the first
// fingerprint for this one.
std::optional<pb::Outcome> CommandFilter::AnswerToJoinPass(
    const pb::Command::JoinPass& join) const {
  if (join.has_survey()) return ledger_.TurnAway(join);
  const pb::WorkerRecord* worker = ledger_.FindLive(join.member());
  if (worker == nullptr) return std::nullopt;
  std::optional<pb::Outcome> answer = ledger_.TurnAway(join);
  if (!answer || !answer->pass_finished()) return answer;
  const bool brings_fingerprint = !join.fingerprint().empty() && !answer->pass_verified();
  return brings_fingerprint || !worker->share().empty() ? std::nullopt : answer;
}

void ThinCommands(const Ledger& ledger, pb::Manifest& manifest) {
  auto& commands = *manifest.mutable_commands();
  if (const auto alone = std::ranges::find_if(commands, Reshapes); alone != commands.end()) {
    commands.SwapElements(0, static_cast<int>(alone - commands.begin()));
    return commands.DeleteSubrange(1, commands.size() - 1);
  }
  // A whole fleet may bring the same list. The first to run makes the others' needless.
  std::set<std::string> bringing;
  int kept = 0;
  for (int place = 0; place < commands.size(); ++place) {
    pb::Command& command = commands[place];
    const pb::Command::JoinPass& join = command.join_pass();
    if (const pb::PassRecord* pass = ledger.FindPass(join.name())) {
      command.mutable_join_pass()->clear_recalled();
      if (HasTakenIn(*pass, join.listing_hash())) command.mutable_join_pass()->clear_listing();
    }
    const bool is_large =
        join.has_listing() || join.survey().news().has_advance() || Grows(join.recalled());
    if (!is_large || bringing.insert(join.name()).second) commands.SwapElements(kept++, place);
  }
  commands.DeleteSubrange(kept, commands.size() - kept);
}

void LimitAssignments(uint64_t most_bytes, pb::Manifest& manifest) {
  auto& commands = *manifest.mutable_commands();
  std::vector<int> places;
  for (int place = 0; place < commands.size(); ++place) {
    if (commands[place].has_upload() && commands[place].upload_kib() > 0) places.push_back(place);
  }
  std::ranges::stable_sort(places, {}, [&](int place) { return commands[place].seen_version(); });
  std::set<int, std::greater<>> waiting;
  uint64_t kib = 0;
  for (const int place : places) {
    kib += commands[place].upload_kib();
    if (kib > most_bytes >> 10 && place != places.front()) waiting.insert(place);
  }
  for (const int place : waiting) commands.DeleteSubrange(place, 1);
}

}  // namespace paceline
