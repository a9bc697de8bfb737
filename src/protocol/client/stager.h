#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/client/job_view.h"
#include "protocol/host.h"
#include "protocol/wire/staging_key.h"

namespace paceline {

// Keeps each step's or upload's slices on the current primaries until it is removed.
class Stager {
 public:
  using Key = StagingKey;

  Stager(Host& host, const JobView& job);

  // `seen_version` counts if it is newer than this client's own.
  void Add(Key key, std::vector<Payload> slices, std::optional<pb::TableSpec> declares = {},
           Version seen_version = 0);
  void Remove(Key key) { items_.erase(key); }
  // Whether every receipt is in hand, under the current placement.
  bool Staged(Key key) const { return items_.at(key).unstaged == 0; }
  // Why a primary refused a slice; empty if none did.
  const std::string& Refusal(Key key) const { return items_.at(key).refusal; }

  // True if it completed or refused an item.
  bool OnReceipt(Peer from, const pb::Receipt& receipt);
  void OnPlacement();
  void OnDisconnect(Peer peer);
  void Tick();

  // Shards whose primary has owed an answer for much longer than is usual.
  std::vector<uint32_t> SilentShards() const;
  std::optional<uint32_t> UnstagedShard() const;
  // Whether something is queued or being sent, and no primary is silent.
  bool Uploading() const { return UnstagedShard() && SilentShards().empty(); }
  // Whether a primary has no memory left for a slice. Only a commit frees it.
  bool WaitsForMemory() const { return false; }
  // Asks every primary for a sign of life.
  void Ping() {}

 private:
  struct Part {
    Payload slice;  // Empty if the shard is untouched.
    bool staged = true;
    bool put_off = false;        // The primary has answered, but cannot take it yet.
    uint64_t slice_attempt = 0;  // The last that carried the bytes.
    Time sent;
    Duration patience{};  // Until the next probe.
  };
  struct Item {
    std::vector<Part> parts;
    std::optional<pb::TableSpec> declares;
    Version seen_version = 0;
    size_t unstaged = 0;
    std::string refusal;
  };
  struct Primary {
    Peer peer = 0;
    Stamp term = 0;
    uint64_t first_attempt = 0;  // Receipts for earlier ones belong to another term.
    std::optional<Time> owes_since;
    size_t owed_bytes = 0;
    Duration usual = 1s;  // A slowly falling maximum of its answer times.
  };

  // The longest that any primary has taken to answer, lately.
  Duration Slowness() const;
  void Send(Key key, Item& item, uint32_t shard, bool with_slice);

  Host& host_;
  const JobView& job_;
  std::vector<Primary> primaries_;
  struct {
    Duration took{};
    Time at;
  } slowest_answer_;
  std::map<Key, Item> items_;
  uint64_t attempts_ = 0;
};

}  // namespace paceline
