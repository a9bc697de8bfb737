#include "core/protocol/flow/row_reservations.h"

#include <algorithm>
#include <span>
#include <vector>

#include "core/model/slice_format.h"

namespace paceline {
namespace {

// From a row's optimizer state and its place in the index.
constexpr size_t kMostGrowthPerByte = 4;

size_t MostGrowthFrom(const Payload& slice) {
  size_t bytes = 0;
  for (const Section& section : DecodeSlice(slice)) {
    const bool erases = section.width == 0;
    if (section.kind == SectionKind::kSparse && !erases) bytes += section.wide_bytes();
  }
  return kMostGrowthPerByte * bytes;
}

enum class Repeats : uint8_t { kKeep, kDrop };

// A slice without values that names the rows of all these.
Payload KeysOf(std::span<const Payload> slices, Repeats repeats) {
  std::map<std::pair<TableId, uint32_t>, std::vector<uint64_t>> tables;
  for (const Payload& slice : slices) {
    for (const Section& section : DecodeSlice(slice)) {
      if (section.kind != SectionKind::kSparse) continue;
      std::vector<uint64_t>& keys = tables[{section.table, section.shape}];
      keys.insert(keys.end(), section.keys.begin(), section.keys.end());
    }
  }
  Drafts drafts;
  for (auto& [table, keys] : tables) {
    if (repeats == Repeats::kDrop) {
      std::ranges::sort(keys);
      keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
    }
    const auto rows = static_cast<uint32_t>(keys.size());
    AppendDrafts({.table = table.first, .shape = table.second, .rows = rows}, drafts);
  }
  Payload joined = LayOutSlice(drafts);
  Draft* draft = drafts.data();
  for (const auto& [table, keys] : tables) {
    for (std::span rest(keys); !rest.empty(); rest = rest.subspan(draft++->rows)) {
      std::ranges::copy(rest.first(draft->rows), draft->keys.begin());
    }
  }
  return joined;
}

}  // namespace

bool RowReservations::Fits(size_t growth, uint64_t limit) const {
  return growth == 0 || served_.summary().bytes + joint_bytes_ + own_bytes_ + growth <= limit;
}

bool RowReservations::IsBeingDeclared(std::optional<TableId> table) const {
  return table && std::ranges::any_of(reservations_, [&](const auto& entry) {
           return entry.second.declares == table && !entry.second.ends_at;
         });
}

void RowReservations::Reserve(Claim claim) {
  // Every worker may bring a table's initial values, and only one declaration gets a round.
  const size_t most = IsBeingDeclared(claim.declares) ? 0 : MostGrowthFrom(claim.slice);
  // Upper bounds get half of the free room, or they alone would force the costly joint measure.
  if (!claim.declares && Fits(own_bytes_ + 2 * most, claim.limit)) return Accept(claim, most);
  if (most == 0) return Accept(claim, 0);
  const Payload slice = claim.slice;
  served_.MeasureGrowth(slice, [this, claim = std::move(claim)](Growth growth) {
    if (IsBeingDeclared(claim.declares)) growth = {};
    if (IsSession(claim.key.first)) growth.bytes = growth.OfAssignment();
    if (Fits(growth.bytes, claim.limit)) return Accept(claim, growth.bytes);
    if (served_.summary().bytes + growth.bytes > claim.limit) return Refuse(claim, growth);
    contested_.push_back(claim);
    contested_.back().own_growth = growth;
    if (contested_.size() == 1) MeasureJointly();
  });
}

void RowReservations::Accept(const Claim& claim, size_t bytes) {
  if (bytes > 0) {
    Reservation& reservation = reservations_[claim.key];
    own_bytes_ += bytes - reservation.bytes;
    reservation = {claim.declares ? Payload() : claim.slice, claim.declares, bytes};
    reservation.serial = ++serial_;
  }
  claim.verdict({.fits = true});
}

void RowReservations::Refuse(const Claim& claim, const Growth& growth) const {
  const bool helps = served_.summary().bytes + growth.bytes <= claim.limit + growth.expiring_bytes;
  claim.verdict({.crowded_table = helps ? growth.expiring_table : 0});
}

// Workers often bring the same new rows, and most reservations are only upper bounds.
void RowReservations::MeasureJointly() {
  std::vector<Payload> slices;
  if (!contested_.front().declares) slices.push_back(contested_.front().slice);
  for (const auto& [key, reservation] : reservations_) slices.push_back(reservation.slice);
  const auto keys = std::make_shared<Payload>();
  auto done = [this, serial = serial_, before = served_.summary().bytes](Growth growth) {
    OnJointGrowth(growth.bytes, serial, before);
  };
  host_.Run(
      Lane::kSum, [keys, slices = std::move(slices)] { *keys = KeysOf(slices, Repeats::kDrop); },
      [this, keys, done = std::move(done)] { served_.MeasureGrowth(*keys, done); });
}

void RowReservations::OnJointGrowth(size_t growth, uint64_t last_serial,
                                    size_t table_bytes_before) {
  size_t declared = 0;
  for (auto& [key, reservation] : reservations_) {
    if (reservation.serial > last_serial) continue;
    if (reservation.declares) {
      declared += reservation.bytes;
    } else {
      own_bytes_ -= std::exchange(reservation.bytes, 0);
    }
  }
  joint_bytes_ = growth;
  const Claim claim = contested_.front();
  const size_t apart = claim.declares ? claim.own_growth.bytes : 0;
  const bool fits = served_.summary().bytes + joint_bytes_ + own_bytes_ + apart <= claim.limit;
  // What was applied or admitted meanwhile may be counted twice, so that refuses nobody.
  if (fits || table_bytes_before + growth + declared + apart > claim.limit) {
    contested_.pop_front();
    if (fits && !claim.declares) {
      own_bytes_ -= reservations_[claim.key].bytes;
      reservations_[claim.key] = {claim.slice};
    }
    fits ? Accept(claim, apart) : Refuse(claim, claim.own_growth);
  }
  if (!contested_.empty()) MeasureJointly();
}

void RowReservations::KeepOnlyKeys(StagingKey key) {
  const auto found = reservations_.find(key);
  if (found == reservations_.end()) return;
  found->second.slice = KeysOf({&found->second.slice, 1}, Repeats::kKeep);
}

void RowReservations::ReleaseAt(StagingKey key, Version version) {
  const auto found = reservations_.find(key);
  if (found != reservations_.end()) found->second.ends_at = version;
}

void RowReservations::OnApplied() {
  bool any_joint = false;
  std::erase_if(reservations_, [&](const auto& entry) {
    const Reservation& reservation = entry.second;
    if (!reservation.ends_at || *reservation.ends_at > served_.summary().version) {
      any_joint = any_joint || reservation.bytes == 0;
      return false;
    }
    own_bytes_ -= reservation.bytes;
    return true;
  });
  if (!any_joint) joint_bytes_ = 0;
}

}  // namespace paceline
