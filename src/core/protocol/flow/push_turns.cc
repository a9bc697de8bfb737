#include "core/protocol/flow/push_turns.h"

#include <fmt/core.h>

#include "core/model/rounding.h"
#include "core/protocol/ledger/tables.h"
#include "core/protocol/timing/staging.h"
#include "core/protocol/wire/capacity.h"

namespace paceline {
namespace {

constexpr size_t kSlicesInSmallSum = 2;
constexpr size_t kBytesPerKeptByte = 4;

using State = TurnQueue::Turn::State;

// Uploads have rules of their own.
RoundCost CostOfSlice(const Message& message, const Catalog& catalog) {
  if (IsSession(message.envelope.stage().source())) return {};
  return CostOf(HeadersOf(message.payload), catalog);
}

// A client may name any size.
RoundCost CostIn(const pb::Stage& stage) {
  constexpr uint64_t kMost = uint64_t{1} << 40;
  if (IsSession(stage.source())) return {};
  return {.scratch = std::min(stage.cost().memory(), kMost),
          .disk = std::min(stage.cost().disk(), kMost)};
}

}  // namespace

PushTurns::PushTurns(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
                     const pb::Directive& directive, StagingArea& staging_area, ServedShard& served,
                     MemoryAccount& memory)
    : shard_(config.shard.index),
      staging_bytes_(config.staging_bytes),
      host_(host),
      ledger_(ledger),
      directive_(directive),
      staging_area_(staging_area),
      served_(served),
      memory_(memory),
      turns_(host, TurnQueue::Direction::kIn, FewestTurns(config.servers_on_host)),
      rows_(host, served) {
  memory_.Expect([this] { return turns_.granted().bytes; });
  staging_area_.Listen(
      {.on_drop = [this](StagingKey key) { rows_.ReleaseAt(key, ledger_.version()); },
       .on_fold = [this](StagingKey key) { rows_.KeepOnlyKeys(key); },
       .lacks_memory = [this] { return lacks_memory_; },
       .on_room = [this] { GrantTurns(); }});
}

void PushTurns::Answer(Peer to, const pb::Stage& stage, pb::Receipt::Result result,
                       const std::string& error, TableId crowded_table) {
  Message message = ReceiptFor(stage, result, error);
  message.envelope.mutable_receipt()->set_crowded_table(crowded_table);
  if (result == pb::Receipt::FULL)
    message.envelope.mutable_receipt()->set_kept_bytes(KeptBytesFor(stage));
  host_.Send(to, std::move(message));
}

void PushTurns::OnArrival(const pb::Stage& stage) {
  Turn* turn = turns_.Find(KeyOf(stage));
  if (turn == nullptr || turn->state == State::kWaiting) return;
  turns_.Finish(*turn);
  last_arrival_ = turn->id;
  GrantTurns();
}

void PushTurns::OnStage(Sender from, Message message) {
  const pb::Stage& stage = message.envelope.stage();
  staging_area_.Renew(KeyOf(stage));
  // A settled step needs no bytes, and the coordinator ignores its Ready.
  if (staging_area_.Vouch(stage)) return Conclude(from.peer, stage, pb::Receipt::STAGED);
  if (staging_area_.PutsOff(stage)) return Conclude(from.peer, stage, pb::Receipt::LATER);
  try {
    staging_area_.Check(from, stage, message.payload);
  } catch (const InvalidArgument& error) {
    return Answer(from.peer, stage, pb::Receipt::INVALID, error.what());
  }
  if (message.payload.empty()) return OnAsk(from.peer, std::move(message));
  const Turn* turn = turns_.Find(KeyOf(stage));
  const size_t bytes = WideSizeOf(message.payload);
  if (turn != nullptr && turn->state != State::kWaiting) return OnSlice(from, std::move(message));
  const RoundCost cost = CostOfSlice(message, ledger_.catalog());
  if ((!lacks_memory_ && HasMemoryFor(bytes, stage.priority().granted())) &&
      HasRoomInRound(cost, stage.priority().granted())) {
    return OnSlice(from, std::move(message));
  }
  message.envelope.mutable_stage()->mutable_cost()->set_memory(cost.memory());
  message.envelope.mutable_stage()->mutable_cost()->set_disk(cost.disk);
  message.envelope.mutable_stage()->set_bytes(bytes);
  message.payload.clear();
  OnAsk(from.peer, std::move(message));
}

// A replica holds a round, the one before it, and part of a copy for the snapshot that it makes
// due.
bool PushTurns::HasRoomToAssign(const pb::Stage& stage) const {
  constexpr uint64_t kAlwaysFits = uint64_t{48} << 20;  // More than a piece of a load or a restore.
  if (!IsSession(stage.source()) || stage.has_declares() || ledger_.restoring()) return true;
  const uint64_t tables = std::max<uint64_t>(served_.summary().bytes, stage.bytes());
  return stage.bytes() <= kAlwaysFits || !directive_.capacity().has_memory() ||
         tables + 5 * stage.bytes() / 2 <= 2 * directive_.capacity().memory();
}

// Held pieces go into snapshots, and one that is being written keeps a copy of what they overwrite.
bool PushTurns::HasRoomToHold(const pb::Stage& stage) const {
  if (stage.source() != ledger_.state().held().session()) return true;
  const pb::Capacity& capacity = directive_.capacity();
  const uint64_t tables = served_.summary().bytes;
  const uint64_t held = served_.summary().held_bytes + stage.bytes();
  return (!capacity.has_memory() || tables + 2 * held <= 2 * capacity.memory()) &&
         (!capacity.has_disk() || tables + held <= WithHeadroom(capacity.disk()));
}

void PushTurns::OnAsk(Peer from, Message ask) {
  const pb::Stage stage = ask.envelope.stage();
  const StagingKey key = KeyOf(stage);
  // Receiving it could end the process before its rows were counted.
  if (directive_.capacity().has_memory() &&
      stage.bytes() > WithHeadroom(directive_.capacity().memory())) {
    return Conclude(from, stage, pb::Receipt::INVALID,
                    fmt::format("a push of {} MB to shard {} was refused: its memory allows {} MB",
                                stage.bytes() >> 20, shard_, directive_.capacity().memory() >> 20));
  }
  Turn* turn = turns_.Find(key);
  if (turn == nullptr && !staging_area_.Holds(key) && !HasRoomToAssign(stage)) {
    return Conclude(from, stage, pb::Receipt::INVALID,
                    fmt::format("an assignment of {} MB to shard {} was refused: it is applied "
                                "whole, and the shard's memory cannot hold it beside the tables. "
                                "Assign the rows in several calls, or use more memory or shards",
                                stage.bytes() >> 20, shard_));
  }
  if (turn == nullptr && !staging_area_.Holds(key) && !HasRoomToHold(stage)) {
    return Conclude(
        from, stage, pb::Receipt::INVALID,
        fmt::format("an assignment was refused, and changed nothing: it is applied whole, "
                    "and shard {} cannot hold {} MB of it beside the tables. Give the "
                    "values when the tables are declared, or in several calls, or use "
                    "more memory, disk or shards",
                    shard_, (served_.summary().held_bytes + stage.bytes()) >> 20));
  }
  const RoundCost cost = CostIn(stage);
  if (turn == nullptr && !cost.FitsIn(Room()))
    return RefuseRound(from, stage, cost, /*is_alone=*/true);
  const TurnRank rank = RankOf(stage.priority(), key);
  if (turn == nullptr || (turn->state == State::kWaiting && rank < turn->rank)) {
    // An upload comes to a few shards at a time from one client, so it times that client's link.
    const bool timed = !IsSession(stage.source());
    turn = &turns_.Add({key, rank, from, stage.bytes(), std::move(ask), timed, cost});
  } else if (stage.attempt() > turn->request.envelope.stage().attempt()) {
    turn->request = std::move(ask);
  }
  if (turn->state != State::kWaiting) {
    const bool here = turn->state == State::kArrived;
    return Answer(from, stage, here ? pb::Receipt::QUEUED : pb::Receipt::GRANTED);
  }
  turn->moved = host_.Now();
  GrantTurns();
  turn = turns_.Find(key);
  if (turn == nullptr || turn->state != State::kWaiting) return;
  Answer(from, stage, lacks_memory_ ? pb::Receipt::FULL : pb::Receipt::QUEUED);
}

void PushTurns::OnSlice(Sender from, Message message) {
  const pb::Stage& stage = message.envelope.stage();
  RowReservations::Claim claim{KeyOf(stage), message.payload, DeclaredBy(stage), LimitFor(stage)};
  claim.verdict = [this, from, message = std::move(message)](RowReservations::Verdict verdict) {
    verdict.fits&& ledger_.InLockstep() ? JoinClock(from.peer, message)
                                        : Take(from.peer, message, verdict);
  };
  rows_.Reserve(std::move(claim));
}

// A slice that is too large for the rest of its clock may yet share its rows with the others.
void PushTurns::JoinClock(Peer from, const Message& message) {
  const RoundCost cost = CostOfSlice(message, ledger_.catalog());
  if (cost.memory() == 0 || (staging_area_.cost() + cost).FitsIn(Room()))
    return Take(from, message, {.fits = true});
  staging_area_.MeasureWith(message.payload, [this, from, message](const RoundCost& clock) {
    const pb::Stage& stage = message.envelope.stage();
    if (clock.FitsIn(Room()) || staging_area_.Vouch(stage))
      return Take(from, message, {.fits = true});
    rows_.ReleaseAt(KeyOf(stage), 0);
    RefuseRound(from, stage, clock, /*is_alone=*/false);
    GrantTurns();
  });
}

void PushTurns::Take(Peer from, const Message& message, RowReservations::Verdict verdict) {
  const bool fits = verdict.fits;
  const pb::Stage& stage = message.envelope.stage();
  if (staging_area_.Vouch(stage) || (fits && staging_area_.Add(stage, message.payload))) {
    if (!staging_area_.Holds(KeyOf(stage))) rows_.ReleaseAt(KeyOf(stage), 0);
    return Conclude(from, stage, pb::Receipt::STAGED);
  }
  rows_.ReleaseAt(KeyOf(stage), 0);
  if (fits) return Conclude(from, stage, pb::Receipt::LATER);
  Conclude(from, stage, pb::Receipt::INVALID, DescribeRefusal(verdict.crowded_table),
           verdict.crowded_table);
}

std::string PushTurns::DescribeRefusal(TableId crowded_table) const {
  std::string text =
      fmt::format("a push with new rows was refused: {}. It needs a higher limit, or fewer rows",
                  DescribeFill(shard_, served_.summary().bytes, directive_.capacity()));
  const auto table = ledger_.catalog().find(crowded_table);
  if (table == ledger_.catalog().end()) return text;
  return fmt::format("{}. Refused steps age the rows of table '{}', but for its latest clock's",
                     text, table->second.name());
}

void PushTurns::Conclude(Peer from, const pb::Stage& stage, pb::Receipt::Result result,
                         const std::string& error, TableId crowded_table) {
  Answer(from, stage, result, error, crowded_table);
  turns_.Drop(KeyOf(stage));
  GrantTurns();
}

uint64_t PushTurns::LimitFor(const pb::Stage& stage) const {
  const bool is_upload = IsSession(stage.source());
  // A restore was measured before it erased anything. Refusing it now would leave the job empty.
  if (is_upload && ledger_.restoring()) return UINT64_MAX;
  const bool assigns = is_upload && !stage.has_declares();
  return assigns ? WithHeadroom(LimitOf(directive_.capacity())) : LimitOf(directive_.capacity());
}

void PushTurns::OnRelease(Peer from, const pb::Stage& stage) {
  const Turn* turn = turns_.Find(KeyOf(stage));
  if (turn != nullptr && turn->peer == from &&
      turn->request.envelope.stage().attempt() < stage.attempt()) {
    turns_.Drop(turn->id);
  }
  GrantTurns();
}

void PushTurns::OnProgress() {
  rows_.OnApplied();
  GrantTurns();
}

size_t PushTurns::HeldBytes() const {
  return staging_area_.staged_bytes() + turns_.reserved_bytes();
}

size_t PushTurns::KeptBytes() const { return staging_bytes_ / kBytesPerKeptByte; }

// So many bytes of slices like this one fit in what is kept, and in a like share of the round.
size_t PushTurns::KeptBytesFor(const pb::Stage& stage) {
  const RoundCost cost = CostIn(stage);
  const RoundCost room = Room();
  const auto part = [](uint64_t some, uint64_t all) {
    return static_cast<double>(some) / static_cast<double>(std::max<uint64_t>(all, 1));
  };
  const double share =
      kBytesPerKeptByte * std::max(part(cost.memory(), room.memory()), part(cost.disk, room.disk));
  if (share <= part(stage.bytes(), KeptBytes())) return KeptBytes();
  return static_cast<size_t>(static_cast<double>(stage.bytes()) / share);
}

RoundCost PushTurns::Room() {
  if (const Version version = ledger_.state().catalog_version();
      std::exchange(catalog_version_, version) != version) {
    dense_round_bytes_ = 0;
    for (const auto& [id, spec] : ledger_.catalog())
      dense_round_bytes_ += DenseRoundBytes(spec, ledger_.state().shards());
  }
  return RoomForRound(served_.summary().image_bytes() + dense_round_bytes_, directive_.capacity());
}

// In lockstep no room is kept, since a clock either fits or does not.
bool PushTurns::HasRoomInRound(const RoundCost& cost, bool granted) {
  if (cost.memory() == 0) return true;
  const RoundCost room = Room();
  const RoundCost held = staging_area_.cost() + turns_.reserved_cost();
  if (granted || ledger_.InLockstep() || held.memory() == 0) return (held + cost).FitsIn(room);
  const RoundCost kept = {.scratch = room.memory() / kBytesPerKeptByte,
                          .disk = cost.disk == 0 ? 0 : room.disk / kBytesPerKeptByte};
  return (held + cost + kept).FitsIn(room) && (held + cost + cost).FitsIn(room);
}

// A granted step lets a full round go first. Stalled steps may be all that fills it, though.
bool PushTurns::AwaitsCommit() {
  if (!round_full_since_) round_full_since_ = host_.Now();
  return host_.Now() - *round_full_since_ <
         (staging_area_.ExpectsCommit() ? timing::kWaitForNamedSteps : timing::kWaitForOtherSteps);
}

void PushTurns::RefuseRound(Peer from, const pb::Stage& stage, const RoundCost& cost,
                            bool is_alone) {
  const RoundCost room = Room();
  const bool by_memory = cost.memory() > room.memory();
  Answer(from, stage, pb::Receipt::INVALID,
         fmt::format("a push to shard {} was refused: {} would need {} MB of its {}, which has {} "
                     "MB for a round. Push fewer rows at once, or use more shards, or {}",
                     shard_, is_alone ? "it" : "its clock",
                     (by_memory ? cost.memory() : cost.disk) >> 20, by_memory ? "memory" : "disk",
                     (by_memory ? room.memory() : room.disk) >> 20,
                     by_memory ? "raise memory_mb" : "larger disks"));
  turns_.Drop(KeyOf(stage));
}

// A slice for which there is no room is taken alone.
bool PushTurns::HasMemoryFor(size_t bytes, bool granted) {
  const size_t kept = granted ? 0 : std::max(KeptBytes(), bytes);
  const bool fits = memory_.MakeRoom(bytes) && HeldBytes() + bytes + kept <= staging_bytes_;
  return fits || HeldBytes() == 0;
}

// For a turn that lacks memory.
bool PushTurns::KeepsWaiting(const Turn& turn, bool fits_round) {
  // Such slices come one at a time, for JoinClock to judge.
  if (ledger_.InLockstep() && !fits_round) {
    lacks_memory_ = false;
    return turns_.reserved_cost().memory() > 0;
  }
  // Or else every round would be as small as memory, and its delta would cost the link as much.
  if (!staging_area_.RoundsFail()) {
    staging_area_.Fold(std::max(staging_bytes_ / 2, kSlicesInSmallSum * largest_slice_));
  }
  // A grant is honoured even if stalled steps have the room that was kept, one slice at a time.
  const pb::Stage& ask = turn.request.envelope.stage();
  const Turn* last = turns_.Find(last_arrival_);
  const bool is_busy = turns_.granted().transfers > 0 || (last && last->state == State::kArrived);
  if (ask.priority().granted() && !is_busy && (fits_round || !AwaitsCommit())) return false;
  if (!std::exchange(lacks_memory_, true)) Answer(turn.peer, ask, pb::Receipt::FULL);
  return true;
}

void PushTurns::GrantTurns() {
  while (Turn* turn = turns_.Next()) {
    const pb::Stage& ask = turn->request.envelope.stage();
    if (staging_area_.Vouch(ask)) {
      Answer(turn->peer, ask, pb::Receipt::STAGED);
      turns_.Drop(turn->id);
      continue;
    }
    const bool granted = ask.priority().granted();
    const bool fits_round = HasRoomInRound(turn->cost, granted);
    if (!fits_round && !turn->cost.FitsIn(Room())) {  // The tables have grown since it asked.
      RefuseRound(turn->peer, ask, turn->cost, /*is_alone=*/true);
      continue;
    }
    if (!fits_round || !HasMemoryFor(turn->bytes, granted)) {
      // Nothing commits before the whole clock is here, and it may be larger than memory.
      if (ledger_.InLockstep() && staging_area_.SumUnnamed(turn->bytes)) {
        staging_area_.Fold(SIZE_MAX);
        break;
      }
      if (KeepsWaiting(*turn, fits_round)) return;
    }
    turns_.Grant(*turn);
    round_full_since_.reset();
    largest_slice_ = std::max(largest_slice_, turn->bytes);
    lacks_memory_ = false;
    Answer(turn->peer, ask, pb::Receipt::GRANTED);
  }
  lacks_memory_ = false;
  if (turns_.waiting().empty()) round_full_since_.reset();
}

void PushTurns::Tick() {
  turns_.Review();
  OnProgress();
  staging_area_.set_waits_for_link(!turns_.waiting().empty() && turns_.Next() == nullptr);
}

}  // namespace paceline
