#include "sim/world/disk.h"

#include <algorithm>

#include "core/protocol/replica/round.h"

namespace paceline::sim {

std::vector<RoundId> RoundsIn(const Payload& record) {
  std::vector<RoundId> ids;
  const auto entry = Parse<pb::LogEntry>(record.at(0));
  if (entry.has_patch()) return ids;
  for (const RoundPtr& round : DecodeRounds(entry.rounds(), std::span(record).subspan(1))) {
    ids.push_back(round->id());
  }
  return ids;
}

void SimulatedDisk::Write(const std::function<void()>& change) {
  if (writes_until_tear_ < 0) return change();
  if (writes_until_tear_-- > 0) return change();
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
    contents_.log.push_back({version, record, next_record_++});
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

// One by one, so that the power can fail in between.
std::set<RecordNumber> SimulatedDisk::Erase(const std::set<RecordNumber>& records) {
  std::set<RecordNumber> erased;
  for (const RecordNumber number : records) {
    const auto record = std::ranges::find(contents_.log, number, &Record::number);
    if (record == contents_.log.end()) continue;
    Write([&] {
      const std::vector<RoundId> rounds = RoundsIn(record->parts);
      contents_.log.erase(record);
      for (const RoundId round : rounds) {
        if (!Holds(round)) on_erase_(round);
      }
    });
    erased.insert(number);
  }
  return erased;
}

bool SimulatedDisk::Holds(RoundId round) const {
  return std::ranges::any_of(contents_.log, [&](const Record& record) {
    return std::ranges::count(RoundsIn(record.parts), round) > 0;
  });
}

void SimulatedDisk::ReadLog(const std::function<void(Payload)>& visit) {
  next_record_ = 0;
  for (Record& record : contents_.log) {
    record.number = next_record_++;
    visit(record.parts);
  }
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
