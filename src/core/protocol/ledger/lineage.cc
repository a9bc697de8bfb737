#include "core/protocol/ledger/lineage.h"

#include <algorithm>

#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

constexpr int kTermsKept = 64;

// Past the one in which `version` was made.
Terms::const_iterator After(const Terms& terms, Version version) {
  return std::ranges::upper_bound(terms, version, {}, &pb::Term::first_version);
}

bool IsGap(const pb::Term& term) { return term.id() == 0; }

// Without the term of its last change, an idle history could not show that it has saved nothing.
void DropTerm(const pb::Manifest& manifest, Terms& terms) {
  const Version second = terms[1].first_version();
  if (manifest.rules() < kRulesWithGapsInTerms ||
      second <= manifest.version() - manifest.quiet_rounds()) {
    return terms.DeleteSubrange(0, 1);
  }
  terms.DeleteSubrange(1, 1);
  terms[1].Clear();
  terms[1].set_first_version(second);
}

// A gap holds no change.
bool LacksLastChangeOf(const Tip& shorter, const Tip& longer) {
  const pb::Term* in_shorter = TermAt(shorter.terms, shorter.changed_version);
  const pb::Term* in_longer = TermAt(longer.terms, shorter.changed_version);
  return in_shorter != nullptr && in_longer != nullptr && in_shorter->id() != in_longer->id();
}

bool LeadsOnTo(const Tip& shorter, const Tip& longer) {
  if (shorter.version == longer.version ? shorter.round != longer.round
                                        : shorter.round >= longer.round) {
    return false;
  }
  if (LacksLastChangeOf(shorter, longer)) return false;
  return shorter.terms == nullptr || longer.terms == nullptr ||
         !DifferAt(shorter.version, *longer.terms, *shorter.terms);
}

}  // namespace

void NoteTerm(const pb::Manifest& manifest, Terms& terms) {
  if (manifest.rules() < kRulesWithTerms ||
      GenerationOf(manifest.round()) == GenerationOf(manifest.parent())) {
    return;
  }
  pb::Term term;
  term.set_first_version(manifest.version());
  // Generations are used twice as well, but not in the same millisecond.
  term.set_id(Mix(Mix(manifest.round()) + manifest.unix_millis()));
  term.set_unproved_era(manifest.unproved_era());
  if (terms.size() == kTermsKept) DropTerm(manifest, terms);
  *terms.Add() = std::move(term);
}

Terms TermsSince(const Terms& terms, Version version) {
  const auto after = After(terms, version);
  return {after == terms.begin() ? after : std::prev(after), terms.end()};
}

void ExtendTerms(const Terms& later, Terms& terms) {
  for (const pb::Term& term : later) {
    if (After(terms, term.first_version() - 1) == terms.cend()) *terms.Add() = term;
  }
  // A ledger's list and a commit record's both fit whole.
  terms.DeleteSubrange(0, std::max(terms.size() - 2 * kTermsKept, 0));
}

const pb::Term* TermAt(const Terms* terms, Version version) {
  if (terms == nullptr) return nullptr;
  const auto after = After(*terms, version);
  return after == terms->begin() ? nullptr : &*std::prev(after);
}

bool DifferAt(Version version, const Terms& job, const Terms& copy) {
  const pb::Term* in_job = TermAt(&job, version);
  if (in_job == nullptr || IsGap(*in_job)) return false;
  const pb::Term* in_copy = TermAt(&copy, version);
  return in_copy == nullptr || (!IsGap(*in_copy) && in_copy->id() != in_job->id());
}

bool ChangesJob(const pb::Manifest& manifest) {
  const auto only_reads = [](const pb::Command& command) {
    return command.has_pin() || command.has_checkpoint();
  };
  return !manifest.steps().empty() || manifest.fence() ||
         !std::ranges::all_of(manifest.commands(), only_reads);
}

Tip TipOf(const pb::LedgerState& ledger) {
  return {ledger.version(), ledger.round(), &ledger.terms(),
          ledger.version() - ledger.quiet_rounds()};
}

std::optional<Version> PartingOf(const Tip& one, const Tip& other) {
  if (one.version <= other.version ? LeadsOnTo(one, other) : LeadsOnTo(other, one))
    return std::nullopt;
  for (Version version = std::min(one.version, other.version);;) {
    const pb::Term* in_one = TermAt(one.terms, version);
    const pb::Term* in_other = TermAt(other.terms, version);
    if (in_one == nullptr || in_other == nullptr) return 1;
    if (in_one->id() == in_other->id() && !IsGap(*in_one)) return version + 1;
    version = std::max(in_one->first_version(), in_other->first_version()) - 1;
  }
}

}  // namespace paceline
