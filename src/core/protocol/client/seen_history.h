#pragma once

#include <algorithm>
#include <string>

#include "core/protocol/ledger/lineage.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// What a client has seen of its job. It will not work on with a job that has lost any of that.
class SeenHistory {
 public:
  // One that `may_return` goes on if the job gets back all that it has seen, as from newer disks.
  explicit SeenHistory(bool may_return = false) : may_return_(may_return) {}

  // False if the view must be ignored.
  bool Admit(const pb::View& view);
  // Of weights, which may come ahead of any view. They must be of a term that it knows.
  void NoteRead(const pb::Seen& read) { version_ = std::max(version_, read.version()); }
  // Empty unless the job has gone on from less.
  const std::string& refusal() const { return refusal_; }
  // The same, for what an earlier connection has seen. This one must have had a barrier since.
  std::string RefusalOf(const SeenHistory& earlier) const;
  // How many views have shown that.
  uint64_t refused_views() const { return refused_views_; }
  Version version() const { return version_; }
  const Terms& terms() const { return terms_; }

 private:
  bool may_return_;
  Version version_ = 0;
  Version viewed_ = 0;
  uint64_t generation_ = 0;  // Of that view.
  uint64_t refused_views_ = 0;
  Terms terms_;
  std::string refusal_;
};

}  // namespace paceline
