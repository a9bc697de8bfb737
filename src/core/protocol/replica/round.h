#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/model/slice_format.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// One round, as one shard keeps it.
struct Round {
  pb::Manifest manifest;
  pb::RoundLayout layout;
  Payload parts;  // As the layout describes.

  RoundId id() const { return manifest.round(); }
  RoundId parent() const { return manifest.parent(); }
  Version version() const { return manifest.version(); }
  Payload Delta() const;  // A slice, rounded as it was sent and logged.
  std::span<const SectionHeader> DeltaHeaders() const;
  Payload Upload(size_t command) const;
};

using RoundPtr = std::shared_ptr<const Round>;
using RoundLayouts = google::protobuf::RepeatedPtrField<pb::RoundLayout>;

// `uploads` has one entry, perhaps empty, for each command. A round that clips has a `part`.
RoundPtr MakeRound(pb::Manifest manifest, Bytes manifest_bytes, Payload delta,
                   std::span<const Payload> uploads, const std::optional<pb::Squares>& part = {});

void EncodeRounds(std::span<const RoundPtr> rounds, RoundLayouts& layouts, Payload& parts);
// Both throw InvalidArgument. The first leaves the digests to the second, which reads every byte.
std::vector<RoundPtr> DecodeRounds(const RoundLayouts& layouts, std::span<const Bytes> parts);
void CheckRoundDigests(const RoundLayouts& layouts, std::span<const Bytes> parts);

}  // namespace paceline
