#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <utility>

#include "core/base/bytes.h"

namespace paceline {

constexpr size_t kRowPageBytes = size_t{64} << 10;

// Uninitialised memory that its holder writes only while nobody shares it.
class Page {
 public:
  Page() = default;
  explicit Page(size_t size) : memory_(Buffer(size).memory()), size_(size) {}

  std::byte* data() const { return memory_.get(); }
  size_t size() const { return size_; }
  std::span<float> floats() const {
    return {reinterpret_cast<float*>(data()), size_ / sizeof(float)};
  }

  Bytes Share() const { return {memory_, data(), size_}; }
  // The count alone would not order other threads' last reads before our writes. Taking and
  // dropping a reference does.
  bool Writable() const { return memory_.use_count() == 1 && !Share().empty(); }
  // Takes memory of its own if it is shared, and returns what must be copied into that.
  Page Detach() { return Writable() ? Page() : std::exchange(*this, Page(size_)); }

 private:
  std::shared_ptr<std::byte> memory_;
  size_t size_ = 0;
};

}  // namespace paceline
