#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/model/slice_format.h"
#include "core/protocol/replica/memory_account.h"
#include "core/protocol/replica/served_shard.h"

namespace paceline {

// Answers a read that does not fit the replica's memory, one such at a time. It makes a piece when
// there is memory for it, or when the earlier ones have left. The tables stand still until the last
// is made, so all are of one version. Rounds are logged meanwhile, and applied afterwards.
// A snapshot stays as it is by itself, so its reader holds up nothing.
class PiecewiseAnswer {
 public:
  // Whether the reader still waits. It is told that a piece is being sent.
  using IsWanted = std::function<bool(bool sends)>;

  PiecewiseAnswer(const ReplicaConfig& config, Host& host, ServedShard& served,
                  MemoryAccount& memory)
      : shard_(config.shard.index),
        piece_bytes_(config.answer_piece_bytes),
        host_(host),
        served_(served),
        memory_(memory) {}

  bool running() const { return read_.has_value(); }
  bool holds_tables() const {
    return read_ && read_->request.envelope.read_request().pinned() == 0;
  }
  std::optional<Peer> reader() const { return read_ ? std::optional(read_->reader) : std::nullopt; }
  // False if the answer cannot be cut, and then `request` is left as it was.
  bool Start(Peer reader, Message& request, IsWanted is_wanted);
  // Call it on each tick, and when the reader may have gone.
  void Continue();
  // The reader will ask again.
  void GiveUp();
  // If it has held the tables for so long, refuses the read. An observer then takes a snapshot.
  void GiveWayAfter(Duration limit);
  // The `time` that has just passed does not count towards that limit.
  void Excuse(Duration time);

 private:
  struct Read {
    Peer reader = 0;
    Message request;
    std::vector<Section> queries;  // One for each piece.
    IsWanted is_wanted;
    Time began;  // Later by all that was excused.
    size_t sent = 0;
    bool is_on_lane = true;
  };

  void OnLaneDone();

  uint32_t shard_;
  size_t piece_bytes_;
  Host& host_;
  ServedShard& served_;
  MemoryAccount& memory_;
  std::optional<Read> read_;
};

}  // namespace paceline
