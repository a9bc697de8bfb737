#include "core/protocol/coordinator/companies.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {

void Companies::Review() {
  reached_by_all_.clear();
  waiting_for_.clear();
  ByName<const pb::WorkerBeat*> last;
  ByName<uint64_t> highest;
  for (const auto& client : clients_.all()) {
    const pb::WorkerBeat& beat = client->beat.worker();
    const bool is_unheard = client->beat.sequence() == 0 && !beat.name().empty();
    if (!(is_unheard || beat.has_barrier()) || !MayStillCome(*client)) continue;
    // A member that this coordinator has yet to hear may be on its way to any barrier.
    if (is_unheard) return;
    const pb::Barrier& barrier = beat.barrier();
    const pb::WorkerBeat*& lowest = last[barrier.name()];
    if (lowest == nullptr || barrier.number() < lowest->barrier().number()) lowest = &beat;
    highest[barrier.name()] = std::max(highest[barrier.name()], barrier.number());
  }
  for (const auto& [name, beat] : last) {
    reached_by_all_[name] = beat->barrier().number();
    if (highest[name] == beat->barrier().number()) continue;
    waiting_for_ = std::max(waiting_for_, fmt::format("{} to reach barrier {} of '{}'",
                                                      beat->name(), highest[name], name));
  }
}

// A broken connection may be made again, and a worker that was declared dead may only be slow.
bool Companies::MayStillCome(const Client& client) const {
  const pb::Settings& settings = ledger_.state().settings();
  const double patience = client.hung_up ? settings.silent_timeout() : settings.idle_timeout();
  return ToSeconds(host_.Now() - client.heard) < patience;
}

uint32_t Companies::SharersOf(const std::string& pass) const {
  if (std::exchange(counted_at_, ledger_.version()) != ledger_.version()) {
    sharers_.clear();
    for (const auto& client : clients_.all()) {
      const std::string& its = client->beat.worker().pass();
      if (!its.empty() && clients_.IsPresent(*client)) ++sharers_[its];
    }
  }
  const auto found = sharers_.find(pass);
  return found == sharers_.end() ? 0 : found->second;
}

void Companies::FillView(const pb::WorkerBeat& beat, pb::View::Fleet& fleet) const {
  if (!beat.pass().empty()) fleet.set_sharers(SharersOf(beat.pass()));
  if (!beat.has_barrier()) return;
  const auto reached = reached_by_all_.find(beat.barrier().name());
  if (reached == reached_by_all_.end()) return;
  fleet.mutable_reached_by_all()->set_name(reached->first);
  fleet.mutable_reached_by_all()->set_number(reached->second);
}

}  // namespace paceline
