#include "protocol/coordinator/command_screen.h"

namespace paceline {
namespace {

bool WorkersMaySend(const pb::Command& command) {
  return command.has_barrier() || command.has_declare() || command.has_join_pass() ||
         command.has_stop();
}

}  // namespace

std::optional<pb::Join> CommandScreen::JoinOf(Peer session, const pb::ClientBeat& beat) const {
  const pb::WorkerBeat& worker = beat.worker();
  if (!worker.has_join_replacing()) return std::nullopt;
  pb::Join join;
  join.set_name(worker.name());
  join.set_session(session);
  join.set_replaces(worker.join_replacing());
  return ledger_.Admits(join) ? std::optional(join) : std::nullopt;
}

std::optional<std::string> CommandScreen::ErrorWithoutRound(Role role,
                                                            const pb::Command& command) const {
  if (command.has_barrier() ||
      ledger_.FindOutcome(command.session(), command.sequence()) != nullptr) {
    return std::nullopt;
  }
  if (role == Role::kWorker && !WorkersMaySend(command)) {
    return "a worker's credentials do not allow this command";
  }
  if (command.has_declare() && ledger_.catalog().contains(TableIdOf(command.declare().name()))) {
    return ledger_.DeclarationError(command.declare());
  }
  const bool repeatable = command.has_declare() || command.has_join_pass() || command.has_stop();
  if (!repeatable && command.seen_version() < ledger_.state().forgotten_version()) {
    return "the command is too old for the job to say whether it ran";
  }
  return std::nullopt;
}

bool CommandScreen::JoinsFinishedPass(const pb::Command& command) const {
  if (!command.has_join_pass() || !ledger_.HasFinished(command.join_pass())) return false;
  const pb::WorkerRecord* worker = ledger_.FindLive(command.join_pass().member());
  return worker != nullptr && worker->share().empty();
}

bool CommandScreen::NeedsRound(Role role, const pb::Command& command) const {
  return !command.has_barrier() && !JoinsFinishedPass(command) &&
         ledger_.FindOutcome(command.session(), command.sequence()) == nullptr &&
         !ErrorWithoutRound(role, command);
}

}  // namespace paceline
