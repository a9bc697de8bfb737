#include "sim/oracle/server_oracle.h"

#include <algorithm>
#include <ranges>

#include "core/protocol/wire/seal.h"
#include "sim/world/disk.h"

namespace paceline::sim {

ServerOracle::ServerOracle(World& world, History& history, SlotMap first_slot_map)
    : world_(world),
      history_(history),
      first_slot_map_(std::move(first_slot_map)),
      slot_map_(first_slot_map_) {}

void ServerOracle::OnSend(const Process& from, const Process& to, const Message& message) {
  const pb::Envelope& envelope = message.envelope;
  switch (envelope.body_case()) {
    case pb::Envelope::kSeal:
      return OnSeal(to, message);
    case pb::Envelope::kView:
      history_.at(envelope.view().ledger().version());
      return;
    case pb::Envelope::kBundle:
      for (const pb::Bundle::Item& item : envelope.bundle().items())
        OnSend(from, to, {item.envelope()});
      return world_.Count("bundle sent");
    case pb::Envelope::kReadReply:
      return OnReadReply(from, envelope.read_reply());
    case pb::Envelope::kReplicaBeat:
      return OnBeat(from, envelope.replica_beat());
    case pb::Envelope::kDirective:
      return OnDirective(to, envelope.directive());
    case pb::Envelope::kInstalment:
      return world_.Count("instalment sent");
    case pb::Envelope::kPreview:
      if (envelope.preview().reply().base() != 0) world_.Count("preview sent as differences");
      return;
    case pb::Envelope::kImagePiece:
      return world_.Count("image piece sent");
    case pb::Envelope::kRounds:
      if (envelope.rounds().fetched()) world_.Count("rounds fetched");
      return;
    case pb::Envelope::kPromiseReply:
      if (!envelope.promise_reply().granted()) world_.Count("promise refused");
      return;
    case pb::Envelope::kStage:
      return OnStage(to, message);
    case pb::Envelope::kReceipt:
      return OnReceipt(from, envelope.receipt());
    default:
      return;
  }
}

void ServerOracle::OnStage(const Process& to, const Message& message) {
  const pb::Stage& stage = message.envelope.stage();
  const std::tuple slice(to.peer(), stage.source(), stage.index());
  if (stage.release()) slices_sent_.erase(slice);
  if (message.payload.empty()) return;
  slices_sent_[slice] = stage.attempt();
  if (!replicas_.contains(to.peer())) return;
  const uint64_t digest = DigestOf(message.payload);
  const auto first =
      slice_digests_
          .try_emplace({replicas_.at(to.peer()).shard, stage.source(), stage.index()}, digest)
          .first;
  Require(first->second == digest, "slice {} of {} was staged again with other bytes",
          stage.index(), stage.source());
}

// A turn is routine, unless it is for a slice that this replica was sent before it was asked.
void ServerOracle::OnReceipt(const Process& from, const pb::Receipt& receipt) {
  if (receipt.result() != pb::Receipt::GRANTED) return;
  const auto sent = slices_sent_.find({from.peer(), receipt.source(), receipt.index()});
  if (sent != slices_sent_.end() && sent->second < receipt.attempt())
    world_.Count("slice was missing");
}

void ServerOracle::OnSeal(const Process& to, const Message& message) {
  const Bytes sealed = ManifestIn(message);
  const auto manifest = Parse<pb::Manifest>(sealed);
  const auto [layout, shard] = replicas_.at(to.peer()).shard;
  Require(layout <= layout_, "layout {} got a round before the record named it", layout);
  const auto [round, is_new] =
      rounds_.try_emplace(manifest.round(), Round{manifest, sealed, layout});
  if (is_new && rounds_.contains(manifest.parent()) &&
      rounds_.at(manifest.parent()).manifest.fence())
    world_.Count(layout < layout_ ? "fence found after etcd forgot it" : "fence taken over");
  Require(round->second.sealed.text() == sealed.text(), "two rounds have the id {}", round->first);
  const uint64_t boot = message.envelope.seal().boot();
  Require(round->second.summed_by.try_emplace(shard, boot).first->second == boot,
          "two primaries of shard {} may each make a sum for round {}", shard, round->first);
  if (manifest.has_slot_map()) sealed_slot_maps_.insert(manifest.slot_map().SerializeAsString());
  if (is_new && manifest.version() <= highest_sealed_) world_.Count("round abandoned");
  highest_sealed_ = std::max(highest_sealed_, manifest.version());
}

void ServerOracle::OnReadReply(const Process& from, const pb::ReadReply& reply) {
  if (reply.queued()) return world_.Count("read queued");
  if (reply.unavailable()) return world_.Count("read turned away");
  if (reply.pieces() > 0) world_.Count("piece of an answer sent");
  if (reply.lost()) return world_.Count("snapshot lost");
  if (reply.error().starts_with("unknown table") && history_.ledger().state().reshaped_at() > 0)
    return;
  Require(reply.error().empty(), "{} refused a good read: {}", from.name(), reply.error());
  Require(reply.of_snapshot() || reply.version() >= replicas_.at(from.peer()).floor,
          "P7: {} served version {} before it had caught up", from.name(), reply.version());
  history_.RequireComplete(reply.version(), reply.minimum(), "P2: a reply's minimum");
}

void ServerOracle::OnBeat(const Process& from, const pb::ReplicaBeat& beat) {
  if (beat.relayed()) return;  // It is not the sender's own.
  const Replica& replica = replicas_.at(from.peer());
  history_.at(beat.applied_version());
  const auto first =
      digests_.try_emplace({replica.shard, beat.applied_version()}, beat.state_digest()).first;
  Require(first->second == beat.state_digest(), "{} differs from its peers at version {}",
          from.name(), beat.applied_version());
  if (beat.prepared_round() == 0) return;
  const Round& prepared = rounds_.at(beat.prepared_round());
  Require(prepared.synced.contains(from.peer()), "P6: {} voted for round {} before it was synced",
          from.name(), beat.prepared_round());
  Require(prepared.manifest.version() >= replica.floor, "P7: {} voted before it had caught up",
          from.name());
}

void ServerOracle::OnDirective(const Process& to, const pb::Directive& directive) {
  const uint32_t layout =
      replicas_.contains(to.peer()) ? replicas_.at(to.peer()).shard.first : layout_;
  Primary& primary = primaries_[{layout, directive.shard()}];
  if (directive.stamp() < primary.since) return;
  const bool is_first =
      history_.latest() == (layout == 0 ? 0 : history_.ledger().state().resharded_at());
  if (!is_first && primary.slot != directive.primary()) world_.Count("primary changed");
  primary = {directive.stamp(), directive.primary()};
}

void ServerOracle::OnBoot(Peer replica, uint32_t layout, uint32_t shard) {
  replicas_[replica] = {.shard = {layout, shard}, .floor = recorded_};
}

std::optional<uint32_t> ServerOracle::ShardOf(Peer replica) const {
  const auto found = replicas_.find(replica);
  return found == replicas_.end() ? std::nullopt : std::optional(found->second.shard.second);
}

void ServerOracle::OnSync(Peer replica, const Payload& record) {
  for (const RoundId id : RoundsIn(record)) {
    rounds_.at(id).synced.insert(replica);
    rounds_.at(id).erased.erase(replica);
  }
}

void ServerOracle::OnErase(Peer replica, RoundId round) {
  world_.Count("round erased");
  Round& erased = rounds_.at(round);
  Require(!erased.keepers.contains(replica), "P5: a replica that version {} rests on has erased it",
          erased.manifest.version());
  erased.synced.erase(replica);
  erased.erased.insert(replica);
}

// The chain's first round commits the others. A copy of it is of no use without them.
void ServerOracle::NameKeepers(const std::vector<Round*>& chain) {
  std::set<Peer>& keepers = chain.front()->synced;
  for (const Round* round : chain) {
    for (const Peer replica : round->erased) keepers.erase(replica);
  }
  for (Round* round : chain) round->keepers = keepers;
}

// A round is committed once the record names it or a descendant, even if etcd forgets that later.
void ServerOracle::OnRecord(pb::CommitRecord record) {
  if (record.slot_map().layout().number() > layout_) FollowLayout(record.slot_map().layout());
  if (record.slot_map().layout().number() < layout_) record.clear_slot_map();
  if (record.generation() > generation_ && history_.latest() > 0)
    world_.Count("coordinator changed");
  generation_ = record.generation();
  // Only an etcd that forgets lowers a floor. Reads are still held to all that was acknowledged.
  const bool advances = std::exchange(recorded_, record.version()) < record.version();
  for (auto& [peer, replica] : replicas_) replica.floor = std::min(replica.floor, recorded_);

  std::vector<Round*> chain;
  RoundId round = record.round();
  Version version = record.version();
  for (; version > history_.latest(); --version) {
    chain.push_back(&rounds_.at(round));
    Require(chain.back()->layout == layout_, "P1: layout {} commits after the job has left it",
            chain.back()->layout);
    round = chain.back()->manifest.parent();
  }
  Require(history_.at(version).round == round, "P1: version {} is both round {} and round {}",
          version, history_.at(version).round, round);
  if (!chain.empty()) {
    NameKeepers(chain);
    RequireDurable(*chain.front());
  }
  // After a rollback of etcd, a late swap may commit a round that a successor committed before.
  FollowSlots(record, /*commits=*/advances);
  if (chain.size() > 1) world_.Count("round committed by a successor");
  for (const Round* next : std::views::reverse(chain)) {
    const pb::Manifest& manifest = next->manifest;
    Require(!manifest.has_slot_map() ||
                manifest.slot_map().stamp() > history_.ledger().state().slot_map().stamp(),
            "version {} brings back an earlier slot_map", manifest.version());
    history_.Commit(manifest);
    logged_slot_maps_[manifest.version()] = history_.ledger().state().slot_map();
  }
  if (!chain.empty()) RequireSlotsOfLedger(history_.latest());
}

// Whatever etcd forgets, a recovery on the old servers must find a fence.
void ServerOracle::FollowLayout(const pb::Layout& layout) {
  const auto is_fence = [&](const Round& round) {
    return round.manifest.fence() && round.manifest.parent() == history_.ledger().round();
  };
  const auto is_fenced = [&](const auto& entry) {
    RoundId id = entry.first;
    while (id > history_.ledger().round() && !is_fence(rounds_.at(id)))
      id = rounds_.at(id).manifest.parent();
    return id > history_.ledger().round() && !ShardWithoutMajority(entry.second);
  };
  Require(std::ranges::any_of(rounds_, is_fenced),
          "the job moved before its old servers were fenced");
  Require(layout.number() == history_.ledger().state().resharding().layout().number(),
          "the job moved to layout {}, which it was not moving to", layout.number());
  history_.Reshard();
  layout_ = layout.number();
  first_slot_map_.clear();
  for (int shard = 0; shard < layout.shards_size(); ++shard) {
    for (int slot = 0; slot < layout.shards(shard).replicas_size(); ++slot)
      first_slot_map_[{shard, slot}] = layout.shards(shard).replicas(slot).name();
  }
  slot_map_ = first_slot_map_;
  for (auto& [version, logged] : logged_slot_maps_) logged = history_.ledger().state().slot_map();
}

std::optional<uint32_t> ServerOracle::ShardWithoutMajority(const Round& round) const {
  std::map<uint32_t, int> leads;
  for (const auto& [slot, name] : slot_map_) {
    leads[slot.first] += round.synced.contains(PeerOfNode(name)) ? 1 : -1;
  }
  for (const auto& [shard, lead] : leads) {
    if (lead <= 0) return shard;
  }
  return std::nullopt;
}

void ServerOracle::RequireDurable(const Round& round) const {
  const std::optional<uint32_t> shard = ShardWithoutMajority(round);
  Require(!shard, "P5: no majority of shard {} has synced version {}", shard.value_or(0),
          round.manifest.version());
}

SlotMap ServerOracle::HoldersIn(const pb::SlotMap& slot_map) const {
  SlotMap holders = MovedSlots(slot_map);
  holders.insert(first_slot_map_.begin(), first_slot_map_.end());
  return holders;
}

// The slots' new holders must have a majority for the recorded round, as the old ones had.
void ServerOracle::FollowSlots(const pb::CommitRecord& record, bool commits) {
  const bool held_before = !records_.emplace(record.holder_boot(), record.write()).second;
  const Stamp stamp_before = std::exchange(slot_map_stamp_, record.slot_map().stamp());
  const SlotMap slot_map = HoldersIn(record.slot_map());
  if (std::exchange(slot_map_, slot_map) == slot_map) return;
  if (commits) {
    world_.Count("slot moved");
    if (!held_before && record.version() <= history_.latest())
      RequireSlotsOfLedger(record.version());
    return RequireDurable(rounds_.at(record.round()));
  }
  // etcd has gone back to an earlier value, or a coordinator has put back what a round recorded.
  const bool put_back = slot_map_stamp_ > stamp_before &&
                        sealed_slot_maps_.contains(record.slot_map().SerializeAsString());
  Require(held_before || put_back, "a slot moved without a round");
}

// Whatever etcd has forgotten, no round commits on other holders than those that it names itself.
void ServerOracle::RequireSlotsOfLedger(Version version) const {
  const pb::SlotMap& logged = logged_slot_maps_.at(version);
  for (const auto& [slot, holder] : HoldersIn(logged)) {
    const std::string& recorded = slot_map_.at(slot);
    const auto closes_move = [&, slot = slot](const pb::Assignment& entry) {
      return entry.stage() == pb::Assignment::INCOMING && entry.closing() &&
             entry.shard() == slot.first && entry.index() == slot.second &&
             entry.node().name() == recorded;
    };
    Require(recorded == holder || std::ranges::any_of(logged.assignments(), closes_move),
            "version {} commits with {} in the slot of {}", version, recorded, holder);
  }
}

}  // namespace paceline::sim
