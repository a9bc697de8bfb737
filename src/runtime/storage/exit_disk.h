#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "core/protocol/replica/replica_host.h"

namespace paceline {

// For `durability = "memory"`: writes only during a save, before the replica exits. After a crash
// the replica is then one with an old or empty disk, and counts for nothing until it has caught up.
class ExitDisk final : public Disk {
 public:
  explicit ExitDisk(Disk& disk) : disk_(disk) {}

  // A write that fails ends the save and not the process, whose memory may be the only copy.
  // With `elsewhere`, which must be empty and last until EndSave, this save goes there.
  void BeginSave(Disk* elsewhere = nullptr);
  // Why the save failed; empty if it did not.
  std::string EndSave();
  // Whether the last save succeeded, and nothing has been left unwritten since.
  bool IsCurrent() const;

  void Append(Version version, const Payload& record) override;
  void DropThrough(Version version) override;
  void ReadLog(const std::function<void(Payload)>& visit) override { disk_.ReadLog(visit); }
  void WriteSnapshot(const ShardImage& image) override;
  bool ReadSnapshot(const std::function<void(Payload)>& visit) override {
    return disk_.ReadSnapshot(visit);
  }

 private:
  void WriteIfSaving(const std::function<void(Disk&)>& write);

  Disk& disk_;
  mutable std::mutex mutex_;  // Also held while writing, so that no write outlasts its save.
  Disk* saving_to_ = nullptr;
  bool current_ = false;
  std::string failure_;
};

}  // namespace paceline
