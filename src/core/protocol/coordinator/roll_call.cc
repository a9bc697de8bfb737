#include "core/protocol/coordinator/roll_call.h"
#include "core/protocol/coordinator/founding_notice.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace paceline {
namespace {

// A recovery asks only the servers of its own layout.
constexpr const char* kOldServers =
    "If the servers from before the reshard have run since, they hold it: to keep it, stop the new "
    "servers and restart the coordinators with the old job file. ";

bool IsEmpty(const pb::PromiseReply& reply) {
  return reply.applied().round() == 0 && reply.logged().empty();
}

std::string MachineOf(const pb::Node& node) {
  return node.address().substr(0, node.address().rfind(':'));
}

Copy CopyOf(const std::string& name, const pb::PromiseReply& reply) {
  const Version version = reply.applied().version();
  return {{version, reply.applied().round(), &reply.terms(), version - reply.quiet_rounds()},
          &reply.slot_map(),
          name};
}

// The record lists only its last terms. A replica that has reached one of them knows the rest.
Terms TermsOf(const pb::CommitRecord& record, const Testimony::Replies& replies) {
  const Terms& recorded = record.provenance().terms();
  if (recorded.empty()) return {};
  for (const auto& [name, reply] : replies) {
    const auto first = std::ranges::find(reply.terms(), recorded[0].id(), &pb::Term::id);
    if (first == reply.terms().end()) continue;
    Terms terms(reply.terms().begin(), first);
    ExtendTerms(recorded, terms);
    return terms;
  }
  return recorded;
}

}  // namespace

bool Holds(const pb::PromiseReply& reply, RoundId round) {
  return reply.applied().round() == round ||
         std::ranges::count(reply.logged(), round, &pb::PromiseReply::Held::round) > 0;
}

RollCall::RollCall(const CoordinatorConfig& config, const ReplicaRoster& roster,
                   const Testimony& testimony, const pb::GoOn& consent)
    : config_(config),
      record_(testimony.record),
      roster_(roster),
      testimony_(testimony),
      consent_(consent),
      recorded_terms_(TermsOf(record_, testimony.replies)) {
  Judge(/*with_floor=*/true);
  if (objection_.empty() || !MayGiveUpFloor()) return;
  given_up_floor_ = committed().version;
  Judge(/*with_floor=*/false);
  if (objection_.empty() && committed().version > 0) return;
  given_up_floor_ = 0;
  Judge(/*with_floor=*/true);
}

void RollCall::Judge(bool with_floor) {
  chosen_ = nullptr;
  GatherCopies(with_floor);
  histories_ = SortIntoHistories(copies_);
  for (const History& history : histories_) {
    objection_ = Misfit(config_, history.LatestSlotMap());
    if (!objection_.empty()) return;
  }
  if (histories_.size() > 1) {
    // The servers of an earlier layout are not asked. If its record has left a history, the job has
    // last run on those, however long this one's witnesses have been up.
    const bool ran_elsewhere =
        RecordCopy() != nullptr && record_.slot_map().layout().number() < config_.layout;
    for (History& history : histories_) {
      history.runs =
          UnprovedShards(history).empty() && (!ran_elsewhere || history.Has(*RecordCopy()));
    }
  }
  chosen_ = ChooseHistory(histories_, consent_.history());
  if (chosen_ != nullptr) unproved_shards_ = UnprovedShards(*chosen_);
  silent_ = Silent(Awaited());
  objection_ = Object();
}

void RollCall::GatherCopies(bool with_floor) {
  copies_.clear();
  if (with_floor) {
    const Tip tip{record_.version(), record_.round(),
                  recorded_terms_.empty() ? nullptr : &recorded_terms_,
                  record_.version() - record_.provenance().quiet_rounds()};
    copies_.push_back({tip, &record_.slot_map()});
    for (const auto& [name, reply] : testimony_.withdrawn) {
      if (!IsExcused(name)) copies_.push_back(ClaimOf(name, reply));
    }
  }
  for (const auto& [name, reply] : testimony_.replies) copies_.push_back(ClaimOf(name, reply));
}

// A claimed round counts as committed. Of several it is the latest that every shard holds, or else
// the earliest, which the job then waits for.
Copy RollCall::ClaimOf(const std::string& name, const pb::PromiseReply& reply) const {
  Copy copy = CopyOf(name, reply);
  for (const pb::PromiseReply::Held& held : reply.logged()) {
    if (held.claim().empty()) continue;
    std::set<uint32_t> shards;
    for (const pb::PromiseReply& other : std::views::values(testimony_.replies)) {
      if (Holds(other, held.round())) shards.insert(other.shard());
    }
    if (shards.size() == roster_.shards() || copy.tip.round == reply.applied().round())
      copy.tip = {held.version(), held.round(), &held.claim(), held.version()};
  }
  return copy;
}

// ---- Proof

const Copy* RollCall::RecordCopy() const {
  return !copies_.empty() && copies_.front().holder.empty() ? &copies_.front() : nullptr;
}

bool RollCall::RecordProves(const History& history) const {
  return testimony_.record_is_proved && record_.round() == history.tip().round &&
         RecordCopy() != nullptr && history.Has(*RecordCopy());
}

// Every committed round had the vote of one of them, and none has forgotten a vote.
bool RollCall::IsWitnessed(const History& history, const Seating& seating, uint32_t shard) const {
  const auto is_witness = [&](const pb::Node& node) {
    const auto reply = testimony_.replies.find(node.name());
    return reply != testimony_.replies.end() && reply->second.witness() &&
           reply->second.shard() == shard &&
           !PartingOf(CopyOf({}, reply->second).tip, history.tip());
  };
  const auto voters = std::span(seating[shard]).first(roster_.voters());
  const size_t witnesses = std::ranges::count_if(voters, is_witness);
  const auto is_majority = [&](size_t count) { return count > voters.size() / 2; };
  // A move that was closing may have been made and forgotten, with later rounds on its new holders.
  const auto holds_once_moved = [&](const pb::Assignment& entry) {
    if (entry.shard() != shard || !IsClosing(entry)) return true;
    return is_majority(witnesses + (is_witness(entry.node()) ? 1 : 0) -
                       (is_witness(voters[entry.index()]) ? 1 : 0));
  };
  return is_majority(witnesses) &&
         std::ranges::all_of(history.LatestSlotMap().assignments(), holds_once_moved);
}

std::vector<uint32_t> RollCall::UnprovedShards(const History& history) const {
  if (RecordProves(history)) return {};
  const Seating seating = SeatingOf(config_, history.LatestSlotMap());
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    if (!IsWitnessed(history, seating, shard)) shards.push_back(shard);
  }
  return shards;
}

// ---- Who must answer

RollCall::Names RollCall::Everybody() const {
  const auto names = std::views::keys(testimony_.servers);
  return {names.begin(), names.end()};
}

RollCall::Names RollCall::Awaited() const {
  if (chosen_ == nullptr || unproved_shards_.size() == roster_.shards()) return Everybody();
  // One shard's proof covers the slot map, so no other server can hold a round that these lack.
  Names names;
  const pb::SlotMap& slot_map = chosen_->LatestSlotMap();
  const Seating seating = unproved_shards_.empty() ? Seating() : SeatingOf(config_, slot_map);
  for (const uint32_t shard : unproved_shards_) {
    const size_t count = roster_.voters() + (IsClosing(slot_map, shard) ? 1 : 0);
    for (const pb::Node& node : std::span(seating[shard]).first(count)) names.insert(node.name());
  }
  for (const auto& [name, node] : testimony_.servers) {
    if (roster_.Reaches(name) && roster_.FindServer(name)->beat.objects_to() != 0)
      names.insert(name);
  }
  return names;
}

// Those that the operator has released, and that have not come back.
RollCall::Names RollCall::Away() const {
  Names away;
  if (chosen_ == nullptr) return away;
  const pb::SlotMap& slot_map = chosen_->LatestSlotMap();
  const auto furthest = std::ranges::find_if(
      chosen_->copies, [&](const Copy* copy) { return testimony_.replies.contains(copy->holder); });
  if (furthest != chosen_->copies.end()) {
    const pb::PromiseReply& reply = testimony_.replies.at((*furthest)->holder);
    // Under a later slot map they may have been given a slot again.
    if (reply.slot_map().stamp() == slot_map.stamp())
      away.insert(reply.early_releases().begin(), reply.early_releases().end());
  }
  for (const pb::Release& release : slot_map.releases()) {
    if (release.away()) away.insert(release.name());
  }
  return away;
}

RollCall::Names RollCall::Silent(Names names) const {
  for (const std::string& name : Away()) {
    if (!roster_.CanAnswer(name)) names.erase(name);
  }
  // A spare that offers itself holds nothing.
  for (const auto& [name, spare] : roster_.spares()) {
    if (!spare.shard && roster_.Reachable(spare)) names.erase(name);
  }
  std::erase_if(names, [this](const std::string& name) {
    // The operator names whole machines, of which some servers may be about to answer.
    return testimony_.replies.contains(name) || (IsExcused(name) && !roster_.CanAnswer(name));
  });
  return names;
}

bool RollCall::IsExcused(const std::string& name) const {
  return std::ranges::count(consent_.without(), name) > 0;
}

// ---- What is left of the job

std::optional<uint32_t> RollCall::ShardWithoutCommit() const {
  const Seating seating = SeatingOf(config_, chosen_->LatestSlotMap());
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto holds = [&](const pb::Node& node) {
      const auto reply = testimony_.replies.find(node.name());
      return reply != testimony_.replies.end() && Holds(reply->second, committed().round);
    };
    if (std::ranges::none_of(seating[shard], holds)) return shard;
  }
  return std::nullopt;
}

std::optional<std::string> RollCall::Lack() const {
  const std::optional<uint32_t> shard = ShardWithoutCommit();
  if (!shard) return std::nullopt;
  std::string lack = fmt::format(
      "a replica of shard {} that holds version {}, which was committed. {}If none is left, "
      "restore a checkpoint into a new job",
      *shard, committed().version, config_.layout != 0 && histories_.size() > 1 ? kOldServers : "");
  // Several shards would have to go back to one version, which the others no longer hold.
  if (histories_.size() == 1 && roster_.shards() == 1 && !config_.in_memory)
    lack += ", or see `paceline go-on --help`";
  if (histories_.size() > 1) lack += ", or choose another history: " + DescribeHistories();
  return lack;
}

// What a job in memory has on its disks is from its last stop, and may be older than a checkpoint.
bool RollCall::MayGiveUpFloor() const {
  return consent_.from_less() && !config_.in_memory && chosen_ != nullptr && HasHeardAll() &&
         ShardWithoutCommit();
}

bool RollCall::AllAreEmpty() const {
  return std::ranges::all_of(copies_, [](const Copy& copy) { return copy.tip.version == 0; }) &&
         std::ranges::all_of(std::views::values(testimony_.replies), IsEmpty);
}

bool RollCall::WasFounded() const {
  return std::ranges::any_of(std::views::values(testimony_.replies), [](const auto& reply) {
    return reply.founding() == pb::PromiseReply::FOUNDED;
  });
}

bool RollCall::JobIsLost() const { return AllAreEmpty() && WasFounded() && HasHeardAll(); }

// ---- Objections

std::string RollCall::Object() const {
  if (!silent_.empty()) return ObjectToSilence();
  if (chosen_ == nullptr) return "the operator to choose a history: " + DescribeHistories();
  if (AllAreEmpty()) return ObjectToEmptiness();
  if (unproved_shards_.size() == roster_.shards() && !roster_.HasMetAll())
    return "any spare that the job file lacks to report";
  if (const auto name = SeatedTwice(SeatingOf(config_, chosen_->LatestSlotMap()))) {
    return fmt::format(
        "a job file that fits the data: {} has one slot in it, and another in the job's own list. "
        "Put back the job file from before it was given a `shard`, and restart the coordinators",
        *name);
  }
  // Otherwise the holder may join in later, even by way of a peer: it can hold nothing newer.
  const bool is_certain = unproved_shards_.empty() && histories_.size() == 1;
  const auto is_out_of_reach = [this](const std::string& name) {
    return !roster_.CanAnswer(name) || !roster_.HearsDirectly(*roster_.FindServer(name));
  };
  if (is_certain && !ShardWithoutCommit()) return "";
  const bool may_join = is_certain && std::ranges::any_of(Silent(Everybody()), is_out_of_reach);
  return may_join ? "" : Lack().value_or("");
}

std::string RollCall::ObjectToSilence() const {
  Names machines;
  for (const std::string& name : silent_) machines.insert(MachineOf(testimony_.servers.at(name)));
  const bool may_be_new = AllAreEmpty() && !WasFounded();
  return fmt::format(
      "every replica to answer, since {}. Start {}{} on {:.200}, or see `paceline {} --help`",
      may_be_new ? "none that has answered holds the job" : "etcd's commit record may be behind",
      *silent_.begin(), silent_.size() > 1 ? " and the others" : "",
      fmt::to_string(fmt::join(machines, ", ")), may_be_new ? "found" : "go-on");
}

std::string RollCall::ObjectToEmptiness() const {
  if (WasFounded()) {
    return "a disk that holds the job: it has run before, and every replica is empty. If none is "
           "left, restore a checkpoint into a new job";
  }
  // A job's first day and the loss of all that it had look the same, so only the operator can tell.
  return consent_.found() ? "" : std::string(kAwaitsFounding);
}

std::string RollCall::DescribeHistories() const {
  if (histories_.size() == 1) {
    return fmt::format("there is no history {}, and only one to go on with", consent_.history());
  }
  std::vector<std::string> histories;
  histories.reserve(histories_.size());
  for (const History& history : histories_)
    histories.push_back(
        Describe(history, histories_[&history == histories_.data() ? 1 : 0], config_.layout != 0));
  return fmt::format("the disks hold {}. `paceline go-on --history ID` sets the others aside",
                     fmt::join(histories, " and "));
}

// ---- The verdict

std::optional<pb::CommitRecord> RollCall::AmendedRecord() const {
  const bool commit_holds = RecordCopy() != nullptr && chosen_->Has(*RecordCopy());
  const pb::SlotMap& slot_map = chosen_->LatestSlotMap();
  if (commit_holds && slot_map.stamp() == record_.slot_map().stamp()) return std::nullopt;
  pb::CommitRecord record = record_;
  *record.mutable_slot_map() = slot_map;
  if (commit_holds) return record;
  const Tip& tip = committed();
  record.set_version(tip.version);
  record.set_round(tip.round);
  record.clear_provenance();
  *record.mutable_provenance()->mutable_terms() = *tip.terms;
  record.mutable_provenance()->set_quiet_rounds(tip.version - tip.changed_version);
  return record;
}

bool RollCall::IsSeamless() const {
  return unproved_shards_.empty() && record_.round() == committed().round;
}

std::vector<pb::Release> RollCall::GivenUp() const {
  std::vector<pb::Release> given_up;
  const auto add = [&](const std::string& name) {
    pb::Release& release = given_up.emplace_back();
    release.set_name(name);
    release.set_away(!testimony_.replies.contains(name));
  };
  for (const std::string& name : consent_.without()) {
    if (testimony_.servers.contains(name) && !testimony_.replies.contains(name)) add(name);
  }
  for (const History& rival : histories_) {
    if (consent_.history() != 0) std::ranges::for_each(rival.HoldersApartFrom(*chosen_), add);
  }
  return given_up;
}

std::vector<std::string> RollCall::Rivals() const {
  std::vector<std::string> rivals;
  for (const History& rival : histories_) {
    if (&rival != chosen_) rivals.push_back(Describe(rival, *chosen_, config_.layout != 0));
  }
  if (given_up_floor_ != 0) {
    rivals.push_back(fmt::format("the versions up to {}, which were committed", given_up_floor_));
  }
  return rivals;
}

}  // namespace paceline
