// Logs of release 0.3.0 replay by this, so it must not change. It keeps one length for each path.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "core/base/hash.h"
#include "core/protocol/ledger/file_history.h"
#include "core/protocol/ledger/pass_files.h"

namespace paceline {
namespace {

class FormerHistory final : public FileHistory {
 public:
  explicit FormerHistory(pb::PassRecord& pass) : pass_(pass), words_(*pass.mutable_places()) {
    for (int at = 0; at + kPlaceWords <= words_.size(); at += kPlaceWords) {
      by_path_[words_[at + kPath]] = by_inode_[words_[at + kInode]] = at;
    }
    for (int i = 0; i + 1 < pass.earlier_parts_size(); i += 2) names_.insert(pass.earlier_parts(i));
    for (pb::Part& part : *pass.mutable_parts()) {
      names_.insert(HashOf(part.name()));
      open_.insert({HashOf(part.name()), &part});
      for (const uint64_t key : {part.origin().contents(), part.origin().mark()}) {
        if (key != 0) open_.insert({key, &part});
      }
    }
  }

  void NoteKnown(const pb::Part& part, bool /*by_name*/) override {
    NotePlace(part);
    const uint64_t contents = part.origin().contents();
    for (const uint64_t key : KeysOf(part)) {
      const auto found = open_.find(key);
      if (found == open_.end()) continue;
      pb::Part& known = *found->second;
      if (!known.has_origin() && part.has_origin()) known.mutable_origin()->set_contents(contents);
      const uint64_t damaged = known.set_aside().damaged();
      if (damaged == 0 || damaged != contents || known.name() != part.name()) Revive(pass_, known);
      return;
    }
  }

  void NoteStranger(pb::Part& part) override {
    if (!part.has_origin()) return;
    pb::Origin& origin = *part.mutable_origin();
    Recall(origin);
    const auto former = open_.find(origin.at_place().mark());
    if (former != open_.end() && former->second->set_aside().damaged() != 0 &&
        CountItems(former->second->set_aside().items()) == former->second->items()) {
      *origin.mutable_at_place() = former->second->origin().at_place();
      *origin.mutable_at_inode() = former->second->origin().at_inode();
      former->second->clear_set_aside();
    }
    for (const uint64_t mark : {origin.at_place().mark(), origin.at_inode().mark()}) {
      const auto shorter = open_.find(mark);
      if (shorter != open_.end()) Revive(pass_, *shorter->second);
    }
  }

  std::vector<pb::Part> Admit(std::vector<pb::Part> strangers) override {
    for (const pb::Part& part : strangers) NotePlace(part);
    return strangers;
  }

 private:
  void Recall(pb::Origin& origin) const {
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
    } else if (names_.contains(HashOf(origin.place()))) {
      origin.mutable_at_place()->set_mark(kUnknownMark);
    }
  }

  void NotePlace(const pb::Part& part) {
    const pb::Origin& origin = part.origin();
    if (origin.place().empty()) return;
    const uint64_t path = HashOf(origin.place());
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

  pb::PassRecord& pass_;
  google::protobuf::RepeatedField<uint64_t>& words_;
  absl::flat_hash_map<uint64_t, int> by_path_, by_inode_;
  absl::flat_hash_set<uint64_t> names_;
  absl::flat_hash_map<uint64_t, pb::Part*> open_;  // Unfinished ones, by name, contents and mark.
};

}  // namespace

std::unique_ptr<FileHistory> FormerHistoryOf(pb::PassRecord& pass) {
  return std::make_unique<FormerHistory>(pass);
}

}  // namespace paceline
