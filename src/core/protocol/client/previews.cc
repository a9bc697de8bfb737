#include "core/protocol/client/previews.h"

#include <algorithm>

namespace paceline {

void Previews::OnPush(const pb::Step& step, std::vector<Payload> hints, bool suits) {
  suits_ = suits;
  last_upload_ += (std::exchange(upload_, {}) - last_upload_) / 4;
  pushed_ = host_.Now();
  hint_.reset();
  owe_receipts_.clear();
  for (uint32_t shard = 0; shard < hints.size(); ++shard) {
    if (hints[shard].empty()) continue;
    hint_.emplace(step.member(), step.clock());
    const Peer primary = job_.PrimaryOf(shard);
    owe_receipts_.insert(primary);
    Message message{.payload = std::move(hints[shard])};
    pb::Step& hint = *message.envelope.mutable_preview()->mutable_hint() = step;
    hint.clear_cursor();
    if (primary != 0) host_.Send(primary, std::move(message));
  }
}

void Previews::OnView(const pb::View::Fleet& fleet) {
  wanted_ = fleet.wants_hints();
  wave_ = fleet.previewed_wave();
  longest_wait_ = FromSeconds(fleet.longest_wait());
}

bool Previews::OnMessage(Peer from, Message message) {
  const pb::Preview& body = message.envelope.preview();
  if (body.has_reply()) {
    OnReply(from, std::move(message));
    return false;
  }
  const bool is_latest = hint_ == std::pair(body.receipt().member(), body.receipt().clock());
  return is_latest && owe_receipts_.erase(from) > 0 && owe_receipts_.empty();
}

void Previews::FillBeat(pb::WorkerBeat& beat) const {
  beat.set_hinted(hint_ && owe_receipts_.empty());
  if (suits_) beat.set_upload_seconds(static_cast<float>(ToSeconds(last_upload_)));
}

bool Previews::StartRead(const std::vector<Payload>& queries) {
  read_.reset();
  if (wave_ == 0 || !owe_receipts_.empty()) return false;
  read_ = {.owed_by = std::vector<Peer>(job_.shards),
           .slices = std::vector<Payload>(job_.shards),
           .deadline = host_.Now() + longest_wait_};
  ++reads_;
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    if (queries[shard].empty()) continue;
    const Peer primary = read_->owed_by[shard] = job_.PrimaryOf(shard);
    read_->failed = read_->failed || primary == 0;
    Message message{.payload = queries[shard], .urgent = true};
    pb::Preview::Request& request = *message.envelope.mutable_preview()->mutable_request();
    request.set_id(reads_);
    request.set_wave(wave_);
    request.set_seen_version(job_.ledger.version());
    if (primary != 0) host_.Send(primary, std::move(message));
  }
  return true;
}

void Previews::OnReply(Peer from, Message message) {
  const pb::Preview::Reply& reply = message.envelope.preview().reply();
  const uint32_t shard = reply.shard();
  if (!read_ || reply.id() != reads_ || shard >= job_.shards || read_->owed_by[shard] != from)
    return;
  read_->owed_by[shard] = 0;
  read_->failed = read_->failed || message.payload.empty();
  read_->slices[shard] = std::move(message.payload);
  Include(read_->freshness, Freshness{reply.version(), reply.minimum(), reply.progress()});
}

std::optional<Previews::Answer> Previews::TakeRead() {
  Read& read = read_.value();
  bool complete = true;
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    if (read.owed_by[shard] == 0) continue;
    complete = false;
    read.failed =
        read.failed || read.owed_by[shard] != job_.PrimaryOf(shard) || host_.Now() > read.deadline;
  }
  if (!complete && !read.failed) return std::nullopt;
  Answer answer;
  if (!read.failed && read.freshness) answer = {std::move(read.slices), *read.freshness};
  read_.reset();
  return answer;
}

}  // namespace paceline
