#pragma once

#include "core/protocol/wire/message.h"

namespace paceline {

// A seal that carries the manifest. The coordinator sends it to every shard, so at thousands of
// workers it is most of what the coordinator sends, and is worth compressing.
Message MakeSeal(const pb::Manifest& manifest);

// The serialized manifest. Throws InvalidArgument.
Bytes ManifestIn(const Message& seal);

}  // namespace paceline
