#include "runtime/storage/exit_disk.h"

namespace paceline {

void ExitDisk::BeginSave(Disk* elsewhere) {
  const std::scoped_lock lock(mutex_);
  try {
    Disk& disk = elsewhere != nullptr ? *elsewhere : disk_;
    // Cuts off what the last try left, and makes the log writable.
    if (!failure_.empty() || elsewhere != nullptr) disk.ReadLog([](const Payload&) {});
    failure_.clear();
    saving_to_ = &disk;
    current_ = elsewhere == nullptr;
  } catch (const std::exception& error) {
    failure_ = error.what();
  }
}

std::string ExitDisk::EndSave() {
  const std::scoped_lock lock(mutex_);
  saving_to_ = nullptr;
  return failure_;
}

bool ExitDisk::IsCurrent() const {
  const std::scoped_lock lock(mutex_);
  return current_;
}

void ExitDisk::Append(Version version, const Payload& record) {
  WriteIfSaving([&](Disk& disk) { disk.Append(version, record); });
}

void ExitDisk::DropThrough(Version version) {
  WriteIfSaving([&](Disk& disk) { disk.DropThrough(version); });
}

void ExitDisk::WriteSnapshot(const ShardImage& image) {
  WriteIfSaving([&](Disk& disk) { disk.WriteSnapshot(image); });
}

void ExitDisk::WriteIfSaving(const std::function<void(Disk&)>& write) {
  const std::scoped_lock lock(mutex_);
  try {
    if (saving_to_ != nullptr) return write(*saving_to_);
  } catch (const std::exception& error) {
    failure_ = error.what();
    saving_to_ = nullptr;
  }
  current_ = false;
}

}  // namespace paceline
