#include "core/protocol/ledger/exclusions.h"

#include <fmt/format.h>

#include <algorithm>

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

// A path that is mistyped, or leads through another link than the workers', would exclude nothing.
void RequireSeen(const pb::LedgerState& state, const pb::PassRecord& pass, std::string_view path) {
  std::vector<std::string_view> seen;
  for (const auto* files : {&state.undone_files(), &state.taken_files()}) {
    for (const pb::TakenFile& file : *files) {
      if (file.pass() == pass.name() && !file.path().empty()) seen.push_back(file.path());
    }
  }
  for (const pb::Part& part : pass.parts()) seen.push_back(part.source().path());
  if (std::ranges::any_of(seen, [&](auto file) { return IsAtOrBelow(file, path); })) return;
  throw InvalidArgument(fmt::format(
      "none of the latest files of pass '{}' is at or below {}{}. Give the path as its workers see "
      "it. For files that are yet to come, give --unseen, which is unseen=True in Python",
      pass.name(), path, seen.empty() ? "" : fmt::format(": one is {}", seen.back())));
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

void ChangeExclusions(pb::LedgerState& state, const pb::PassRecord& pass,
                      const pb::Command::Exclude& change) {
  const pb::Exclusion& files = change.files();
  const auto found = Find(state, files);
  const bool is_listed = found != state.exclusions().end();
  if (change.undo()) {
    if (!is_listed) {
      throw InvalidArgument(
          fmt::format("{} is not among what pass '{}' excludes", files.path(), pass.name()));
    }
    state.mutable_exclusions()->erase(found);
    return;
  }
  if (is_listed) return;
  if (!pass.has_files())
    throw InvalidArgument(fmt::format("pass '{}' is not over files", pass.name()));
  if (state.exclusions_size() >= kMostExclusions) {
    throw InvalidArgument(fmt::format(
        "a job excludes {} paths at most: exclude a folder, and undo those of its files",
        kMostExclusions));
  }
  if (!change.unseen()) RequireSeen(state, pass, files.path());
  *state.add_exclusions() = files;
}

void AddExclusionsOf(const pb::LedgerState& saved, pb::LedgerState& state) {
  for (const pb::Exclusion& each : saved.exclusions()) {
    if (Find(state, each) == state.exclusions().end()) *state.add_exclusions() = each;
  }
}

bool ApplyExclusions(const pb::LedgerState& state, pb::PassRecord& pass) {
  bool has_set_aside = false;
  for (pb::Part& part : *pass.mutable_parts()) {
    const bool is_named = std::ranges::any_of(state.exclusions(), [&](const pb::Exclusion& each) {
      return each.pass() == pass.name() && IsAtOrBelow(part.source().path(), each.path());
    });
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
