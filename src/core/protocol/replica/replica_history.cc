// The part of a replica that finds whether it is on the job's history.
#include "core/protocol/replica/replica.h"

namespace paceline {

bool Replica::JoinsEraOf(const pb::Directive& directive) {
  const uint64_t generation = GenerationOf(directive.stamp());
  if (!directive.has_lineage() || directive.boot() != config_.boot ||
      generation < promise_.generation()) {
    return false;
  }
  if (!rebuilder_.TryToGiveUp()) return false;  // The image may be of another history.
  const pb::Directive::Lineage& lineage = directive.lineage();
  const Tip job{lineage.version(), lineage.round(), &lineage.terms(), lineage.changed_version()};
  const Tip own = TipOf(ledger_.state());
  const Version parting = PartingOf(job, own).value_or(job.version + 1);
  std::map<RoundId, Version> unheard = UnheardSteps(job);
  if (own.version < parting && unheard.empty()) {
    era_ = directive.era();
    objects_to_ = 0;
    claims_.clear();
    if (floor_ > own.version) floor_.reset();  // The job may have given that version up.
    return true;
  }
  // Until then, it may be the coordinator that is of a history which was given up.
  if (!directive.confirmed()) return false;
  floor_.reset();
  claims_ = std::move(unheard);
  std::erase_if(claims_, [&](const auto& claim) { return job.changed_version >= claim.second; });
  if ((own.changed_version >= parting && job.changed_version < parting) || !claims_.empty()) {
    objects_to_ = generation;
  } else {
    diverged_ = true;
  }
  return false;
}

Terms Replica::TermsThrough(RoundId logged) const {
  Terms terms = ledger_.state().terms();
  for (const RoundPtr& next : tree_.PathTo(logged)) NoteTerm(next->manifest, terms);
  return terms;
}

// A round that is only logged may have been acknowledged, unless the recovery that went on without
// it had proof of the last commit, or heard this very disk.
std::map<RoundId, Version> Replica::UnheardSteps(const Tip& job) const {
  std::map<RoundId, Version> unheard;
  for (const auto& [id, round] : tree_.above()) {
    if (!ChangesJob(round->manifest)) continue;
    const Terms terms = TermsThrough(id);
    const Tip logged{round->version(), id, &terms, round->version()};
    const Version parting = PartingOf(job, logged).value_or(job.version + 1);
    if (parting > logged.version) continue;
    const pb::Term* instead = TermAt(job.terms, parting);
    if (instead != nullptr && instead->first_version() == parting && instead->unproved_era() != 0 &&
        !heard_in_eras_.contains(instead->unproved_era())) {
      unheard[id] = parting;
    }
  }
  return unheard;
}

void Replica::NoteHeardBy(const pb::Promise& promise) {
  heard_in_eras_.insert(EraOf(promise.generation(), promise.holder_boot()));
}

// A copy alone proves nothing, since the job may yet give the reshard up. A round on top does.
bool Replica::HasServedSinceReshard() const {
  return !ledger_.state().slot_map().layout().shards().empty() &&
         HighestVersion() > ledger_.state().resharded_at();
}

Version Replica::HighestVersion() const {
  Version highest = ledger_.version();
  for (const auto& [id, round] : tree_.above()) highest = std::max(highest, round->version());
  return highest;
}

}  // namespace paceline
