// A shard's image is a head, then pieces that are slices: rows with their state, and progress.
// Last come any pieces of an unfinished assignment, which checkpoints leave out.
#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/model/table.pb.h"

namespace paceline {

Payload EncodeImageHead(const pb::ImageHead& head);
// None if the piece is a slice. Throws InvalidArgument if it is damaged or of another version.
std::optional<pb::ImageHead> DecodeImageHead(const Payload& piece);

Payload EncodeHeldPiece(Payload slice);
// None if the piece is of another kind.
std::optional<Payload> DecodeHeldPiece(const Payload& piece);

}  // namespace paceline
