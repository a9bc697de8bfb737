#include "core/protocol/ledger/pass_files.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/ledger/pass_parts.h"

namespace paceline {
namespace {

enum PlaceWord : uint8_t { kPath, kInode, kItems, kMark, kPlaceWords };

constexpr int kTakenFilesKept = 4096;
constexpr size_t kFilesListed = 10;

// So that the next worker to ask must say which parts it sees. No listing has the hash 0.
void AskForListing(pb::PassRecord& pass) {
  if (!Grows(pass)) return;
  pass.clear_listing_hashes();
  pass.add_listing_hashes(0);
}

}  // namespace

Places::Places(pb::PassRecord& pass) : words_(*pass.mutable_places()) {
  for (int at = 0; at + kPlaceWords <= words_.size(); at += kPlaceWords) {
    by_path_[words_[at + kPath]] = by_inode_[words_[at + kInode]] = at;
  }
}

void Places::Recall(pb::Origin& origin, bool seen_by_0_2_0) const {
  if (origin.place().empty()) return;
  const auto fill = [&](int at, pb::Extent& extent) {
    extent.set_items(words_[at + kItems]);
    extent.set_mark(words_[at + kMark]);
  };
  if (const auto found = by_inode_.find(origin.inode()); found != by_inode_.end()) {
    fill(found->second, *origin.mutable_at_inode());
  }
  if (const auto found = by_path_.find(HashOf(origin.place())); found != by_path_.end()) {
    fill(found->second, *origin.mutable_at_place());
  } else if (seen_by_0_2_0) {
    origin.mutable_at_place()->set_mark(1);
  }
}

void Places::Note(const pb::Part& part) {
  const pb::Origin& origin = part.origin();
  if (origin.place().empty()) return;
  const uint64_t path = HashOf(origin.place());
  // A file that has moved leaves its path free for another.
  const auto same_inode = by_inode_.find(origin.inode());
  if (same_inode != by_inode_.end()) {
    uint64_t& left = words_[same_inode->second + kPath];
    if (left != path && words_[same_inode->second + kMark] == origin.mark()) {
      by_path_.erase(std::exchange(left, 0));
    }
    words_[same_inode->second + kInode] = 0;
  }
  const auto [found, is_new] = by_path_.try_emplace(path, words_.size());
  const int at = found->second;
  if (is_new) words_.Resize(at + kPlaceWords, 0);
  by_inode_.erase(words_[at + kInode]);
  by_inode_[origin.inode()] = at;
  words_[at + kPath] = path;
  words_[at + kInode] = origin.inode();
  words_[at + kItems] = part.items();
  words_[at + kMark] = origin.mark();
}

const pb::Part* SetItemsAside(pb::PassRecord& pass, const pb::SetAside& aside,
                              std::span<const pb::Range> used) {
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
    if (aside.damaged() == 0) AskForListing(pass);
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

std::vector<std::string> RetireFiles(pb::PassRecord& pass, std::string_view file) {
  std::vector<std::string> names;
  for (pb::Part& part : *pass.mutable_parts()) {
    if (!part.has_set_aside()) continue;
    std::string name = FileNameOf(part.name());
    // The operator may give a whole path, or leave out the partition.
    const std::string given = fmt::format("/{}", file);
    if (!file.empty() && !given.ends_with("/" + name) && !name.ends_with(given)) continue;
    part.clear_set_aside();
    names.push_back(std::move(name));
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

void NoteTakenFiles(pb::LedgerState& state, const pb::PassRecord& pass, uint64_t new_parts) {
  auto& taken = *state.mutable_taken_files();
  for (int i = pass.parts_size() - static_cast<int>(new_parts); i < pass.parts_size(); ++i) {
    const pb::Part& part = pass.parts(i);
    if (!part.has_origin()) continue;
    pb::TakenFile& file = *taken.Add();
    file.set_pass(pass.name());
    file.set_name(part.name());
    file.set_contents(part.origin().contents());
  }
  taken.DeleteSubrange(0, std::max(taken.size() - kTakenFilesKept, 0));
}

void UndoFilesSince(const pb::LedgerState& saved, pb::LedgerState& state) {
  absl::flat_hash_set<std::pair<std::string, std::string>> known;
  for (const pb::TakenFile& file : saved.taken_files()) known.emplace(file.pass(), file.name());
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
  undone.DeleteSubrange(0, std::max(kept - kTakenFilesKept, 0));
  *state.mutable_taken_files() = saved.taken_files();
  for (pb::PassRecord& pass : *state.mutable_passes()) {
    if (passes.contains(pass.name())) AskForListing(pass);
  }
}

std::vector<std::string> SettleUndoneFiles(pb::LedgerState& state, const std::string& pass,
                                           const pb::Listing& listing) {
  auto& undone = *state.mutable_undone_files();
  if (undone.empty()) return {};
  absl::flat_hash_set<uint64_t> listed;
  for (const pb::Part& part : listing.parts()) {
    listed.insert({HashOf(part.name()), part.origin().contents()});
  }
  std::vector<std::string> gone;
  int kept = 0;
  for (int i = 0; i < undone.size(); ++i) {
    const pb::TakenFile& file = undone[i];
    if (file.pass() != pass) {
      undone.SwapElements(kept++, i);
    } else if (!listed.contains(HashOf(file.name())) && !listed.contains(file.contents())) {
      gone.push_back(FileNameOf(file.name()));
    }
  }
  undone.DeleteSubrange(kept, undone.size() - kept);
  return gone;
}

}  // namespace paceline
