#include "nodes/etcd_relay/etcd_relay.h"

#include <spdlog/spdlog.h>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr size_t kLongestRequest = 4096;

// Only etcd can tell a stranger from a peer, so the listener counts none.
Listener::Handlers Accepting(Listener& listener, std::function<void(Socket)> take) {
  return {.on_accept =
              [&listener, take = std::move(take)](Socket socket, const Endpoint&, Duration) {
                listener.Settled();
                take(std::move(socket));
              },
          .on_error = [](const std::string& error) { spdlog::debug("{}", error); }};
}

}  // namespace

// A connection from the member that has yet to say which peer it is for.
struct EtcdRelay::Caller {
  Socket socket;
  std::optional<Readiness> readiness;
  std::string request;
};

EtcdRelay::EtcdRelay(const Addresses& addresses, std::set<std::string> peers,
                     Duration start_patience)
    : peers_(std::move(peers)),
      member_(asio::ip::make_address(addresses.member.host), addresses.member.port),
      start_(thread_, start_patience),
      from_peers_(thread_, addresses.for_peers,
                  Accepting(from_peers_, std::bind_front(&EtcdRelay::OnPeer, this))),
      from_member_(thread_, addresses.proxy,
                   Accepting(from_member_, std::bind_front(&EtcdRelay::OnMember, this))) {
  thread_.Start("etcd-relay");
}

void EtcdRelay::AddPeer(std::string address) {
  const std::scoped_lock lock(peers_mutex_);
  peers_.insert(std::move(address));
}

void EtcdRelay::OnPeer(Socket peer) { Join(Socket::Connect(member_), std::move(peer)); }

void EtcdRelay::OnMember(Socket member) {
  const auto caller = std::make_shared<Caller>();
  caller->socket = std::move(member);
  caller->readiness.emplace(thread_, caller->socket);
  ReadRequest(caller);
}

// It is "CONNECT HOST:PORT HTTP/1.1" and some headers. The caller then waits for the answer.
void EtcdRelay::ReadRequest(const std::shared_ptr<Caller>& caller) {
  std::array<char, kLongestRequest> bytes;
  iovec space{bytes.data(), bytes.size()};
  try {
    caller->request.append(bytes.data(), caller->socket.Read({&space, 1}));
  } catch (const Broken&) {
    return;
  }
  if (caller->request.size() > kLongestRequest) return;
  if (!caller->request.ends_with("\r\n\r\n"))
    return caller->readiness.value().WhenReadable([this, caller] { ReadRequest(caller); });
  caller->readiness.reset();
  const std::scoped_lock lock(peers_mutex_);
  for (const std::string& peer : peers_) {
    if (caller->request.starts_with("CONNECT " + peer + " ")) Dial(caller, ParseAddress(peer));
  }
}

// The member is told at once that it is through. A dial that fails ends its TLS handshake.
void EtcdRelay::Dial(const std::shared_ptr<Caller>& caller, const Address& peer) {
  const auto connect = [this, caller, name = ToString(peer)](const Endpoint& endpoint) {
    std::string answer = "HTTP/1.1 200 OK\r\n\r\n";
    iovec piece{answer.data(), answer.size()};
    try {
      caller->socket.Write({&piece, 1});
      start_.OnCall(name, Join(std::move(caller->socket), Socket::Connect(endpoint)));
    } catch (const Broken& error) {
      spdlog::debug("{}", error.what());
    }
  };
  resolver_.Find(peer.host, [this, connect, port = peer.port](const Resolver::Answer& found) {
    if (found.ip) thread_.Post(std::bind_front(connect, Endpoint(*found.ip, port)));
  });
}

std::shared_ptr<Splice> EtcdRelay::Join(Socket member, Socket peer) {
  peer.SetSilenceTimeout(timing::kLongestStall);
  auto splice = std::make_shared<Splice>(thread_, std::move(member), std::move(peer));
  splice->Start();
  return splice;
}

}  // namespace paceline
