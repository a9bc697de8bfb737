#include "runtime/net/routes.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {
namespace {

constexpr Duration kMinBackoff = 5ms;
constexpr Duration kMaxBackoff = 200ms;
// A server that greets, and has finished no handshake by then, may never.
constexpr Duration kLongestHandshakes = 20s;
constexpr Duration kUsualHandshake = 5s;

}  // namespace

void Routes::Introduce(const pb::Node& node) {
  Address address = ParseAddress(node.address());
  const std::scoped_lock lock(mutex_);
  Node& known = nodes_[PeerOfNode(node.name())];
  known.name = node.name();
  known.address = std::move(address);
}

void Routes::Send(Peer to, Payload frame, bool urgent) {
  std::unique_lock lock(mutex_);
  if (auto deferred = deferred_.extract(to)) {
    // Frames that are not urgent must not overtake.
    urgent = deferred.mapped().urgent && (urgent || frame.empty());
    std::ranges::move(frame, std::back_inserter(deferred.mapped().frames));
    frame = std::move(deferred.mapped().frames);
  }
  if (frame.empty()) return;
  const auto found = connections_.find(to);
  if (found == connections_.end()) return Hold(to, std::move(frame));
  const std::shared_ptr<Connection> connection = found->second.back();
  lock.unlock();
  if (connection->backlog() < max_backlog_bytes_) connection->Send(std::move(frame), urgent);
}

void Routes::Disconnect(Peer peer) {
  const std::scoped_lock lock(mutex_);
  const auto found = connections_.find(peer);
  if (found == connections_.end()) return;
  for (const auto& connection : found->second) connection->Break();
}

bool Routes::Defer(Peer to, Payload frame, bool urgent) {
  const std::scoped_lock lock(mutex_);
  Deferred& deferred = deferred_[to];
  deferred.urgent = deferred.urgent && urgent;
  std::ranges::move(frame, std::back_inserter(deferred.frames));
  return !std::exchange(flush_due_, true);
}

void Routes::Flush() {
  std::vector<Peer> peers;
  {
    const std::scoped_lock lock(mutex_);
    flush_due_ = false;
    for (const auto& [peer, frames] : deferred_) peers.push_back(peer);
  }
  for (const Peer peer : peers) Send(peer, {});
}

void Routes::Hold(Peer to, Payload frame) {
  const auto found = nodes_.find(to);
  if (found == nodes_.end()) return;
  Node& node = found->second;
  if (!node.wanted_since) node.wanted_since = Time::clock::now();
  if (node.waiting_bytes < max_backlog_bytes_) {
    node.waiting_bytes += SizeOf(frame);
    std::ranges::move(frame, std::back_inserter(node.waiting));
  }
  if (!std::exchange(node.dialling, true)) {
    node.due_since.reset();
    dial_(to, node.address, std::max(node.next_dial - Time::clock::now(), Duration::zero()));
  }
}

void Routes::DialBegun(Peer node) {
  const std::scoped_lock lock(mutex_);
  nodes_.at(node).due_since = Time::clock::now();
}

void Routes::DialReached(Peer node) {
  const std::scoped_lock lock(mutex_);
  Node& dialled = nodes_.at(node);
  dialled.shaking_hands = !dialled.failure;
}

void Routes::DialGreeted(Peer node, bool is_patient) {
  const std::scoped_lock lock(mutex_);
  Node& dialled = nodes_.at(node);
  dialled.shaking_hands = is_patient;
  dialled.due_since = Time::clock::now() + kUsualHandshake;
}

void Routes::Attach(const std::shared_ptr<Connection>& connection, bool dialled) {
  const std::scoped_lock lock(mutex_);
  const Peer peer = connection->peer().peer;
  connections_[peer].push_back(connection);
  const auto found = nodes_.find(peer);
  if (found == nodes_.end()) return;
  Node& node = found->second;
  if (dialled) node.dialling = node.shaking_hands = false;
  node.due_since = Time::clock::now();
  node.backoff = {};
  node.failure.reset();
  node.wanted_since.reset();
  if (std::exchange(node.waiting_bytes, 0) > 0) connection->Send(std::exchange(node.waiting, {}));
}

bool Routes::Detach(const Connection& connection, const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  const Peer peer = connection.peer().peer;
  auto& all = connections_.at(peer);
  const bool in_use = all.back().get() == &connection;
  std::erase_if(all, [&](const auto& other) { return other.get() == &connection; });
  if (!all.empty()) return in_use;
  connections_.erase(peer);
  if (const auto node = nodes_.find(peer); node != nodes_.end())
    NoteFailure(node->second, {reason});
  return true;
}

bool Routes::DialFailed(Peer node, const Failure& failure) {
  const std::scoped_lock lock(mutex_);
  Node& dialled = nodes_.at(node);
  dialled.dialling = dialled.shaking_hands = false;
  dialled.due_since = Time();
  if (connections_.contains(node)) return false;
  dialled.waiting = Payload();
  dialled.waiting_bytes = 0;
  NoteFailure(dialled, failure);
  return true;
}

void Routes::NoteFailure(Node& node, const Failure& failure) {
  node.failure = {fmt::format("{}: {}", Describe(node), failure.reason), failure.refused};
  node.backoff = std::clamp(2 * node.backoff, kMinBackoff, kMaxBackoff);
  node.next_dial = Time::clock::now() + node.backoff;
}

void Routes::Clear() {
  const std::scoped_lock lock(mutex_);
  connections_.clear();
  nodes_.clear();
}

size_t Routes::Backlog(Peer to) const {
  const std::scoped_lock lock(mutex_);
  if (const auto found = connections_.find(to); found != connections_.end()) {
    return found->second.back()->backlog();
  }
  const auto node = nodes_.find(to);
  return node == nodes_.end() ? 0 : node->second.waiting_bytes;
}

Progress Routes::ProgressWith(Peer peer) const {
  std::unique_lock lock(mutex_);
  const auto found = connections_.find(peer);
  if (found == connections_.end()) {
    const auto node = nodes_.find(peer);
    if (node == nodes_.end() || !node->second.wanted_since) return {};
    const Node& dialled = node->second;
    const Duration waited = Time::clock::now() - *dialled.wanted_since;
    // Its machine has taken all that it was sent, and no message is on its way yet.
    if (dialled.shaking_hands && waited < kLongestHandshakes) return {};
    return {.undelivered_bytes = dialled.waiting_bytes, .stalled = waited};
  }
  const std::vector<std::shared_ptr<Connection>> all = found->second;
  lock.unlock();
  Progress progress = all.back()->Outgoing();
  // When both ends dial at once, each may send on another connection.
  for (const auto& connection : all) connection->AddIncoming(progress);
  return progress;
}

Time Routes::DueSince(Peer node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? Time() : found->second.due_since.value_or(Time::clock::now());
}

std::optional<Failure> Routes::LastFailure(Peer node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? std::nullopt : found->second.failure;
}

std::string Routes::Describe(Peer peer) const {
  const std::scoped_lock lock(mutex_);
  if (const auto node = nodes_.find(peer); node != nodes_.end()) return Describe(node->second);
  return fmt::format("{} {:016x}", IsSession(peer) ? "client" : "node", peer);
}

std::string Routes::Describe(const Node& node) {
  return fmt::format("{} at {}", node.name, ToString(node.address));
}

}  // namespace paceline
