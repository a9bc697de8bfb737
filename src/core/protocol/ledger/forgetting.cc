// The ledger's part that keeps it small. Workers that have gone, and passes that nobody is in, move
// to the archive. A client that needs one reads it there and sends it back with its request.
//
// Why that is safe: the client saw at version v that the ledger lacked the name, and read the
// archive at v or later. If the ledger still lacks the name, the entry can have changed only if the
// name came back after v and was forgotten again. Then its mark is above v.
#include <algorithm>
#include <cstdlib>
#include <set>

#include "core/protocol/ledger/ended_members.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/named_files.h"
#include "core/protocol/ledger/settings.h"

namespace paceline {
namespace {

// Names share marks. With one for all, a stream of short-lived workers would void every look-up.
constexpr int kMarks = 256;

constexpr size_t kKeptPerPasserBy = 16;

constexpr int kPartsKept = 1 << 14;

int CountParts(const pb::LedgerState& state) {
  int parts = 0;
  for (const pb::PassRecord& pass : state.passes()) {
    parts += pass.parts_size() + pass.earlier_parts_size() / 2 + CountKnown(pass.files());
  }
  return parts;
}

// Workers that read its files, or wait for what the operator has admitted, are in no pass.
bool HasFreshNews(const pb::PassRecord& pass, int64_t unix_millis) {
  constexpr int64_t kFreshMillis = 60'000;
  return pass.has_files() &&
         std::abs(unix_millis - pass.files().changed_unix_millis()) < kFreshMillis;
}

// Records go in batches, since each batch indexes the rest again.
size_t MostFor(size_t kept) { return kept + kept / 4; }

int MarkOf(std::string_view name) { return static_cast<int>(HashOf(name) % kMarks); }

template <typename Record>
void Erase(google::protobuf::RepeatedPtrField<Record>& records, std::vector<int> places) {
  std::ranges::sort(places);
  int kept = 0;
  auto next = places.begin();
  for (int place = 0; place < records.size(); ++place) {
    if (next != places.end() && *next == place) {
      ++next;
    } else {
      records.SwapElements(kept++, place);
    }
  }
  records.DeleteSubrange(kept, records.size() - kept);
}

}  // namespace

Version Ledger::ForgottenSince(std::string_view name) const {
  return state_.marks().empty() ? 0 : state_.marks(MarkOf(name));
}

void Ledger::Forget(const pb::Manifest& manifest, RoundEffect& effect) {
  if (restoring()) return;  // The checkpoint's older entries would overwrite these.
  const pb::Settings& settings = state_.settings();
  const size_t kept = settings.has_departed_kept() ? settings.departed_kept() : kDepartedKept;
  const size_t gone = state_.workers_size() - live_.size() - parked_.size();
  if (!manifest.departures().empty() || gone > MostFor(kept)) ForgetWorkers(kept, effect);
  if (static_cast<size_t>(state_.passes_size()) > MostFor(kept)) ForgetPasses(kept, effect);
  if (!manifest.commands().empty() && CountParts(state_) > kPartsKept) ForgetPasses(0, effect);
}

void Ledger::ForgetWorkers(size_t kept, RoundEffect& effect) {
  std::vector<int> passers_by;
  std::vector<int> others;
  for (int place = 0; place < state_.workers_size(); ++place) {
    const pb::WorkerRecord& worker = state_.workers(place);
    if (IsSeated(worker)) continue;
    if (!HasPlace(worker)) (IsPasserBy(worker) ? passers_by : others).push_back(place);
  }
  std::vector<int> forgotten;
  const auto went = [&](int place) { return state_.workers(place).gone_version(); };
  const auto forget_oldest = [&](std::vector<int>& places, size_t keep) {
    if (places.size() <= MostFor(keep)) return;
    std::ranges::stable_sort(places, {}, went);
    // Those that went in this round stay, so that a view can still tell them.
    std::copy_if(places.begin(), places.end() - static_cast<ptrdiff_t>(keep),
                 std::back_inserter(forgotten), [&](int place) { return went(place) < version(); });
  };
  forget_oldest(passers_by, kept / kKeptPerPasserBy);
  forget_oldest(others, kept);
  ArchiveWorkers(forgotten, effect);
}

void Ledger::ArchiveWorkers(const std::vector<int>& places, RoundEffect& effect) {
  if (places.empty()) return;
  for (const int place : places) {
    const pb::WorkerRecord& worker = state_.workers(place);
    Mark(worker.name(), worker.since_version(), effect);
    NoteEnded(state_, worker);
    if (MayHaveEnded(state_, worker)) {
      state_.set_archived_own_batch_version(
          std::max(state_.archived_own_batch_version(), worker.own_batch_version()));
    }
    if (auto entry = EntryOf(worker)) effect.archived->push_back(*std::move(entry));
  }
  state_.set_archived_workers(state_.archived_workers() + places.size());
  Erase(*state_.mutable_workers(), places);
  IndexWorkers();
}

void Ledger::ForgetPasses(size_t kept, RoundEffect& effect) {
  std::set<std::string_view> in_use;
  for (const Member member : live_) in_use.insert(record(member).pass());
  std::vector<int> places;
  for (int place = 0; place + kept < static_cast<size_t>(state_.passes_size()); ++place) {
    const pb::PassRecord& pass = state_.passes(place);
    if (in_use.contains(pass.name()) || HasFreshNews(pass, unix_millis_)) continue;
    // However large it is, the operator must see its bad files, and be able to retire them.
    if (kept == 0 && HasWarnings(pass)) continue;
    places.push_back(place);
    Mark(pass.name(), pass.since_version(), effect);
    effect.archived->push_back(EntryOf(pass));
  }
  if (places.empty()) return;
  state_.set_archived_passes(state_.archived_passes() + places.size());
  Erase(*state_.mutable_passes(), places);
  IndexPasses();
}

void Ledger::OpenArchive(RoundEffect& effect) {
  state_.mutable_marks()->Resize(kMarks, 0);
  if (!effect.archived) effect.archived.emplace();
}

void Ledger::Mark(std::string_view name, Version since, RoundEffect& effect) {
  OpenArchive(effect);
  state_.set_marks(MarkOf(name), std::max({ForgottenSince(name), since, Version{1}}));
}

}  // namespace paceline
