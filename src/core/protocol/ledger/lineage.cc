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

}  // namespace paceline
