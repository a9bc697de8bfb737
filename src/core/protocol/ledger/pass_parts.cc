#include "core/protocol/ledger/pass_parts.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "core/base/hash.h"
#include "core/model/size_limits.h"
#include "core/protocol/ledger/pass_files.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// Workers list a folder at different moments. An older listing only costs a round.
constexpr int kListingsKept = 16;

uint64_t HashOfContents(const pb::Part& part) { return HashOf(part.fingerprint(), part.items()); }

void CheckPart(const pb::Part& part) {
  if (part.name().empty() || part.name().size() > kMaxNameBytes ||
      part.fingerprint().size() > kMaxNameBytes) {
    throw InvalidArgument(fmt::format(
        "a part of a pass needs a name of 1 to {0} bytes, and a fingerprint of {0} at most",
        kMaxNameBytes));
  }
  if (part.items() > kMaxPartItems) {
    throw InvalidArgument(
        fmt::format("'{}' has {} items, over the limit of {} for a part of a pass", part.name(),
                    part.items(), kMaxPartItems));
  }
}

absl::flat_hash_map<uint64_t, uint64_t> ContentsByName(const pb::PassRecord& pass) {
  absl::flat_hash_map<uint64_t, uint64_t> contents;
  for (int i = 0; i + 1 < pass.earlier_parts_size(); i += 2) {
    contents[pass.earlier_parts(i)] = pass.earlier_parts(i + 1);
  }
  for (const pb::Part& part : pass.parts()) contents[HashOf(part.name())] = HashOfContents(part);
  return contents;
}

// Tells a listing's new parts from those that the pass has, and appends them.
class Intake {
 public:
  explicit Intake(pb::PassRecord& pass) : pass_(pass), known_(ContentsByName(pass)), places_(pass) {
    for (const uint64_t contents : pass.contents()) ++unmatched_[contents];
    for (pb::Part& part : *pass.mutable_parts()) {
      open_.insert({HashOf(part.name()), &part});
      for (const uint64_t key : {part.origin().contents(), part.origin().mark()}) {
        if (key != 0) open_.insert({key, &part});
      }
    }
  }

  // Names go first, so that of two files with equal contents it is the newcomer that is new.
  void Take(const pb::Listing& listing) {
    std::vector<const pb::Part*> strangers;
    std::vector<pb::Part> added;
    absl::flat_hash_map<std::string, const pb::Part*> listed;
    for (const pb::Part& part : listing.parts()) {
      CheckPart(part);
      const auto [first, is_first] = listed.try_emplace(part.name(), &part);
      if (HashOfContents(*first->second) != HashOfContents(part)) RefuseChanged(part);
      if (is_first && !MatchName(part)) strangers.push_back(&part);
    }
    for (const pb::Part* part : strangers) {
      if (!MatchContents(*part)) {
        added.push_back(WithHistory(*part));
        continue;
      }
      pass_.add_earlier_parts(HashOf(part->name()));
      pass_.add_earlier_parts(HashOfContents(*part));
      NoteSeen(*part);
    }
    for (pb::Part& part : added) Append(std::move(part));
  }

  size_t size() const { return known_.size(); }

 private:
  [[noreturn]] void RefuseChanged(const pb::Part& part) const {
    throw InvalidArgument(
        fmt::format("'{}' has changed since pass '{}' took it in. Give new data a new name",
                    part.name(), pass_.name()));
  }

  bool MatchName(const pb::Part& part) {
    if (const auto known = known_.find(HashOf(part.name())); known != known_.end()) {
      if (known->second != HashOfContents(part)) RefuseChanged(part);
    } else if (std::ranges::none_of(part.origin().aliases(), [&](const std::string& alias) {
                 return known_.contains(HashOf(alias));
               })) {
      return false;
    }
    if (!MatchContents(part) && part.has_origin()) pass_.add_contents(part.origin().contents());
    NoteSeen(part);
    return true;
  }

  bool MatchContents(const pb::Part& part) {
    const auto found = unmatched_.find(part.origin().contents());
    if (found == unmatched_.end() || found->second == 0) return false;
    --found->second;
    return true;
  }

  // The damaged copy is not tried again while it keeps its name.
  void NoteSeen(const pb::Part& part) {
    places_.Note(part);
    const uint64_t contents = part.origin().contents();
    std::vector<uint64_t> keys{HashOf(part.name()), contents};
    for (const std::string& alias : part.origin().aliases()) keys.push_back(HashOf(alias));
    for (const uint64_t key : keys) {
      const auto found = open_.find(key);
      if (found == open_.end()) continue;
      pb::Part& known = *found->second;
      if (!known.has_origin() && part.has_origin()) known.mutable_origin()->set_contents(contents);
      const uint64_t damaged = known.set_aside().damaged();
      if (damaged == 0 || damaged != contents || known.name() != part.name()) Revive(pass_, known);
      return;
    }
  }

  // A file that was cut short may be whole now. One of which nothing was trained gives way.
  pb::Part WithHistory(pb::Part part) {
    part.clear_set_aside();
    if (!part.has_origin()) return part;
    pb::Origin& origin = *part.mutable_origin();
    origin.clear_aliases();
    places_.Recall(origin, known_.contains(HashOf(origin.place())));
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
    return part;
  }

  void Append(pb::Part part) {
    known_[HashOf(part.name())] = HashOfContents(part);
    places_.Note(part);
    if (part.has_origin()) {
      pass_.add_contents(part.origin().contents());
      part.mutable_origin()->clear_place();
    }
    part.set_first(pass_.items());
    pass_.set_items(EndOf(part));
    *pass_.add_parts() = std::move(part);
  }

  pb::PassRecord& pass_;
  absl::flat_hash_map<uint64_t, uint64_t> known_;      // See ContentsByName.
  absl::flat_hash_map<uint64_t, uint64_t> unmatched_;  // How many files had these contents.
  absl::flat_hash_map<uint64_t, pb::Part*> open_;  // Unfinished ones, by name, contents and mark.
  Places places_;
};

}  // namespace

bool HasTakenIn(const pb::PassRecord& pass, uint64_t listing_hash) {
  return std::ranges::count(pass.listing_hashes(), listing_hash) > 0;
}

uint64_t TakeIn(pb::PassRecord& pass, uint64_t listing_hash, const pb::Listing& listing) {
  const int parts_before = pass.parts_size();
  const uint64_t items_before = pass.items();
  Intake intake(pass);
  intake.Take(listing);
  if (pass.items() > items_before) {
    pb::Range& range = *pass.add_unclaimed();
    range.set_begin(items_before);
    range.set_end(pass.items());
    MergeRanges(*pass.mutable_unclaimed());
    pass.clear_finished_unix_millis();
  }
  auto& hashes = *pass.mutable_listing_hashes();
  if (hashes.size() == kListingsKept) hashes.erase(hashes.begin());
  hashes.Add(listing_hash);
  const size_t limit = pass.contents().empty() ? kMaxPassBytes : kMaxFilePassBytes;
  if (pass.ByteSizeLong() > limit) {
    throw InvalidArgument(fmt::format(
        "pass '{}' would have {} parts, whose list is over the limit of {} MB: give it fewer at a "
        "time, or begin another pass",
        pass.name(), intake.size(), limit >> 20));
  }
  return pass.parts_size() - parts_before;
}

void ShrinkParts(pb::PassRecord& pass, uint64_t saved_below) {
  int kept = 0;
  int trained = 0;
  for (; trained < pass.parts_size() && EndOf(pass.parts(trained)) <= saved_below; ++trained) {
    if (pass.parts(trained).has_set_aside()) {
      pass.mutable_parts()->SwapElements(kept++, trained);
      continue;
    }
    pass.add_earlier_parts(HashOf(pass.parts(trained).name()));
    pass.add_earlier_parts(HashOfContents(pass.parts(trained)));
  }
  pass.mutable_parts()->DeleteSubrange(kept, trained - kept);
}

Parts PartsOf(const pb::PassRecord& pass, const Ranges& unsaved) {
  const Parts& all = pass.parts();
  std::set<int> places;
  for (const pb::Range& range : unsaved) {
    auto part = std::partition_point(
        all.begin(), all.end(), [&](const pb::Part& each) { return EndOf(each) <= range.begin(); });
    for (; part != all.end() && part->first() < range.end(); ++part) {
      places.insert(static_cast<int>(part - all.begin()));
    }
  }
  Parts parts;
  for (const int place : places) *parts.Add() = all[place];
  return parts;
}

}  // namespace paceline
