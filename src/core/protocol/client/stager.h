#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/model/table_spec.h"
#include "core/protocol/client/job_view.h"
#include "core/protocol/client/primary_watch.h"
#include "core/protocol/client/step_parts.h"
#include "core/protocol/flow/flow_window.h"
#include "core/protocol/flow/rank.h"
#include "core/protocol/flow/round_cost.h"
#include "core/protocol/host.h"

namespace paceline {

// Keeps each step's or upload's slices on the current primaries until it is removed. A small slice
// is sent at once. For large ones it asks a few primaries at a time, and sends when they say.
//
// A step's urgent part is staged under a key of its own, but callers know only the step's key.
class Stager {
 public:
  using Key = StagingKey;

  Stager(Host& host, const JobView& job);

  // `seen_version` is when the slices were made, if not just now.
  void Add(Key key, std::vector<Payload> slices, std::optional<pb::TableSpec> declares = {},
           Version seen_version = 0);
  // For the shards that the job has now.
  std::vector<Payload> Recut(std::span<const Payload> upload,
                             const std::optional<pb::TableSpec>& declares) const;
  // Call it before Add, which then takes the rest.
  void AddUrgent(Key key, UrgentPart part, Version seen_version);
  void Remove(Key key);
  // Whether every receipt is in hand, under the current placement.
  bool Staged(Key key) const;
  // Why a primary refused a slice; empty if none did.
  const std::string& Refusal(Key key) const { return RefusedPartOf(key).refusal; }
  TableId CrowdedTable(Key key) const { return RefusedPartOf(key).crowded_table; }

  // True if it completed or refused an item, or if a primary has just run out of memory or ended
  // its silence.
  bool OnReceipt(Peer from, const pb::Receipt& receipt);
  void OnGrant(uint64_t item);
  // The job has other servers. Call it before OnPlacement.
  void OnLayout();
  void OnPlacement();
  void OnDisconnect(Peer peer);
  void Tick();

  // Pings the primaries of the shards that have never answered. Call it after each placement.
  void Greet();
  std::optional<uint32_t> UnreachedShard() const;

  // Shards whose primary owes an answer and shows no progress. They stay so, with or without steps,
  // until it or its successor answers.
  std::vector<uint32_t> SilentShards() const { return watch_.Silent(); }
  std::optional<uint32_t> UnstagedShard() const;
  // Whether something is queued or being sent, and no primary is silent.
  bool Uploading() const { return UnstagedShard() && SilentShards().empty(); }
  // Asks for memory, if a primary lacks it, and says how much of it has been granted.
  void FillBeat(pb::ClientBeat& beat) const;
  // Whether one of the same worker's earlier steps is not staged yet.
  bool StagesEarlier(Key key) const;
  // Takes the shards that are silent to this host's aggregator, and asks them too. True unless they
  // answer this client.
  bool AgreesOnSilence(std::span<const uint32_t> shards);

 private:
  struct Part {
    enum class State : uint8_t { kHeld, kAsked, kSent, kStaged };

    Payload slice;     // Empty if the shard is untouched.
    size_t bytes = 0;  // In the primary's memory.
    RoundCost cost;    // Only of a large one.
    bool needs_turn = false;
    State state = State::kStaged;
    bool put_off = false;        // The primary has answered, but cannot take it yet.
    bool lacks_memory = false;   // That is why.
    uint64_t slice_attempt = 0;  // The last that carried the bytes.
    Time sent;
    Duration patience{};  // Until the next probe.
    Time opened;          // When it entered the window.
    size_t crowd = 0;

    bool open() const { return state == State::kAsked || state == State::kSent; }
  };
  struct Item {
    Key key;
    uint64_t number = 0;
    std::vector<Part> parts;
    std::optional<pb::TableSpec> declares;
    pb::Preview::Hint hint;
    Version seen_version = 0;
    pb::Priority priority;
    size_t unstaged = 0;
    bool has_large = false;
    float share = 0;  // Of the room that primaries keep, once one has lacked memory for it.
    std::string refusal;
    TableId crowded_table = 0;

    TurnRank rank() const { return RankOf(priority, key); }
  };
  struct Primary {
    Peer peer = 0;
    Stamp term = 0;
    uint64_t first_attempt = 0;  // Receipts for earlier ones belong to another term.
  };

  Item& NewItem(Key key, Version seen_version);
  void Start(Item& item, std::vector<Payload> slices, size_t turn_free_bytes);
  const Item* UrgentPartOf(Key key) const;
  const Item& RefusedPartOf(Key key) const;
  void RemoveItem(Key key);
  // The shards to which urgent bytes are on their way without a turn.
  std::vector<bool> UrgentShards() const;
  void RankAfterOtherSums(Item& sum) const;
  pb::Priority PriorityInQueues(const Item& item) const;
  void FillWindow();
  void Send(Item& item, uint32_t shard, bool with_slice);
  void SendRelease(Peer to, Key key);
  void SendPing(uint32_t shard);
  bool TakeReceipt(Peer from, const pb::Receipt& receipt);
  bool OnStaged(Item& item, Part& part);
  const Item* FirstWithoutMemory() const;
  bool Probe(Item& item, uint32_t shard);

  Host& host_;
  const JobView& job_;
  std::vector<Primary> primaries_;
  PrimaryWatch watch_;
  FlowWindow window_;
  size_t open_bytes_ = 0;  // As of the last FillWindow.
  std::map<Key, Item> items_;
  uint64_t last_item_ = 0;
  uint64_t attempts_ = 0;
  Version staged_at_ = 0;  // When a step last became whole.
};

}  // namespace paceline
