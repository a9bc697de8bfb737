#include "core/protocol/coordinator/rollback_wait.h"

#include <algorithm>

namespace paceline {

void RollbackWait::BeforeCommit(const pb::Manifest& manifest, Time now) {
  const auto begins = [](const pb::Command& command) { return command.restore().has_begin(); };
  if (std::ranges::none_of(manifest.commands(), begins)) return;
  since_ = now;
  if (awaited_.empty()) all_paused_ = true;
  for (const Ledger::Member member : ledger_.live()) {
    const pb::WorkerRecord& worker = ledger_.record(member);
    const Client* client = clients_.Find(worker.session());
    all_paused_ = all_paused_ && client != nullptr &&
                  client->beat.worker().activity() == pb::WorkerBeat::PAUSED;
    awaited_.insert(worker.name());
  }
  removed_ = awaited_;
}

void RollbackWait::Review(Time now) {
  if (awaited_.empty()) return;
  const pb::Settings& settings = ledger_.state().settings();
  const double patience = all_paused_ ? settings.start_timeout() : settings.stuck_timeout();
  if (ledger_.replacing()) {
    since_ = now;
  } else if (ledger_.InLockstep() && ToSeconds(now - since_) < patience) {
    const auto was_there = [this](Ledger::Member member) {
      return removed_.contains(ledger_.record(member).name());
    };
    all_paused_ = all_paused_ && std::ranges::all_of(ledger_.live(), was_there);
    std::erase_if(awaited_, [this](const std::string& name) { return !IsComing(name); });
  } else {
    awaited_.clear();
  }
}

bool RollbackWait::IsComing(const std::string& name) const {
  const pb::WorkerRecord* worker = ledger_.FindWorker(name);
  if (worker == nullptr || !worker->rolled_back()) return false;
  const Client* client = clients_.Find(worker->session());
  if (client == nullptr || !clients_.IsPresent(*client)) return false;
  const pb::WorkerBeat::Activity activity = client->beat.worker().activity();
  return activity == pb::WorkerBeat::PAUSED ? all_paused_ : activity != pb::WorkerBeat::STOPPED;
}

}  // namespace paceline
