#include "core/protocol/coordinator/histories.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

namespace paceline {
namespace {

Version Parting(const History& one, const History& other) {
  return PartingOf(one.tip(), other.tip()).value();
}

// How many of the rival's servers the operator has given up since they parted, and has not.
std::pair<size_t, size_t> CountGivenUp(const History& history, const History& rival) {
  const auto& releases = history.LatestSlotMap().releases();
  const Version parting = Parting(history, rival);
  const std::vector<std::string> holders = rival.HoldersApartFrom(history);
  const size_t given_up = std::ranges::count_if(holders, [&](const std::string& name) {
    const auto release = std::ranges::find(releases, name, &pb::Release::name);
    return release != releases.end() && release->given_up_at() >= parting;
  });
  return {given_up, holders.size() - given_up};
}

bool Prevails(const History& history, const History& rival) {
  const Version parting = Parting(history, rival);
  const bool changed = history.tip().changed_version >= parting;
  if (changed != (rival.tip().changed_version >= parting)) return changed;
  if (history.runs != rival.runs) return history.runs;
  if (!changed) return history.tip().round > rival.tip().round;
  const auto [given_up, kept] = CountGivenUp(history, rival);
  return given_up > 0 && kept == 0 && CountGivenUp(rival, history).first == 0;
}

}  // namespace

uint64_t History::id() const {
  constexpr uint64_t kEightDigits = 90'000'000;
  const bool has_term = tip().terms != nullptr && !tip().terms->empty();
  return 10'000'000 + Mix(has_term ? tip().terms->rbegin()->id() : tip().round) % kEightDigits;
}

bool History::Has(const Copy& copy) const { return std::ranges::count(copies, &copy) > 0; }

// A shorter copy's slot map is never later than a longer one's, but the record's may be either.
const pb::SlotMap& History::LatestSlotMap() const {
  const auto server = std::ranges::find_if(copies, [](auto* c) { return !c->holder.empty(); });
  const auto record = std::ranges::find_if(copies, [](auto* c) { return c->holder.empty(); });
  if (server == copies.end()) return *(*record)->slot_map;
  if (record == copies.end()) return *(*server)->slot_map;
  const bool record_is_later = (*record)->slot_map->stamp() >= (*server)->slot_map->stamp();
  return *(*(record_is_later ? record : server))->slot_map;
}

std::vector<std::string> History::HoldersApartFrom(const History& other) const {
  std::vector<std::string> holders;
  for (const Copy* copy : copies) {
    if (!copy->holder.empty() && !other.Has(*copy)) holders.push_back(copy->holder);
  }
  return holders;
}

std::vector<History> SortIntoHistories(const std::vector<Copy>& copies) {
  std::vector<const Copy*> sorted(copies.size());
  std::ranges::transform(copies, sorted.begin(), [](const Copy& copy) { return &copy; });
  // A server lists more terms than the record.
  std::ranges::sort(sorted, std::greater(), [](const Copy* copy) {
    return std::tie(copy->tip.version, copy->tip.round, copy->holder);
  });
  std::vector<History> histories;
  for (const Copy* copy : sorted) {
    bool is_placed = false;
    for (History& history : histories) {
      if (PartingOf(copy->tip, history.tip())) continue;
      history.copies.push_back(copy);
      is_placed = true;
    }
    if (!is_placed) histories.push_back({{copy}});
  }
  return histories;
}

const History* ChooseHistory(const std::vector<History>& histories, uint64_t id) {
  const auto is_chosen = [&](const History& history) {
    if (id != 0) return history.id() == id;
    return std::ranges::all_of(histories, [&](const History& rival) {
      return &rival == &history || Prevails(history, rival);
    });
  };
  const auto chosen = std::ranges::find_if(histories, is_chosen);
  return chosen == histories.end() ? nullptr : &*chosen;
}

std::string Describe(const History& history, const History& rival, bool has_resharded) {
  std::vector<std::string> holders = history.HoldersApartFrom(rival);
  if (holders.empty())
    holders.emplace_back(has_resharded ? "none of the servers since the reshard" : "no replica");
  return fmt::format("history {} (versions {} to {}, on {:.120})", history.id(),
                     Parting(history, rival), history.tip().version,
                     fmt::to_string(fmt::join(holders, ", ")));
}

}  // namespace paceline
