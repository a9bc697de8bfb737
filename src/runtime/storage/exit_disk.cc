#include "runtime/storage/exit_disk.h"

namespace paceline {

void ExitDisk::BeginSave() {
  const std::scoped_lock lock(mutex_);
  try {
    // Cuts off what the last try left, and makes the log writable again.
    if (!failure_.empty()) disk_.ReadLog([](const Payload&) {});
    failure_.clear();
    saving_ = current_ = true;
  } catch (const std::exception& error) {
    failure_ = error.what();
  }
}

std::string ExitDisk::EndSave() {
  const std::scoped_lock lock(mutex_);
  saving_ = false;
  return failure_;
}

bool ExitDisk::IsCurrent() const {
  const std::scoped_lock lock(mutex_);
  return current_;
}

void ExitDisk::Append(Version version, const Payload& record) {
  WriteIfSaving([&] { disk_.Append(version, record); });
}

void ExitDisk::DropThrough(Version version) {
  WriteIfSaving([&] { disk_.DropThrough(version); });
}

void ExitDisk::WriteSnapshot(const ShardImage& image) {
  WriteIfSaving([&] { disk_.WriteSnapshot(image); });
}

void ExitDisk::WriteIfSaving(const std::function<void()>& write) {
  const std::scoped_lock lock(mutex_);
  try {
    if (saving_) return write();
  } catch (const std::exception& error) {
    failure_ = error.what();
    saving_ = false;
  }
  current_ = false;
}

}  // namespace paceline
