#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "client/neighbours/arena.h"
#include "core/base/bytes.h"

namespace paceline {

// A table's values as the aggregator read them for the whole host group.
class SharedValues {
 public:
  // Without a `place`, Private() copies them.
  SharedValues(Bytes values, std::optional<ArenaPlace> place);
  ~SharedValues();

  // The same values for this process alone, which it may change. Only the pages that it does change
  // are copied. Any thread may call it, and all get the same memory. Throws Error.
  std::span<float> Private();

 private:
  class Mapping;

  const Bytes values_;  // While these are held, the aggregator leaves their memory as it is.
  const std::optional<ArenaPlace> place_;
  std::mutex mutex_;
  std::unique_ptr<Mapping> mapping_;
  Buffer copy_;
};

}  // namespace paceline
