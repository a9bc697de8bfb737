#include "core/protocol/ledger/pass_parts.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "core/base/hash.h"
#include "core/model/size_limits.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// Workers list a folder at different moments. An older listing only costs a round.
constexpr int kListingsKept = 16;

uint64_t EndOf(const pb::Part& part) { return part.first() + part.items(); }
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

}  // namespace

bool HasTakenIn(const pb::PassRecord& pass, uint64_t listing_hash) {
  return std::ranges::count(pass.listing_hashes(), listing_hash) > 0;
}

uint64_t TakeIn(pb::PassRecord& pass, uint64_t listing_hash, const pb::Listing& listing) {
  auto contents = ContentsByName(pass);
  const int parts_before = pass.parts_size();
  const uint64_t items_before = pass.items();
  for (const pb::Part& part : listing.parts()) {
    CheckPart(part);
    const auto [known, is_new] = contents.try_emplace(HashOf(part.name()), HashOfContents(part));
    if (known->second != HashOfContents(part)) {
      throw InvalidArgument(
          fmt::format("'{}' has changed since pass '{}' took it in. Give new data a new name",
                      part.name(), pass.name()));
    }
    if (!is_new) continue;
    pb::Part& added = *pass.add_parts() = part;
    added.set_first(pass.items());
    pass.set_items(EndOf(added));
  }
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
  if (pass.ByteSizeLong() > kMaxPassBytes) {
    throw InvalidArgument(fmt::format(
        "pass '{}' would have {} parts, whose list is over the limit of {} MB: give it fewer at a "
        "time, or begin another pass",
        pass.name(), contents.size(), kMaxPassBytes >> 20));
  }
  return pass.parts_size() - parts_before;
}

void ShrinkParts(pb::PassRecord& pass, uint64_t saved_below) {
  int trained = 0;
  for (; trained < pass.parts_size() && EndOf(pass.parts(trained)) <= saved_below; ++trained) {
    pass.add_earlier_parts(HashOf(pass.parts(trained).name()));
    pass.add_earlier_parts(HashOfContents(pass.parts(trained)));
  }
  pass.mutable_parts()->DeleteSubrange(0, trained);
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
