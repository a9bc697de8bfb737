#include "client/read.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/catalog.h"
#include "core/model/optimizer.h"

namespace paceline {

bool HasValues(const Read::State& read) {
  return std::ranges::any_of(read.values, [](const auto& table) { return !table.second.empty(); });
}

std::span<float> OwnRows(const Bytes& values) {
  const std::span<const float> rows = values.As<float>();
  return {const_cast<float*>(rows.data()), rows.size()};
}

Read::State Merge(Read::State later, Read::State earlier) {
  std::optional<Freshness> freshness = later.freshness;
  if (HasValues(earlier) || earlier.previewed) Include(freshness, earlier.freshness);
  later.freshness = freshness.value();
  later.previewed = later.previewed || earlier.previewed;
  later.values.merge(earlier.values);
  later.shared.merge(earlier.shared);
  return later;
}

bool AgesGradients(const TableKeys& table) {
  return Learns(table.spec->optimizer()) && (table.spec->dim() == 0 || !table.keys.empty());
}

void OwnedKeys::Add(TableKeys table, std::vector<uint64_t> table_keys) {
  table.keys = keys.emplace_back(std::move(table_keys));
  tables.push_back(table);
}

void OwnedKeys::AddRows(const TableKeys& table, std::span<const uint32_t> rows) {
  std::vector<uint64_t> chosen;
  if (table.spec->dim() > 0) {
    chosen.reserve(rows.size());
    for (const uint32_t row : rows) chosen.push_back(table.keys[row]);
  }
  Add(table, std::move(chosen));
}

Mode ModeOf(int64_t bound) {
  if (bound == kAsync) return Mode::kAsync;
  return bound == kLockstep ? Mode::kLockstep : Mode::kBounded;
}

std::optional<int64_t> PublicBound(int64_t bound) {
  return bound == kAsync ? std::nullopt : std::optional(bound);
}

std::span<const float> Read::operator[](const Table& table) const {
  const auto found = state_->values.find(TableIdOf(table.name));
  if (found == state_->values.end()) {
    throw InvalidArgument(fmt::format("the read did not ask for table '{}'", table.name));
  }
  return found->second.As<float>();
}

std::span<float> Read::writable(const Table& table) const {
  const std::span<const float> values = (*this)[table];
  const auto shared = state_->shared.find(TableIdOf(table.name));
  if (shared != state_->shared.end()) return shared->second->Private();
  return {const_cast<float*>(values.data()), values.size()};
}

Read Read::only(const Table& table) const {
  (*this)[table];  // It refuses a table that was not read.
  const TableId id = TableIdOf(table.name);
  State part{.values = {*state_->values.find(id)},
             .shared = {},
             .clock = clock(),
             .bound = state_->bound,
             .freshness = state_->freshness,
             .previewed = previewed(),
             .rounded = rounded()};
  if (const auto shared = state_->shared.find(id); shared != state_->shared.end())
    part.shared.insert(*shared);
  return Read(std::make_shared<const State>(std::move(part)));
}

int64_t Read::clock() const { return state_->clock; }
Mode Read::mode() const { return ModeOf(state_->bound); }
std::optional<int64_t> Read::bound() const { return PublicBound(state_->bound); }
uint64_t Read::version() const { return state_->freshness.version; }
int64_t Read::min_clock() const { return state_->freshness.minimum; }
bool Read::previewed() const { return state_->previewed; }
bool Read::rounded() const { return state_->rounded; }

std::vector<TableKeys> Resolve(Driver& driver, const std::vector<Query>& queries) {
  return Resolve(
      queries, [&](const Table& table) -> auto& { return SpecOf(driver, table); });
}

std::vector<TableKeys> Resolve(const std::vector<Query>& queries,
                               const std::function<const pb::TableSpec&(const Table&)>& spec_of) {
  std::vector<TableKeys> tables;
  for (const Query& query : queries) {
    const pb::TableSpec& spec = spec_of(query.table);
    if (std::ranges::count(tables, &spec, &TableKeys::spec) > 0) {
      throw InvalidArgument(fmt::format("the read names table '{}' twice", spec.name()));
    }
    if (spec.dim() == 0 && !query.keys.empty()) {
      throw InvalidArgument(fmt::format("table '{}' is dense, so it takes no keys", spec.name()));
    }
    tables.push_back({&spec, query.keys});
  }
  return tables;
}

uint32_t ShardsAt(Driver& driver, Version pinned) {
  return driver.With([&](Session& session) { return session.reader().ShardsAt(pinned); });
}

ReadResult AwaitRead(Driver& driver, uint64_t id, Deadline deadline) {
  ReadResult result;
  driver.Await("for a read", deadline, [&](Session& session) {
    std::optional<ReadResult> taken = session.TakeRead(id);
    if (taken) result = std::move(*taken);
    return taken.has_value();
  });
  return result;
}

void ThrowIfRefused(const ReadResult& result) {
  for (const std::optional<pb::ReadReply>& reply : result.replies) {
    if (reply && reply->too_slow()) {
      throw ReadTooSlow(
          "the answer does not fit the servers' memory, and its download has held up the others "
          "for stuck_timeout. Read less in a step, or raise the servers' memory_mb");
    }
    if (reply && reply->lost()) throw SnapshotLost(reply->error());
  }
  if (!result.error.empty()) throw InvalidArgument(result.error);
}

PendingRead::PendingRead(Driver& driver, std::span<const TableKeys> tables,
                         std::optional<Clock> clock, Version pinned, Sent sent, MemberId member)
    : driver_(driver),
      tables_(tables.begin(), tables.end()),
      plan_(tables, pinned == 0 ? driver.shards() : ShardsAt(driver, pinned)),
      clock_(clock),
      member_(member),
      pinned_(pinned),
      places_(plan_.ReservePlaces()) {
  result_.answers.resize(plan_.queries().size());
  if (sent == Sent::kNow) driver_.With([this](Session& session) { Send(session); });
}

void PendingRead::Send(Session& session, bool of_observer) {
  of_observer_ = of_observer;
  if (std::ranges::all_of(plan_.queries(), &Payload::empty)) return;
  pb::ReadRequest request;
  request.set_seen_version(session.view().version());
  request.set_member(member_);
  request.set_pinned(pinned_);
  request.set_of_observer(of_observer);
  if (clock_) request.set_clock(*clock_);
  const uint64_t id = session.reader().Start(plan_.queries(), std::move(request));
  id_ = id;
  session.reader().SetPlaces(id, std::move(places_));
}

PendingRead::~PendingRead() {
  if (id_) driver_.EndRead(*id_);
}

PendingRead::Answer PendingRead::Wait(Deadline deadline) {
  while (id_) {
    result_ = AwaitRead(driver_, *id_, deadline);
    driver_.EndRead(*id_);
    id_.reset();
    if (!result_.moved) break;
    plan_ = ReadPlan(tables_, ShardsAt(driver_, pinned_));
    places_ = plan_.ReservePlaces();
    result_ = {.answers = std::vector<Payload>(plan_.queries().size())};
    driver_.With([this](Session& session) { Send(session, of_observer_); });
  }
  ThrowIfRefused(result_);
  return {plan_.Assemble(result_.answers), result_.replies};
}

Freshness FreshnessOfView(Driver& driver) {
  return driver.With([](const Session& session) {
    return Freshness{.version = session.view().version(), .minimum = session.view().minimum()};
  });
}

Read::State ReadAfresh(Driver& driver, std::span<const TableKeys> tables,
                       std::optional<Clock> clock, int64_t bound, Deadline deadline,
                       Version pinned) {
  PendingRead read(driver, tables, clock, pinned, Sent::kLater);
  driver.With([&](Session& session) { read.Send(session, /*of_observer=*/true); });
  return StateOf(driver, tables, read.Wait(deadline), clock, bound);
}

Read::State StateOf(Driver& driver, std::span<const TableKeys> tables, PendingRead::Answer answer,
                    std::optional<Clock> clock, int64_t bound) {
  const std::optional<Freshness> freshness = FreshnessOf(answer.replies);
  Read::State read{.bound = bound, .freshness = freshness ? *freshness : FreshnessOfView(driver)};
  read.clock = clock.value_or(read.freshness.minimum);
  for (const std::optional<pb::ReadReply>& reply : answer.replies) {
    if (reply && reply->has_bound() && clock.value_or(reply->minimum()) == read.clock) {
      read.bound = reply->bound();
    }
  }
  for (size_t i = 0; i < tables.size(); ++i) {
    read.values[TableIdOf(tables[i].spec->name())] = std::move(answer.values[i]);
  }
  return read;
}

}  // namespace paceline
