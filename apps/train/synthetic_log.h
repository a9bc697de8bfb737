#pragma once

#include <array>
#include <cstdint>

#include "apps/train/click_log.h"

namespace paceline {

// A click log in which every example is a pure function of the seed and its index. Each field
// draws one key from a Zipf law, and a hidden factorization model decides the chance of a click.
// Published figures depend on these examples, so a test pins them.
class SyntheticLog final : public ClickLog {
 public:
  static constexpr size_t kFields = 16;

  struct Example {
    std::array<Feature, kFields> features;
    double teacher_logit = 0;
    bool clicked = false;
  };

  explicit SyntheticLog(uint64_t training_size, uint64_t seed = 0)
      : training_size_(training_size), seed_(seed) {}

  Example At(uint64_t index) const;

  uint64_t training_size() const override { return training_size_; }
  // The same examples whatever the training size.
  Range held_out() const override;
  uint64_t digest() const override;
  void Load(Range examples, Batch& into) const override;

 private:
  uint64_t training_size_;
  uint64_t seed_;
};

}  // namespace paceline
