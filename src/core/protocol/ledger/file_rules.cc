#include "core/protocol/ledger/file_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>

#include "core/protocol/ledger/former_keys.h"
#include "core/protocol/ledger/former_traces.h"
#include "core/protocol/ledger/known_files.h"
#include "core/protocol/ledger/named_files.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/pass_parts.h"
#include "core/protocol/ledger/rules.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr size_t kMaxTextBytes = 16 << 10;  // Of one reading's path, details and fault.
constexpr size_t kPathsAnEvent = 64;

constexpr const char* kCopy = "is a copy of a file that the pass has, or that file moved";
constexpr const char* kCopyOfAside = "is a copy of a file that is set aside";
constexpr const char* kKnownPath = "differs from the file that the pass had at this path";
constexpr const char* kKnownOpening = "begins as another file of the pass does";
constexpr const char* kMoved = "has the bytes of a file that the pass had in another partition";
constexpr const char* kContinues = "begins with all of a file that the pass has";
constexpr const char* kLooksFormer = "looks like a file that the pass had before release 0.8.0";
constexpr const char* kMayBeFormer =
    "cannot be told from a file that the pass had before release 0.8.0, and that is gone";

// The version of a file that is held until the upgrade's listing is whole. No worker hears of it.
constexpr Version kHeld = 0;

class Judge {
 public:
  Judge(pb::PassRecord& pass, Version version)
      : pass_(pass), record_(FileRecordOf(pass)), version_(version) {
    for (const pb::NamedFile& file : record_.named()) {
      if (file.kind() == pb::NamedFile::UNUSABLE) faulty_.insert(file.part().source().path());
      if (file.kind() == pb::NamedFile::SET_ASIDE && !file.is_retired() && file.version() != kHeld)
        awaiting_verdict_.insert(file.part().source().hash());
    }
    for (pb::Part& part : *pass.mutable_parts()) Index(part);
  }

  void TakeFile(const pb::Reading& reading, KnownFiles& known, bool reuse_paths) {
    const pb::Source& file = reading.part().source();
    if (!reading.fault().empty()) return NameFault(reading);
    WithdrawFault(file.path());
    if (file.hash().empty()) return;
    pb::Reading identified = reading;
    identified.mutable_part()->mutable_source()->set_hash(known.Identify(file));
    TakeHashed(identified, known, reuse_paths);
    known.NoteAliases(file, identified.part().source().hash());
    if (record_.has_former_keys()) NoteFound(pass_, reading.former());
  }

  // Only now is it known which of the former files are still there.
  void SettleHeldFiles() {
    const UntracedFiles gone(pass_);
    google::protobuf::RepeatedPtrField<pb::NamedFile> named;
    named.Swap(record_.mutable_named());
    for (pb::NamedFile& file : named) {
      if (file.version() == kHeld && !file.is_retired()) {
        if (!gone.MayInclude(file.part())) {
          Append(file.part());
          continue;
        }
        Announce(file);
      }
      *record_.add_named() = std::move(file);
    }
  }

  void TakeLogged(const pb::Reading& reading) {
    if (!reading.fault().empty()) {
      const bool has_items = reading.part().items() > 0;
      return Name(has_items ? pb::NamedFile::SET_ASIDE : pb::NamedFile::UNUSABLE, reading,
                  reading.fault());
    }
    if (Bind(reading)) return;
    const FormerMatch former = FormerMatchOf(reading);
    if (former == FormerMatch::kPath) return Name(pb::NamedFile::SET_ASIDE, reading, kKnownPath);
    if (former == FormerMatch::kNone) Append(reading.part());
  }

  // A file of a log is offered again if its rows could not be counted at first.
  void ForgetFault(const pb::Reading& reading) { WithdrawFault(reading.part().source().path()); }

  // One for each cause, so that a folder which is moved does not push all other events out.
  std::vector<std::string> Finish() {
    TrimNamedFiles(record_);
    std::vector<std::string> events;
    for (const auto& [cause, paths] : newly_named_) {
      for (size_t first = 0; first < paths.size(); first += kPathsAnEvent) {
        const auto some =
            std::span(paths).subspan(first, std::min(kPathsAnEvent, paths.size() - first));
        events.push_back(fmt::format("pass '{}' goes on without {}, {} {}", pass_.name(),
                                     fmt::join(some, ", "),
                                     some.size() == 1 ? "which" : "each of which", cause));
      }
    }
    return events;
  }

 private:
  void TakeHashed(const pb::Reading& reading, KnownFiles& known, bool reuse_paths) {
    const pb::Source& file = reading.part().source();
    const bool has_bytes = known.HasBytes(file);
    const bool has_path = known.HasPath(file);
    const bool has_opening = known.HasOpening(file);
    const bool may_have_moved = !has_bytes && known.MayHaveMoved(reading);
    const bool is_new_here = known.Note(file);
    if (has_bytes && !has_path && record_.is_upgrading() &&
        HasFormerFile(pass_, reading.former())) {
      NameCopiesOfFormer(file);
    }
    if (Bind(reading)) return;
    FollowInto(file, reading.rest());
    if (has_bytes) {
      Follow(file);
      if (is_new_here) NameCopy(reading);
      return;
    }
    // Hashes know better than the old keys, which take an edit in the middle for the same file.
    const FormerMatch former = has_path ? FormerMatch::kNone : FormerMatchOf(reading);
    if (former == FormerMatch::kName) return;
    if (former == FormerMatch::kContents) return Name(pb::NamedFile::COPY, reading, kCopy);
    if ((has_path || former == FormerMatch::kPath) && !reuse_paths)
      return Name(pb::NamedFile::SET_ASIDE, reading, kKnownPath);
    if (may_have_moved) return TakeMoved(reading, known);
    if (has_opening || MatchFormerOpening(pass_, reading.former()))
      return Name(pb::NamedFile::SET_ASIDE, reading, kKnownOpening);
    if (record_.has_former_keys() && FitsStrongTrace(pass_, reading.former()))
      return Name(pb::NamedFile::SET_ASIDE, reading, kLooksFormer);
    // Only in logs from before rules 11 does a reading also say where its new lines begin.
    if (!reading.rest().after().empty() && reading.rest().details().empty())
      return Name(pb::NamedFile::SET_ASIDE, reading, kContinues);
    if (MustHold(reading))
      return Add(pb::NamedFile::SET_ASIDE, reading, kMayBeFormer).set_version(kHeld);
    if (reading.has_rest()) known.NoteTakenText(file);
    reading.rest().after().empty() ? Append(reading.part()) : AppendRest(reading);
  }

  // If the pass has yet to finish these bytes, it goes on with them in their new partition.
  void TakeMoved(const pb::Reading& reading, const KnownFiles& known) {
    const pb::Source& file = reading.part().source();
    const std::string hash = known.HashAsRead(reading);
    const auto part = std::ranges::find_if(*pass_.mutable_parts(), [&](const pb::Part& each) {
      const pb::Source& old = each.source();
      return !old.hash().empty() && old.refusal().empty() && !old.is_former() &&
             (BytesKeyOf(old) == BytesKeyOf(file) || old.hash() == hash);
    });
    if (part == pass_.mutable_parts()->end())
      return Name(pb::NamedFile::SET_ASIDE, reading, kMoved);
    *part->mutable_source() = file;
    Index(*part);
    Revive(pass_, *part);
    Name(pb::NamedFile::COPY, reading, kCopy);
  }

  // Serves only logs from before rules 11.
  void AppendRest(const pb::Reading& reading) {
    pb::Part part = reading.part();
    part.mutable_source()->set_details(reading.rest().details());
    Append(part);
    newly_named_[kContinues].push_back("the first lines of " + part.source().path());
  }

  // The files that it begins with may be half trained, and gone.
  void FollowInto(pb::Source file, const pb::Reading::Rest& rest) {
    for (const std::string& hash : rest.after()) {
      file.set_hash(hash);
      Follow(file);
    }
  }

  bool MustHold(const pb::Reading& reading) {
    if (!record_.is_upgrading()) return false;
    if (!untraced_) untraced_.emplace(pass_);
    // A listing of C's or C++'s has only names, so no trace shows a copy before its original.
    const bool has_only_name = reading.former().layout() == 0;
    return has_only_name || untraced_->MayInclude(reading.part());
  }

  void Announce(pb::NamedFile& file) {
    file.set_version(version_);
    newly_named_[file.cause()].push_back(file.part().source().path());
  }

  FormerMatch FormerMatchOf(const pb::Reading& reading) const {
    return record_.has_former_keys() ? MatchFormerKeys(pass_, reading.former())
                                     : FormerMatch::kNone;
  }

  bool Bind(const pb::Reading& reading) {
    pb::Part* part = record_.has_former_keys() ? BindFormerPart(pass_, reading) : nullptr;
    if (part == nullptr) return false;
    Index(*part);
    if (part->source().refusal().empty()) Revive(pass_, *part);
    return true;
  }

  void Append(const pb::Part& part) {
    AppendPart(pass_, part);
    Index(*pass_.mutable_parts()->rbegin());
  }

  void Index(pb::Part& part) {
    if (!part.source().hash().empty()) unfinished_[part.source().hash()].push_back(&part);
  }

  // Unfinished parts are read from wherever their bytes were seen last.
  void Follow(const pb::Source& file) {
    for (pb::Part* part : unfinished_[file.hash()]) {
      // It may have been bound to another file since. One that is refused keeps the path it is
      // named by.
      if (part->source().hash() != file.hash() || !part->source().refusal().empty()) continue;
      part->mutable_source()->set_path(file.path());
      part->mutable_source()->set_stamp(file.stamp());
      Revive(pass_, *part);
    }
  }

  // It may be the original, of which a copy came first to a path that is used again and again.
  void NameCopy(const pb::Reading& reading) {
    if (awaiting_verdict_.contains(reading.part().source().hash())) {
      return Name(pb::NamedFile::SET_ASIDE, reading, kCopyOfAside);
    }
    Name(pb::NamedFile::COPY, reading, kCopy);
  }

  // A copy has none of the old keys, so it was set aside if it was read before its original.
  void NameCopiesOfFormer(const pb::Source& file) {
    for (pb::NamedFile& named : *record_.mutable_named()) {
      if (named.kind() != pb::NamedFile::SET_ASIDE || named.part().source().hash() != file.hash())
        continue;
      named.set_kind(pb::NamedFile::COPY);
      named.set_cause(kCopy);
      Announce(named);
    }
    awaiting_verdict_.erase(file.hash());
  }

  // Every loop tries such a file again. The same fault is told once, and stays retired.
  void NameFault(const pb::Reading& reading) {
    const pb::Source& file = reading.part().source();
    const std::optional<pb::NamedFile> before = WithdrawFault(file.path());
    faulty_.insert(file.path());
    pb::NamedFile& named = Add(pb::NamedFile::UNUSABLE, reading, reading.fault());
    if (before && before->cause() == reading.fault()) {
      named.set_is_retired(before->is_retired());
    } else {
      newly_named_[reading.fault()].push_back(file.path());
    }
  }

  std::optional<pb::NamedFile> WithdrawFault(const std::string& path) {
    if (faulty_.erase(path) == 0) return std::nullopt;
    auto& named = *record_.mutable_named();
    const auto found = std::ranges::find_if(named, [&](const pb::NamedFile& file) {
      return file.kind() == pb::NamedFile::UNUSABLE && file.part().source().path() == path;
    });
    pb::NamedFile fault = *found;
    named.erase(found);
    return fault;
  }

  void Name(pb::NamedFile::Kind kind, const pb::Reading& reading, const std::string& cause) {
    Announce(Add(kind, reading, cause));
    if (kind == pb::NamedFile::SET_ASIDE) awaiting_verdict_.insert(reading.part().source().hash());
  }

  pb::NamedFile& Add(pb::NamedFile::Kind kind, const pb::Reading& reading,
                     const std::string& cause) {
    pb::NamedFile& file = *record_.add_named();
    file.set_kind(kind);
    *file.mutable_part() = reading.part();
    file.set_cause(cause);
    file.set_is_passing(reading.is_passing());
    file.set_version(version_);
    return file;
  }

  pb::PassRecord& pass_;
  pb::FileRecord& record_;
  const Version version_;
  absl::flat_hash_map<std::string, std::vector<pb::Part*>> unfinished_;  // By hash.
  absl::flat_hash_set<std::string> faulty_;                              // Paths.
  absl::flat_hash_set<std::string> awaiting_verdict_;            // Hashes of what is set aside.
  std::map<std::string, std::vector<std::string>> newly_named_;  // Paths, by cause.
  std::optional<UntracedFiles> untraced_;
};

void CheckReading(const pb::Reading& reading, bool has_log) {
  const pb::Source& file = reading.part().source();
  CheckPart(reading.part());
  const size_t details = std::max({file.details().size(), reading.rest().details().size(),
                                   reading.former().grown_details().size()});
  if (file.path().empty() ||
      file.path().size() + details + reading.fault().size() > kMaxTextBytes) {
    throw InvalidArgument(
        fmt::format("'{}' needs a path, which has {} bytes at most with its details",
                    reading.part().name(), kMaxTextBytes));
  }
  if (!file.hash().empty() && (has_log || file.hash().size() % kHashBytes != 0)) {
    throw InvalidArgument(
        fmt::format("the hash of {} needs {} bytes or more", file.path(), kHashBytes));
  }
}

// The rows of a file that has left the table may have been written to another.
void RequireFormerFiles(const pb::PassRecord& pass, const pb::Survey::Advance& advance) {
  uint64_t items = 0;
  for (const pb::Reading& reading : advance.parts()) {
    if (HasFormerFile(pass, reading.former())) items += reading.part().items();
  }
  if (items >= pass.items()) return;
  throw InvalidArgument(fmt::format(
      "pass '{}' was begun before release 0.8.0, and a file that it has had is unreadable or no "
      "longer in the Delta table, so it cannot tell which rows were rewritten. Put the file back, "
      "or "
      "begin a pass with a new name, and with filters for the rows that are new",
      pass.name()));
}

}  // namespace

void CheckReadings(const pb::PassRecord& pass,
                   const google::protobuf::RepeatedPtrField<pb::Reading>& readings, bool has_log) {
  const pb::FileRecord& record = pass.files();
  // Neither kind knows what the other has trained.
  if (has_log ? CountKnown(record) > 0 : record.has_cursor()) {
    throw InvalidArgument(fmt::format("pass '{}' is over {}, so this one needs another name",
                                      pass.name(), has_log ? "plain files" : "a table"));
  }
  if (readings.empty()) return;
  size_t bytes = pass.ByteSizeLong();
  for (const pb::Reading& reading : readings) {
    CheckReading(reading, has_log);
    bytes += reading.ByteSizeLong();
  }
  if (bytes > kMaxSurveyedPassBytes) {
    RefuseLongList(pass, CountKnown(record) + pass.contents_size() + readings.size(),
                   kMaxSurveyedPassBytes);
  }
}

std::vector<std::string> TakeReadings(pb::PassRecord& pass, std::span<const pb::Reading> readings,
                                      bool reuse_paths, Version version) {
  if (readings.empty()) return {};
  Judge judge(pass, version);
  KnownFiles known(*pass.mutable_files(), readings);
  for (const pb::Reading& reading : readings) judge.TakeFile(reading, known, reuse_paths);
  return judge.Finish();
}

std::vector<std::string> TakeAdvance(pb::PassRecord& pass, const pb::Survey::Advance& advance,
                                     Version version, uint32_t rules) {
  if (FileRecordOf(pass).is_upgrading()) RequireFormerFiles(pass, advance);
  Judge judge(pass, version);
  for (const pb::Reading& reading : advance.parts()) {
    if (rules >= kRulesWithMendedLogs) judge.ForgetFault(reading);
    judge.TakeLogged(reading);
  }
  pass.mutable_files()->clear_is_upgrading();
  pass.mutable_files()->set_cursor(advance.to());
  return judge.Finish();
}

std::vector<std::string> EndUpgrade(pb::PassRecord& pass, Version version) {
  if (!pass.files().is_upgrading()) return {};
  pass.mutable_files()->clear_is_upgrading();
  Judge judge(pass, version);
  judge.SettleHeldFiles();
  return judge.Finish();
}

uint64_t TakeListing(pb::PassRecord& pass, uint64_t listing_hash, const pb::Listing& listing,
                     Version version, std::vector<std::string>& events) {
  google::protobuf::RepeatedPtrField<pb::Reading> readings;
  for (const pb::Part& part : listing.parts()) {
    if (part.has_origin()) {
      throw InvalidArgument("this worker knows files as releases before 0.8.0 did: upgrade it");
    }
    if (!part.has_source()) continue;
    if (part.source().hash().empty()) throw InvalidArgument("a part with a path needs a hash");
    pb::Reading& reading = *readings.Add();
    *reading.mutable_part() = part;
    reading.mutable_former()->add_names(part.name());
    reading.mutable_former()->set_path(part.source().path());
    reading.mutable_former()->set_items(part.items());
  }
  const int parts_before = pass.parts_size();
  if (!readings.empty()) {
    CheckReadings(pass, readings, /*has_log=*/false);
    const std::vector<pb::Reading> files(readings.begin(), readings.end());
    events = TakeReadings(pass, files, /*reuse_paths=*/false, version);
  }
  if (TakeNamedParts(pass, listing) > 0 && pass.ByteSizeLong() > kMaxPassBytes) {
    RefuseLongList(pass, pass.parts_size() + pass.earlier_parts_size() / 2, kMaxPassBytes);
  }
  NoteListing(pass, listing_hash);
  return pass.parts_size() - parts_before;
}

}  // namespace paceline
