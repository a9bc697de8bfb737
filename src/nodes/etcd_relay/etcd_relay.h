#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "nodes/etcd_relay/start_watch.h"
#include "runtime/net/listener.h"
#include "runtime/net/resolver.h"

namespace paceline {

// Carries the connections between one member of etcd and its peers, and ends those that stall.
//
// Etcd itself never gives one up. After a cut it sits out TCP's back-off, and removing a member
// whose machine has vanished blocks all the others. See journal/etcd-relay.md.
//
// The member listens on loopback, and dials through an HTTP proxy. Its TLS passes through unread.
class EtcdRelay {
 public:
  struct Addresses {
    Address for_peers;
    Address proxy;   // It listens here last.
    Address member;  // Where the member listens, by number.
  };

  // Throws Error if it cannot listen. `start_patience` is that of its StartWatch.
  EtcdRelay(const Addresses& addresses, std::set<std::string> peers, Duration start_patience = 0s);
  ~EtcdRelay() { thread_.Stop(); }
  EtcdRelay(const EtcdRelay&) = delete;
  EtcdRelay& operator=(const EtcdRelay&) = delete;

  // None is forgotten: a member that has moved stays in etcd until its successor has joined.
  void AddPeer(std::string address);

 private:
  struct Caller;

  void OnPeer(Socket peer);
  void OnMember(Socket member);
  void ReadRequest(const std::shared_ptr<Caller>& caller);
  void Dial(const std::shared_ptr<Caller>& caller, const Address& peer);
  std::shared_ptr<Splice> Join(Socket member, Socket peer);

  std::mutex peers_mutex_;
  std::set<std::string> peers_;  // The proxy dials no other address.
  const Endpoint member_;
  IoThread thread_;
  StartWatch start_;
  Listener from_peers_;
  Listener from_member_;
  Resolver resolver_;  // It posts to the thread, so it must end first.
};

}  // namespace paceline
