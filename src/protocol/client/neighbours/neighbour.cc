#include "protocol/client/neighbours/neighbour.h"

#include <algorithm>

#include "protocol/timing/staging.h"

namespace paceline {
namespace {

// A steward that is often late then costs its neighbours a tenth of their time at most.
constexpr int kShunnedWaits = 10;

}  // namespace

Neighbour::Neighbour(Host& host, const JobView& job, Stager& stager, std::function<void()> beat)
    : host_(host), job_(job), stager_(stager), beat_(std::move(beat)) {}

bool Neighbour::StewardIsWell() const {
  return steward_ != 0 && !steward_owes_ && host_.Now() >= shun_until_;
}

Neighbour::Wait Neighbour::WaitFor(size_t bytes) const {
  return {host_.Now(),
          timing::kStewardSilence + timing::kStewardTimePerByte * static_cast<int64_t>(bytes)};
}

void Neighbour::Add(Key key, std::vector<Payload> slices) {
  if (!StewardIsWell() || std::ranges::all_of(slices, &Payload::empty)) {
    return stager_.Add(key, std::move(slices));
  }
  Message message;
  pb::Offer& offer = *message.envelope.mutable_offer();
  offer.set_member(key.first);
  offer.set_clock(key.second);
  offer.set_seen_version(job_.ledger.version());
  for (const Payload& slice : slices) {
    offer.add_parts(slice.size());
    message.payload.insert(message.payload.end(), slice.begin(), slice.end());
  }
  offered_[key] = {std::move(slices), WaitFor(SizeOf(message.payload))};
  host_.Send(steward_, std::move(message));
}

void Neighbour::Remove(Key key) {
  offered_.erase(key);
  stager_.Remove(key);
}

bool Neighbour::Staged(Key key) const {
  return offered_.contains(key) ? GroupOf(key) != nullptr : stager_.Staged(key);
}

std::string Neighbour::Refusal(Key key) const {
  return offered_.contains(key) ? "" : stager_.Refusal(key);
}

const pb::Group* Neighbour::GroupOf(Key key) const {
  const auto found = offered_.find(key);
  return found != offered_.end() && found->second.summed ? &found->second.summed->group() : nullptr;
}

bool Neighbour::Transferring() const {
  return std::ranges::any_of(offered_, [](const auto& step) { return !step.second.summed; }) ||
         std::ranges::any_of(copies_, [](const auto& copy) { return !copy.second.answer; });
}

// The group may be sealed already. If so, the ledger settles the step, and takes no second copy.
void Neighbour::StageAlone(const std::function<bool(Key, const Offered&)>& which) {
  for (auto next = offered_.begin(); next != offered_.end();) {
    auto& [key, offered] = *next;
    const bool alone = which(key, offered);
    if (alone) stager_.Add(key, std::move(offered.slices));
    next = alone ? offered_.erase(next) : std::next(next);
  }
}

void Neighbour::OnSummed(const pb::Summed& summed) {
  steward_owes_ = false;
  const auto found = offered_.find({summed.member(), summed.clock()});
  if (found == offered_.end() || found->second.summed) return;
  found->second.wait.since = host_.Now();
  if (summed.pending()) return;
  found->second.summed = summed;
  OnPlacement();
  if (offered_.contains({summed.member(), summed.clock()})) beat_();
}

// A beat vouches for receipts under its placement, and nobody stages a sum a second time.
void Neighbour::OnPlacement() {
  StageAlone([&](Key, const Offered& offered) {
    return offered.summed && (!offered.summed->has_group() ||
                              offered.summed->placement_epoch() < job_.placement.epoch());
  });
}

void Neighbour::OnHold(const pb::View::Hold& hold) {
  const auto held = offered_.find({job_.ledger.worker().member(), hold.clock()});
  if (held == offered_.end() || FromSeconds(hold.seconds()) < held->second.wait.patience / 2)
    return;
  // The later groups are likely to lack the same neighbour.
  StageAlone([&](Key key, const Offered&) { return key.second >= hold.clock(); });
}

std::optional<uint64_t> Neighbour::StartCopy(std::span<const TableKeys> tables) {
  if (tables.empty() || !StewardIsWell()) return std::nullopt;
  Message message;
  pb::CopyRequest& request = *message.envelope.mutable_copy_request();
  request.set_id(++last_copy_);
  request.set_seen_version(job_.ledger.version());
  size_t floats = 0;
  for (const TableKeys& table : tables) {
    *request.add_tables() = *table.spec;
    floats += table.spec->size();
  }
  copies_[last_copy_] = {WaitFor(floats * sizeof(float))};
  host_.Send(steward_, std::move(message));
  return last_copy_;
}

void Neighbour::OnCopy(Message message) {
  steward_owes_ = false;
  const pb::CopyReply& reply = message.envelope.copy_reply();
  const auto found = copies_.find(reply.id());
  if (found == copies_.end()) return;
  found->second.wait.since = host_.Now();
  if (reply.pending()) return;
  found->second.answer = {std::move(message.payload),
                          {reply.version(), reply.minimum(), reply.progress()}};
}

std::optional<SharedCopy> Neighbour::TakeCopy(uint64_t id) {
  if (!copies_.at(id).answer) return std::nullopt;
  return std::move(copies_.extract(id).mapped().answer);
}

void Neighbour::OnSteward(Peer steward) {
  steward_ = steward;
  steward_owes_ = false;
  shun_until_ = {};
}

void Neighbour::OnDisconnect(Peer peer) {
  if (peer != steward_) return;
  steward_ = 0;
  StopWaiting();
}

void Neighbour::StopWaiting() {
  StageAlone([](Key, const Offered& offered) { return !offered.summed; });
  for (auto& [id, copy] : copies_) {
    if (!copy.answer) copy.answer = SharedCopy{};
  }
}

void Neighbour::Tick() {
  const Time now = host_.Now();
  Duration wasted{};
  const auto judge = [&](const Wait& wait) {
    if (now - wait.since > wait.patience) wasted = std::max(wasted, wait.patience);
  };
  for (const auto& [key, offered] : offered_) {
    if (!offered.summed) judge(offered.wait);
  }
  for (const auto& [id, copy] : copies_) {
    if (!copy.answer) judge(copy.wait);
  }
  if (wasted == 0s) return;
  host_.Log("the host group's steward is late, so this worker goes alone for a while");
  steward_owes_ = true;
  shun_until_ = now + kShunnedWaits * wasted;
  StopWaiting();
}

}  // namespace paceline
