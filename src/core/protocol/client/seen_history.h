#pragma once

#include <string>

#include "core/protocol/ledger/lineage.h"
#include "core/protocol/wire/control.pb.h"

namespace paceline {

// What a client has seen of its job. It will not work on with a job that has lost any of that.
class SeenHistory {
 public:
  // False if the view must be ignored.
  bool Admit(const pb::View& view);
  // Empty unless the job has gone on from less. It then stays set.
  const std::string& refusal() const { return refusal_; }
  Version version() const { return version_; }
  const Terms& terms() const { return terms_; }

 private:
  Version version_ = 0;
  uint64_t generation_ = 0;
  Terms terms_;
  std::string refusal_;
};

}  // namespace paceline
