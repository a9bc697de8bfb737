#include "sim/oracle/weight_oracle.h"

#include <algorithm>

namespace paceline::sim {

namespace {

bool HasAllDeclared(const pb::Manifest& manifest) {
  uint32_t declared = 0;
  for (const pb::Step& step : manifest.steps()) {
    if (step.pass().batch() == 0) declared = std::max(declared, step.workers());
  }
  return static_cast<uint32_t>(manifest.steps_size()) >= declared;
}

}  // namespace

void WeightOracle::BeforeCommit(const pb::Manifest& manifest, const Ledger& ledger) {
  if (std::exchange(last_round_, manifest.round()) != manifest.parent() || ledger.restoring())
    has_run_apart_ = ledger.state().fleet().has_run_apart();
  const int64_t now = ledger.state().pins().millis();
  for (const pb::Step& step : manifest.steps()) {
    names_[step.member()] = ledger.FindLive(step.member())->name();
    if (step.examples() == 0) continue;
    trained_at_[step.member()] = now;
    batches_.insert(step.examples());
    most_members_ = std::max<size_t>(most_members_, step.workers());
  }
  std::erase_if(trained_at_, [&](const auto& it) {
    const bool has_gone = !ledger.FindLive(it.first) && !ledger.FindParked(it.first);
    return has_gone ||
           static_cast<double>(now - it.second) / 1000 > ledger.state().settings().start_timeout();
  });
  trainers_ = trained_at_.size();
  most_members_ = std::max(most_members_, ledger.live().size() + ledger.parked().size());
}

void WeightOracle::AfterCommit(const pb::Manifest& manifest, const Ledger& ledger,
                               const RoundEffect& effect) {
  if (effect.cleared) {
    next_turns_.clear();
    trainers_by_turn_.clear();
    return;
  }
  std::map<std::string, std::vector<const pb::Step*>> by_name;
  for (const pb::Step& step : manifest.steps()) by_name[names_[step.member()]].push_back(&step);
  double examples = 0;
  double fleets = 0;
  for (const auto& [name, steps] : by_name) {
    const bool are_own_batches = std::ranges::all_of(
        steps, [](const pb::Step* step) { return step->examples() > 0 && !step->has_pass(); });
    const uint64_t next = ledger.FindWorker(name)->part().turn();
    uint64_t turn = next - steps.size();
    if (are_own_batches) {
      const uint64_t due = std::exchange(next_turns_.try_emplace(name, turn).first->second, next);
      Require(turn == due, "step {} of {} was weighed as its step {}", due, name, turn);
    } else {
      next_turns_.erase(name);
    }
    for (const pb::Step* step : steps) {
      size_t fleet = trainers_;
      if (are_own_batches) {
        size_t& most = trainers_by_turn_[turn++];
        fleet = most = std::max(most, trainers_);
      }
      if (fleet > trainers_) world_.Count("step weighed in an earlier fleet");
      if (!step->has_pass() && step->workers() > fleet) {
        world_.Count("step weighed in its declared fleet");
        fleet = step->workers();
      }
      examples += static_cast<double>(step->examples());
      fleets += static_cast<double>(step->examples() * fleet);
    }
  }
  if (examples == 0) return;

  constexpr double kRounding = 1e-6;
  const bool lockstep = manifest.steps(0).bound() == kLockstep;
  has_run_apart_ = has_run_apart_ || !lockstep;
  double least = fleets / examples * static_cast<double>(*batches_.begin());
  auto most = static_cast<double>(most_members_ * *batches_.rbegin());
  if (lockstep) {
    const bool is_whole = !has_run_apart_ || HasAllDeclared(manifest);
    if (!is_whole) world_.Count("lockstep clock weighed in its declared fleet");
    least = is_whole ? examples : std::max(least, examples);
    most = is_whole ? examples : std::max(most, examples);
  }
  const double divisor = effect.scale.value().clock_examples;
  Require(divisor > least - kRounding && divisor < most + kRounding,
          "an example was weighed as one of {}, and not of {} to {}", divisor, least, most);
}

}  // namespace paceline::sim
