#pragma once

#include <map>

#include "core/protocol/hosts/etcd_warden.h"

namespace paceline {

// etcd never gives up a connection to a peer. After a cut it sits out TCP's back-off, which is as
// long as the cut was, and meanwhile the two cannot make a majority. Restarting either one ends
// that.
class LinkWatch {
 public:
  // Whether this member is the one to restart, now that a link of its has come back.
  bool ShouldRedial(size_t member, EtcdWarden::Survey survey, Time now);

 private:
  struct Link {
    Time heard;
    std::pair<uint64_t, uint64_t> runs;  // At its two ends.
    bool cut = false;
  };

  std::map<size_t, Link> links_;
};

}  // namespace paceline
