#include "client/operator.h"

#include <algorithm>
#include <tuple>

#include "client/driver.h"

namespace paceline {
namespace {

// How long a standby's status is held back in the hope of the active coordinator's.
constexpr Duration kPatience = 700ms;
// A failure to reach a node that is older than this may have been put right since.
constexpr Duration kRedial = 50ms;
// Two silent name servers, and a handshake that takes all of its time.
constexpr Duration kLongestOpening = 20s;

auto Rank(const Driver::Replies::value_type& reply) {
  const pb::Status& status = reply.second.envelope.status();
  return std::tuple(status.active(), status.generation(), status.version());
}

}  // namespace

Operator::Operator(const std::string& job, Role role)
    : driver_(std::make_shared<Driver>(job, role)) {}

pb::Outcome Operator::Run(pb::Command command, Timeout timeout, std::vector<Payload> upload) {
  return driver_->Run("for the command to be committed", std::move(command), DeadlineAfter(timeout),
                      std::move(upload));
}

void Operator::Barrier(Timeout timeout) { driver_->Barrier(DeadlineAfter(timeout)); }

pb::Status Operator::FetchStatus(Timeout timeout, bool events) {
  pb::StatusRequest question;
  question.set_events(events);
  return AskCoordinators(question, timeout);
}

std::vector<pb::Event> Operator::FetchEvents(Timeout timeout) {
  pb::StatusRequest question;
  question.set_events(true);
  question.set_brief(true);
  const pb::Status status = AskCoordinators(question, timeout);
  return {status.events().begin(), status.events().end()};
}

pb::Status Operator::RequestMove(const pb::MoveRequest& move, Timeout timeout) {
  pb::StatusRequest question;
  *question.mutable_move() = move;
  return AskCoordinators(question, timeout);
}

pb::Status Operator::AskCoordinators(const pb::StatusRequest& question, Timeout timeout) {
  const std::vector<pb::Node>& coordinators = driver_->config().coordinators;
  Message request;
  *request.envelope.mutable_status_request() = question;
  const Deadline deadline = DeadlineAfter(timeout);
  const Time start = std::chrono::steady_clock::now();
  const Time settle_at =
      start + (deadline ? std::min(kPatience, (*deadline - start) / 2) : kPatience);

  const auto enough = [&](const Driver::Replies& replies) {
    bool any = false;
    bool all = true;
    for (const pb::Node& node : coordinators) {
      const auto reply = replies.find(PeerOfNode(node.name()));
      if (reply == replies.end()) {
        all = all && driver_->Unreachable(node);
      } else if (reply->second.envelope.status().active()) {
        return true;
      } else {
        any = true;
      }
    }
    return any && (all || std::chrono::steady_clock::now() >= settle_at);
  };
  const Driver::Replies replies =
      driver_->Ask("for a coordinator's status", coordinators, request, deadline, enough);
  return std::ranges::max_element(replies, {}, Rank)->second.envelope.status();
}

std::map<std::string, pb::Status> Operator::Survey(const std::vector<pb::Node>& nodes,
                                                   Duration patience,
                                                   const pb::StatusRequest& question) {
  Message request;
  *request.envelope.mutable_status_request() = question;
  const Time start = std::chrono::steady_clock::now();
  const auto enough = [&](const Driver::Replies& replies) {
    const Time now = std::chrono::steady_clock::now();
    return now - start >= patience + kLongestOpening ||
           std::ranges::all_of(nodes, [&](const pb::Node& node) {
             return replies.contains(PeerOfNode(node.name())) ||
                    (now - start >= kRedial && driver_->Unreachable(node)) ||
                    now - std::max(start, driver_->DueSince(node)) >= patience;
           });
  };
  const Driver::Replies replies = driver_->Ask("for statuses", nodes, request, {}, enough);
  std::map<std::string, pb::Status> statuses;
  for (const pb::Node& node : nodes) {
    const auto reply = replies.find(PeerOfNode(node.name()));
    if (reply != replies.end()) statuses[node.name()] = reply->second.envelope.status();
  }
  return statuses;
}

std::string Operator::RefusalBy(const pb::Node& node) const {
  const std::optional<Failure> failure = driver_->LastFailure(node);
  return failure && failure->refused ? failure->reason : "";
}

Message Operator::FetchPiece(const pb::Node& replica, const pb::ImageRequest& request,
                             Timeout timeout, Payload query) {
  const Peer peer = PeerOfNode(replica.name());
  Message message{.payload = std::move(query)};
  *message.envelope.mutable_image_request() = request;
  const auto enough = [&](const Driver::Replies& replies) {
    const auto reply = replies.find(peer);
    if (reply == replies.end()) return false;
    const pb::ImagePiece& piece = reply->second.envelope.image_piece();
    return piece.piece() == request.piece() &&
           (request.image() == 0 || piece.image() == request.image()) &&
           (request.version() == 0 || piece.version() == request.version());
  };
  return driver_
      ->Ask("for an image from " + replica.name(), {replica}, message, DeadlineAfter(timeout),
            enough)
      .at(peer);
}

void Operator::Send(const pb::Node& node, Message message) {
  driver_->Tell(node, std::move(message));
}

uint32_t Operator::shards() const { return driver_->shards(); }

pb::LedgerView Operator::view() const {
  return driver_->With([](const Session& session) { return session.view(); });
}

pb::Placement Operator::placement() const {
  return driver_->With([](const Session& session) { return session.placement(); });
}

Catalog Operator::catalog() const {
  return driver_->With([](const Session& session) { return session.catalog(); });
}

double Operator::LatestRate(const pb::TableSpec& table) const {
  return driver_->With([&](const Session& session) {
    const pb::TableRecord* record = session.RecordOf(TableIdOf(table.name()));
    return record == nullptr ? table.optimizer().lr() : record->rates().rbegin()->lr();
  });
}

}  // namespace paceline
