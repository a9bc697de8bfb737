#include "client/serving/promotion.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include <thread>

#include "client/driver.h"
#include "client/operator.h"
#include "client/serving/local_copy.h"
#include "runtime/exports/export_chain.h"
#include "runtime/exports/replacement_notice.h"
#include "runtime/storage/local_path.h"

namespace paceline {
namespace {

// Damage may show only at the end of a large file. Trying again takes one part in so many of the
// follower's time.
constexpr int kRestPerFailedLoad = 10;
constexpr Duration kPatienceWithNotice = 3s;
constexpr Duration kBetweenLooks = 50ms;
// Each look is at one of the loaded files, in turn. A request to a bucket costs money.
constexpr Duration kBetweenLooksAtDisk = 1s;
constexpr Duration kBetweenLooksAtBucket = 5s;

// Rows that are in no file come from the tables' declarations, so those count too.
uint64_t ChecksumOfModel(const ExportHead& head, uint64_t of_weights) {
  uint64_t checksum = of_weights;
  for (const auto& [id, spec] : head.catalog) checksum += HashOf(spec.SerializeAsString());
  return checksum;
}

// Empty if the file is as it was read, and no export is about to replace it.
std::string ThreatTo(const ExportFile& file) {
  const ExportMark& read = file.head().mark;
  // An export that has learnt of the promotion soon takes its notice down.
  const Time deadline = Time::clock::now() + kPatienceWithNotice;
  while (const auto notice = ReplacementNotice::Find(file.path(), read.version)) {
    if (Time::clock::now() > deadline) {
      return fmt::format("an export is replacing {}. If none is running, remove {}",
                         file.path().string(), notice->string());
    }
    std::this_thread::sleep_for(kBetweenLooks);
  }
  const ExportMark now = ExportFile(file.path()).head().mark;
  if (now.version == read.version && now.checksum == read.checksum) return "";
  return fmt::format("an export has replaced {} with version {}", file.path().string(),
                     now.version);
}

void RequireUnreplaced(const ExportChain& chain, std::string_view consequence) {
  for (const ExportFile& file : chain.files()) {
    if (const std::string threat = ThreatTo(file); !threat.empty())
      throw InvalidArgument(fmt::format("{}. {}", threat, consequence));
  }
}

}  // namespace

pb::Promotion Promote(const Location& file, std::optional<uint64_t> version,
                      const std::function<void(const pb::Command&)>& run) {
  const ExportChain chain = ExportChain::Complete({file});
  const ExportMark& mark = chain.head().mark;
  if (version && *version != mark.version) {
    throw InvalidArgument(fmt::format("{} holds version {}, not {}. Nothing was promoted",
                                      file.string(), mark.version, *version));
  }
  const std::string whole_path = file.bucket() ? file.string() : WholePath(file.path()).string();
  if (!google::protobuf::internal::IsStructurallyValidUTF8(whole_path)) {
    throw InvalidArgument("the path of a promoted export must be UTF-8");
  }
  pb::Command command;
  pb::Promotion& promotion = *command.mutable_promote();
  promotion.set_path(whole_path);
  promotion.set_version(mark.version);
  promotion.set_checksum(
      ChecksumOfModel(chain.head(), chain.ForEachSection([](const Section&) {})));
  RequireUnreplaced(chain, "Nothing was promoted");
  run(command);
  RequireUnreplaced(chain, "Followers may not find what was promoted, so promote again");
  return promotion;
}

uint64_t promote(const std::string& job, const std::string& path, const PromoteOptions& options) {
  Operator connection(job);
  const auto run = [&](const pb::Command& command) { connection.Run(command, options.timeout); };
  const Deadline deadline = DeadlineAfter(options.timeout);
  const BucketTimeout timeout =
      deadline ? BucketTimeout(*deadline - Time::clock::now()) : std::nullopt;
  return Promote(Location::Parse(path, timeout), options.version, run).version();
}

PromotionLoader::PromotionLoader(const std::vector<std::string>& tables) {
  for (const std::string& name : tables) wanted_.insert(TableIdOf(name));
}

std::optional<Model> PromotionLoader::Load(const pb::Promotion& promotion,
                                           const std::function<pb::Promotion()>& ask_again) {
  if (promotion.path().empty()) {
    throw InvalidArgument(
        "nothing has been promoted in this job. Export a version, validate it, and run `paceline "
        "promote FILE`");
  }
  const std::string identity = promotion.SerializeAsString();
  if (identity == loaded_ && !HaveFilesChanged()) return std::nullopt;
  loaded_.clear();
  const Time start = Time::clock::now();
  if (identity == failed_ && start < retry_at_) throw InvalidArgument(failure_);
  std::optional<Model> model;
  try {
    model = Read(promotion);
  } catch (const Interrupted&) {
    throw;
  } catch (const Unavailable&) {
    throw;
  } catch (const std::exception& error) {
    failed_ = identity;
    failure_ = fmt::format("version {} is promoted, but cannot be loaded from {}: {}",
                           promotion.version(), promotion.path(), error.what());
    retry_at_ = start + kRestPerFailedLoad * (Time::clock::now() - start);
    throw InvalidArgument(failure_);
  }
  const pb::Promotion now = ask_again();
  if (now.version() != promotion.version() || now.checksum() != promotion.checksum()) {
    throw Unavailable(fmt::format("version {} was promoted while version {} was being loaded",
                                  now.version(), promotion.version()));
  }
  loaded_ = identity;
  return model;
}

// A follower that started now could not load them, which the operator should hear before that.
bool PromotionLoader::HaveFilesChanged() {
  if (look_) {
    if (!look_->HasEnded()) return false;
    const bool has_changed = look_->Await("a look at the promoted files");
    look_.reset();
    if (has_changed) return true;
  }
  if (Time::clock::now() < next_look_) return false;
  const auto& seen = stamps_[looks_++ % stamps_.size()];
  next_look_ =
      Time::clock::now() + (seen.first.bucket() ? kBetweenLooksAtBucket : kBetweenLooksAtDisk);
  look_.emplace([seen] {
    try {
      return seen.first.Stamp() != seen.second;
    } catch (const Unavailable&) {
      return false;  // An outage says nothing of the file.
    } catch (const Error&) {
      return true;
    }
  });
  return false;
}

Model PromotionLoader::Read(const pb::Promotion& promotion) {
  const ExportChain chain = ExportChain::Complete({Location::Parse(promotion.path())});
  const ExportMark& mark = chain.head().mark;
  const auto require_promoted = [&](uint64_t of_weights) {
    const uint64_t checksum = ChecksumOfModel(chain.head(), of_weights);
    if (mark.version == promotion.version() && checksum == promotion.checksum()) return;
    throw InvalidArgument(fmt::format(
        "the file now holds other weights, of version {}. Put it back, or promote again",
        mark.version));
  };
  if (mark.checksum) require_promoted(*mark.checksum);
  look_.reset();
  stamps_.clear();
  for (const ExportFile& file : chain.files())
    stamps_.emplace_back(file.path(), file.path().Stamp());
  return LoadModel(wanted_, chain.head(), [&](const VisitSection& write) {
    require_promoted(chain.ForEachSection([&](const Section& section) {
      if (IsInterrupted()) throw Interrupted("interrupted while loading an export");
      write(section);
    }));
  });
}

}  // namespace paceline
