#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/protocol/timing/replication.h"
#include "runtime/net/credentials.h"

namespace paceline {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // Each http://HOST:PORT or https://HOST:PORT.
  std::optional<TlsFiles> tls;
  Duration timeout = timing::kEtcdRequest;  // For one request. It stretches while etcd is slow.
  bool awaits_names = false;  // Whether a name's first lookup may take longer than that.
};

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until it has started.
  std::vector<std::string> peer_urls;
};

struct EtcdHealth {
  bool reachable = false;
  bool has_leader = false;
  bool is_leader = false;
  bool alarmed = false;  // Its quota is full, or it is corrupt. It takes no writes until disarmed.
  uint64_t cluster = 0;
  bool refuses = false;  // It has users, and the certificate names none that may read the key.
};

// Talks to etcd, for one thread at a time. Each call blocks for one request to one
// member. If that fails it throws Unavailable, and the next call goes to the next member.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdOptions options);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  // Both return what the key then holds, and take an absent key as empty. Only the swap is sure to
  // be linearizable: some releases of etcd may give a stale read after a member was paused.
  // After a throw, the swap may have happened or may yet happen.
  std::string Read(const std::string& key);
  // The swap writes `others` too, if it happens.
  std::string Swap(const std::string& key, const std::string& expected, const std::string& desired,
                   const std::map<std::string, std::string>& others = {});
  // The id of the cluster that answered the last of those two.
  uint64_t cluster() const { return cluster_; }

  std::vector<EtcdMember> Members();
  void AddMember(const std::string& peer_url);
  void RemoveMember(uint64_t id);

  // What the member at endpoints[index] says of itself. Never throws. Some releases tell that only
  // to their root user, and are then asked to read `own_key`, which shows no leader and no alarm.
  EtcdHealth Health(size_t index, const std::string& own_key = "paceline");
  // Whether that member refuses this client the key. Never throws.
  bool Refuses(size_t index, const std::string& key);

 private:
  class Connections;
  std::unique_ptr<Connections> connections_;
  uint64_t cluster_ = 0;
};

}  // namespace paceline
