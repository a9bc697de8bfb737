#include "core/protocol/inquiry.h"

#include "core/protocol/timing/replication.h"

namespace paceline {

void AnswerInquiry(Host& host, Peer coordinator, const pb::Peers& silent) {
  Message answer;
  pb::Peers& sending = *answer.envelope.mutable_sending();
  for (const Peer peer : silent.peers()) {
    const Progress progress = host.ProgressWith(peer);
    if (progress.receiving && progress.heard > host.Now() - timing::kInquiryGap) {
      sending.add_peers(peer);
    }
  }
  if (!sending.peers().empty()) host.Send(coordinator, std::move(answer));
}

}  // namespace paceline
