#include "client/neighbours/group_read.h"

#include <algorithm>

#include "client/neighbours/host_group.h"
#include "core/model/joint_read.h"

namespace paceline {
namespace {

// Their names must fit one packet to the aggregator.
constexpr size_t kMostSharedTables = 400;

}  // namespace

void GroupRead::Part::Add(const TableKeys& table, size_t index) {
  tables.push_back(table);
  indices.push_back(index);
}

GroupRead::GroupRead(Driver& driver, std::span<const TableKeys> tables, MemberId member,
                     Clock clock)
    : driver_(driver), clock_(clock), tables_(tables.size()) {
  size_t bytes = 0;
  for (const TableKeys& table : tables)
    CountStepBytes(*table.spec, table.keys.size(), "read", bytes);
  for (Part* part : {&dense_, &rows_}) TryToShare(tables, *part, member);
  for (size_t i = 0; i < tables.size(); ++i) {
    const Part& part = tables[i].spec->dim() == 0 ? dense_ : rows_;
    if (!std::ranges::binary_search(part.indices, i)) alone_.Add(tables[i], i);
  }
  if (!alone_.tables.empty()) alone_.read.emplace(driver_, alone_.tables, clock_);
}

void GroupRead::TryToShare(std::span<const TableKeys> tables, Part& part, MemberId member) {
  const auto belongs = [&](const TableKeys& table) {
    return &part == &dense_ ? table.spec->dim() == 0 : !table.keys.empty();
  };
  Load load;
  for (const TableKeys& table : tables) {
    if (belongs(table)) load.Add(*table.spec, table.keys.size());
  }
  HostGroup* group = driver_.host_group();
  if (group == nullptr || tables.size() > kMostSharedTables || !group->Shares(load)) return;
  for (size_t i = 0; i < tables.size(); ++i) {
    if (belongs(tables[i])) part.Add(tables[i], i);
  }
  part.copy = driver_.With(
      [&](Session& session) { return session.neighbour().StartCopy(part.tables, member, clock_); });
  if (!part.copy) part.indices.clear();
}

GroupRead::~GroupRead() {
  for (const Part* part : {&dense_, &rows_}) {
    if (!part->copy) continue;
    driver_.With([&](Session& session) { session.neighbour().CancelCopy(*part->copy); });
  }
}

void GroupRead::Finish(Part& part, Deadline deadline) {
  if (part.copy) {
    std::optional<SharedCopy> copy;
    driver_.Await("for a read", deadline, [&](Session& session) {
      copy = session.neighbour().TakeCopy(*part.copy);
      return copy.has_value();
    });
    part.copy.reset();
    if (copy->parts.empty()) {
      part.read.emplace(driver_, part.tables, clock_);
    } else {
      part.answer = {PickValues(part.tables, copy->parts), std::move(copy->replies)};
    }
  }
  if (!part.answer) part.answer = part.read->Wait(deadline);
}

PendingRead::Answer GroupRead::Wait(Deadline deadline) {
  if (alone_.read && alone_.indices.size() == tables_) return alone_.read->Wait(deadline);
  PendingRead::Answer whole{.values = std::vector<Bytes>(tables_)};
  for (Part* part : {&rows_, &dense_, &alone_}) {
    if (part->indices.empty()) continue;
    Finish(*part, deadline);
    for (size_t i = 0; i < part->indices.size(); ++i) {
      whole.values[part->indices[i]] = part->answer->values[i];
    }
    std::ranges::copy(part->answer->replies, std::back_inserter(whole.replies));
  }
  return whole;
}

bool GroupRead::IsShared(size_t table) const {
  return !dense_.read && std::ranges::binary_search(dense_.indices, table);
}

Read::State ReadWithNeighbours(Driver& driver, std::span<const TableKeys> tables,
                               const OpenStep& step, Deadline deadline) {
  GroupRead pending(driver, tables, step.member, step.clock);
  Read::State read = StateOf(driver, tables, pending.Wait(deadline), step.clock, step.bound);
  for (size_t i = 0; i < tables.size(); ++i) {
    if (!pending.IsShared(i)) continue;
    const TableId table = TableIdOf(tables[i].spec->name());
    const Bytes& values = read.values[table];
    read.shared[table] =
        std::make_unique<SharedValues>(values, driver.host_group()->PlaceOf(values.data()));
  }
  return read;
}

}  // namespace paceline
