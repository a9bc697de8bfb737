#include "core/protocol/replica/previewer.h"

#include <algorithm>

#include "core/model/slice.h"
#include "core/model/summer.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/weighing.h"

namespace paceline {
namespace {

constexpr size_t kStagedBytesPerHintByte = 4;

}  // namespace

Previewer::Previewer(const ReplicaConfig& config, Host& host, const Ledger& ledger,
                     ServedShard& served)
    : config_(config), host_(host), ledger_(ledger), served_(served) {}

void Previewer::OnMessage(Sender from, Message message, bool serves) {
  const pb::Preview& body = message.envelope.preview();
  if (body.has_hint()) return OnHint(from.peer, std::move(message));
  if (!body.has_request()) throw InvalidArgument("a replica cannot take this part of a preview");
  const uint64_t wave = body.request().wave();
  // The version that the worker has seen is all that P2 owes it.
  const bool is_new_enough = body.request().seen_version() <= ledger_.version();
  Asked asked{from.peer, std::move(message)};
  if (!serves || !is_new_enough || ledger_.restoring()) return Answer(asked, nullptr);
  if (!latest_ || latest_->wave != wave || latest_->reply.version() != ledger_.version()) {
    MakePreview(wave);
  }
  if (latest_->made) return Answer(asked, latest_.get());
  latest_->waiting.push_back(std::move(asked));
}

void Previewer::OnHint(Peer from, Message message) {
  Hint hint{message.envelope.preview().hint(), std::move(message.payload)};
  const StagingKey key{hint.step.member(), hint.step.clock()};
  const pb::WorkerRecord* worker = ledger_.FindLive(key.first);
  const size_t bytes = SizeOf(hint.slice);
  DropSettled();
  if (worker == nullptr || worker->session() != from || bytes == 0 || !Fits(hint) ||
      bytes_ + bytes > config_.staging_bytes / kStagedBytesPerHintByte) {
    return;
  }
  if (hints_.try_emplace(key, std::move(hint)).second) bytes_ += bytes;
  Message receipt{.urgent = true};
  receipt.envelope.mutable_preview()->mutable_receipt()->set_member(key.first);
  receipt.envelope.mutable_preview()->mutable_receipt()->set_clock(key.second);
  host_.Send(from, std::move(receipt));
}

// Whether the ledger would take the step as things stand. A table may have gone since it came.
bool Previewer::Fits(const Hint& hint) const {
  const pb::WorkerRecord* worker = ledger_.FindLive(hint.step.member());
  if (worker == nullptr || !worker->has_pushed() || hint.step.clock() < worker->next_clock() ||
      hint.step.bound() == kLockstep || !ledger_.StepError(hint.step).empty()) {
    return false;
  }
  try {
    CheckGradientShapes(hint.slice, ledger_.catalog(), config_.shard);
  } catch (const InvalidArgument&) {
    return false;
  }
  return std::ranges::all_of(DecodeSlice(hint.slice), [](const Section& section) {
    return section.kind == SectionKind::kDense;
  });
}

void Previewer::DropSettled() {
  std::erase_if(hints_, [&](const auto& entry) {
    const Hint& hint = entry.second;
    const pb::WorkerRecord* worker = ledger_.FindLive(hint.step.member());
    if (worker != nullptr && hint.step.clock() >= worker->next_clock()) return false;
    bytes_ -= SizeOf(hint.slice);
    return true;
  });
  if (latest_ && latest_->reply.version() != ledger_.version()) latest_.reset();
}

void Previewer::MakePreview(uint64_t wave) {
  pb::Manifest round;
  std::vector<Payload> slices;
  for (const auto& [key, hint] : hints_) {
    if (!Fits(hint)) continue;
    *round.add_steps() = hint.step;
    slices.push_back(hint.slice);
  }
  RoundScale scale = WeighRound(ledger_, round);
  // No shard knows the hints' norm, so the last committed clock's stands for it.
  const pb::Clipping& past = ledger_.state().clipping();
  scale.clip = ClipFactor(past, round, NormOfClock(past));
  latest_ = std::make_shared<Preview>();
  latest_->wave = wave;
  latest_->reply.set_version(ledger_.version());
  latest_->reply.set_minimum(ledger_.state().minimum());
  latest_->reply.set_progress(ledger_.state().progress() + scale.share);
  served_.Inspect(
      [this, preview = latest_, scale, slices = std::move(slices)](const Shard& shard) {
        Shard& towers = preview->towers.emplace(shard.CopyDenseTables());
        if (slices.empty()) return;
        Summer summer(config_.shard, config_.parallel);
        summer.Add(slices);
        towers.Apply(summer.Finish(), scale);
      },
      [this, preview = latest_] {
        preview->made = true;
        for (const Asked& asked : std::exchange(preview->waiting, {})) Answer(asked, preview.get());
      });
}

void Previewer::Answer(const Asked& asked, const Preview* preview) {
  Message message;
  pb::Preview::Reply& reply = *message.envelope.mutable_preview()->mutable_reply();
  try {
    if (preview != nullptr) {
      reply = preview->reply;
      message.payload = preview->towers.value().Read(asked.message.payload);
    }
  } catch (const InvalidArgument&) {
    message.payload.clear();  // The plain read that follows will say what is wrong.
  }
  reply.set_id(asked.message.envelope.preview().request().id());
  reply.set_shard(config_.shard.index);
  host_.Send(asked.from, std::move(message));
}

}  // namespace paceline
