#include "core/protocol/ledger/pass_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "core/base/hash.h"
#include "core/protocol/ledger/file_digests.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/ledger/rules.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr int kTakenFilesKept = 4096;
constexpr int kCopiesKept = 256;
constexpr size_t kFilesListed = 10;

// So that the next worker to ask must say which parts it sees. No listing has the hash 0.
void AskForListing(pb::PassRecord& pass) {
  if (!Grows(pass)) return;
  pass.clear_listing_hashes();
  pass.add_listing_hashes(0);
}

// The operator may give a whole path, or leave out the partition.
bool IsNamed(const pb::Part& part, std::string_view file, uint32_t rules) {
  const std::string name = FileNameOf(part.name());
  const std::string given = fmt::format("/{}", file);
  if (rules < kRulesWithFileHistory || part.origin().path() == 0) {
    return given.ends_with("/" + name) || name.ends_with(given);
  }
  return part.origin().path() == HashOf(file) || ("/" + name).ends_with(given);
}

// The items of a pass that are not saved, or were set aside, in order.
Ranges UntrainedItems(const pb::LedgerState& state, const pb::PassRecord& pass) {
  Ranges items = pass.unclaimed();
  for (const pb::WorkerRecord& worker : state.workers()) {
    if (worker.pass() == pass.name()) items.MergeFrom(worker.share());
  }
  for (const pb::Part& part : pass.parts()) items.MergeFrom(part.set_aside().items());
  SortRanges(items);
  return items;
}

uint64_t CountIn(const Ranges& sorted, const pb::Part& part) {
  uint64_t count = 0;
  auto range = std::partition_point(sorted.begin(), sorted.end(), [&](const pb::Range& each) {
    return each.end() <= part.first();
  });
  for (; range != sorted.end() && range->begin() < EndOf(part); ++range) {
    count += std::min(range->end(), EndOf(part)) - std::max(range->begin(), part.first());
  }
  return count;
}

bool IsFile(const pb::Part& part) { return part.has_origin() || part.has_source(); }

using FileId = std::pair<std::string_view, std::string_view>;  // Its pass, and its name.

// The parts of which nothing is trained.
absl::flat_hash_map<FileId, const pb::Part*> UntouchedParts(const pb::LedgerState& state) {
  absl::flat_hash_map<FileId, const pb::Part*> parts;
  for (const pb::PassRecord& pass : state.passes()) {
    const Ranges untrained = UntrainedItems(state, pass);
    for (const pb::Part& part : pass.parts()) {
      if (CountIn(untrained, part) == part.items()) parts[FileId(pass.name(), part.name())] = &part;
    }
  }
  return parts;
}

void NoteEarlierFolder(const pb::TakenFile& file, pb::LedgerState& state) {
  const std::string folder = file.path().substr(0, file.path().rfind('/'));
  auto& folders = *state.mutable_earlier_folders();
  const auto is_same = [&](const pb::TakenFile& each) {
    return each.path() == folder && each.pass() == file.pass();
  };
  if (folder.empty() || std::any_of(folders.rbegin(), folders.rend(), is_same)) return;
  if (folders.size() == kTakenFilesKept) folders.DeleteSubrange(0, 1);
  pb::TakenFile& noted = *folders.Add();
  noted.set_pass(file.pass());
  noted.set_path(folder);
}

void TrimTakenFiles(pb::LedgerState& state) {
  auto& taken = *state.mutable_taken_files();
  if (taken.size() <= kTakenFilesKept) return;
  const auto untouched = UntouchedParts(state);
  const auto is_waiting = [&](const pb::TakenFile& file) {
    const auto found = untouched.find(FileId(file.pass(), file.name()));
    return found != untouched.end() && !found->second->has_set_aside();
  };
  auto excess = taken.size() - std::ranges::count_if(taken, is_waiting) - kTakenFilesKept;
  int kept = 0;
  for (int at = 0; at < taken.size(); ++at) {
    const pb::TakenFile& file = taken[at];
    if (excess <= 0 || is_waiting(file)) {
      taken.SwapElements(kept++, at);
      continue;
    }
    --excess;
    if (!untouched.contains(FileId(file.pass(), file.name()))) NoteEarlierFolder(file, state);
  }
  taken.DeleteSubrange(kept, taken.size() - kept);
}

// Returns the names of those that do not live on.
std::vector<std::string> ForgetUndoneFiles(
    pb::LedgerState& state, const std::string& pass,
    const std::function<bool(const pb::TakenFile&)>& lives_on) {
  auto& undone = *state.mutable_undone_files();
  std::vector<std::string> gone;
  int kept = 0;
  for (int i = 0; i < undone.size(); ++i) {
    const pb::TakenFile& file = undone[i];
    if (file.pass() != pass) {
      undone.SwapElements(kept++, i);
    } else if (!lives_on(file)) {
      gone.push_back(FileNameOf(file.name()));
    }
  }
  undone.DeleteSubrange(kept, undone.size() - kept);
  return gone;
}

}  // namespace

std::vector<uint64_t> KeysOf(const pb::Part& part) {
  std::vector<uint64_t> keys{HashOf(part.name()), part.origin().contents()};
  for (const std::string& alias : part.origin().aliases()) keys.push_back(HashOf(alias));
  return keys;
}

uint64_t HashOfContents(const pb::Part& part) { return HashOf(part.fingerprint(), part.items()); }

void RememberName(pb::PassRecord& pass, const pb::Part& part) {
  pass.add_earlier_parts(HashOf(part.name()));
  pass.add_earlier_parts(HashOfContents(part));
}

bool HasTried(const pb::Part& part, uint64_t copy) {
  return std::ranges::count(part.tried(), copy) > 0;
}

void NoteTried(pb::Part& part, uint64_t copy) {
  if (HasTried(part, copy)) return;
  if (part.tried_size() == kCopiesKept) part.mutable_tried()->erase(part.tried().begin());
  part.add_tried(copy);
}

const pb::Part* SetItemsAside(pb::PassRecord& pass, const pb::SetAside& aside,
                              std::span<const pb::Range> used, uint32_t rules) {
  if (aside.items().empty()) return nullptr;
  const pb::Range& items = aside.items(0);
  const auto part = std::ranges::partition_point(
      *pass.mutable_parts(), [&](const pb::Part& each) { return EndOf(each) <= items.begin(); });
  if (part == pass.mutable_parts()->end()) return nullptr;
  const bool is_first = !part->has_set_aside();
  for (pb::Range range : used) {
    range.set_begin(std::max({range.begin(), items.begin(), part->first()}));
    range.set_end(std::min({range.end(), items.end(), EndOf(*part)}));
    if (range.begin() >= range.end()) continue;
    pb::SetAside& kept = *part->mutable_set_aside();
    // Whatever could not be read must come back with any listing.
    if (kept.items().empty() || aside.damaged() == 0) kept.set_damaged(aside.damaged());
    kept.set_cause(aside.cause());
    *kept.add_items() = range;
    SortRanges(*kept.mutable_items());
    MergeRanges(*kept.mutable_items());
    if (rules >= kRulesWithHashedFiles) {
      // Its bytes may lie at another path that the pass knows.
      if (is_first) ForgetStamps(pass, part->source().hash());
      AskForListing(pass);
    } else if (aside.damaged() == 0) {
      AskForListing(pass);
    } else if (rules >= kRulesWithFileHistory) {
      // Text that was cut short may be whole in a listing that the pass has taken in meanwhile.
      if (part->origin().mark() != 0 && !HasTried(*part, aside.damaged())) AskForListing(pass);
      // A lookalike is trained only from a file with its own hash, so that hash stands.
      const bool is_lookalike = rules >= kRulesWithTwins && part->origin().whole() != 0;
      if (!HasTried(*part, aside.damaged()) && !is_lookalike)
        DistrustWholes(pass, part->origin().sample());
      NoteTried(*part, aside.damaged());
      part->set_was_damaged(rules >= kRulesWithTwins);
    }
  }
  return is_first && part->has_set_aside() ? &*part : nullptr;
}

void Revive(pb::PassRecord& pass, pb::Part& part) {
  if (!part.has_set_aside()) return;
  pass.set_saved(pass.saved() - CountItems(part.set_aside().items()));
  ReturnShare(pass, *part.mutable_set_aside()->mutable_items());
  MergeRanges(*pass.mutable_unclaimed());
  pass.clear_finished_unix_millis();
  part.clear_set_aside();
}

uint64_t RetiredKeyOf(uint64_t mark) { return HashOf("retired", mark); }

bool RepeatsKin(const pb::Part& part) {
  return std::ranges::count(part.origin().kin(), part.origin().mark(), &pb::Extent::mark) > 0;
}

std::vector<std::string> RetireFilesAsBefore(pb::PassRecord& pass, std::string_view file,
                                             uint32_t rules) {
  std::vector<pb::Part*> parts;
  absl::flat_hash_set<uint64_t> files;
  for (pb::Part& part : *pass.mutable_parts()) {
    if (!part.has_set_aside() || (!file.empty() && !IsNamed(part, file, rules))) continue;
    parts.push_back(&part);
    const pb::Origin& origin = part.origin();
    files.insert(origin.path() != 0 ? origin.path()
                                    : HashOf(FileNameOf(part.name()), origin.inode()));
  }
  if (rules >= kRulesWithFileHistory && !file.empty() && files.size() > 1) {
    throw InvalidArgument(
        fmt::format("pass '{}' has set aside {} files named '{}'. Give the whole path by which the "
                    "workers know one, or no file to give up all",
                    pass.name(), files.size(), file));
  }
  std::vector<std::string> names;
  for (pb::Part* part : parts) {
    const pb::Origin& origin = part->origin();
    if (rules >= kRulesWithReturns && origin.mark() != 0 && !origin.twin() && !RepeatsKin(*part) &&
        CountItems(part->set_aside().items()) == part->items()) {
      pass.add_earlier_parts(RetiredKeyOf(origin.mark()));
      pass.add_earlier_parts(0);
      // One that had gone may come back with its time. One that was refused may be merely moved.
      auto& contents = *pass.mutable_contents();
      const auto own = std::ranges::find(contents, origin.contents());
      const bool was_refused = part->set_aside().damaged() != 0 || part->was_damaged();
      if (!was_refused && own != contents.end()) contents.erase(own);
    }
    part->clear_set_aside();
    names.push_back(FileNameOf(part->name()));
  }
  return names;
}

std::string FileNameOf(std::string_view part) {
  return std::string(part.substr(0, part.substr(0, part.rfind('#')).rfind('#')));
}

std::string ListFiles(const std::vector<std::string>& names) {
  const size_t listed = std::min(names.size(), kFilesListed);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(listed), ", "));
  return listed == names.size() ? text : fmt::format("{} and {} more", text, names.size() - listed);
}

std::string DescribeGoneFiles(const std::string& pass, const std::vector<std::string>& gone) {
  return fmt::format("a rollback undid what pass '{}' had learned from files that are now gone: {}",
                     pass, ListFiles(gone));
}

pb::TakenFile TakenFileOf(const pb::PassRecord& pass, const pb::Part& part, uint32_t rules) {
  pb::TakenFile file;
  file.set_pass(pass.name());
  file.set_name(part.name());
  if (part.has_source()) {
    file.set_contents(KeyOf(part.source()));
    file.set_bytes_key(part.source().bytes_key());
    if (rules >= kRulesWithExclusions) file.set_path(part.source().path());
    file.set_is_hashed(true);
    return file;
  }
  const pb::Origin& origin = part.origin();
  file.set_contents(origin.contents());
  if (rules < kRulesWithTwins || origin.mark() == 0) return file;
  file.set_trace(origin.opening() != 0 ? origin.opening() : origin.family());
  file.set_items(part.items());
  file.set_partial(origin.partial());
  return file;
}

void NoteTakenFiles(pb::LedgerState& state, const pb::PassRecord& pass, uint64_t new_parts) {
  auto& taken = *state.mutable_taken_files();
  for (int i = pass.parts_size() - static_cast<int>(new_parts); i < pass.parts_size(); ++i) {
    const pb::Part& part = pass.parts(i);
    if (!IsFile(part)) continue;
    // A busy log must not push the other files out.
    const auto is_shorter = [&](const pb::TakenFile& file) {
      return file.partial() && file.trace() == part.origin().opening() &&
             file.pass() == pass.name();
    };
    const auto shorter = part.has_origin() ? std::ranges::find_if(taken, is_shorter) : taken.end();
    if (shorter != taken.end()) taken.erase(shorter);
    *taken.Add() = TakenFileOf(pass, part, state.rules());
  }
  if (state.rules() < kRulesWithExcludedBytes) {
    taken.DeleteSubrange(0, std::max(taken.size() - kTakenFilesKept, 0));
  } else if (new_parts > 0) {
    TrimTakenFiles(state);
  }
}

std::vector<const pb::TakenFile*> TrainedAmongTaken(const pb::LedgerState& state) {
  const auto untouched = UntouchedParts(state);
  std::vector<const pb::TakenFile*> files;
  for (const pb::TakenFile& file : state.taken_files()) {
    if (!untouched.contains(FileId(file.pass(), file.name()))) files.push_back(&file);
  }
  return files;
}

std::map<std::string, std::vector<std::string>> TrainedFiles(const pb::LedgerState& state) {
  std::map<std::string, std::vector<std::string>> files;
  for (const pb::TakenFile* file : TrainedAmongTaken(state)) {
    files[file->pass()].push_back(file->path().empty() ? FileNameOf(file->name()) : file->path());
  }
  return files;
}

void UndoTrainingSince(const pb::LedgerState& saved, pb::LedgerState& state) {
  for (const pb::PassRecord& then : saved.passes()) {
    if (then.parts().empty()) continue;
    const auto now = std::ranges::find(state.passes(), then.name(), &pb::PassRecord::name);
    const Ranges before = UntrainedItems(saved, then);
    // Of a pass that has gone to the archive, any file may have been trained.
    const Ranges after = now == state.passes().end() ? Ranges() : UntrainedItems(state, *now);
    for (const pb::Part& part : then.parts()) {
      if (!IsFile(part) || CountIn(after, part) >= CountIn(before, part)) continue;
      *state.add_undone_files() = TakenFileOf(then, part, state.rules());
    }
  }
}

void UndoFilesSince(const pb::LedgerState& saved, pb::LedgerState& state) {
  absl::flat_hash_set<std::pair<std::string, std::string>> known;
  for (const pb::TakenFile& file : saved.taken_files()) known.emplace(file.pass(), file.name());
  if (state.rules() >= kRulesWithFileHistory) {
    absl::flat_hash_set<std::pair<std::string, std::string>> undone;
    for (const pb::TakenFile& file : state.undone_files()) undone.emplace(file.pass(), file.name());
    for (const pb::PassRecord& pass : saved.passes()) {
      const Ranges untrained = UntrainedItems(saved, pass);
      for (const pb::Part& part : pass.parts()) {
        const std::pair key(pass.name(), part.name());
        if (undone.contains(key) && CountIn(untrained, part) > 0) known.erase(key);
      }
    }
  }
  auto& undone = *state.mutable_undone_files();
  undone.MergeFrom(state.taken_files());
  absl::flat_hash_set<std::string> passes;
  int kept = 0;
  for (int i = 0; i < undone.size(); ++i) {
    if (!known.emplace(undone[i].pass(), undone[i].name()).second) continue;
    passes.insert(undone[i].pass());
    undone.SwapElements(kept++, i);
  }
  undone.DeleteSubrange(kept, undone.size() - kept);
  undone.DeleteSubrange(0, std::max(kept - std::max(kTakenFilesKept, state.taken_files_size()), 0));
  *state.mutable_taken_files() = saved.taken_files();
  *state.mutable_earlier_folders() = saved.earlier_folders();
  for (pb::PassRecord& pass : *state.mutable_passes()) {
    if (passes.contains(pass.name())) AskForListing(pass);
  }
}

std::vector<pb::TakenFile> LackedFiles(const pb::LedgerState& state, const pb::PassRecord& pass) {
  absl::flat_hash_set<uint64_t> keys = KeysOfKnown(pass.files());
  keys.insert(pass.contents().begin(), pass.contents().end());
  absl::flat_hash_set<std::string> names;
  for (const pb::TakenFile& file : state.taken_files()) {
    if (file.pass() != pass.name()) continue;
    keys.insert(file.contents());
    names.insert(FileNameOf(file.name()));
  }
  std::vector<pb::TakenFile> lacked;
  for (const pb::TakenFile& file : state.undone_files()) {
    if (file.pass() != pass.name() || keys.contains(file.contents())) continue;
    // A table's file has no hash to be found by, nor has what was undone before the upgrade.
    const bool is_logged = state.rules() >= kRulesWithExcludedBytes && pass.files().has_cursor();
    if ((file.is_hashed() && !is_logged) || !names.contains(FileNameOf(file.name())))
      lacked.push_back(file);
  }
  return lacked;
}

std::vector<pb::TakenFile> SettleUndoneFiles(pb::LedgerState& state, const pb::PassRecord& pass) {
  std::vector<pb::TakenFile> lacked = LackedFiles(state, pass);
  ForgetUndoneFiles(state, pass.name(), [](const pb::TakenFile&) { return true; });
  return lacked;
}

std::vector<std::string> SettleUndoneFilesAsBefore(pb::LedgerState& state, const std::string& pass,
                                                   const pb::Listing& listing) {
  if (state.undone_files().empty()) return {};
  absl::flat_hash_set<uint64_t> listed;
  absl::flat_hash_map<uint64_t, uint64_t> longest;  // Of the text with each trace.
  for (const pb::Part& part : listing.parts()) {
    const pb::Origin& origin = part.origin();
    listed.insert({HashOf(part.name()), origin.contents()});
    const uint64_t items = origin.packed() || origin.partial() ? kMaxPartItems : part.items();
    for (const uint64_t trace : {origin.opening(), origin.family()}) {
      if (trace != 0) longest[trace] = std::max(longest[trace], items);
    }
  }
  const auto lives_on = [&](const pb::TakenFile& file) {
    const auto found = longest.find(file.trace());
    return listed.contains(HashOf(file.name())) || listed.contains(file.contents()) ||
           (found != longest.end() && found->second >= file.items());
  };
  return ForgetUndoneFiles(state, pass, lives_on);
}

}  // namespace paceline
