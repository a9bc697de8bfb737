#include "protocol/replica/intake.h"

#include <algorithm>
#include <limits>

#include "model/bf16.h"
#include "model/slice.h"
#include "protocol/ledger/settings.h"
#include "protocol/timing/staging.h"
#include "protocol/wire/shard_set.h"

namespace paceline {

std::optional<TableId> DeclaredBy(const pb::Stage& stage) {
  return stage.has_declares() ? std::optional(TableIdOf(stage.declares().name())) : std::nullopt;
}

Intake::Intake(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger)
    : shard_(config.shard), host_(host), ledger_(ledger), summer_(config.shard, config.parallel) {}

void Intake::Answer(Host& host, Peer to, const pb::Stage& stage, pb::Receipt::Result result,
                    const std::string& error) {
  Message message{.urgent = true};
  pb::Receipt& receipt = *message.envelope.mutable_receipt();
  receipt.set_source(stage.source());
  receipt.set_index(stage.index());
  receipt.set_attempt(stage.attempt());
  receipt.set_result(result);
  if (!error.empty()) receipt.set_error(error);
  host.Send(to, std::move(message));
}

bool Intake::Vouch(const pb::Stage& stage) {
  const auto found = staged_.find(KeyOf(stage));
  if (found == staged_.end()) return IsSettled(KeyOf(stage)) || IsBeaten(DeclaredBy(stage));
  found->second.attempt = std::max(found->second.attempt, stage.attempt());
  return true;
}

bool Intake::Add(Peer from, const pb::Stage& stage, Payload slice) {
  const Key key = KeyOf(stage);
  // Each step may also give its name to a sum.
  const auto first = staged_.lower_bound({key.first, std::numeric_limits<int64_t>::min()});
  const auto end = staged_.upper_bound({key.first, std::numeric_limits<int64_t>::max()});
  if (std::distance(first, end) >= 2 * kMaxWindow) return false;
  try {
    if (stage.seen_version() < reshaped_at_) CheckTables(stage, slice);
  } catch (const InvalidArgument&) {
    return false;
  }
  const size_t bytes = SizeOf(slice);
  staged_bytes_ += bytes;
  pushed_bytes_ += bytes;
  staged_[key] = {
      std::move(slice), host_.Now(), DeclaredBy(stage), RankOf(stage.priority(), key), from,
      stage.attempt()};
  return true;
}

// Every worker may bring a table's initial values, and only one declaration gets a round.
bool Intake::IsBeaten(std::optional<TableId> declares) const {
  return declares && ledger_.catalog().contains(*declares);
}

bool Intake::IsSettled(Key key) const {
  if (IsSession(key.first)) return ledger_.FindOutcome(key.first, key.second) != nullptr;
  const pb::WorkerRecord* worker = ledger_.FindLive(key.first);
  return worker == nullptr || ClockOf(key) < worker->next_clock();
}

void Intake::Check(Sender from, const pb::Stage& stage, const Payload& slice) const {
  const bool is_upload = IsSession(stage.source());
  // Any worker may be the steward that stages a sum.
  if (!IsGroup({stage.source(), stage.index()}) &&
      (is_upload ? stage.source() : ledger_.FindLive(stage.source())->session()) != from.peer) {
    throw InvalidArgument("the slice names another client as its source");
  }
  if (!slice.empty()) CheckTables(stage, slice);
}

void Intake::CheckTables(const pb::Stage& stage, const Payload& slice) const {
  if (stage.seen_version() < reshaped_at_ && !stage.has_declares()) {
    for (const Section& section : DecodeSlice(slice)) {
      if (!ledger_.ReplacedAfter(section.table, stage.seen_version())) continue;
      throw InvalidArgument("one of its tables was dropped or rolled back while it was on its way");
    }
  }
  if (!IsSession(stage.source())) return CheckGradientShapes(slice, ledger_.catalog(), shard_);
  if (!stage.has_declares()) return CheckUploadShapes(slice, ledger_.catalog(), shard_);
  CheckSpec(stage.declares());
  CheckUploadShapes(slice, {{TableIdOf(stage.declares().name()), stage.declares()}}, shard_);
}

void Intake::SumAhead(const pb::Instalment& instalment) {
  if (instalment.after_round() < last_summed_) return;
  std::vector<Key> keys;
  for (int i = 0; i < std::min(instalment.members_size(), instalment.clocks_size()); ++i) {
    keys.emplace_back(instalment.members(i), instalment.clocks(i));
  }
  Sum(keys);
}

void Intake::Sum(std::span<const Key> keys) {
  std::vector<Payload> slices;
  for (const Key& key : keys) {
    const auto staged = staged_.find(key);
    if (staged != staged_.end() && summed_.insert(key).second)
      slices.push_back(staged->second.slice);
  }
  if (slices.empty()) return;
  // A sealed sum may be added too, and it can hold any table.
  std::set<TableId> counted =
      has_folded_ ? CountedTables(ledger_.catalog()) : CountedTables(slices, ledger_.catalog());
  host_.Run(
      Lane::kSum,
      [this, slices = std::move(slices), counted = std::move(counted)]() mutable {
        if (!sealed_sum_.empty()) slices.push_back(std::exchange(sealed_sum_, {}));
        summer_.Add(std::exchange(slices, {}), counted);
      },
      nullptr);
}

void Intake::ForgetSum() {
  if (summed_.empty()) return;
  summed_.clear();
  host_.Run(
      Lane::kSum,
      [this] {
        sealed_sum_.clear();
        summer_.Finish();
      },
      nullptr);
  if (!std::exchange(has_folded_, false)) return;
  DropIf([](Key, const Staged& staged) { return staged.slice.empty(); });
}

bool Intake::Seal(const pb::Manifest& manifest, Bytes manifest_bytes,
                  std::function<void(RoundPtr)> done) {
  std::vector<Key> keys;
  for (const pb::Step& step : manifest.steps()) {
    if (Touches(step.untouched(), shard_.index)) keys.push_back(KeyOf(step));
  }
  // Instalments are only hints. The delta must be the sum of exactly the manifest's steps.
  const bool has_steps = !manifest.steps().empty();
  std::ranges::sort(keys);
  if (has_steps && !std::ranges::includes(keys, summed_)) ForgetSum();
  const auto is_usable = [&](Key key) {
    return staged_.contains(key) && reshaped_at_ >= manifest.reshaped_at();
  };
  if (!std::ranges::all_of(keys, is_usable)) return false;
  std::vector<Payload> uploads;
  for (const pb::Command& command : manifest.commands()) {
    uploads.emplace_back();
    if (!command.has_upload() || !Touches(command.untouched(), shard_.index)) continue;
    const Key key{command.session(), command.sequence()};
    if (!is_usable(key)) return false;
    uploads.back() = staged_.at(key).slice;
  }

  if (has_steps) {
    Sum(keys);
    if (!has_folded_) summed_.clear();
    last_summed_ = manifest.round();
  }
  const auto round = std::make_shared<RoundPtr>();
  host_.Run(
      Lane::kSum,
      [this, has_steps, keep = has_folded_, round, manifest = pb::Manifest(manifest),
       bytes = std::move(manifest_bytes), uploads = std::move(uploads),
       bf16 = Bf16Tables()]() mutable {
        Payload delta;
        if (has_steps) delta = sealed_sum_.empty() ? summer_.Finish() : sealed_sum_;
        if (has_steps && keep) sealed_sum_ = delta;
        delta = NarrowSlice(delta, [&](TableId table) { return bf16->contains(table); });
        *round = MakeRound(std::move(manifest), std::move(bytes), delta, uploads);
      },
      [round, done = std::move(done)] { done(*round); });
  return true;
}

std::shared_ptr<const std::set<TableId>> Intake::Bf16Tables() {
  const Version version = ledger_.state().catalog_version();
  if (std::exchange(catalog_version_, version) == version) return bf16_tables_;
  std::set<TableId> tables;
  for (const auto& [id, spec] : ledger_.catalog()) {
    if (spec.bf16()) tables.insert(id);
  }
  return bf16_tables_ = std::make_shared<const std::set<TableId>>(std::move(tables));
}

void Intake::DropSettled() {
  const Time expired = host_.Now() - timing::kUploadLifetime;
  // The next round that names one of these is abandoned. Its sender then has it checked again.
  const bool reshaped =
      std::exchange(reshaped_at_, ledger_.state().reshaped_at()) != ledger_.state().reshaped_at();
  DropIf([&](Key key, const Staged& staged) {
    return reshaped || IsSettled(key) || IsBeaten(staged.declares) ||
           (IsSession(key.first) && staged.since < expired);
  });
}

void Intake::DropIf(const std::function<bool(Key, const Staged&)>& which) {
  bool spoils_sum = false;
  std::erase_if(staged_, [&](const auto& entry) {
    const auto& [key, staged] = entry;
    if (!which(key, staged)) return false;
    spoils_sum = spoils_sum || summed_.contains(key);
    staged_bytes_ -= SizeOf(staged.slice);
    listener_.on_drop(key);
    return true;
  });
  if (spoils_sum) ForgetSum();
}

bool Intake::Fold(size_t bytes) {
  if (folding_) return true;
  // The coordinator has named the summed ones, so they are the surest to be in the round.
  std::vector<Key> keys;
  size_t folded = 0;
  for (const bool summed : {true, false}) {
    for (const auto& [key, staged] : staged_) {
      if (IsSession(key.first) || staged.slice.empty() || summed_.contains(key) != summed) continue;
      if (!summed && folded >= bytes) break;
      keys.push_back(key);
      folded += SizeOf(staged.slice);
    }
  }
  if (keys.empty()) return false;
  Sum(keys);
  for (const Key& key : keys) {
    staged_.at(key).slice.clear();
    listener_.on_fold(key);
  }
  has_folded_ = folding_ = true;
  host_.Run(
      Lane::kSum, [] {},
      [this, folded] {
        folding_ = false;
        staged_bytes_ -= folded;
        listener_.on_freed();
      });
  return true;
}

std::set<Intake::Key> Intake::LastInRank(
    size_t bytes, const std::function<bool(Key, const Staged&)>& among) const {
  std::map<TurnRank, Key, std::greater<>> ranked;
  for (const auto& [key, staged] : staged_) {
    if (!staged.slice.empty() && among(key, staged)) ranked[staged.rank] = key;
  }
  std::set<Key> keys;
  for (const auto& [rank, key] : ranked) {
    if (bytes == 0) break;
    keys.insert(key);
    bytes -= std::min(bytes, SizeOf(staged_.at(key).slice));
  }
  return keys;
}

void Intake::Recall(const TurnRank& waiter, size_t bytes) {
  const auto is_later = [&](Key, const Staged& staged) { return staged.rank > waiter; };
  for (const Key& key : LastInRank(bytes, is_later)) {
    pb::Stage stage;
    stage.set_source(key.first);
    stage.set_index(key.second);
    stage.set_attempt(staged_.at(key).attempt);
    Answer(host_, staged_.at(key).sender, stage, pb::Receipt::RECALLED);
  }
}

void Intake::Release(Peer from, const pb::Stage& stage) {
  if (!Holds(KeyOf(stage))) return;
  DropIf([&](Key key, const Staged& staged) {
    return key == KeyOf(stage) && staged.sender == from && staged.attempt < stage.attempt() &&
           !staged.slice.empty();
  });
}

void Intake::DropSumsOf(const std::function<bool(StagingKey)>& goes_alone) {
  DropIf([&](Key key, const Staged& staged) {
    return IsGroup(key) && !staged.slice.empty() && goes_alone({key.first, ClockOf(key)});
  });
}

void Intake::Evict(size_t bytes) {
  const std::set<Key> keys = LastInRank(bytes, [](Key, const Staged&) { return true; });
  DropIf([&](Key key, const Staged&) { return keys.contains(key); });
}

}  // namespace paceline
