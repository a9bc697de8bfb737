#include "core/protocol/ledger/exclusions.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_parts.h"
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

// The paths and keys of the pass's latest files, also of those that a rollback has undone.
std::vector<std::pair<std::string_view, uint64_t>> SeenBy(const pb::LedgerState& state,
                                                          const std::string& name) {
  std::vector<std::pair<std::string_view, uint64_t>> seen;
  for (const auto* files : {&state.undone_files(), &state.taken_files()}) {
    for (const pb::TakenFile& file : *files) {
      if (file.pass() == name && !file.path().empty())
        seen.emplace_back(file.path(), file.contents());
    }
  }
  for (const pb::PassRecord& pass : state.passes()) {
    if (pass.name() != name) continue;
    for (const pb::Part& part : pass.parts()) {
      if (part.has_source()) seen.emplace_back(part.source().path(), KeyOf(part.source()));
    }
  }
  return seen;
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

void ChangeExclusions(pb::LedgerState& state, const pb::Command::Exclude& change) {
  pb::Exclusion files = change.files();
  files.clear_keys();
  const auto seen = SeenBy(state, files.pass());
  const auto pass = std::ranges::find(state.passes(), files.pass(), &pb::PassRecord::name);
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
  for (const auto& [path, key] : seen) {
    if (IsAtOrBelow(path, files.path())) AddKey(files, key);
  }
  if (files.keys().empty() &&
      (files.path() == "/" || files.path().find_first_of("*?[") != std::string::npos)) {
    throw InvalidArgument(
        fmt::format("give a file or a folder, and no pattern: not {}", files.path()));
  }
  // A path that is mistyped, or leads through another link than the workers', excludes nothing.
  if (files.keys().empty() && !change.unseen()) {
    throw InvalidArgument(fmt::format(
        "none of the latest files of pass '{}' is at or below {}{}. Give the path as its workers "
        "see it. For files that are yet to come, give --unseen, which is unseen=True in Python",
        files.pass(), files.path(),
        seen.empty() ? "" : fmt::format(": one is {}", seen.back().first)));
  }
  *state.add_exclusions() = std::move(files);
}

void AddExclusionsOf(const pb::LedgerState& saved, pb::LedgerState& state) {
  for (const pb::Exclusion& each : saved.exclusions()) {
    if (Find(state, each) == state.exclusions().end()) *state.add_exclusions() = each;
  }
}

bool ApplyExclusions(pb::LedgerState& state, pb::PassRecord& pass) {
  bool has_set_aside = false;
  for (pb::Part& part : *pass.mutable_parts()) {
    bool is_named = false;
    for (pb::Exclusion& each : *state.mutable_exclusions()) {
      if (each.pass() != pass.name() || !part.has_source()) continue;
      if (IsAtOrBelow(part.source().path(), each.path())) AddKey(each, KeyOf(part.source()));
      is_named |= HasKey(each, KeyOf(part.source()));
    }
    if (is_named && part.source().refusal().empty()) {
      part.mutable_source()->set_refusal(std::string(kExcluded));
      has_set_aside |= SetUnclaimedAside(pass, part);
    } else if (!is_named && IsExcluded(part)) {
      part.mutable_source()->clear_refusal();
      Revive(pass, part);
    }
  }
  return has_set_aside;
}

}  // namespace paceline
