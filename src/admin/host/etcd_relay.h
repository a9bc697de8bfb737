#pragma once

#include <memory>
#include <set>
#include <string>

#include "admin/local_cluster/etcd_member.h"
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
  // Throws Error if it cannot listen at the member's peer address.
  EtcdRelay(const Job& job, const EtcdMemberSpec& member);
  ~EtcdRelay() { thread_.Stop(); }
  EtcdRelay(const EtcdRelay&) = delete;
  EtcdRelay& operator=(const EtcdRelay&) = delete;

  // For the other members' addresses.
  void Update(const Job& job);
  // As EtcdLaunch, for a member that is to use this relay.
  Launch LaunchBehind(const Job& job, EtcdMemberSpec member,
                      const std::vector<std::string>& flags) const;

 private:
  struct Caller;

  void OnPeer(Socket peer);
  void OnMember(Socket member);
  void ReadRequest(const std::shared_ptr<Caller>& caller);
  void Dial(const std::shared_ptr<Caller>& caller, const Address& peer);
  void Join(Socket member, Socket peer);

  std::set<std::string> peers_;  // The proxy dials no other address.
  const Endpoint member_;
  IoThread thread_;
  Listener from_peers_;
  Listener from_member_;
  Resolver resolver_;  // It posts to the thread, so it must end first.
};

}  // namespace paceline
