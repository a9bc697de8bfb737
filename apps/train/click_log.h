#pragma once

#include <cstdint>

#include "apps/train/batch.h"
#include "apps/train/files/columns.h"
#include "paceline/paceline.h"

namespace paceline {

// Examples that any process can load by index.
class ClickLog {
 public:
  virtual ~ClickLog() = default;

  // Training examples are numbered from 0.
  virtual uint64_t training_size() const = 0;
  virtual Range held_out() const = 0;
  // Equal for logs with the same training examples, so that a job can tell what it has trained.
  virtual uint64_t digest() const = 0;
  virtual void Load(Range examples, Batch& into) const = 0;
  // Of the files that the training examples came from, if any.
  virtual Reading reading() const { return {}; }
};

}  // namespace paceline
