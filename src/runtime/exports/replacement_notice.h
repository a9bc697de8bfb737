// Keeps an export from replacing a file that is promoted at the same moment. The export puts up a
// notice, and only then asks the job. A promotion looks for notices once the job has it. So at
// least one of them learns of the other.
#pragma once

#include "runtime/locations/location.h"

namespace paceline {

// An empty file or object beside the export. Its name has the version that is being replaced, so
// one that is left behind does not stand in the way of the next.
class ReplacementNotice {
 public:
  ReplacementNotice(const Location& file, uint64_t version);
  ReplacementNotice(const ReplacementNotice&) = delete;
  ReplacementNotice& operator=(const ReplacementNotice&) = delete;
  ~ReplacementNotice();

  // Also looks beside the file that a link leads to.
  static std::optional<Location> Find(const Location& file, uint64_t version);

 private:
  const Location place_;
};

}  // namespace paceline
