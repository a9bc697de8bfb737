// Clipping by the norm of the fleet's gradient, which spans all shards. Each primary logs its part
// with the round. A round has only one delta a shard, so the parts' sum is a fact about the round,
// whoever adds them up. It travels with every word that the round is committed, and in the manifest
// of every child. See journal/global-clipping.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/model/round_scale.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

constexpr double kAutoClip = -1;  // As a step's clip_norm.

inline bool IsClipNorm(double clip_norm) {
  return clip_norm == kAutoClip || (clip_norm >= 0 && std::isfinite(clip_norm));
}

inline bool Clips(const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.steps(), [](auto& step) { return step.clip_norm() != 0; });
}

// Add the parts in the order of the shards, so that every coordinator rounds alike.
void AddPart(pb::Squares& sum, const pb::Squares& part);

// The norm of a whole clock's gradient, given a round's squared norm and its share of that clock.
// The latest rounds stand for the rest. With no share of its own, they stand for all of it.
double NormOfClock(const pb::Clipping& past, double squared_norm = 0, double share = 0);

// The factor on the gradient of a round that has committed, which then becomes part of the past.
// The tightest of its steps' limits holds.
double ClipRound(pb::Clipping& past, const pb::Manifest& manifest, const pb::Squares& squares,
                 const RoundScale& scale, uint32_t rules);

bool IsSound(const pb::Clipping& past);

}  // namespace paceline
