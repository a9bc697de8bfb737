#include "core/protocol/replica/previewer.h"

#include <algorithm>

#include "core/model/slice.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/weighing.h"
#include "core/protocol/timing/previews.h"
#include "core/protocol/wire/packed_keys.h"

namespace paceline {
namespace {

constexpr size_t kStagedBytesPerHintByte = 2;

size_t BytesOf(const pb::Preview::Hint& header, const Payload& slice) {
  return header.ByteSizeLong() + SizeOf(slice);
}

}  // namespace

Previewer::Previewer(const ReplicaConfig& config, Host& host, const Ledger& ledger,
                     ServedShard& served, std::function<bool()> serves)
    : config_(config), host_(host), ledger_(ledger), served_(served), serves_(std::move(serves)) {}

void Previewer::OnMessage(Sender from, Message message) {
  const pb::Preview& body = message.envelope.preview();
  if (body.has_request()) {
    askers_[from.peer] = body.request().wave();
    return AnswerAskers();
  }
  if (body.has_hint()) {
    OnHint(std::move(message));
  } else if (body.has_wave() && from.role == Role::kNode) {
    OnWave(body.wave());
  } else {
    throw InvalidArgument("a replica cannot take this part of a preview");
  }
  Review();
}

void Previewer::OnHint(Message message) {
  Hint hint{std::move(*message.envelope.mutable_preview()->mutable_hint()),
            std::move(message.payload)};
  bool is_new = !hint.header.steps().empty();
  for (const pb::Step& step : hint.header.steps()) {
    Clock& latest = hinted_.try_emplace(step.member(), -1).first->second;
    is_new = is_new && step.clock() > latest && !IsSettled(step.member(), step.clock());
    latest = std::max(latest, step.clock());
  }
  const size_t bytes = BytesOf(hint.header, hint.slice);
  if (!is_new || bytes_ + bytes > config_.staging_bytes / kStagedBytesPerHintByte) return;
  bytes_ += bytes;
  hints_.push_back(std::move(hint));
}

void Previewer::OnWave(const pb::Preview::Wave& wave) {
  if (wave.members_size() != wave.clocks_size()) throw InvalidArgument("a wave is malformed");
  if (wave.number() <= last_wave_) return;
  last_wave_ = wave.number();
  awaited_ = wave;
  deadline_ = host_.Now() + timing::PatienceFrom(wave.patience());
}

bool Previewer::IsSettled(MemberId member, Clock clock) const {
  const pb::WorkerRecord* worker = ledger_.FindLive(member);
  return worker == nullptr || clock < worker->next_clock();
}

// A sum goes as soon as any of its steps is settled, so that no preview holds a step twice.
void Previewer::DropSettled() {
  const auto is_settled = [&](const pb::Step& it) { return IsSettled(it.member(), it.clock()); };
  std::erase_if(hints_, [&](const Hint& hint) {
    if (std::ranges::none_of(hint.header.steps(), is_settled)) return false;
    bytes_ -= BytesOf(hint.header, hint.slice);
    return true;
  });
  absl::erase_if(hinted_, [&](const auto& it) { return ledger_.FindLive(it.first) == nullptr; });
}

void Previewer::Review() {
  if (std::exchange(reviewed_, ledger_.version()) != ledger_.version()) DropSettled();
  // One at a time, or waves would pile up behind a slow lane.
  if (!awaited_ || is_making_) return;
  const bool complete = ledger_.version() >= awaited_->version() && HasHintsOf(*awaited_);
  if (complete || host_.Now() >= deadline_) MakePreview(std::exchange(awaited_, {})->number());
}

// Strikes off the steps that have come, so that a wave's hints cost no more than one scan.
bool Previewer::HasHintsOf(pb::Preview::Wave& wave) const {
  for (int last = wave.members_size() - 1; last >= 0; --last) {
    const auto hinted = hinted_.find(wave.members(last));
    const bool has_come = hinted != hinted_.end() && hinted->second >= wave.clocks(last);
    if (!has_come && !IsSettled(wave.members(last), wave.clocks(last))) return false;
    wave.mutable_members()->RemoveLast();
  }
  return true;
}

// Whether the ledger would take its steps as things stand. A table may have gone since it came.
bool Previewer::Fits(const Hint& hint) const {
  const auto fits = [&](const pb::Step& step) {
    return ledger_.FindLive(step.member())->has_pushed() && step.bound() != kLockstep &&
           ledger_.StepError(step).empty();
  };
  if (hint.header.reshaped_at() != ledger_.state().reshaped_at() ||
      !std::ranges::all_of(hint.header.steps(), fits)) {
    return false;
  }
  try {
    CheckGradientShapes(hint.slice, ledger_.catalog(), config_.shard);
    return true;
  } catch (const InvalidArgument&) {
    return false;
  }
}

std::vector<HintedWave> Previewer::WeighWaves() const {
  std::map<Stamp, std::pair<pb::Manifest, std::vector<Payload>>> rounds;
  for (const Hint& hint : hints_) {
    if (!Fits(hint)) continue;
    auto& [round, slices] = rounds[hint.wave];
    round.mutable_steps()->MergeFrom(hint.header.steps());
    slices.push_back(hint.slice);
  }
  std::vector<HintedWave> waves;
  double ahead = 0;  // Of the ledger, in clocks.
  for (auto& [number, entry] : rounds) {
    auto& [round, slices] = entry;
    for (pb::Step& step : *round.mutable_steps()) {
      if (step.has_read_progress()) step.set_read_progress(step.read_progress() - ahead);
      step.set_tower_progress(step.tower_progress() - ahead);
    }
    RoundScale scale = WeighRound(ledger_, round);
    if (scale.progress > 0) scale.progress += ahead;
    ahead += scale.share;
    // No shard knows the hints' norm, so the last committed clock's stands for it.
    const pb::Clipping& past = ledger_.state().clipping();
    scale.clip = ClipFactor(past, round, NormOfClock(past));
    waves.push_back({std::move(slices), static_cast<size_t>(round.steps_size()), std::move(scale)});
  }
  return waves;
}

void Previewer::MakePreview(Stamp wave) {
  for (Hint& hint : hints_) hint.wave = hint.wave == 0 ? wave : hint.wave;
  std::vector<HintedWave> waves;
  if (serves_() && !ledger_.restoring()) waves = WeighWaves();
  const auto made = std::make_shared<Message>();
  pb::Preview::Reply& reply = *made->envelope.mutable_preview()->mutable_reply();
  reply.set_wave(wave);
  pb::Preview::Reply::Shard& shard = *reply.add_shards();
  shard.set_index(config_.shard.index);
  shard.set_version(waves.empty() ? 0 : ledger_.version());
  shard.set_minimum(ledger_.state().minimum());
  shard.set_progress(ledger_.state().progress());
  for (const HintedWave& each : waves) shard.set_progress(shard.progress() + each.scale.share);
  is_making_ = true;
  served_.Inspect(
      [this, made, waves = std::move(waves)](const Shard& committed) {
        try {
          made->payload = PreviewOf(committed, waves, config_.shard, config_.parallel);
          PackKeys(*made);
        } catch (const InvalidArgument&) {
          // Hints that do not fit each other. No reader takes so old a preview.
          made->envelope.mutable_preview()->mutable_reply()->mutable_shards(0)->set_version(0);
        }
      },
      [this, made] {
        preview_ = std::move(*made);
        is_making_ = false;
        AnswerAskers();
        Review();
      });
}

void Previewer::AnswerAskers() {
  std::erase_if(askers_, [&](const auto& asker) {
    if (asker.second > preview_.envelope.preview().reply().wave()) return false;
    host_.Send(asker.first, preview_);
    return true;
  });
}

}  // namespace paceline
