// Keys on the wire and in the log. Those in the order of model/key_order.h go as their gaps: about
// a byte and a half for row numbers, and six for hashes. Of any others, only the bytes in which
// they differ are sent: three for row numbers below 16 million, four with a field's number in the
// top byte, and eight for hashes.
#pragma once

#include "core/protocol/wire/message.h"

namespace paceline {

using PackedParts = google::protobuf::RepeatedField<uint32_t>;

// Lists the parts that hold keys from now on. No value is copied, either way.
void PackKeys(Payload& slice, PackedParts& packed_parts);
// Throws InvalidArgument.
void UnpackKeys(Payload& slice, const PackedParts& packed_parts, size_t most_bytes = SIZE_MAX);

// The payload must be a slice.
void PackKeys(Message& message);
// Leaves any other message as it is. Throws InvalidArgument.
void UnpackKeys(Message& message);

}  // namespace paceline
