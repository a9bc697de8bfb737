#include "client/serving/promotion.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include "client/driver.h"
#include "client/operator.h"
#include "client/serving/local_copy.h"
#include "runtime/exports/export_chain.h"

namespace paceline {
namespace {

// Damage may show only at the end of a large file. Trying again takes one part in so many of the
// follower's time.
constexpr int kRestPerFailedLoad = 10;

// Rows that are in no file come from the tables' declarations, so those count too.
uint64_t ChecksumOfModel(const ExportHead& head, uint64_t of_weights) {
  uint64_t checksum = of_weights;
  for (const auto& [id, spec] : head.catalog) checksum += HashOf(spec.SerializeAsString());
  return checksum;
}

}  // namespace

pb::Command PromoteCommand(const std::string& path, std::optional<uint64_t> version) {
  const Location file = Location::Parse(path);
  const ExportChain chain = ExportChain::Complete({file});
  const ExportMark& mark = chain.head().mark;
  if (version && *version != mark.version) {
    throw InvalidArgument(fmt::format("{} holds version {}, not {}. Nothing was promoted", path,
                                      mark.version, *version));
  }
  const std::string whole_path = file.bucket() ? file.string() : absolute(file.path()).string();
  if (!google::protobuf::internal::IsStructurallyValidUTF8(whole_path)) {
    throw InvalidArgument("the path of a promoted export must be UTF-8");
  }
  pb::Command command;
  pb::Promotion& promotion = *command.mutable_promote();
  promotion.set_path(whole_path);
  promotion.set_version(mark.version);
  promotion.set_checksum(
      ChecksumOfModel(chain.head(), chain.ForEachSection([](const Section&) {})));
  return command;
}

uint64_t promote(const std::string& job, const std::string& path, const PromoteOptions& options) {
  Operator connection(job);
  const pb::Command command = PromoteCommand(path, options.version);
  connection.Run(command, options.timeout);
  return command.promote().version();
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
  if (identity == loaded_) return std::nullopt;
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

Model PromotionLoader::Read(const pb::Promotion& promotion) const {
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
  return LoadModel(wanted_, chain.head(), [&](const VisitSection& write) {
    require_promoted(chain.ForEachSection([&](const Section& section) {
      if (IsInterrupted()) throw Interrupted("interrupted while loading an export");
      write(section);
    }));
  });
}

}  // namespace paceline
