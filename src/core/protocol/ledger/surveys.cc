// The ledger's part that lets workers share the first read of a pass's files.
//
// Each worker lists the files, and asks which stamps are known. It claims some of the others, reads
// them through, and sends what it found. Readings are judged in the order of their claims, so parts
// keep the listing's order. A claim only saves work: a reading counts without one, and judging it
// twice changes nothing.
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "core/model/size_limits.h"
#include "core/protocol/ledger/exclusions.h"
#include "core/protocol/ledger/file_rules.h"
#include "core/protocol/ledger/former_keys.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

using Claims = google::protobuf::RepeatedPtrField<pb::Claim>;
using News = pb::Survey::News;
using TakenFiles = google::protobuf::RepeatedPtrField<pb::TakenFile>;

// A worker that reads renews its claims several times as often.
constexpr int64_t kClaimMillis = 8'000;
// Beyond so many, workers wait for the first to be read. Each may hold a reading.
constexpr int kMostClaims = 8192;

std::string KindOf(const pb::PassRecord& pass) {
  if (pass.items() == 0 && pass.files().claims().empty()) return "";
  return pass.has_files() ? pass.files().kind() : FormerKindOf(pass);
}

bool HasUndoneFiles(const pb::LedgerState& state, const std::string& pass) {
  return std::ranges::count(state.undone_files(), pass, &pb::TakenFile::pass) > 0;
}

void AttachReadings(Claims& claims, const News& news) {
  absl::flat_hash_map<uint64_t, pb::Claim*> unread;
  for (pb::Claim& claim : claims) {
    if (!claim.has_reading()) unread[claim.stamp()] = &claim;
  }
  for (const pb::Reading& reading : news.readings()) {
    const uint64_t stamp = reading.part().source().stamp();
    const auto found = unread.extract(stamp);
    pb::Claim& claim = found.empty() ? *claims.Add() : *found.mapped();
    claim.set_stamp(stamp);
    *claim.mutable_reading() = reading;
  }
}

// Those whose turn has come.
std::vector<pb::Reading> PopReadings(Claims& claims) {
  std::vector<pb::Reading> readings;
  for (pb::Claim& claim : claims) {
    if (!claim.has_reading()) break;
    readings.push_back(std::move(*claim.mutable_reading()));
  }
  claims.DeleteSubrange(0, static_cast<int>(readings.size()));
  return readings;
}

// `blank` has the worker and the time.
void GrantClaims(pb::FileRecord& record, const News& news, const pb::Claim& blank,
                 pb::Findings& findings) {
  absl::flat_hash_set<uint64_t> taken = KnownAmong(record, news.wanted());
  for (const pb::Claim& claim : record.claims()) taken.insert(claim.stamp());
  for (const uint64_t stamp : news.wanted()) {
    if (std::cmp_greater_equal(findings.claimed_size(), news.most()) ||
        record.claims_size() >= kMostClaims) {
      return;
    }
    if (!taken.insert(stamp).second) continue;
    (*record.add_claims() = blank).set_stamp(stamp);
    findings.add_claimed(stamp);
  }
}

bool HasLog(const News& news) { return news.has_advance() || news.retries(); }

bool BringsFiles(const News& news) {
  return HasLog(news) || !news.readings().empty() || !news.wanted().empty();
}

// Throws InvalidArgument if the news is at fault. `pass` is null if there is none yet.
bool IsWanted(const pb::Command::JoinPass& join, const pb::PassRecord* pass) {
  const News& news = join.survey().news();
  if (!BringsFiles(news)) return pass != nullptr || news.listed_all();
  pb::PassRecord fresh;
  fresh.set_name(join.name());
  const pb::PassRecord& before = pass != nullptr ? *pass : fresh;
  CheckReadings(before, HasLog(news) ? news.advance().parts() : news.readings(), HasLog(news));
  // Another worker's kind of file may have come first. This one learns that from its next question.
  return news.readings().empty() || KindOf(before).empty() || KindOf(before) == news.kind();
}

// Renews the claims that the worker still holds. Ends its others, and all that have lapsed.
void ReviewClaims(Claims& claims, const News& news, const pb::Claim& blank,
                  const std::function<bool(const pb::Claim&)>& worker_has_gone) {
  const absl::flat_hash_set<uint64_t> holding(news.holding().begin(), news.holding().end());
  const auto has_ended = [&](const pb::Claim& claim) {
    if (claim.has_reading()) return false;
    if (claim.session() == blank.session()) return !holding.contains(claim.stamp());
    return worker_has_gone(claim) ||
           std::abs(blank.unix_millis() - claim.unix_millis()) > kClaimMillis;
  };
  claims.erase(std::remove_if(claims.begin(), claims.end(), has_ended), claims.end());
  for (pb::Claim& claim : claims) {
    if (claim.session() == blank.session()) claim.set_unix_millis(blank.unix_millis());
  }
}

// Returns the texts of events.
std::vector<std::string> TakeParts(pb::PassRecord& pass, const News& news, Version version,
                                   uint32_t rules) {
  for (pb::Part& part : *pass.mutable_parts()) {
    if (news.retries() && part.has_source() && part.source().refusal().empty()) Revive(pass, part);
  }
  if (news.has_advance()) return TakeAdvance(pass, news.advance(), version, rules);
  return TakeReadings(pass, PopReadings(*pass.mutable_files()->mutable_claims()),
                      news.reuse_paths(), version);
}

void DescribeOpenParts(const pb::PassRecord& pass, uint64_t first_unsaved, pb::Findings& findings) {
  const pb::Part* largest = nullptr;
  for (const pb::Part& part : pass.parts()) {
    if (part.has_set_aside()) findings.set_has_set_aside(true);
    if (EndOf(part) <= first_unsaved) continue;
    findings.set_open_parts(findings.open_parts() + 1);
    if (!part.has_source() && MayBeGrowth(part.origin())) *findings.add_grown() = part.origin();
    if (part.has_source() && (largest == nullptr || part.items() > largest->items()))
      largest = &part;
  }
  if (largest == nullptr) return;
  findings.mutable_largest()->set_items(largest->items());
  *findings.mutable_largest()->mutable_source() = largest->source();
}

// Before a pass has taken any file, it has no record.
void AddPaths(const pb::LedgerState& state, const std::string& name, const pb::PassRecord* pass,
              pb::Findings& findings) {
  pb::PassRecord fresh;
  fresh.set_name(name);
  for (const pb::TakenFile& file : LackedFiles(state, pass != nullptr ? *pass : fresh)) {
    if (!file.path().empty() && !IsExcluded(state, file)) findings.add_undone(file.path());
  }
  for (const pb::Exclusion& each : state.exclusions()) {
    if (each.pass() == name && !each.keys().empty()) findings.add_excluded(each.path());
  }
}

// Takes out the undone files that are still there, though the worker's loop leaves them out.
TakenFiles ExtractOutside(TakenFiles& undone, const pb::Command::JoinPass& join) {
  const auto& given = join.survey().news().outside();
  const absl::flat_hash_set<std::string> paths(given.begin(), given.end());
  TakenFiles all, outside;
  all.Swap(&undone);
  for (pb::TakenFile& file : all) {
    const bool is_outside = file.pass() == join.name() && paths.contains(file.path());
    *(is_outside ? outside : undone).Add() = std::move(file);
  }
  return outside;
}

}  // namespace

pb::Findings Ledger::FindingsOf(const pb::Command::JoinPass& join) const {
  const pb::Survey& survey = join.survey();
  const pb::PassRecord* pass = PassOf(join);
  pb::Findings findings;
  if (survey.has_news()) return findings;
  findings.set_version(version());
  if (survey.wants_paths()) AddPaths(state_, join.name(), pass, findings);
  if (pass == nullptr) {
    findings.set_states(std::string(survey.stamps_size(), 'f'));
    findings.set_awaits_whole_listing(HasUndoneFiles(state_, join.name()));
    return findings;
  }
  const pb::FileRecord& record = pass->files();
  const absl::flat_hash_set<uint64_t> known = KnownAmong(record, survey.stamps());
  absl::flat_hash_set<uint64_t> claimed;
  for (const pb::Claim& claim : record.claims()) {
    if (claim.has_reading() || !WorkerHasGone(claim)) claimed.insert(claim.stamp());
  }
  for (const uint64_t stamp : survey.stamps()) {
    findings.mutable_states()->push_back(known.contains(stamp)     ? 'k'
                                         : claimed.contains(stamp) ? 'c'
                                                                   : 'f');
  }
  for (const pb::NamedFile& file : record.named()) {
    if (file.kind() != pb::NamedFile::COPY && file.version() > survey.named_after())
      *findings.add_named() = file;
  }
  FindKin(record, survey.traces(), findings);
  findings.set_items(pass->items());
  findings.set_unsaved(pass->items() - pass->saved());
  findings.set_unclaimed(CountItems(pass->unclaimed()));
  DescribeOpenParts(*pass, FirstUnsavedItem(*pass), findings);
  findings.set_kind(KindOf(*pass));
  findings.set_cursor(record.cursor());
  findings.set_has_former_keys(HasFormerKeys(*pass));
  findings.set_is_upgrading(pass->has_files() ? record.is_upgrading() : HasFormerKeys(*pass));
  findings.set_awaits_whole_listing(findings.is_upgrading() ||
                                    HasUndoneFiles(state_, pass->name()));
  if (!record.claims().empty()) findings.set_first_claim_millis(record.claims(0).unix_millis());
  return findings;
}

void Ledger::TakeNews(const pb::Command& command, pb::Outcome& outcome) {
  const pb::Command::JoinPass& join = command.join_pass();
  const News& news = join.survey().news();
  if (join.name().empty() || join.name().size() > kMaxNameBytes || join.listing_hash() == 0 ||
      join.fingerprint().size() > kMaxNameBytes || news.kind().size() > kMaxNameBytes) {
    Refuse("the survey is malformed");
  }
  if (const std::optional<pb::Outcome> answer = TurnAway(join)) {
    Refuse(answer->error());
    // A later command of this round may bring the pass back.
    if (answer->has_absent_at()) return outcome.set_absent_at(version() - 1);
    return outcome.MergeFrom(*answer);
  }
  if (!IsWanted(join, PassOf(join))) return;

  pb::PassRecord* found = MutablePass(join.name());
  pb::PassRecord& pass = found != nullptr ? *found : AddPass(join);
  if (!Grows(pass)) NoteListing(pass, kSurveyedListing);
  if (pass.fingerprint().empty()) pass.set_fingerprint(join.fingerprint());
  ShrinkParts(pass, FirstUnsavedItem(pass));
  pb::FileRecord& record = FileRecordOf(pass);
  if (BringsFiles(news) && KindOf(pass).empty()) record.set_kind(news.kind());
  record.set_changed_unix_millis(unix_millis_);
  for (const std::string& hash : news.lost()) ForgetStamps(pass, hash);

  pb::Claim blank;
  blank.set_worker(command.author());
  blank.set_session(command.session());
  blank.set_unix_millis(unix_millis_);
  if (!HasLog(news)) AttachReadings(*record.mutable_claims(), news);
  ReviewClaims(*record.mutable_claims(), news, blank,
               std::bind_front(&Ledger::WorkerHasGone, this));
  const int parts_before = pass.parts_size();
  for (std::string& event : TakeParts(pass, news, version(), state_.rules()))
    Note("pass", std::move(event));
  NoteNewParts(pass, pass.parts_size() - parts_before);
  GrantClaims(record, news, blank, *outcome.mutable_findings());
  if (!news.listed_all()) return;
  const TakenFiles outside = ExtractOutside(*state_.mutable_undone_files(), join);
  NoteWholeListing(pass, outcome);
  state_.mutable_undone_files()->MergeFrom(outside);
}

bool Ledger::WorkerHasGone(const pb::Claim& claim) const {
  const pb::WorkerRecord* worker = FindWorker(claim.worker());
  return worker == nullptr || worker->session() != claim.session() ||
         (HasGone(*worker) && !worker->rolled_back());
}

void Ledger::NoteWholeListing(pb::PassRecord& pass, pb::Outcome& outcome) {
  const int parts_before = pass.parts_size();
  for (std::string& event : EndUpgrade(pass, version())) Note("pass", std::move(event));
  outcome.set_new_parts(outcome.new_parts() + pass.parts_size() - parts_before);
  NoteNewParts(pass, pass.parts_size() - parts_before);
  if (!HasUndoneFiles(state_, pass.name())) return;
  std::vector<std::string> gone;
  for (const pb::TakenFile& file : SettleUndoneFiles(state_, pass)) {
    if (state_.rules() < kRulesWithExcludedBytes || !IsExcluded(state_, file))
      gone.push_back(FileNameOf(file.name()));
  }
  if (gone.empty()) return;
  outcome.set_notice(DescribeGoneFiles(pass.name(), gone));
  Note("pass", outcome.notice());
}

}  // namespace paceline
