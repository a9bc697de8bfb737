#include "core/protocol/coordinator/outsiders.h"

#include <fmt/core.h>

#include <utility>

#include "core/protocol/coordinator/stray_workers.h"

namespace paceline {

void Outsiders::OnClientAhead(Peer client, Version seen, Peer via) {
  Ahead& ahead = ahead_[client];
  ahead.seen = seen;
  if (via != 0) ahead.via = via;
}

void Outsiders::Review() {
  if (!batch_) return Gather();
  if (!keeper_.Confirmed(batch_->record_ticket) || !director_.Confirmed(batch_->replicas_ticket))
    return;
  for (const auto& [client, ahead] : batch_->clients) TellClient(client, ahead);
  for (const auto& [server, boot] : batch_->boots) TellServer(server, boot);
  batch_.reset();
}

void Outsiders::Gather() {
  Batch batch{std::exchange(ahead_, {})};
  for (const auto& [name, spare] : roster_.spares()) {
    if (spare.beat.boot() != 0 && spare.beat.era() != roster_.era() && roster_.Reachable(spare))
      batch.boots[spare.peer] = spare.beat.boot();
  }
  if (batch.clients.empty() && batch.boots.empty()) return;
  batch.record_ticket = keeper_.RequestConfirmation();
  batch.replicas_ticket = director_.RequestConfirmation();
  batch_ = std::move(batch);
}

// The client finds that this term is not on the history that it has seen.
void Outsiders::TellClient(Peer client, const Ahead& ahead) {
  const pb::Directive::Lineage& lineage = director_.lineage();
  Message message;
  pb::View& view = *message.envelope.mutable_view();
  view.set_generation(keeper_.generation());
  view.mutable_ledger()->set_version(lineage.version());
  *view.mutable_ledger()->mutable_terms() =
      TermsSince(lineage.terms(), std::min(ahead.seen, lineage.version()));
  if (ahead.via != 0) host_.Send(ahead.via, WrapForRelay({client}, message));
  host_.Send(client, std::move(message));
  if (ahead.seen <= noted_) return;
  noted_ = ahead.seen;
  event_log_.Note("recovery",
                  fmt::format("the job has lost steps: a client has seen version {}", noted_));
}

void Outsiders::TellServer(Peer server, uint64_t boot) {
  Message message;
  pb::Directive& directive = *message.envelope.mutable_directive();
  directive.set_stamp(director_.NextStamp());
  directive.set_boot(boot);
  directive.set_confirmed(true);
  directive.set_committed_version(director_.lineage().version());
  directive.set_era(roster_.era());
  *directive.mutable_lineage() = director_.lineage();
  host_.Send(server, std::move(message));
}

}  // namespace paceline
