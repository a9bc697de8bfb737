#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/replica/archive.h"
#include "core/protocol/replica/image_download.h"

namespace paceline {

// Fetches a reshard's copies, for a server of the next layout. See ledger/resharding.h.
class Filler {
 public:
  // The last two are called once the copy is on disk, and must take it in.
  struct Owner {
    std::function<void()> make_room;  // Before a whole copy is loaded.
    std::function<void(const ImageLoader&)> adopt;
    std::function<void(std::vector<Payload> pieces)> patch;
  };

  Filler(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
         const pb::Capacity& capacity, Archive& archive, Owner owner);

  // A server that `is_in_use` has heard from a coordinator of its own layout.
  void OnFill(Peer from, const pb::Fill& fill, bool is_in_use);
  void OnPiece(Peer from, Message message);
  void Tick();
  // Ends any attempt, unless a piece is being loaded or the copy written. Returns whether it has.
  bool TryToGiveUp();
  bool running() const { return running_; }

 private:
  void Start();
  void Continue();
  void Advance();
  void CountRest();
  std::vector<Payload> TakePieces();
  void Finish();
  void End(pb::Filled::Failure failure);
  void Report();

  const ReplicaConfig& config_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  const pb::Capacity& capacity_;
  Archive& archive_;
  Owner owner_;

  Peer coordinator_ = 0;
  pb::Fill fill_;
  pb::Filled::Failure failure_ = pb::Filled::NONE;
  bool running_ = false;
  bool busy_ = false;
  bool is_loaded_ = false;
  std::vector<int> tries_;               // By old shard.
  std::deque<ImageDownload> downloads_;  // Likewise.
  uint64_t bytes_ = 0;
  bool was_fetching_ = false;  // Since `counted_`.
  Time counted_;
  Duration rest_due_{};
  std::shared_ptr<ImageLoader> loader_;  // For a whole copy.
  std::vector<Payload> pieces_;          // For changes, which count all or not at all.
};

}  // namespace paceline
