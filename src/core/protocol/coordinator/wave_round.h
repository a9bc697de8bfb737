#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// The round that a previewed wave is owed. It should hold just that wave's steps, so that what is
// committed is what was previewed.
class WaveRound {
 public:
  using Steps = std::vector<std::pair<Peer, Clock>>;

  explicit WaveRound(const ClientRoster& clients) : clients_(clients) {}

  void OnWave(Steps steps, Time now) {
    // The last wave's round must go before this one's steps arrive.
    is_overdue_ = owed_since_.has_value();
    uploading_ = std::move(steps);
    owed_since_ = now;
  }

  // Call after each beat.
  void Review() {
    while (!uploading_.empty() && HasCome(uploading_.back())) uploading_.pop_back();
  }

  bool IsOwed() const { return owed_since_.has_value(); }
  bool IsDue() const { return is_overdue_ || (IsOwed() && uploading_.empty()); }

  // Call when every ready step is in a round. If the wave's all are, gives the time of its release.
  std::optional<Time> OnAllSealed() {
    is_overdue_ = false;
    return uploading_.empty() ? std::exchange(owed_since_, std::nullopt) : std::nullopt;
  }

 private:
  bool HasCome(std::pair<Peer, Clock> step) const {
    const Client* client = clients_.Find(step.first);
    const pb::WorkerRecord* worker = client != nullptr ? clients_.WorkerOf(*client) : nullptr;
    return worker == nullptr || std::max(worker->next_clock(), client->ready_below) > step.second;
  }

  const ClientRoster& clients_;
  Steps uploading_;
  std::optional<Time> owed_since_;
  bool is_overdue_ = false;
};

}  // namespace paceline
