#include "core/protocol/ledger/exclusions.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "core/base/hash.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/ledger/rules.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr std::string_view kExcluded = "is excluded";
constexpr int kMostExclusions = 1024;

bool IsAtOrBelow(std::string_view file, std::string_view path) {
  return file.starts_with(path) && (file.size() == path.size() || file[path.size()] == '/');
}

auto Find(const pb::LedgerState& state, const pb::Exclusion& wanted) {
  return std::ranges::find_if(state.exclusions(), [&](const pb::Exclusion& each) {
    return each.pass() == wanted.pass() && each.path() == wanted.path();
  });
}

bool HasKey(const pb::Exclusion& files, uint64_t key) {
  return std::ranges::binary_search(files.keys(), key);
}

void AddKey(pb::Exclusion& files, uint64_t key) {
  if (HasKey(files, key)) return;
  files.add_keys(key);
  auto& keys = *files.mutable_keys();
  std::inplace_merge(keys.begin(), keys.end() - 1, keys.end());
}

// Up to rules 11, a Delta table's paths kept any "..".
bool LiesIn(const pb::TakenFile& file, const pb::Exclusion& files, uint32_t rules) {
  if (rules < kRulesWithExcludedBytes || file.path().find("/../") == std::string::npos)
    return IsAtOrBelow(file.path(), files.path());
  return IsAtOrBelow(file.path(), files.path()) ||
         IsAtOrBelow(std::filesystem::path(file.path()).lexically_normal().string(), files.path());
}

// Its partitions and its name. Empty unless it is a file of a Delta table, which has no hash.
std::string PlaceInTable(const pb::TakenFile& file, uint32_t rules) {
  const bool is_logged = rules >= kRulesWithExcludedBytes && file.contents() == HashOf(file.path());
  return is_logged ? FileNameOf(file.name()) : "";
}

bool Covers(const pb::Exclusion& files, const pb::TakenFile& file, uint32_t rules) {
  if (files.pass() != file.pass()) return false;
  if (file.bytes_key() != 0 && HasKey(files, file.bytes_key())) return true;
  if (LiesIn(file, files, rules) || HasKey(files, file.contents())) return true;
  const std::string whole = PlaceInTable(file, rules);
  for (std::string_view place = whole; !place.empty();) {
    if (HasKey(files, HashOf(place))) return true;
    const size_t slash = place.rfind('/');
    place = place.substr(0, slash == std::string_view::npos ? 0 : slash);
  }
  return false;
}

// If it covers the file, it still will once that has moved.
void LearnKeys(pb::Exclusion& files, const pb::TakenFile& file, uint32_t rules) {
  if (!Covers(files, file, rules)) return;
  AddKey(files, file.contents());
  if (file.bytes_key() != 0) AddKey(files, file.bytes_key());
  const std::string place = PlaceInTable(file, rules);
  if (place.empty()) return;
  AddKey(files, HashOf(place));
  // A partition may get more files.
  if (!file.path().ends_with(place) || !IsAtOrBelow(file.path(), files.path())) return;
  const size_t table = file.path().size() - place.size();
  if (files.path().size() > table) AddKey(files, HashOf(files.path().substr(table)));
}

// Up to rules 10, only the end of a file's path was kept, but hashes can confirm the rest. This
// tries it below `near`, and below each folder above that.
void RecoverPath(pb::TakenFile& file, std::filesystem::path near,
                 const absl::flat_hash_set<std::pair<uint64_t, uint64_t>>& places) {
  for (; near.has_relative_path(); near = near.parent_path()) {
    const std::string path = fmt::format("{}/{}", near.string(), FileNameOf(file.name()));
    if (HashOf(path) == file.contents() || places.contains({HashOf(path), file.contents()}))
      return file.set_path(path);
  }
}

// Those to which the files that were `seen` have been moved or copied.
void AddLaterPaths(const pb::PassRecord& pass, std::vector<pb::TakenFile>& seen) {
  const auto bytes_of = [](const pb::TakenFile& file) {
    return file.bytes_key() != 0 ? file.bytes_key() : file.contents();
  };
  absl::flat_hash_set<uint64_t> keys;
  for (const pb::TakenFile& file : seen) keys.insert({file.contents(), bytes_of(file)});
  for (const pb::NamedFile& named : pass.files().named()) {
    if (named.part().source().hash().empty()) continue;
    pb::TakenFile file = TakenFileOf(pass, named.part(), kRulesWithExclusions);
    if (keys.contains(file.contents()) || keys.contains(bytes_of(file))) seen.push_back(file);
  }
}

// The pass's latest files, also those that a rollback has undone. `pass` is null if it has no
// record.
std::vector<pb::TakenFile> SeenBy(const pb::LedgerState& state, const pb::Exclusion& wanted,
                                  const pb::PassRecord* pass) {
  std::vector<pb::TakenFile> seen;
  const auto places =
      PlacesOfKnown(pass != nullptr ? pass->files() : pb::FileRecord::default_instance());
  for (const auto* files : {&state.undone_files(), &state.taken_files()}) {
    for (const pb::TakenFile& file : *files) {
      if (file.pass() != wanted.pass()) continue;
      if (file.path().empty() && state.rules() < kRulesWithExcludedBytes) continue;
      seen.push_back(file);
      if (file.path().empty()) RecoverPath(seen.back(), wanted.path(), places);
    }
  }
  if (pass == nullptr) return seen;
  for (const pb::Part& part : pass->parts()) {
    if (part.has_source()) seen.push_back(TakenFileOf(*pass, part, kRulesWithExclusions));
  }
  if (state.rules() >= kRulesWithExcludedBytes) AddLaterPaths(*pass, seen);
  return seen;
}

[[noreturn]] void RefuseUnseen(const pb::Exclusion& files, const std::vector<pb::TakenFile>& seen) {
  const auto has_path = [](const pb::TakenFile& file) { return !file.path().empty(); };
  const auto example = std::find_if(seen.rbegin(), seen.rend(), has_path);
  throw InvalidArgument(fmt::format(
      "none of the latest files of pass '{}' is at or below {}{}. Give the path as its workers "
      "see it. For files that are yet to come, give --unseen, which is unseen=True in Python{}",
      files.pass(), files.path(),
      example == seen.rend() ? "" : fmt::format(": one is {}", example->path()),
      std::ranges::all_of(seen, has_path)
          ? ""
          : ". Files that a release before 0.10.0 took may need that too. They must then stay at "
            "their paths"));
}

bool HasEarlierFolder(const pb::LedgerState& state, const pb::Exclusion& files) {
  return std::ranges::any_of(state.earlier_folders(), [&](const pb::TakenFile& folder) {
    return folder.pass() == files.pass() && IsAtOrBelow(folder.path(), files.path());
  });
}

// `trained` are the state's.
bool HasTrained(const pb::LedgerState& state, const std::vector<const pb::TakenFile*>& trained,
                const pb::Exclusion& files) {
  return HasEarlierFolder(state, files) || std::ranges::any_of(trained, [&](const auto* file) {
           return Covers(files, *file, kRulesWithExcludedBytes);
         });
}

// Whether its pass knows such a file, which is no longer among the latest that it has taken.
bool TookLongAgo(const pb::LedgerState& state, const pb::Exclusion& files) {
  const auto pass = std::ranges::find(state.passes(), files.pass(), &pb::PassRecord::name);
  if (pass == state.passes().end() ||
      std::ranges::count(state.earlier_folders(), files.pass(), &pb::TakenFile::pass) == 0)
    return false;
  const uint64_t path = HashOf(files.path());
  return std::ranges::any_of(PlacesOfKnown(pass->files()), [&](const auto& place) {
    const auto [at, key] = place;
    return (at == path || HasKey(files, key)) &&
           std::ranges::count(state.taken_files(), key, &pb::TakenFile::contents) == 0;
  });
}

// Moves those of the part's items that nobody holds.
bool SetUnclaimedAside(pb::PassRecord& pass, pb::Part& part) {
  Ranges left;
  const uint64_t saved = pass.saved();
  for (const pb::Range& range : pass.unclaimed()) {
    const auto add = [&](Ranges& to, uint64_t begin, uint64_t end) {
      pb::Range& piece = *to.Add() = range;
      piece.set_begin(begin);
      piece.set_end(end);
    };
    const uint64_t begin = std::clamp(part.first(), range.begin(), range.end());
    const uint64_t end = std::clamp(EndOf(part), range.begin(), range.end());
    if (range.begin() < begin) add(left, range.begin(), begin);
    if (begin < end) add(*part.mutable_set_aside()->mutable_items(), begin, end);
    if (end < range.end()) add(left, end, range.end());
    pass.set_saved(pass.saved() + (end - begin));
  }
  pass.mutable_unclaimed()->Swap(&left);
  if (part.has_set_aside()) {
    part.mutable_set_aside()->set_cause(std::string(kExcluded));
    SortRanges(*part.mutable_set_aside()->mutable_items());
  }
  return pass.saved() > saved;
}

}  // namespace

bool IsExcluded(const pb::Part& part) { return part.source().refusal() == kExcluded; }

bool IsExcluded(const pb::LedgerState& state, const pb::TakenFile& file) {
  return std::ranges::any_of(state.exclusions(), [&](const pb::Exclusion& each) {
    return Covers(each, file, state.rules());
  });
}

void ChangeExclusions(pb::LedgerState& state, const pb::Command::Exclude& change) {
  pb::Exclusion files = change.files();
  files.clear_keys();
  const auto pass = std::ranges::find(state.passes(), files.pass(), &pb::PassRecord::name);
  const auto seen = SeenBy(state, files, pass == state.passes().end() ? nullptr : &*pass);
  if (seen.empty() && (pass == state.passes().end() || !pass->has_files()) &&
      std::ranges::count(state.exclusions(), files.pass(), &pb::Exclusion::pass) == 0) {
    throw InvalidArgument(fmt::format("no pass '{}' has had any file", files.pass()));
  }
  const auto found = Find(state, files);
  const bool is_listed = found != state.exclusions().end();
  if (change.undo()) {
    if (!is_listed) {
      throw InvalidArgument(
          fmt::format("{} is not among what pass '{}' excludes", files.path(), files.pass()));
    }
    state.mutable_exclusions()->erase(found);
    return;
  }
  if (is_listed || files.path().empty()) return;
  if (state.exclusions_size() >= kMostExclusions) {
    throw InvalidArgument(fmt::format(
        "a job excludes {} paths at most: exclude a folder, and undo those of its files",
        kMostExclusions));
  }
  for (const pb::TakenFile& file : seen) LearnKeys(files, file, state.rules());
  if (files.keys().empty() &&
      (files.path() == "/" || files.path().find_first_of("*?[") != std::string::npos)) {
    throw InvalidArgument(
        fmt::format("give a file or a folder, and no pattern: not {}", files.path()));
  }
  // A path that is mistyped, or leads through another link than the workers', excludes nothing.
  if (files.keys().empty() && !change.unseen() && !HasEarlierFolder(state, files))
    RefuseUnseen(files, seen);
  *state.add_exclusions() = std::move(files);
}

void AddExclusionsOf(const pb::LedgerState& saved, pb::LedgerState& state) {
  for (const pb::Exclusion& each : saved.exclusions()) {
    const auto own = Find(state, each) - state.exclusions().begin();
    if (own == state.exclusions_size()) {
      *state.add_exclusions() = each;
    } else if (state.rules() >= kRulesWithExcludedBytes) {
      for (const uint64_t key : each.keys())
        AddKey(*state.mutable_exclusions(static_cast<int>(own)), key);
    }
  }
}

bool ApplyExclusions(pb::LedgerState& state, pb::PassRecord& pass,
                     std::vector<std::string>& elsewhere) {
  const uint32_t rules = state.rules();
  std::vector<pb::Exclusion*> exclusions;
  for (pb::Exclusion& each : *state.mutable_exclusions()) {
    if (each.pass() == pass.name()) exclusions.push_back(&each);
  }
  for (pb::Exclusion* each : exclusions) {
    // One that an earlier release made has only some of the keys.
    for (const pb::TakenFile& file : state.undone_files()) {
      if (rules >= kRulesWithExcludedBytes) LearnKeys(*each, file, rules);
    }
  }
  bool has_set_aside = false;
  for (pb::Part& part : *pass.mutable_parts()) {
    bool is_named = false, is_by_path = false;
    if (part.has_source() && !exclusions.empty()) {
      const pb::TakenFile file = TakenFileOf(pass, part, kRulesWithExclusions);
      for (pb::Exclusion* each : exclusions) {
        LearnKeys(*each, file, rules);
        is_named |= Covers(*each, file, rules);
        is_by_path |= LiesIn(file, *each, rules);
      }
    }
    if (is_named && part.source().refusal().empty()) {
      part.mutable_source()->set_refusal(std::string(kExcluded));
      has_set_aside |= SetUnclaimedAside(pass, part);
      if (!is_by_path) elsewhere.push_back(part.source().path());
    } else if (!is_named && IsExcluded(part)) {
      part.mutable_source()->clear_refusal();
      Revive(pass, part);
    }
  }
  return has_set_aside;
}

std::vector<std::string> HoldersOfExcluded(const pb::LedgerState& state,
                                           const pb::PassRecord& pass) {
  std::vector<std::string> names;
  const auto is_excluded = [](const pb::Part& part) { return IsExcluded(part); };
  for (const pb::WorkerRecord& worker : state.workers()) {
    if (worker.pass() == pass.name() &&
        std::ranges::any_of(PartsOf(pass, worker.share()), is_excluded))
      names.push_back(worker.name());
  }
  return names;
}

google::protobuf::RepeatedPtrField<pb::TakenFile> TrainedExclusions(const pb::LedgerState& state) {
  google::protobuf::RepeatedPtrField<pb::TakenFile> found;
  if (state.rules() < kRulesWithExcludedBytes) return found;
  const std::vector<const pb::TakenFile*> trained = TrainedAmongTaken(state);
  for (const pb::Exclusion& each : state.exclusions()) {
    if (!HasTrained(state, trained, each)) continue;
    pb::TakenFile& named = *found.Add();
    named.set_pass(each.pass());
    named.set_path(each.path());
  }
  return found;
}

void RequireNothingExcluded(const pb::Command::Restore& restore, const pb::LedgerState& state) {
  if (!restore.replace() || state.rules() < kRulesWithExcludedBytes) return;
  const pb::LedgerState& saved = restore.begin();
  const std::vector<const pb::TakenFile*> then = TrainedAmongTaken(saved);
  const std::vector<const pb::TakenFile*> now = TrainedAmongTaken(state);
  for (const pb::Exclusion& each : state.exclusions()) {
    const bool is_its_own = Find(saved, each) != saved.exclusions().end();
    if (!HasTrained(saved, then, each) && (is_its_own || !TookLongAgo(saved, each))) continue;
    if (is_its_own && HasTrained(state, now, each)) continue;
    throw InvalidArgument(fmt::format(
        "the checkpoint has trained on {}, which pass '{}' excludes. Take one from before that, or "
        "from after the rollback that removed it. To keep those rows in the model, stop the "
        "workers, run `paceline exclude --undo`, roll back, and exclude it again",
        each.path(), each.pass()));
  }
}

}  // namespace paceline
