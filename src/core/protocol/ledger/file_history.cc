#include "core/protocol/ledger/file_history.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/rules.h"
#include "core/protocol/ledger/text_lengths.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr uint64_t kShortestProof = 64;  // Bytes, as the Python client has it.

bool IsText(const pb::Part& part) { return part.origin().mark() != 0; }

bool IsAllDamaged(const pb::Part& part) {
  return part.set_aside().damaged() != 0 && CountItems(part.set_aside().items()) == part.items();
}

// Nor is it a copy of something that was.
bool IsUntrained(const pb::Part& part) { return IsAllDamaged(part) && !part.origin().twin(); }

// Nothing may be wrong with it but that it repeats another file.
bool IsHeldAsCopy(const pb::Part& part) {
  return part.origin().twin() ||
         (!IsText(part) && part.origin().kin_size() > 0 && IsAllDamaged(part));
}

std::string BaseNameOf(const pb::Part& part) {
  const std::string name = FileNameOf(part.name());
  return name.substr(name.rfind('/') + 1);
}

// A table is compared only when its turn comes.
bool MayBeCopy(const pb::Part& part) {
  return IsHeldAsCopy(part) ||
         (!IsText(part) && part.origin().kin_size() > 0 && !part.has_set_aside());
}

// Nothing may be wrong with it but that the file whose place it took has yet to turn up.
bool IsHeldAsEdit(const pb::Part& part) {
  return part.origin().has_at_place() && IsAllDamaged(part);
}

// It may have them by the inode of a deleted file.
void DropEqualKin(pb::Origin& origin) {
  const auto is_equal = [&](const pb::Extent& each) { return each.mark() == origin.mark(); };
  auto& kin = *origin.mutable_kin();
  kin.erase(std::remove_if(kin.begin(), kin.end(), is_equal), kin.end());
  if (is_equal(origin.at_inode())) origin.clear_at_inode();
}

// It has no lines of its own, so no worker would hash it. And a worker takes equal compressed text
// for another file, unless it has that text's path or inode.
void TakeForSameFile(pb::Part& part) {
  pb::Origin& origin = *part.mutable_origin();
  origin.clear_sample();
  if (!origin.packed()) return;
  origin.mutable_at_inode()->set_items(part.items());
  origin.mutable_at_inode()->set_mark(origin.mark());
}

// A worker that starts when the trained files have been deleted may see only a README beside them.
void CheckKind(pb::PassRecord& pass, const pb::Listing& listing) {
  if (pass.table_files() == 0 && pass.text_files() == 0) {  // Release 0.3.0 did not count them.
    pass.set_text_files(pass.places_size() / kPlaceWords);
    pass.set_table_files(pass.places().empty() ? pass.contents_size() : 0);
  }
  if (listing.parts().empty() || listing.parts(0).origin().layout() == 0) return;
  const bool of_text = IsText(listing.parts(0));
  if (of_text ? pass.table_files() > 0 && pass.table_files() >= pass.text_files()
              : pass.text_files() > pass.table_files() + listing.parts_size()) {
    throw InvalidArgument(fmt::format("pass '{}' is over another kind of file: {}", pass.name(),
                                      of_text ? "Parquet" : "text"));
  }
}

class History final : public FileHistory {
 public:
  History(pb::PassRecord& pass, const pb::Listing& listing, uint32_t rules)
      : pass_(pass),
        listing_(listing),
        knows_twins_(rules >= kRulesWithTwins),
        knows_returns_(rules >= kRulesWithReturns),
        lengths_(pass, listing, rules) {
    for (int i = 0; i < pass.earlier_parts_size(); i += 2) names_.insert(pass.earlier_parts(i));
    for (pb::Part& part : *pass.mutable_parts()) {
      open_.insert({HashOf(part.name()), &part});
      if (part.has_origin()) open_.insert({part.origin().contents(), &part});
      if (part.has_set_aside()) aside_.push_back(&part);
      if (!part.has_set_aside()) in_training_.insert(part.origin().path());
      if (!part.origin().twin())
        (IsAllDamaged(part) ? untrained_ : owed_).insert(part.origin().mark());
    }
    all_aside_ = aside_;
  }

  bool MayRepeat(const pb::Origin& origin) const override {
    if (BringsRetiredText(origin)) return false;
    return knows_twins_ && origin.opening() != 0 && lengths_.Has(origin.mark()) &&
           !HasUntrained(origin.mark());
  }

  // The first lines of a copy look like those of a log. And whether the lines before were an edit,
  // which these would be too, shows only once a worker has tried them.
  bool MayContinue(const pb::Part& partial) const override {
    return partial.origin().opening() != 0 && !lengths_.MayBeginWith(partial) &&
           !lengths_.Displaces(partial.origin()) && !in_training_.contains(partial.origin().path());
  }

  void NoteKnown(const pb::Part& part, bool by_name) override {
    const pb::Origin& origin = part.origin();
    if (IsText(part)) lengths_.NoteKnown(part);
    for (const uint64_t key : KeysOf(part)) {
      const auto found = open_.find(key);
      if (found == open_.end()) continue;
      pb::Part& known = *found->second;
      // Its original is not the copy under a new name, even once the copy is moved over that.
      if (knows_returns_ && by_name && MayBeCopy(known) && known.name() != part.name()) continue;
      // Its new name has it trained, by whichever worker and from whichever inode.
      if (IsRenamedTable(part, known)) known.mutable_origin()->clear_kin();
      if (knows_twins_ && IsHeldAsCopy(known) && !Follows(part, known)) continue;
      listed_.insert(&known);
      if (part.has_origin()) Follow(origin, *known.mutable_origin());
      if (!known.has_set_aside()) return;
      if (known.set_aside().damaged() != 0 && HasTried(known, origin.copy())) return;
      if (knows_returns_ && known.origin().twin()) TakeOverIfUntrained(*known.mutable_origin());
      Revive(pass_, known);
      revived_.insert({origin.path(), origin.inode()});
      return;
    }
  }

  void NoteStranger(pb::Part& /*part*/) override {}

  std::vector<pb::Part> Admit(std::vector<pb::Part> strangers) override {
    std::erase_if(aside_, [&](const pb::Part* part) { return listed_.contains(part); });
    for (pb::Part* part : aside_) {
      for (const uint64_t key : {part->origin().path(), part->origin().inode()}) {
        if (key != 0) aside_at_[key].push_back(part);
      }
      // Release 0.3.0 kept neither path nor layout.
      if (part->origin().layout() == 0) aside_at_[HashOf(FileNameOf(part->name()))].push_back(part);
    }
    std::erase_if(strangers, [&](const pb::Part& part) { return Mends(part); });
    AddLengths(strangers);
    if (knows_returns_) {
      AcceptSuccessors(strangers);
      GiveWayToCopies(strangers);
    }
    ReviveShorterText();
    if (knows_twins_) ReviveSuccessors(strangers);
    lengths_.Save(pass_);
    auto& parts = *pass_.mutable_parts();
    parts.erase(std::remove_if(parts.begin(), parts.end(),
                               [&](const pb::Part& part) { return gone_.contains(part.name()); }),
                parts.end());
    for (pb::Part& part : strangers) {
      if (!part.has_origin()) continue;
      IsText(part) ? pass_.set_text_files(pass_.text_files() + 1)
                   : pass_.set_table_files(pass_.table_files() + 1);
      part.mutable_origin()->clear_copy();
      part.mutable_origin()->clear_changed();
    }
    return strangers;
  }

 private:
  // Some file systems give it another inode. That only matters if its original has its `contents`.
  bool IsRenamedTable(const pb::Part& listed, const pb::Part& known) const {
    if (!knows_returns_ || IsText(known) || !MayBeCopy(known)) return false;
    return BaseNameOf(listed) != BaseNameOf(known) &&
           (listed.origin().inode() == known.origin().inode() ||
            std::ranges::count(pass_.contents(), known.origin().contents()) == 1);
  }

  // Whether the listed file is the copy itself, whose `contents` the original may share. A new name
  // asks for it to be trained, unless a rotation gave it.
  static bool Follows(const pb::Part& listed, pb::Part& copy) {
    if (listed.name() == copy.name()) return true;
    if (listed.origin().inode() != copy.origin().inode()) return false;
    const bool is_renamed = FileNameOf(listed.name()) != FileNameOf(copy.name());
    if (copy.origin().twin() && is_renamed && listed.origin().family() != copy.origin().family()) {
      copy.mutable_origin()->clear_twin();
      copy.mutable_origin()->clear_kin();
    }
    return true;
  }

  static void Follow(const pb::Origin& listed, pb::Origin& known) {
    if (known.contents() == 0) known.set_contents(listed.contents());
    known.set_path(listed.path());
    known.set_inode(listed.inode());
    known.set_family(listed.family());
    known.set_layout(listed.layout());
  }

  std::vector<pb::Part*> AsideAt(uint64_t key) const {
    const auto found = aside_at_.find(key);
    return found == aside_at_.end() ? std::vector<pb::Part*>() : found->second;
  }

  // A good copy has another name if the damage was among the bytes that name a file.
  bool Mends(const pb::Part& copy) {
    const pb::Origin& origin = copy.origin();
    if (origin.layout() == 0) return false;
    std::vector<pb::Part*> candidates = AsideAt(origin.path());
    if (candidates.empty() && !IsText(copy)) candidates = AsideAt(origin.inode());
    if (candidates.empty() && !IsText(copy)) candidates = AsideAt(HashOf(FileNameOf(copy.name())));
    const auto found = std::ranges::find_if(candidates, [&](const pb::Part* part) {
      const bool is_damaged = part->set_aside().damaged() != 0 || part->was_damaged();
      const bool is_text_to_mend =
          is_damaged && CountItems(part->set_aside().items()) < part->items();
      const uint64_t layout = part->origin().layout();
      const bool is_old_table = layout == 0 && !IsText(copy) && part->set_aside().damaged() != 0;
      return part->has_set_aside() && (layout == origin.layout() || is_old_table) &&
             part->items() == copy.items() && (!IsText(copy) || is_text_to_mend);
    });
    if (found == candidates.end()) return false;
    pb::Origin& damaged = *(*found)->mutable_origin();
    if (IsText(copy) && knows_twins_) ForgetReplaced(origin);  // Such as a copy of another size.
    (*found)->clear_was_damaged();
    if (IsText(copy)) lengths_.Mend(damaged, origin.mark());
    damaged.set_contents(origin.contents());
    damaged.set_mark(origin.mark());
    Follow(origin, damaged);
    Revive(pass_, **found);
    pass_.add_contents(origin.contents());
    RememberName(pass_, copy);
    return true;
  }

  // A log comes before its copies, and those before their compressed ones.
  void AddLengths(std::vector<pb::Part>& strangers) {
    std::vector<pb::Part*> texts;
    for (pb::Part& part : strangers) {
      if (IsText(part)) texts.push_back(&part);
    }
    std::ranges::stable_sort(texts, {}, [](const pb::Part* part) {
      return std::pair(part->origin().packed(), part->origin().family() != part->origin().path());
    });
    for (pb::Part* part : texts) {
      pb::Origin& origin = *part->mutable_origin();
      ForgetReplaced(origin);
      const bool stands_in = StandsIn(origin);
      lengths_.Add(*part, texts.size(), MayBeEqual(*part));
      if (stands_in && RepeatsKin(*part)) TakeForSameFile(*part);
      if (BringsRetiredText(origin)) DropEqualKin(origin);
      // Release 0.2.0 had an empty part for each path.
      if (!origin.has_at_place() &&
          (names_.contains(origin.path()) || open_.contains(origin.path()))) {
        origin.mutable_at_place()->set_mark(kUnknownMark);
      }
    }
  }

  // A new log that comes with the archive of the old one is no edit. Were that left to the workers,
  // it would become one as soon as the archive is deleted.
  void AcceptSuccessors(std::vector<pb::Part>& strangers) const {
    absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> archives;  // Their items.
    for (const pb::Part& part : strangers) {
      const pb::Origin& origin = part.origin();
      if (origin.opening() == 0 || origin.family() == origin.path()) continue;
      archives[{origin.family(), origin.opening()}] = origin.packed() ? UINT64_MAX : part.items();
    }
    // A worker needs `at_place` to tell which of those count.
    const auto is_short = [](const pb::Extent& each) { return each.items() < kShortestProof; };
    for (pb::Part& part : strangers) {
      const pb::Origin& origin = part.origin();
      const uint64_t former = lengths_.OpeningOf(origin.at_place().mark());
      const auto archive = archives.find({origin.path(), former});
      if (archive == archives.end() || archive->second < origin.at_place().items()) continue;
      if (origin.packed() || origin.opening() == former) continue;
      if (std::ranges::none_of(origin.kin(), is_short)) part.mutable_origin()->clear_at_place();
    }
  }

  bool HasUntrained(uint64_t mark) const {
    return std::ranges::any_of(all_aside_, [&](const pb::Part* part) {
      return part->origin().mark() == mark && IsUntrained(*part);
    });
  }

  // Whether an unfinished part will be read from this new file, since its own has gone.
  bool StandsIn(const pb::Origin& origin) const {
    const uint64_t mark = origin.mark();
    // Plain text that was set aside whole gives way to it instead.
    const bool is_unfinished = untrained_.contains(mark) ? origin.packed() : owed_.contains(mark);
    return knows_returns_ && is_unfinished && origin.opening() != 0 && !origin.twin() &&
           !WasRetired(origin) && lengths_.HaveAllLeft(mark);
  }

  bool WasRetired(const pb::Origin& origin) const {
    return knows_returns_ && names_.contains(RetiredKeyOf(origin.mark()));
  }

  // Under a name that no rotation gives, so it is meant to be trained. One that begins as other
  // text did may be an edit of trained lines.
  bool BringsRetiredText(const pb::Origin& origin) const {
    return WasRetired(origin) && origin.family() == origin.path() &&
           !lengths_.BeginsAsAnother(origin);
  }

  // Whether it is what became of text with the same mark, if that has gone. Grown text has no hash
  // to tell by. An unfinished part is read from whichever file has its bytes.
  bool MayBeEqual(const pb::Part& part) const {
    const pb::Origin& origin = part.origin();
    if (!knows_twins_ || BringsRetiredText(origin)) return false;
    if (IsFirstArchive(part)) return true;
    if (WasRetired(origin)) return false;
    if (origin.twin()) return true;
    return knows_returns_ && !untrained_.contains(origin.mark()) &&
           (owed_.contains(origin.mark()) || lengths_.HasShorter(part));
  }

  // A new file may bring the lines of text that was set aside or retired whole. That is then a copy
  // of the new one, and must not be trained from it.
  void GiveWayToCopies(const std::vector<pb::Part>& strangers) {
    absl::flat_hash_set<uint64_t> marks;
    for (const pb::Part& part : strangers) {
      const pb::Origin& origin = part.origin();
      if (origin.opening() == 0 || origin.twin() || RepeatsKin(part)) continue;
      marks.insert(origin.mark());
      ForgetRetired(origin);
    }
    for (pb::Part* part : all_aside_) {
      if (IsUntrained(*part) && marks.contains(part->origin().mark()))
        part->mutable_origin()->set_twin(true);
    }
  }

  // A copy that has changed may be mended. If the other file could not be trained, they swap roles.
  void TakeOverIfUntrained(pb::Origin& copy) {
    if (untrained_.erase(copy.mark()) == 0 && !WasRetired(copy)) return;
    for (pb::Part* part : all_aside_) {
      if (part->origin().mark() == copy.mark()) part->mutable_origin()->set_twin(true);
    }
    copy.clear_twin();
    ForgetRetired(copy);
  }

  void ForgetRetired(const pb::Origin& origin) {
    const uint64_t key = RetiredKeyOf(origin.mark());
    if (names_.erase(key) == 0) return;
    auto& names = *pass_.mutable_earlier_parts();
    for (int i = names.size() - 2; i >= 0; i -= 2) {
      if (names[i] == key) names.erase(names.begin() + i, names.begin() + i + 2);
    }
  }

  // Text of which nothing could be trained gives way. If it comes back, it is a new file.
  void ForgetReplaced(const pb::Origin& origin) {
    const uint64_t mark = lengths_.Replaced(origin);
    std::vector<pb::Part*> candidates = AsideAt(origin.path());
    if (candidates.empty()) candidates = AsideAt(origin.inode());  // Release 0.3.0 kept no path.
    for (pb::Part* part : candidates) {
      if (mark == 0 || part->origin().mark() != mark || !IsAllDamaged(*part)) continue;
      lengths_.ForgetLatestAt(origin.path());
      auto& contents = *pass_.mutable_contents();
      const auto own = std::ranges::find(contents, part->origin().contents());
      if (own != contents.end()) contents.erase(own);
      part->clear_set_aside();
      gone_.insert(part->name());
      return;
    }
  }

  // No listing has text that has since grown, or been copied by a rotation. So it is tried once
  // for each state of the files that may hold it.
  void ReviveShorterText() {
    absl::flat_hash_map<uint64_t, uint64_t> holders, packed;
    for (const pb::Part& part : listing_.parts()) {
      const pb::Origin& origin = part.origin();
      if (!IsText(part)) continue;
      for (const uint64_t key :
           {origin.path(), origin.inode(), origin.family(), origin.opening()}) {
        if (key != 0) holders[key] += origin.copy();
      }
      if (origin.packed()) packed[origin.family()] += origin.copy();
    }
    for (pb::Part* part : aside_) {
      const pb::Origin& origin = part->origin();
      const uint64_t state = holders[origin.path()] + holders[origin.inode()] +
                             holders[origin.opening()] + packed[origin.family()];
      if (!IsText(*part) || !part->has_set_aside() || state == 0) continue;
      if (origin.twin() && !HasUntrained(origin.mark()) && !WasRetired(origin)) continue;
      const bool is_back = part->set_aside().damaged() == 0 &&
                           (revived_.contains(origin.path()) || revived_.contains(origin.inode()));
      if (!is_back && HasTried(*part, state)) continue;
      if (origin.twin()) TakeOverIfUntrained(*part->mutable_origin());
      NoteTried(*part, state);
      Revive(pass_, *part);
    }
  }

  // A mirror brings a new log before the rotated one. So text that took another's place is tried
  // once for each state of the files in which that may live on.
  void ReviveSuccessors(std::vector<pb::Part>& strangers) {
    absl::flat_hash_map<uint64_t, uint64_t> states;
    for (const pb::Part& part : listing_.parts()) {
      for (const uint64_t key : {part.origin().family(), part.origin().opening()}) {
        if (key != 0) states[key] += part.origin().copy();
      }
    }
    const auto state_of = [&](const pb::Origin& origin) {
      return Mix(states[origin.family()] + states[lengths_.OpeningOf(origin.at_place().mark())]);
    };
    for (pb::Part& part : strangers) {
      if (part.origin().has_at_place()) NoteTried(part, state_of(part.origin()));
    }
    for (pb::Part* part : all_aside_) {
      if (!listed_.contains(part) || !IsHeldAsEdit(*part)) continue;
      if (HasTried(*part, state_of(part->origin()))) continue;
      NoteTried(*part, state_of(part->origin()));
      Revive(pass_, *part);
    }
  }

  pb::PassRecord& pass_;
  const pb::Listing& listing_;
  const bool knows_twins_, knows_returns_;
  TextLengths lengths_;
  absl::flat_hash_set<uint64_t> names_;  // Of the earlier parts.
  // Marks of unfinished text: if all of it is set aside as damaged or edited, and if not.
  absl::flat_hash_set<uint64_t> untrained_, owed_;
  absl::flat_hash_map<uint64_t, pb::Part*> open_;  // Unfinished ones, by name and contents.
  absl::flat_hash_set<const pb::Part*> listed_;    // Those of them that the listing has.
  absl::flat_hash_set<uint64_t> in_training_;      // Paths.
  std::vector<pb::Part*> all_aside_;
  std::vector<pb::Part*> aside_;  // Admit keeps only those that the listing lacks.
  absl::flat_hash_map<uint64_t, std::vector<pb::Part*>> aside_at_;  // By path and inode.
  absl::flat_hash_set<uint64_t> revived_;                           // Paths and inodes.
  absl::flat_hash_set<std::string> gone_;                           // Names.
};

}  // namespace

std::unique_ptr<FileHistory> HistoryOf(pb::PassRecord& pass, const pb::Listing& listing,
                                       uint32_t rules) {
  CheckKind(pass, listing);
  return std::make_unique<History>(pass, listing, rules);
}

}  // namespace paceline
