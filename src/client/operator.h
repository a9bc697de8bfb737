#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/model/table_spec.h"
#include "core/protocol/wire/message.h"
#include "paceline/paceline.h"

namespace paceline {

class Driver;

// A blocking connection to a job, with the operator's credentials. One thread at a time may use it,
// but for Run.
// At its timeout a call throws Unavailable, which names what it waits for.
class Operator {
 public:
  // `job` is a local cluster's folder or a job file. A worker's credentials suffice for statuses.
  explicit Operator(const std::string& job, Role role = Role::kOperator);

  // Runs a command exactly once, and throws InvalidArgument if the ledger refuses it. Set only its
  // action. `upload` is empty, or has one slice a shard. After a timeout it may still be run,
  // and the same call then waits for that attempt.
  pb::Outcome Run(pb::Command command, Timeout timeout, std::vector<Payload> upload = {});
  void Barrier(Timeout timeout);

  // From the active coordinator. If none says that it is active, from the best of those that
  // answer.
  pb::Status FetchStatus(Timeout timeout, bool events = false);
  std::vector<pb::Event> FetchEvents(Timeout timeout);

  // Also a status, which has a `move_refusal` if an active coordinator has judged the request.
  pb::Status RequestMove(const pb::MoveRequest& move, Timeout timeout);
  // The status of each of these nodes that answers in time, by name. Looking up a node's name and
  // shaking hands with it use none of the patience.
  std::map<std::string, pb::Status> Survey(const std::vector<pb::Node>& nodes, Duration patience,
                                           const pb::StatusRequest& question = {});
  // Why a node that was asked will not talk, as when it runs another release. Empty if it would.
  std::string RefusalBy(const pb::Node& node) const;

  // Asks one replica for a piece of an image, again after a loss. The reply holds an `image_piece`.
  Message FetchPiece(const pb::Node& replica, const pb::ImageRequest& request, Timeout timeout,
                     Payload query = {});
  // Sends once, and waits for no reply.
  void Send(const pb::Node& node, Message message);

  // Each is at least as new as the last outcome; run a barrier to bring them up to date.
  uint32_t shards() const;
  pb::LedgerView view() const;
  pb::Placement placement() const;
  Catalog catalog() const;
  // With what `paceline lr` has set.
  double LatestRate(const pb::TableSpec& table) const;

 private:
  pb::Status AskCoordinators(const pb::StatusRequest& question, Timeout timeout);

  std::shared_ptr<Driver> driver_;
};

}  // namespace paceline
