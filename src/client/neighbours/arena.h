#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "client/neighbours/descriptor.h"

namespace paceline {

// Memory that one worker writes and its neighbours read. It has no name, so only those who are
// handed it can map it, and it goes with the last of them. Pages are taken as they are touched.
class Arena final : public BufferSource, public std::enable_shared_from_this<Arena> {
 public:
  // Both throw Error.
  Arena();
  static Bytes MapForReading(const Descriptor& file);

  std::shared_ptr<std::byte> Take(size_t size) override;
  bool Holds(const void* address) const override { return OffsetOf(address).has_value(); }
  // None if it lies elsewhere.
  std::optional<size_t> OffsetOf(const void* address) const;
  const Descriptor& file() const { return file_; }

 private:
  Descriptor file_;
  std::shared_ptr<std::byte> memory_;
  std::mutex mutex_;
  size_t used_ = 0;
  std::map<size_t, std::vector<std::byte*>> free_;  // By capacity.
};

}  // namespace paceline
