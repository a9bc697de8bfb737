#include "core/protocol/coordinator/coordinator.h"

#include <fmt/core.h>

#include <ranges>

#include "core/base/host_name.h"
#include "core/protocol/coordinator/lost_machines.h"
#include "core/protocol/timing/views.h"

namespace paceline {
namespace {

pb::Status::Replica Describe(const ReplicaRoster& roster, const ReplicaRoster::Slot& slot) {
  pb::Status::Replica replica;
  *replica.mutable_node() = slot.node;
  replica.set_boot(slot.beat.boot());
  replica.set_reachable(roster.Reachable(slot));
  replica.set_cut_from_coordinator(!roster.HearsDirectly(slot));
  replica.set_caught_up(roster.Serving(slot) && !slot.stalls());
  replica.set_disk_hangs(slot.beat.stall() == pb::ReplicaBeat::DISK);
  if (const auto percent = roster.LoadedPercent(slot)) replica.set_loaded_percent(*percent);
  replica.set_applied_version(slot.beat.applied_version());
  *replica.mutable_totals() = slot.beat.totals();
  return replica;
}

void DescribeRecovery(const Recovery& recovery, const ReplicaRoster& roster, pb::Status& status) {
  for (const auto& [name, node] : recovery.servers()) {
    if (roster.FindServer(name) == nullptr) *status.add_spares()->mutable_node() = node;
  }
  for (const auto& [name, node] : recovery.silent_next_servers())
    *status.add_spares()->mutable_node() = node;
  status.set_waiting_for(recovery.WaitingFor());
  status.set_lost(recovery.JobIsLost());
}

// The servers of other layouts go on greeting the coordinators.
std::optional<uint32_t> LayoutOfSender(const pb::Envelope& envelope) {
  if (envelope.has_replica_beat()) return envelope.replica_beat().node().layout();
  if (envelope.has_hello()) return envelope.hello().layout();
  if (envelope.has_spare_offer()) return envelope.spare_offer().layout();
  return std::nullopt;
}

// None without the bundled etcd on several hosts.
const pb::Node* SelfOnHostOfEtcd(const CoordinatorConfig& config) {
  const auto self = std::ranges::find(config.coordinators, config.name, &pb::Node::name);
  return config.etcd_members.empty() || self == config.coordinators.end() ? nullptr : &*self;
}

std::vector<std::string> ServersBeside(const CoordinatorConfig& config) {
  const pb::Node* self = SelfOnHostOfEtcd(config);
  return self == nullptr ? std::vector<std::string>() : ServersBeside(*self, config);
}

// Its members of etcd have left, and the machine has no other part in the job, or else this etcd
// does not know that they have.
bool HasLostItsMembers(const CoordinatorConfig& config, const pb::CommitRecord& record) {
  const pb::Node* self = SelfOnHostOfEtcd(config);
  if (self == nullptr) return false;
  bool has_any = false;
  bool is_unaware = false;
  for (const EtcdCandidate& member : config.etcd_members) {
    if (!OnOneHost(member.node.address(), self->address())) continue;
    const std::string& name = member.node.name();
    if (!IsRetired(name, record.slot_map().releases())) return false;
    has_any = true;
    is_unaware |= std::ranges::count(record.successions(), name, &pb::Succession::leaver) == 0;
  }
  return has_any && (is_unaware || ServersBeside(*self, config).empty());
}

}  // namespace

Coordinator::Coordinator(CoordinatorConfig config, CoordinatorHost& host)
    : config_(std::move(config)),
      host_(host),
      roster_(config_, host),
      keeper_(config_, host, [this] { OnRecordChanged(); }),
      neighbours_(ServersBeside(config_)),
      ticked_(host.Now()) {}

void Coordinator::OnMessage(Sender from, Message message) {
  pb::Envelope& envelope = message.envelope;
  if (envelope.has_client_beat()) {
    OnClientBeat(from, std::move(message));
  } else if (envelope.has_bundle() && from.role == Role::kWorker) {
    OnBeatsOfHost(std::move(*envelope.mutable_bundle()));
  } else if (envelope.has_status_request()) {
    OnStatusRequest(from, envelope.status_request());
  } else if (envelope.has_sending()) {
    for (const Peer peer : envelope.sending().peers()) {
      roster_.OnSeenSending(peer);
      if (sequencer_) sequencer_->OnSeenSending(peer);
    }
  } else if (from.role == Role::kNode) {
    OnNodeMessage(from.peer, message);
  } else {
    throw InvalidArgument("only a node may send this kind of message");
  }
}

void Coordinator::OnClientBeat(Sender from, Message message) {
  pb::ClientBeat& beat = *message.envelope.mutable_client_beat();
  hearing_.carried().erase(from.peer);
  if (sequencer_) return sequencer_->OnClientBeat(from, std::move(message.envelope));
  if (recovery_) return recovery_->ExplainDelay(from.peer);
  strays_.OnBeat(from.peer, beat, host_.Now());
  if (!beat.hears_no_coordinator()) return;
  const auto holder =
      std::ranges::find(config_.coordinators, keeper_.record().holder(), &pb::Node::name);
  if (holder == config_.coordinators.end() || holder->name() == config_.name) return;
  host_.Send(PeerOfNode(holder->name()), WrapForRelay(from, std::move(message)));
}

void Coordinator::OnBeatsOfHost(pb::Bundle bundle) {
  for (pb::Bundle::Item& item : *bundle.mutable_items()) {
    if (!item.envelope().has_client_beat()) throw InvalidArgument("a bundle holds more than beats");
    // A beat that its worker's end has overtaken must not bring it back.
    if (!sequencer_ || !sequencer_->IsConnected(item.worker())) continue;
    try {
      sequencer_->OnClientBeat({item.worker(), Role::kWorker}, std::move(*item.mutable_envelope()));
    } catch (const InvalidArgument&) {
      continue;  // The aggregator is not at fault. The worker will beat directly, and be told.
    }
  }
}

void Coordinator::OnRelay(Peer from, Message message) {
  const pb::Relay& relay = message.envelope.relay();
  Message inner{.payload = std::move(message.payload)};
  if (!inner.envelope.ParseFromString(relay.envelope())) throw InvalidArgument("malformed relay");
  if (inner.envelope.has_view()) {
    inner.envelope.mutable_view()->set_relayed(true);
    if (strays_.Has(relay.client())) host_.Send(relay.client(), std::move(inner));
    return;
  }
  if (!sequencer_) return;
  try {
    sequencer_->OnClientBeat(
        {relay.client(), relay.is_operator() ? Role::kOperator : Role::kWorker},
        std::move(inner.envelope), from);
  } catch (const InvalidArgument& error) {
    // The standby is not at fault, and would take a closed connection for this process's death.
    host_.Log(fmt::format("a beat that a standby passed on is refused: {}", error.what()));
  }
}

void Coordinator::OnStatusRequest(Sender from, const pb::StatusRequest& request) {
  if (request.has_move() && from.role == Role::kWorker) {
    throw InvalidArgument("only an operator may move a replica");
  }
  if (request.has_go_on() && from.role == Role::kWorker) {
    throw InvalidArgument("only an operator may say to go on");
  }
  const auto prospect = request.has_go_on() ? OnGoOn(request.go_on()) : std::nullopt;
  Message reply;
  pb::Status& status = *reply.envelope.mutable_status() = Status(request);
  status.set_certificates_end(host_.CertificatesEnd());
  if (prospect) *status.mutable_prospect() = *prospect;
  if (request.has_move() && sequencer_) status.set_move_refusal(sequencer_->OnMove(request.move()));
  host_.Send(from.peer, std::move(reply));
}

std::optional<pb::Prospect> Coordinator::OnGoOn(const pb::GoOn& consent) {
  if (recovery_ && generation_ < consent.generation()) Resign(consent.generation() - 1);
  // Only a recovery can tell what is left, and give the rest up.
  const bool has_committed = sequencer_ && GenerationOf(keeper_.record().round()) == generation_;
  if (has_committed && consent.trial() && consent.from_less() && !roster_.CutOff() &&
      !roster_.Outage().empty()) {
    Resign(generation_);
  }
  // A recovery that needed only etcd to run again is over before the operator's word comes.
  if (sequencer_ && !consent.trial()) return sequencer_->OnGoOn(consent);
  if (!recovery_) return std::nullopt;
  if (!consent.trial()) recovery_->Allow(consent);
  return recovery_->ProspectOf(consent);
}

void Coordinator::OnReplicaBeat(Peer from, pb::ReplicaBeat beat) {
  const uint64_t promised = beat.promised();
  const Stamp stamp = beat.highest_stamp();
  const uint64_t objects_to = beat.objects_to();
  const auto at = roster_.OnBeat(from, std::move(beat));
  if (promised > generation_) return Resign(promised);
  if (generation_ == 0) return;
  // Its rounds are of another history, in which they may outrank those of this generation.
  const bool is_foreign =
      GenerationOf(stamp) >= generation_ && !(sequencer_ && sequencer_->HasIssued(stamp));
  if (is_foreign) return Resign(GenerationOf(stamp));
  if (objects_to == generation_) return Resign(generation_);
  if (at && sequencer_) sequencer_->OnReplicaBeat(*at);
}

// The record, the job file and the old servers may all be back from before a reshard.
void Coordinator::OnHelloOfLaterLayout(const pb::Node& server, bool has_served) {
  if (recovery_) recovery_->OnNextServer(server, has_served);
  if (!has_served) return;
  // Nobody promises generation 0, but the refusal has the slot map, which lists the layout.
  Message request;
  request.envelope.mutable_promise_request()->set_holder_boot(config_.boot);
  host_.Introduce(server);
  host_.Send(PeerOfNode(server.name()), std::move(request));
}

void Coordinator::OnNodeMessage(Peer from, Message& message) {
  pb::Envelope& envelope = message.envelope;
  if (envelope.has_hello() && envelope.hello().layout() > config_.layout)
    OnHelloOfLaterLayout(envelope.hello(), /*has_served=*/!message.payload.empty());
  if (LayoutOfSender(envelope).value_or(config_.layout) != config_.layout) return;
  switch (envelope.body_case()) {
    case pb::Envelope::kFilled:
      if (sequencer_) sequencer_->OnFilled(from, envelope.filled());
      return;
    case pb::Envelope::kReplicaBeat:
      return OnReplicaBeat(from, std::move(*envelope.mutable_replica_beat()));
    case pb::Envelope::kHello:
      return roster_.OnHello(from, envelope.hello());
    case pb::Envelope::kLoading:
      return roster_.OnLoading(from, envelope.loading());
    case pb::Envelope::kRelay:
      return OnRelay(from, std::move(message));
    case pb::Envelope::kFarewell:
      return keeper_.OnFarewell(envelope.farewell());
    case pb::Envelope::kStandbyBeat:
      if (sequencer_) sequencer_->OnStandbyBeat(from);
      return leaders_.OnStandbyBeat(from, envelope.standby_beat());
    case pb::Envelope::kSpareOffer:
      return roster_.OnOffer(from, envelope.spare_offer());
    case pb::Envelope::kPromiseReply:
      if (envelope.promise_reply().asked().generation() == 0)
        FollowLayout(envelope.promise_reply().slot_map().layout());
      if (recovery_) recovery_->OnReply(from, envelope.promise_reply());
      return FollowGeneration();
    case pb::Envelope::kLedgerReply:
      if (message.payload.empty()) message.payload = {Serialize(envelope.ledger_reply())};
      if (recovery_) recovery_->OnLedger(Parse<pb::LedgerState>(message.payload[0]));
      return FollowGeneration();
    default:
      throw InvalidArgument("a coordinator cannot take this kind of message");
  }
}

void Coordinator::OnDisconnect(Peer peer) {
  keeper_.OnDisconnect(peer);
  roster_.OnDisconnect(peer);
  if (sequencer_) sequencer_->OnDisconnect(peer);
}

void Coordinator::Tick() {
  if (host_.Now() - ticked_ > kCoordinatorStall) {
    roster_.ExcuseSilence();
    hearing_.ExcuseSince(ticked_);
  }
  ticked_ = host_.Now();
  hearing_.Tick();
  roster_.Tick(generation_ != 0);
  keeper_.Tick(
      {.cut_off = roster_.CutOff(),
       .live_workers = sequencer_ ? sequencer_->live_workers() : keeper_.record().live_workers(),
       .stray_workers =
           strays_.Count(host_.Now(), keeper_.record().live_workers(), roster_.LongestRoundTrip()),
       .holder_heard = roster_.holder_heard(),
       .hears_cut_replica = roster_.HearsOneCutFromHolder(keeper_.record().awaited()),
       .is_retired = IsRetired(),
       .awaited = recovery_ ? recovery_->awaited() : 0});
  if (EtcdSeats seats = SeatsOf(config_.etcd_members, keeper_.record().successions());
      seats != seats_) {
    host_.OnSeatsChanged(seats_ = std::move(seats));
  }
  if (recovery_) recovery_->Tick();
  FollowGeneration();
  lag_.Tick(keeper_.record().round(), host_.Now());
  health_.Tick();
  leaders_.Tick(sequencer_.has_value());
  if (sequencer_) sequencer_->Tick();
  if (sequencer_ && sequencer_->Stranded()) Resign(generation_);
}

void Coordinator::SayFarewell() {
  if (generation_ != 0) keeper_.SayFarewell();
}

void Coordinator::OnRecordChanged() {
  FollowGeneration();
  if (sequencer_) sequencer_->OnRecordChanged();
}

void Coordinator::Resign(uint64_t generation_seen) {
  keeper_.Resign(generation_seen);
  FollowGeneration();
}

// A generation has one layout, so the holder begins another.
void Coordinator::FollowLayout(const pb::Layout& recorded) {
  if (recorded.number() <= config_.layout || recorded.shards().empty()) return;
  host_.Log(fmt::format("the job has {} shards now", recorded.shards_size()));
  sequencer_.reset();
  recovery_.reset();
  const bool is_listed = config_.next_layout.number() == recorded.number() &&
                         config_.next_layout.shards_size() == recorded.shards_size();
  const pb::Layout& layout = is_listed ? config_.next_layout : recorded;
  config_.layout = layout.number();
  config_.shards.clear();
  for (const pb::Layout::Shard& shard : layout.shards())
    config_.shards.emplace_back(shard.replicas().begin(), shard.replicas().end());
  config_.spares.assign(layout.spares().begin(), layout.spares().end());
  if (auto servers = ServersBeside(config_); !servers.empty()) neighbours_ = std::move(servers);
  roster_.ForgetAll();
  keeper_.ForgetEarlierLayout();
  keeper_.Resign(keeper_.record().generation());
}

// A retired machine gets no more job files, so it may not know etcd's members. With others like it,
// it may even have founded a second etcd, whose record it has restored from the replicas.
bool Coordinator::IsRetired() const {
  if (HasLostItsMembers(config_, keeper_.record())) return true;
  return !neighbours_.empty() && std::ranges::all_of(neighbours_, [this](const std::string& name) {
    return paceline::IsRetired(name, keeper_.record().slot_map().releases());
  });
}

void Coordinator::FollowGeneration() {
  FollowLayout(keeper_.record().slot_map().layout());
  if (recovery_ && recovery_->refused_by() != 0) keeper_.Resign(recovery_->refused_by());
  if (keeper_.generation() != 0 && IsRetired()) {
    host_.Log("this machine is retired, so another coordinator must lead");
    keeper_.SayFarewell();
    keeper_.Resign(keeper_.generation());
  }
  if (generation_ != keeper_.generation()) {
    if (generation_ != 0) host_.Log(fmt::format("generation {} is over", generation_));
    generation_ = keeper_.generation();
    sequencer_.reset();
    recovery_.reset();
    roster_.EndEra();
  }
  if (keeper_.record().holder() != config_.name) hearing_.carried().clear();
  if (roster_.Follow(keeper_.record()) && sequencer_) sequencer_->OnSlotsChanged();
  if (recovery_ && recovery_->amended_record()) {
    host_.Log("etcd's commit record is out of date, and the replicas restore it");
    keeper_.Reinstate(*recovery_->amended_record());
    recovery_.reset();
  }
  if (generation_ != 0 && !sequencer_ && !recovery_ && !keeper_.Reinstating()) {
    recovery_.emplace(config_, keeper_, host_, roster_);
  }
  if (!recovery_ || !recovery_->result()) return;
  roster_.BeginEra(recovery_->result()->era);
  sequencer_.emplace(config_, host_, roster_, hearing_, health_, keeper_, *recovery_->result());
  recovery_.reset();
}

pb::Status Coordinator::Status(const pb::StatusRequest& request) const {
  pb::Status status;
  status.set_coordinator(config_.name);
  status.set_layout(config_.layout);
  status.set_active(generation_ != 0);
  status.set_generation(keeper_.record().generation());
  status.set_version(keeper_.record().version());
  *status.mutable_successions() = keeper_.record().successions();
  for (const pb::Release& release : keeper_.record().slot_map().releases()) {
    const auto is_it = [&](const pb::Succession& change) {
      return change.leaver() == release.name();
    };
    if (release.retired() && !request.brief() && std::ranges::none_of(status.successions(), is_it))
      status.add_retired(release.name());
  }
  for (uint32_t shard = 0; shard < roster_.shards() && !request.brief(); ++shard) {
    for (uint32_t index = 0; index < roster_.slots(shard).size(); ++index) {
      pb::Status::Replica& replica = *status.add_replicas() =
          Describe(roster_, roster_.slot({shard, index}));
      replica.set_shard(shard);
      replica.set_lags(lag_.Lags(roster_.slot({shard, index}).beat));
      replica.set_incoming(index == roster_.voters());
      for (const ReplicaRoster::Slot& peer : roster_.slots(shard)) {
        if (roster_.AreCut(roster_.slot({shard, index}), peer))
          replica.add_cut_from(peer.node.name());
      }
    }
  }
  for (const auto& [name, spare] : roster_.spares())
    *status.add_spares() = Describe(roster_, spare);
  if (sequencer_) {
    sequencer_->FillStatus(request, status);
    for (std::string& warning : health_.Warnings()) status.add_warnings(std::move(warning));
  } else if (recovery_) {
    DescribeRecovery(*recovery_, roster_, status);
  } else if (std::string misfit = Misfit(config_, keeper_.record().slot_map()); !misfit.empty()) {
    status.set_waiting_for(std::move(misfit));
    status.set_cut_off(true);
    status.set_misfit(true);
  } else {
    const bool lacks_etcd = keeper_.Silence() > timing::kNoticeableRecordSilence;
    status.set_waiting_for(lacks_etcd ? "etcd does not answer" : "an active coordinator");
    status.set_cut_off(lacks_etcd || roster_.CutOff() || IsRetired());
  }
  return status;
}

}  // namespace paceline
