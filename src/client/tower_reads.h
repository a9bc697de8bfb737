// How a step keeps its towers fresh. A tower is a dense table under an optimizer.
#pragma once

#include <set>
#include <span>

#include "client/step_reader.h"
#include "core/model/hint_maker.h"
#include "core/model/preview.h"

namespace paceline {

class TowerReads {
 public:
  TowerReads(Driver& driver, StepReader& reader) : driver_(driver), reader_(reader) {}

  // Serves a step's read. If it has a tower that is neither cached nor prefetched, that part waits
  // for the quorum's round or its preview, but gives up waiting in time for the `deadline`.
  Read::State Serve(std::span<const TableKeys> tables, const OpenStep& step,
                    const ReadOptions& options, Deadline deadline);

  // Moves the towers and hot rows out of a step's slices, unless its wave has no use for them.
  void TakeUrgent(std::span<const TableRows> rows, StepContents& step);

 private:
  void AwaitQuorum(Deadline deadline);
  void AwaitPreview(Deadline deadline);
  Read::State ServeWithPreview(std::span<const TableKeys> tables, const OpenStep& step,
                               Deadline deadline);

  Driver& driver_;
  StepReader& reader_;
  HintMaker hint_maker_;
  bool asks_for_previews_ = false;
  std::set<TableId> pushed_;  // The tables that the last step has trained,
  Version pushed_in_ = 0;     // and their epoch.
};

}  // namespace paceline
