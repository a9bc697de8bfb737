#include "sim/world/disk.h"

#include <algorithm>
#include <utility>

namespace paceline::sim {

void SimulatedDisk::Write(const std::function<void()>& change) {
  if (!std::exchange(tear_next_write_, false)) return change();
  if (world_.random().OneIn(2)) {
    world_.Count("unsynced write survived");
    change();
  } else {
    world_.Count("torn write lost");
  }
  throw TornWrite{};
}

void SimulatedDisk::Append(Version version, const Payload& record) {
  Write([&] {
    contents_.log.push_back({version, record});
    on_sync_(record);
  });
}

// A real log drops whole segments, so it keeps any number of the records that it may forget.
void SimulatedDisk::DropThrough(Version version) {
  auto& log = contents_.log;
  const auto droppable = [&](const Record& record) { return record.version <= version; };
  if (world_.random().OneIn(2)) {
    std::erase_if(log, droppable);
  } else {
    const auto prefix = std::ranges::find_if_not(log, droppable) - log.begin();
    log.erase(log.begin(), log.begin() + world_.random().Between(0, static_cast<int>(prefix)));
  }
}

void SimulatedDisk::ReadLog(const std::function<void(Payload)>& visit) {
  for (const Record& record : contents_.log) visit(record.parts);
}

void SimulatedDisk::ScanLog(Version after, const std::function<bool(Payload)>& visit) {
  if (hides_log_) return;
  world_.Count("rounds read from the log");
  for (const Record& record : contents_.log) {
    if (record.version > after && !visit(record.parts)) return;
  }
}

void SimulatedDisk::WriteSnapshot(const ShardImage& image) {
  Write([&] {
    auto& pieces = contents_.snapshot.emplace();
    for (size_t i = 0; i < image.pieces; ++i) pieces.push_back(image.piece(i));
    contents_.snapshot_damaged = false;
  });
  world_.Count("snapshot written");
}

bool SimulatedDisk::ReadSnapshot(const std::function<void(Payload)>& visit) {
  if (!contents_.snapshot) return false;
  const auto& pieces = *contents_.snapshot;
  const bool damaged = contents_.snapshot_damaged;
  const size_t sound = damaged ? world_.random().Below(pieces.size()) : pieces.size();
  for (size_t i = 0; i < sound; ++i) visit(pieces[i]);
  world_.Count(damaged ? "damaged snapshot read" : "snapshot loaded");
  return !damaged;
}

}  // namespace paceline::sim
