// How any process answers a coordinator that asks about silent peers.
#pragma once

#include "core/protocol/host.h"

namespace paceline {

// More are silent only in an overload or a partition, and each costs the witness a system call.
inline constexpr int kMostPeersInquiredAfter = 8;

// Names those from which a long message is arriving right now. If there is none, it says nothing.
void AnswerInquiry(Host& host, Peer coordinator, const pb::Peers& silent);

}  // namespace paceline
