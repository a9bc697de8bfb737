#include "core/protocol/replica/staging_area.h"

#include <algorithm>
#include <limits>

#include "core/model/rounding.h"
#include "core/model/slice.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/timing/staging.h"
#include "core/protocol/wire/shard_set.h"

namespace paceline {

std::optional<TableId> DeclaredBy(const pb::Stage& stage) {
  return stage.has_declares() ? std::optional(TableIdOf(stage.declares().name())) : std::nullopt;
}

Message ReceiptFor(const pb::Stage& stage, pb::Receipt::Result result, const std::string& error) {
  Message message{.urgent = true};
  pb::Receipt& receipt = *message.envelope.mutable_receipt();
  receipt.set_source(stage.source());
  receipt.set_index(stage.index());
  receipt.set_attempt(stage.attempt());
  receipt.set_result(result);
  if (!error.empty()) receipt.set_error(error);
  return message;
}

StagingArea::StagingArea(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger)
    : shard_(config.shard), host_(host), ledger_(ledger), sum_(config, host, ledger) {}

bool StagingArea::Vouch(const pb::Stage& stage) const {
  return Holds(KeyOf(stage)) || IsSettled(KeyOf(stage)) || IsBeaten(DeclaredBy(stage));
}

void StagingArea::Renew(StagingKey key) {
  if (const auto staged = staged_.find(key); staged != staged_.end())
    staged->second.since = host_.Now();
}

bool StagingArea::PutsOff(const pb::Stage& stage) const {
  return ledger_.replacing() && DeclaredBy(stage).value_or(ArchiveTable()) != ArchiveTable();
}

bool StagingArea::Add(const pb::Stage& stage, Payload slice) {
  if (lack_.key == KeyOf(stage)) lack_.rounds = 0;
  const Key key = KeyOf(stage);
  // Each step may also give its name to a sum, and both may have two parts.
  const auto first = staged_.lower_bound({key.first, std::numeric_limits<int64_t>::min()});
  const auto end = staged_.upper_bound({key.first, std::numeric_limits<int64_t>::max()});
  if (std::distance(first, end) >= 4 * kMaxWindow) return false;
  if (PutsOff(stage)) return false;
  try {
    if (stage.seen_version() < reshaped_at_) CheckTables(stage, slice);
  } catch (const InvalidArgument&) {
    return false;
  }
  const size_t bytes = WideSizeOf(slice);
  staged_bytes_ += bytes;
  pushed_bytes_ += SizeOf(slice);
  const RoundCost cost =
      IsSession(key.first) ? RoundCost() : CostOf(HeadersOf(slice), ledger_.catalog());
  slices_cost_ += cost;
  staged_[key] = {std::move(slice), host_.Now(), DeclaredBy(stage), stage.is_rest(), cost};
  return true;
}

void StagingArea::MeasureWith(Payload slice, std::function<void(RoundCost)> done) {
  SumUnnamed(SIZE_MAX);
  sum_.Measure([done = std::move(done)](size_t, RoundCost cost) { done(cost); }, std::move(slice));
}

bool StagingArea::ExpectsCommit() const {
  return last_summed_ > ledger_.round() ||
         std::ranges::any_of(staged_, [&](const auto& entry) { return sum_.Holds(entry.first); });
}

// Every worker may bring a table's initial values, and only one declaration gets a round.
bool StagingArea::IsBeaten(std::optional<TableId> declares) const {
  return declares && ledger_.catalog().contains(*declares);
}

bool StagingArea::IsSettled(Key key) const {
  if (IsSession(key.first)) return ledger_.FindOutcome(key.first, key.second) != nullptr;
  const pb::WorkerRecord* worker = ledger_.FindLive(key.first);
  return worker == nullptr || ClockOf(key) < worker->next_clock();
}

void StagingArea::Check(Sender from, const pb::Stage& stage, const Payload& slice) const {
  const bool is_upload = IsSession(stage.source());
  // Any worker may be the aggregator that stages a sum.
  if (!IsGroup({stage.source(), stage.index()}) &&
      (is_upload ? stage.source() : ledger_.FindLive(stage.source())->session()) != from.peer) {
    throw InvalidArgument("the slice names another client as its source");
  }
  if (!slice.empty()) CheckTables(stage, slice);
}

void StagingArea::CheckTables(const pb::Stage& stage, const Payload& slice) const {
  if (stage.seen_version() < reshaped_at_ && !stage.has_declares()) {
    // It may lack the counts that a table now needs. Its steps will come one by one.
    if (IsGroup(KeyOf(stage))) throw InvalidArgument("a table has changed since it was summed");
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

void StagingArea::SumAhead(const pb::Instalment& instalment) {
  if (instalment.after_round() < std::max(last_summed_, named_after_)) return;
  if (std::exchange(named_after_, instalment.after_round()) != instalment.after_round())
    named_.clear();
  for (int i = 0; i < std::min(instalment.members_size(), instalment.clocks_size()); ++i) {
    named_.emplace_back(instalment.members(i), instalment.clocks(i));
  }
  SumNamed();
}

// An instalment can pass the seal of the round before it, whose sum it would spoil.
void StagingArea::SumNamed() {
  if (named_after_ < last_summed_) named_.clear();
  if (named_after_ <= std::max(last_sealed_, ledger_.round()))
    Sum(WithUrgentParts(std::exchange(named_, {})));
  if (listener_.lacks_memory()) listener_.on_room();
}

// The coordinator names a step by its rest, which says whether there is more.
std::vector<StagingKey> StagingArea::WithUrgentParts(std::vector<Key> keys) const {
  for (size_t i = 0, named = keys.size(); i < named; ++i) {
    const auto staged = staged_.find(keys[i]);
    if (staged != staged_.end() && staged->second.is_rest) keys.push_back(OtherPartOf(keys[i]));
  }
  return keys;
}

void StagingArea::Sum(std::span<const Key> keys) {
  sum_.Add(keys, [&](Key key) {
    const auto staged = staged_.find(key);
    return staged == staged_.end() ? nullptr : &staged->second.slice;
  });
}

void StagingArea::ForgetSum() {
  sum_.RestrictTo({});
  DropLost();
}

void StagingArea::DropLost() {
  DropIf([&](Key key, const Staged& staged) {
    const bool is_lost = staged.slice.empty() && !sum_.Holds(key);
    if (is_lost) lost_.insert(key);
    return is_lost;
  });
}

bool StagingArea::Seal(const pb::Manifest& manifest, Bytes manifest_bytes,
                       std::function<void(RoundPtr)> done) {
  std::vector<Key> keys;
  for (const pb::Step& step : manifest.steps()) {
    if (Touches(step.untouched(), shard_.index)) keys.push_back(KeyOf(step));
  }
  keys = WithUrgentParts(std::move(keys));
  // Instalments are only hints. The delta must be the sum of exactly the manifest's steps.
  const bool has_steps = !manifest.steps().empty();
  std::ranges::sort(keys);
  if (std::exchange(last_sealed_, manifest.round()) > manifest.parent())
    retried_ = manifest.round();
  if (has_steps) sum_.RestrictTo(keys);
  DropLost();
  const auto is_usable = [&](Key key) {
    if (!staged_.contains(key) && lack_.last_round != manifest.round()) {
      lack_ = {key, manifest.round(), lack_.key == key ? lack_.rounds + 1 : 1};
    }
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

  const auto round = std::make_shared<RoundPtr>();
  auto make = [round, manifest = pb::Manifest(manifest), bytes = std::move(manifest_bytes),
               uploads = std::move(uploads), traits = Traits()](const Payload& sum) mutable {
    const auto part = Clips(manifest) ? std::optional(traits->SquaresOf(sum)) : std::nullopt;
    const Payload delta = RoundSlice(sum, manifest.round(), Cargo::kDelta);
    *round = MakeRound(std::move(manifest), std::move(bytes), delta, uploads, part);
  };
  const auto deliver = [round, done = std::move(done)] { done(*round); };
  if (!has_steps) {
    host_.Run(
        Lane::kSum, [make = std::move(make)]() mutable { make({}); }, deliver);
    SumNamed();
    return true;
  }
  Sum(keys);
  last_summed_ = manifest.round();
  const auto is_folded = [&](Key key) { return staged_.at(key).slice.empty(); };
  sum_.Finish(listener_.lacks_memory() || std::ranges::any_of(keys, is_folded), std::move(make),
              deliver);
  SumNamed();
  return true;
}

std::optional<StagingKey> StagingArea::Withheld() const {
  constexpr int kRoundsToBeSure = 8;
  const bool sure = lack_.rounds >= kRoundsToBeSure && lack_.last_round == last_sealed_;
  if (!sure) return std::nullopt;
  return IsUrgent(lack_.key) ? OtherPartOf(lack_.key) : lack_.key;
}

std::shared_ptr<const DeltaTraits> StagingArea::Traits() {
  const Version version = ledger_.state().catalog_version();
  if (std::exchange(catalog_version_, version) == version) return traits_;
  return traits_ = std::make_shared<const DeltaTraits>(ledger_.catalog());
}

void StagingArea::DropSettled() {
  const Time expired = host_.Now() - timing::kUploadLifetime;
  // The next round that names one of these is abandoned. Its sender then has it checked again.
  const bool reshaped =
      std::exchange(reshaped_at_, ledger_.state().reshaped_at()) != ledger_.state().reshaped_at();
  DropIf([&](Key key, const Staged& staged) {
    return reshaped || IsSettled(key) || IsBeaten(staged.declares) ||
           (IsSession(key.first) && staged.since < expired);
  });
  std::erase_if(lost_, [this](Key key) { return IsSettled(key); });
}

void StagingArea::DropIf(const std::function<bool(Key, const Staged&)>& which) {
  bool spoils_sum = false;
  std::erase_if(staged_, [&](const auto& entry) {
    const auto& [key, staged] = entry;
    if (!which(key, staged)) return false;
    spoils_sum = spoils_sum || sum_.Holds(key);
    sum_.Spoil(key);
    staged_bytes_ -= WideSizeOf(staged.slice);
    slices_cost_ -= staged.cost;
    if (staged.slice.empty()) --folded_;
    listener_.on_drop(key);
    return true;
  });
  if (spoils_sum) DropLost();
}

bool StagingArea::SumUnnamed(size_t bytes) {
  // The coordinator has named the summed ones, so they are the surest to be in the round.
  std::vector<Key> keys;
  size_t found = 0;
  for (const bool summed : {true, false}) {
    for (const auto& [key, staged] : staged_) {
      if (IsSession(key.first) || staged.slice.empty() || sum_.Holds(key) != summed) continue;
      if (found >= bytes) break;
      keys.push_back(key);
      found += WideSizeOf(staged.slice);
    }
  }
  Sum(keys);
  return !keys.empty();
}

void StagingArea::Fold(size_t most_bytes) {
  if (folding_) return;
  std::vector<Key> keys;
  for (const auto& [key, staged] : staged_) {
    // Or else it could be lost again in each round that goes by while another slice is sent again.
    const bool is_kept = lost_.contains(key) && !ledger_.InLockstep();
    if (!staged.slice.empty() && sum_.Holds(key) && !is_kept) keys.push_back(key);
  }
  if (keys.empty()) return;
  folding_ = true;
  sum_.Measure([this, most_bytes, keys = std::move(keys)](size_t bytes, RoundCost cost) {
    folding_ = false;
    if (bytes > most_bytes) return;
    sums_cost_ = cost;
    for (const Key& key : keys) {
      if (!sum_.Holds(key)) continue;
      Staged& staged = staged_.at(key);
      staged_bytes_ -= WideSizeOf(std::exchange(staged.slice, {}));
      slices_cost_ -= std::exchange(staged.cost, {});
      ++folded_;
      listener_.on_fold(key);
    }
    listener_.on_room();
  });
}

}  // namespace paceline
