#pragma once

#include <functional>
#include <vector>

#include "protocol/replica/intake.h"
#include "protocol/replica/served_shard.h"

namespace paceline {

// Decides whether a client's slice or read is taken now, later or not at all.
class FrontDesk {
 public:
  FrontDesk(ShardIndex shard, Host& host, const Ledger& ledger, const pb::Directive& directive,
            Intake& intake, ServedShard& served, std::function<bool()> caught_up);

  FrontDesk(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
            const pb::Directive& directive, Intake& intake, ServedShard& served,
            std::function<bool()> caught_up)
      : FrontDesk(config.shard, host, ledger, directive, intake, served, std::move(caught_up)) {}

  // Takes a Stage or a ReadRequest.
  void OnRequest(Sender from, Message message);
  // Call when the ledger or the served tables have moved on.
  void RetryParked();
  void Tick();

 private:
  struct Request {
    Sender from;
    Message message;
    Time since;
  };

  // Each is false if the client has seen a newer version, so that the request must wait.
  bool TryStage(Sender from, Message& message);
  bool TryRead(Sender from, Message& message);
  void Try(Request request);
  void StageIfRoom(Sender from, Message message);

  ShardIndex shard_;
  Host& host_;
  const Ledger& ledger_;
  const pb::Directive& directive_;
  Intake& intake_;
  ServedShard& served_;
  std::function<bool()> caught_up_;
  std::vector<Request> parked_;
};

}  // namespace paceline
