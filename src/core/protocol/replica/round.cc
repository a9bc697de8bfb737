#include "core/protocol/replica/round.h"

#include <numeric>

#include "core/protocol/wire/packed_keys.h"

namespace paceline {
namespace {

std::span<const Bytes> TakeParts(const pb::RoundLayout& layout, std::span<const Bytes>& parts) {
  const size_t count = std::accumulate(layout.upload_parts().begin(), layout.upload_parts().end(),
                                       size_t{1} + layout.delta_parts());
  if (count > parts.size()) throw InvalidArgument("a round has fewer parts than its layout");
  const std::span<const Bytes> taken = parts.first(count);
  parts = parts.subspan(count);
  return taken;
}

}  // namespace

Payload Round::Delta() const {
  Payload delta(parts.begin() + 1, parts.begin() + 1 + layout.delta_parts());
  UnpackKeys(delta, layout.packed_parts());
  return delta;
}

std::span<const SectionHeader> Round::DeltaHeaders() const {
  return HeadersOf({parts.begin() + 1, parts.begin() + 1 + layout.delta_parts()});
}

Payload Round::Upload(size_t command) const {
  const auto counts = layout.upload_parts().begin();
  const auto count = counts + static_cast<ptrdiff_t>(command);
  const auto first = parts.begin() + std::accumulate(counts, count, 1 + layout.delta_parts());
  return {first, first + *count};
}

RoundPtr MakeRound(pb::Manifest manifest, Bytes manifest_bytes, Payload delta,
                   std::span<const Payload> uploads, const std::optional<pb::Squares>& part) {
  Round round{.manifest = std::move(manifest), .parts = {std::move(manifest_bytes)}};
  PackKeys(delta, *round.layout.mutable_packed_parts());
  round.layout.set_delta_parts(delta.size());
  round.parts.insert(round.parts.end(), delta.begin(), delta.end());
  for (const Payload& upload : uploads) {
    round.layout.add_upload_parts(upload.size());
    round.parts.insert(round.parts.end(), upload.begin(), upload.end());
  }
  if (part) *round.layout.mutable_part() = *part;
  round.layout.set_digest(DigestOf(round.parts));
  return std::make_shared<const Round>(std::move(round));
}

void EncodeRounds(std::span<const RoundPtr> rounds, RoundLayouts& layouts, Payload& parts) {
  for (const RoundPtr& round : rounds) {
    *layouts.Add() = round->layout;
    parts.insert(parts.end(), round->parts.begin(), round->parts.end());
  }
}

std::vector<RoundPtr> DecodeRounds(const RoundLayouts& layouts, std::span<const Bytes> parts) {
  std::vector<RoundPtr> rounds;
  for (const pb::RoundLayout& layout : layouts) {
    const std::span<const Bytes> own = TakeParts(layout, parts);
    Round round{Parse<pb::Manifest>(own[0]), layout, {own.begin(), own.end()}};
    if (round.manifest.commands_size() != layout.upload_parts_size()) {
      throw InvalidArgument("a round's uploads do not match its commands");
    }
    rounds.push_back(std::make_shared<const Round>(std::move(round)));
  }
  return rounds;
}

void CheckRoundDigests(const RoundLayouts& layouts, std::span<const Bytes> parts) {
  for (const pb::RoundLayout& layout : layouts) {
    if (DigestOf(TakeParts(layout, parts)) != layout.digest()) {
      throw InvalidArgument("a round was damaged on its way");
    }
  }
}

}  // namespace paceline
