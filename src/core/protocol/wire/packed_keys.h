// Keys on the wire. Of a section's keys, only the bytes in which they differ are sent: three for
// row numbers below 16 million, four with a field's number in the top byte, and eight for hashes.
#pragma once

#include "core/protocol/wire/message.h"

namespace paceline {

// The payload must be a slice. No value is copied, either way.
void PackKeys(Message& message);
// Leaves any other message as it is. Throws InvalidArgument.
void UnpackKeys(Message& message);

}  // namespace paceline
