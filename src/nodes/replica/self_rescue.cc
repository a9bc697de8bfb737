#include "nodes/replica/self_rescue.h"

#include <spdlog/spdlog.h>

#include "core/base/time.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr Duration kLookInterval = 20ms;

}  // namespace

SelfRescue::SelfRescue(const Job& job, std::string server, HeldDisk* disk)
    : server_(std::move(server)), disk_(disk) {
  if (!job.IsLocal() || job.durability == Durability::kMemory || !RescueNotice::IsPosted(job))
    return;
  notice_ = std::make_shared<const RescueNotice>(job);
  if (disk_ != nullptr)
    disk_->PlanLinks(notice_->links() / server_,
                     [notice = notice_] { return notice->WasCopied(); });
  watcher_ = std::jthread([this](const std::stop_token& stop) { Watch(stop); });
}

void SelfRescue::Watch(const std::stop_token& stop) const {
  try {
    while (!IsDue()) {
      if (stop.stop_requested()) return;
      LinkIfCopied();
      std::this_thread::sleep_for(kLookInterval);
    }
    Rescue();
  } catch (const std::exception& failure) {
    spdlog::error("the deleted files are not rescued: {}", failure.what());
  }
}

void SelfRescue::LinkIfCopied() const {
  if (disk_ != nullptr) return disk_->LinkIfDue();
  std::error_code not_yet;  // The replicas make the folder above.
  if (notice_->WasCopied()) create_directory(notice_->links() / server_, not_yet);
}

bool SelfRescue::IsDue() const {
  return notice_->WasCopiedAndDeleted() && (disk_ == nullptr || disk_->HoldsOnlyDeletedFiles());
}

void SelfRescue::Rescue() const {
  const std::filesystem::path draft = notice_->place() / ("_" + server_);  // No server's name.
  MakePrivateFolder(notice_->place());
  if (disk_ != nullptr && disk_->EndInLinks(notice_->place() / server_)) return;
  MakePrivateFolder(draft);
  if (disk_ != nullptr) disk_->EndInCopy(draft);
  File::SyncFolderAndFiles(draft);
  Rename(draft, notice_->place() / server_);
}

}  // namespace paceline
