#include "core/protocol/ledger/named_files.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "core/base/hash.h"
#include "core/protocol/ledger/exclusions.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_parts.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr int kOthersKept = 4096;

bool Warns(const pb::NamedFile& file) {
  return file.kind() != pb::NamedFile::COPY && !file.is_retired();
}

bool AwaitsVerdict(const pb::NamedFile& file) {
  return file.kind() == pb::NamedFile::SET_ASIDE && !file.is_retired();
}

bool Fits(const pb::Part& part, std::string_view file) {
  if (file.empty() || PathOf(part) == file) return true;
  const std::string given = fmt::format("/{}", file);
  if (("/" + PathOf(part)).ends_with(given)) return true;
  // Earlier releases kept only a hash of the path, or nothing.
  if (part.has_source()) return false;
  return part.origin().path() != 0 ? part.origin().path() == HashOf(file)
                                   : given.ends_with("/" + PathOf(part));
}

std::vector<pb::Part*> PartsSetAside(pb::PassRecord& pass, std::string_view file) {
  std::vector<pb::Part*> parts;
  for (pb::Part& part : *pass.mutable_parts()) {
    if (part.has_set_aside() && !IsExcluded(part) && Fits(part, file)) parts.push_back(&part);
  }
  return parts;
}

// The newest first.
std::vector<pb::NamedFile*> NamedSo(pb::PassRecord& pass, std::string_view file,
                                    bool (*is_wanted)(const pb::NamedFile&)) {
  std::vector<pb::NamedFile*> files;
  if (!pass.has_files()) return files;
  for (pb::NamedFile& named : *pass.mutable_files()->mutable_named() | std::views::reverse) {
    if (is_wanted(named) && Fits(named.part(), file)) files.push_back(&named);
  }
  return files;
}

std::vector<std::string> DistinctPaths(const pb::PassRecord& pass, std::string_view file,
                                       const std::vector<pb::Part*>& parts,
                                       const std::vector<pb::NamedFile*>& named) {
  std::set<std::pair<std::string, uint64_t>> files;
  for (const pb::Part* part : parts)
    files.emplace(PathOf(*part), part->has_source() ? 0 : part->origin().path());
  for (const pb::NamedFile* each : named) files.emplace(PathOf(each->part()), 0);
  const auto names = std::views::keys(files);
  std::vector<std::string> paths(names.begin(), names.end());
  if (file.empty() || paths.size() <= 1) return paths;
  throw InvalidArgument(
      fmt::format("pass '{}' has named {} files that fit '{}'. Give the whole path of one: {}",
                  pass.name(), paths.size(), file, ListFiles(paths)));
}

// Makes a part of each, but once for each path and for each of their bytes.
void TakeNamed(pb::PassRecord& pass, const std::vector<pb::NamedFile*>& named) {
  absl::flat_hash_set<std::string> paths;
  absl::flat_hash_set<uint64_t> keys;
  absl::flat_hash_set<const pb::NamedFile*> taken;
  for (const pb::NamedFile* file : named) {
    // Only the newest bytes of a path are still there.
    const pb::Source& source = file->part().source();
    if (paths.insert(source.path()).second && keys.insert(KeyOf(source)).second) taken.insert(file);
  }
  auto& all = *pass.mutable_files()->mutable_named();
  int kept = 0;
  for (int at = 0; at < all.size(); ++at) {
    pb::NamedFile& file = all[at];
    if (taken.contains(&file)) {
      AppendPart(pass, file.part());
      continue;
    }
    // A second `admit` of the path must not reach back to what lay there before.
    if (paths.contains(file.part().source().path())) continue;
    if (keys.contains(KeyOf(file.part().source()))) file.set_is_retired(true);
    all.SwapElements(kept++, at);
  }
  all.DeleteSubrange(kept, all.size() - kept);
}

}  // namespace

std::string PathOf(const pb::Part& part) {
  return part.has_source() ? part.source().path() : FileNameOf(part.name());
}

void TrimNamedFiles(pb::FileRecord& record) {
  auto& named = *record.mutable_named();
  auto excess = named.size() - std::ranges::count_if(named, AwaitsVerdict) - kOthersKept;
  int kept = 0;
  // Copies go first, so that a folder which is moved ends no warning.
  for (const bool spares_warnings : {true, false}) {
    for (int at = kept = 0; at < named.size(); ++at) {
      const bool is_spared = spares_warnings ? Warns(named[at]) : AwaitsVerdict(named[at]);
      if (is_spared || excess <= 0) {
        named.SwapElements(kept++, at);
      } else {
        --excess;
      }
    }
    named.DeleteSubrange(kept, named.size() - kept);
  }
}

bool HasWarnings(const pb::PassRecord& pass) {
  return std::ranges::any_of(pass.parts(), &pb::Part::has_set_aside) ||
         std::ranges::any_of(pass.files().named(), Warns);
}

std::vector<std::string> WarningsOf(const pb::PassRecord& pass) {
  std::vector<std::string> untrained, aside, warnings;
  const auto add = [](std::vector<std::string>& list, const pb::Part& part,
                      std::string_view cause) {
    list.push_back(fmt::format("{} ({})", PathOf(part), cause));
  };
  for (const pb::Part& part : pass.parts()) {
    if (!part.has_set_aside() || IsExcluded(part)) continue;
    add(part.source().refusal().empty() ? untrained : aside, part, part.set_aside().cause());
  }
  for (const pb::NamedFile& file : pass.files().named()) {
    if (Warns(file)) add(AwaitsVerdict(file) ? aside : untrained, file.part(), file.cause());
  }
  if (!untrained.empty()) {
    warnings.push_back(
        fmt::format("pass '{}' could not train {}. Put a good copy back, or run `paceline retire`",
                    pass.name(), ListFiles(untrained)));
  }
  if (!aside.empty()) {
    warnings.push_back(fmt::format(
        "pass '{}' has set aside {}. Train one with `paceline admit`, or run `paceline retire`",
        pass.name(), ListFiles(aside)));
  }
  return warnings;
}

std::vector<std::string> RetireFiles(pb::PassRecord& pass, std::string_view file) {
  const std::vector<pb::Part*> parts = PartsSetAside(pass, file);
  const std::vector<pb::NamedFile*> named = NamedSo(pass, file, Warns);
  std::vector<std::string> paths = DistinctPaths(pass, file, parts, named);
  for (pb::Part* part : parts) part->clear_set_aside();
  for (pb::NamedFile* each : named) each->set_is_retired(true);
  return paths;
}

std::vector<std::string> AdmitFiles(pb::PassRecord& pass, std::string_view file) {
  const auto is_readable = [](const pb::NamedFile& each) {
    return each.kind() != pb::NamedFile::UNUSABLE;
  };
  const std::vector<pb::NamedFile*> named =
      NamedSo(pass, file, file.empty() ? AwaitsVerdict : +is_readable);
  std::vector<pb::Part*> parts = PartsSetAside(pass, file);
  std::erase_if(parts, [](const pb::Part* part) { return part->source().refusal().empty(); });
  std::vector<std::string> paths = DistinctPaths(pass, file, parts, named);
  if (paths.empty()) {
    throw InvalidArgument(fmt::format(
        "pass '{}' has no file{} to admit. It takes only files that were set aside or named as "
        "copies. One that is damaged or gone is trained once a good copy is there",
        pass.name(), file.empty() ? "" : fmt::format(" '{}'", file)));
  }
  for (pb::Part* part : parts) {
    part->mutable_source()->clear_refusal();
    Revive(pass, *part);
  }
  // A half-trained file that has moved is also named as its own copy.
  if (!named.empty() && (file.empty() || parts.empty())) TakeNamed(pass, named);
  return paths;
}

}  // namespace paceline
