#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "core/base/bytes.h"
#include "core/model/page.h"

namespace paceline {

// Hands out small pieces of memory that are all freed together. Unlike the heap's, those of a large
// store lie in huge pages, where a random lookup seldom misses the address cache.
class GrowingStore {
 public:
  // `size` must be a multiple of 64, which the piece is aligned to.
  void* Take(size_t size) {
    if (size > left_) {
      left_ = buffers_.emplace_back(std::max(size, std::min(bytes_, kRowPageBytes))).size();
      bytes_ += left_;
    }
    left_ -= size;
    return buffers_.back().data() + left_;
  }

  size_t bytes() const { return bytes_; }

 private:
  std::vector<Buffer> buffers_;
  size_t left_ = 0;  // In the last buffer.
  size_t bytes_ = 0;
};

}  // namespace paceline
