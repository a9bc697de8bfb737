// The gate before serving: the ledger names one export, and gated followers serve nothing else.
// See journal/promotion.md.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/errand.h"
#include "core/base/time.h"
#include "core/model/table_spec.h"
#include "core/protocol/wire/ledger.pb.h"
#include "paceline/serving.h"
#include "runtime/locations/location.h"

namespace paceline {

// Reads all of the export, so that one which no follower could load is refused here.
// `run` puts the command to the job. It throws too if an export replaces the files meanwhile.
pb::Promotion Promote(const Location& file, std::optional<uint64_t> version,
                      const std::function<void(const pb::Command&)>& run);

// Loads each promoted export once, and again if its files change.
class PromotionLoader {
 public:
  // No `tables` means all.
  explicit PromotionLoader(const std::vector<std::string>& tables);

  // None if this is the promotion that it loaded last, and its files are as they were. Throws if
  // there is none, or if the files do not hold exactly the weights that were promoted. A load takes
  // time, so it ends with `ask_again`, and throws Unavailable if other weights are promoted by
  // then.
  std::optional<Model> Load(const pb::Promotion& promotion,
                            const std::function<pb::Promotion()>& ask_again);

 private:
  Model Read(const pb::Promotion& promotion);
  bool HaveFilesChanged();

  std::set<TableId> wanted_;
  std::string loaded_;                                    // Promotions, serialized.
  std::vector<std::pair<Location, std::string>> stamps_;  // Of the files that were read last.
  size_t looks_ = 0;
  Time next_look_;
  std::optional<Errand<bool>> look_;  // Under way, since a bucket may be slow or silent.
  std::string failed_;
  std::string failure_;
  Time retry_at_;
};

}  // namespace paceline
