#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/protocol/replica/replica_host.h"
#include "sim/world/world.h"

namespace paceline::sim {

// Thrown from inside a write during which the process dies.
struct TornWrite {};

// A replica's files, which outlive its process.
class SimulatedDisk : public Disk {
 public:
  struct Record {
    Version version = 0;
    Payload parts;
  };
  struct Contents {
    std::vector<Record> log;
    std::optional<std::vector<Payload>> snapshot;
    bool snapshot_damaged = false;
    std::optional<uint32_t> shard;  // That a spare was given.
  };
  using SyncListener = std::function<void(const Payload& record)>;

  SimulatedDisk(World& world, SyncListener on_sync) : world_(world), on_sync_(std::move(on_sync)) {}

  void Append(Version version, const Payload& record) override;
  void DropThrough(Version version) override;
  void ReadLog(const std::function<void(Payload)>& visit) override;
  void ScanLog(Version after, const std::function<bool(Payload)>& visit) override;
  void WriteSnapshot(const ShardImage& image) override;
  bool ReadSnapshot(const std::function<void(Payload)>& visit) override;

  // The next write never returns, and may or may not have reached the disk.
  void set_tear_next_write(bool tear) { tear_next_write_ = tear; }
  // As with `memory` durability, where only a peer's memory can spare a backup an image.
  void HideLogFromPeers() { hides_log_ = true; }
  // Change it only while the process is down.
  Contents& contents() { return contents_; }

 private:
  void Write(const std::function<void()>& change);

  World& world_;
  SyncListener on_sync_;
  Contents contents_;
  bool tear_next_write_ = false;
  bool hides_log_ = false;
};

}  // namespace paceline::sim
