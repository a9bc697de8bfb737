#pragma once

#include <list>
#include <optional>
#include <vector>

#include "protocol/client/neighbours/neighbour.h"
#include "protocol/client/neighbours/steward_host.h"
#include "protocol/client/reader.h"

namespace paceline {

// Reads dense tables once for all of a host's workers. A copy serves a worker only if it holds the
// newest version that the worker has seen, which is all that a replica would promise.
class CopySteward {
 public:
  CopySteward(Host& host, StewardHost& steward_host, const JobView& job, Reader& reader);

  void OnRequest(Peer from, const pb::CopyRequest& request);
  // Call when a read is complete, and on each tick.
  void Review();

 private:
  struct Asker {
    Peer peer;
    uint64_t id;
  };
  struct Fetch {
    std::vector<TableId> tables;
    Version version;  // That the copy is sure to hold.
    ReadPlan plan;
    Time moved;                    // When its askers were last told of progress.
    std::optional<uint64_t> read;  // Until the answers are in.
    std::optional<SharedCopy> copy;
    std::vector<Asker> askers;
  };

  void Assemble(Fetch& fetch, ReadResult result);
  void Finish(Fetch& fetch, SharedCopy copy);
  void Answer(Asker asker, const SharedCopy& copy);

  Host& host_;
  StewardHost& steward_host_;
  const JobView& job_;
  Reader& reader_;
  std::list<Fetch> fetches_;  // Newest first.
};

}  // namespace paceline
