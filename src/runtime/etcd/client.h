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
  bool is_learner = false;
};

struct EtcdHealth {
  bool reachable = false;
  bool has_leader = false;
  bool is_leader = false;
  bool alarmed = false;  // Its quota is full, or it is corrupt. It takes no writes until disarmed.
  uint64_t cluster = 0;
  bool refuses = false;  // It has users, and the certificate names none that may read the key.
  uint64_t member = 0;
  bool is_learner = false;
};

// Of a member's log, since it started.
struct EtcdSyncs {
  Duration time{};
  uint64_t count = 0;
};

// Talks to etcd, for one thread at a time. Each call blocks for one request to one
// member. If that fails it throws Unavailable, and the next call goes to the next member.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdOptions options);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  // These three return what the key then holds, and take an absent key as empty. Some releases of
  // etcd may answer the first with a stale value after a member was paused.
  std::string Read(const std::string& key);
  // It takes a place in etcd's log, as a write does. So it is never stale, and proves a majority.
  std::string ReadThroughLog(const std::string& key);
  // It writes `others` too. After a throw, it may have happened or may yet happen.
  std::string Swap(const std::string& key, const std::string& expected, const std::string& desired,
                   const std::map<std::string, std::string>& others = {});
  // The id of the cluster that answered the last of those.
  uint64_t cluster() const { return cluster_; }

  std::vector<EtcdMember> Members();
  void AddMember(const std::string& peer_url);
  // It gets the log, and has no vote until it is promoted.
  void AddLearner(const std::string& peer_url);
  // Throws Unavailable while it is behind, too.
  void Promote(uint64_t id);
  void RemoveMember(uint64_t id);
  // The member that is asked must be the leader.
  void MoveLeader(uint64_t to);
  EtcdSyncs Syncs();

  // The endpoint to which the next call goes.
  size_t current() const;
  void set_current(size_t index);
  // By endpoint. These are tried only once all the others have failed again and again.
  void PassOver(std::vector<bool> gone);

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
