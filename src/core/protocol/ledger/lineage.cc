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

void Append(const pb::Term& term, Terms& terms) {
  if (terms.size() == kTermsKept) terms.DeleteSubrange(0, 1);
  *terms.Add() = term;
}

// Null if the list does not reach back to it.
const pb::Term* TermAt(const Terms* terms, Version version) {
  if (terms == nullptr) return nullptr;
  const auto after = After(*terms, version);
  return after == terms->begin() ? nullptr : &*std::prev(after);
}

bool LeadsOnTo(const Tip& shorter, const Tip& longer) {
  if (shorter.version == longer.version ? shorter.round != longer.round
                                        : shorter.round >= longer.round) {
    return false;
  }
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
  Append(term, terms);
}

Terms TermsSince(const Terms& terms, Version version) {
  const auto after = After(terms, version);
  return {after == terms.begin() ? after : std::prev(after), terms.end()};
}

void ExtendTerms(const Terms& later, Terms& terms) {
  for (const pb::Term& term : later) {
    if (After(terms, term.first_version() - 1) == terms.cend()) Append(term, terms);
  }
}

bool DifferAt(Version version, const Terms& job, const Terms& copy) {
  const auto in_job = After(job, version);
  if (in_job == job.begin()) return false;
  const auto in_copy = After(copy, version);
  return in_copy == copy.begin() || std::prev(in_copy)->id() != std::prev(in_job)->id();
}

bool ChangesJob(const pb::Manifest& manifest) {
  const auto only_reads = [](const pb::Command& command) {
    return command.has_pin() || command.has_checkpoint();
  };
  return !manifest.steps().empty() || !std::ranges::all_of(manifest.commands(), only_reads);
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
    if (in_one->id() == in_other->id()) return version + 1;
    version = std::max(in_one->first_version(), in_other->first_version()) - 1;
  }
}

}  // namespace paceline
