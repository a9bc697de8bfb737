// The part of a step that hands out the items of a pass.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/worker_state.h"

namespace paceline {
namespace {

std::vector<Range> ItemsOf(const Step::State& step, const Ranges& positions, uint64_t skip,
                           uint64_t count) {
  std::vector<Range> items;
  for (const pb::Range& range : PeekItems(positions, skip, count)) {
    if (!step.shuffle) items.push_back({range.begin(), range.end()});
    for (uint64_t position = range.begin(); step.shuffle && position < range.end(); ++position) {
      const uint64_t item = step.shuffle->ItemAt(position);
      items.push_back({item, item + 1});
    }
  }
  return items;
}

Extent Convert(const pb::Extent& extent) { return {extent.items(), extent.mark()}; }

}  // namespace

Listing::Listing(const std::vector<Part>& parts) {
  const auto listing = std::make_shared<pb::Listing>();
  for (const Part& part : parts) {
    CheckName("a part of a pass", part.name);
    pb::Part& added = *listing->add_parts();
    added.set_name(part.name);
    added.set_items(part.items);
    added.set_fingerprint(part.fingerprint);
    if (part.origin.contents == 0) continue;
    for (const std::string& alias : part.origin.aliases) CheckName("a part of a pass", alias);
    pb::Origin& origin = *added.mutable_origin();
    origin.set_contents(part.origin.contents);
    origin.mutable_aliases()->Assign(part.origin.aliases.begin(), part.origin.aliases.end());
    origin.set_inode(part.origin.inode);
    origin.set_layout(part.origin.layout);
    origin.set_sample(part.origin.sample);
    origin.set_whole(part.origin.whole);
    origin.set_head(part.origin.head);
    origin.set_changed(part.origin.changed);
    origin.set_copy(part.origin.copy != 0 ? part.origin.copy : part.origin.contents);
    if (part.origin.place.empty()) continue;
    origin.set_path(HashOf(part.origin.place));
    if (part.origin.mark == 0) continue;
    origin.set_mark(part.origin.mark);
    origin.set_family(part.origin.family.empty() ? origin.path() : HashOf(part.origin.family));
    origin.set_packed(part.origin.packed);
    origin.set_opening(part.origin.opening);
    origin.set_partial(part.origin.partial);
  }
  state_ = std::make_shared<const State>(State{listing, HashOf(listing->SerializeAsString()) | 1});
}

std::vector<Range> Step::items() const {
  return ItemsOf(*state_, state_->offer, 0, CountItems(state_->offer));
}

std::vector<Range> Step::take(uint64_t count) {
  state_->With([](Membership&) {});
  const uint64_t skip = state_->taken.value_or(0);
  count = std::min(count, CountItems(state_->offer) - skip);
  state_->taken = skip + count;
  return ItemsOf(*state_, state_->offer, skip, count);
}

void Step::put_back(uint64_t count) {
  state_->With([](Membership&) {});
  const uint64_t taken = state_->taken.value_or(0);
  if (count > taken) {
    throw InvalidArgument(fmt::format("cannot put back {} items of {} taken", count, taken));
  }
  state_->taken = taken - count;
  state_->has_put_back |= count > 0;
}

void Step::count_examples(uint64_t taken, uint64_t of_batch) {
  state_->examples = {.taken = taken, .of_batch = of_batch};
}

void Step::extend(uint64_t count, Timeout timeout) {
  State& step = *state_;
  Worker::State& worker = *step.worker;
  if (!step.in_pass) throw InvalidArgument("only a step of a pass has items to extend");
  step.With([](Membership&) {});
  const absl::Cleanup stop_waiting = [&] { worker.StopWaiting(); };
  worker.driver.Await("for more items of the pass", DeadlineAfter(timeout), [&](Session& session) {
    Membership& membership = worker.Usable(session);
    if (!membership.TryExtendOffer(count)) return false;
    step.CopyOffer(membership);
    return true;
  });
}

std::vector<Range> Step::upcoming(uint64_t count) const {
  const Ranges held = state_->With([](Membership& membership) {
    return Ranges(membership.pass().held().begin(), membership.pass().held().end());
  });
  return ItemsOf(*state_, held, state_->taken.value_or(0), count);
}

Part Step::part_at(uint64_t item) const {
  return state_->With([&](Membership& membership) {
    const auto& parts = membership.pass().parts();
    const auto part = std::partition_point(parts.begin(), parts.end(), [&](const pb::Part& each) {
      return each.first() + each.items() <= item;
    });
    if (part == parts.end() || part->first() > item) {
      throw InvalidArgument(fmt::format("item {} is in no part that this worker draws on", item));
    }
    const pb::Origin& origin = part->origin();
    std::vector<Extent> kin;
    for (const pb::Extent& extent : origin.kin()) kin.push_back(Convert(extent));
    return Part{.name = part->name(),
                .items = part->items(),
                .fingerprint = part->fingerprint(),
                .first = part->first(),
                .origin = {.contents = origin.contents(),
                           .inode = origin.inode(),
                           .mark = origin.mark(),
                           .at_place = Convert(origin.at_place()),
                           .at_inode = Convert(origin.at_inode()),
                           .kin = std::move(kin),
                           .packed = origin.packed(),
                           .whole = origin.whole(),
                           .opening = origin.opening(),
                           .twin = origin.twin()}};
  });
}

void Step::report_hashes(const Part& part) {
  pb::Part hashed;
  hashed.set_items(part.items);
  pb::Origin& origin = *hashed.mutable_origin();
  origin.set_path(HashOf(part.origin.place));
  origin.set_layout(part.origin.layout);
  origin.set_sample(part.origin.sample);
  origin.set_whole(part.origin.whole);
  origin.set_head(part.origin.head);
  state_->With([&](Membership& membership) { membership.pass().ReportHashes(std::move(hashed)); });
}

void Step::set_aside(Range items, const std::string& cause, uint64_t damaged) {
  CheckName("a cause", cause);
  const Part part = part_at(items.begin);
  if (items.end <= items.begin || items.end > part.first + part.items) {
    throw InvalidArgument("items that are set aside together must lie in one part");
  }
  pb::SetAside aside;
  aside.add_items()->set_begin(items.begin);
  aside.mutable_items(0)->set_end(items.end);
  aside.set_cause(cause);
  aside.set_damaged(damaged);
  state_->With([&](Membership& membership) { membership.pass().SetAside(std::move(aside)); });
}

}  // namespace paceline
