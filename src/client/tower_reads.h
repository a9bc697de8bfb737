// How a step keeps its towers fresh. A tower is a dense table under an optimizer.
#pragma once

#include <algorithm>
#include <set>
#include <span>

#include "client/step_reader.h"
#include "core/model/hint_maker.h"
#include "core/model/preview.h"

namespace paceline {

// How far the job had trained what a step has read.
struct ReadProgress {
  double oldest = 0;
  double hot = 0;  // Of its towers and hot rows.

  // What the rows' gradient is damped by. While cold rows carry under half of it, the fresh half
  // corrects them before any delay can make them swing. And an old row lacks nothing unless
  // somebody has pushed to it since, which the fleet does so often a clock. See
  // journal/rare-rows-age.md.
  double OfRows(double cold_share, double pushes_to_a_row) const {
    const double outdated = cold_share * std::min(pushes_to_a_row * (hot - oldest), 1.0);
    return hot - std::max(2 * outdated - 1, 0.0) * (hot - oldest);
  }
};

class TowerReads {
 public:
  TowerReads(Driver& driver, StepReader& reader) : driver_(driver), reader_(reader) {}

  // Serves a step's read. If it has a tower that is neither cached nor prefetched, that part waits
  // for the quorum's round or its preview, but gives up waiting in time for the `deadline`.
  Read::State Serve(std::span<const TableKeys> tables, const OpenStep& step,
                    const ReadOptions& options, Deadline deadline);

  // Makes a step's slices. Its towers and hot rows go apart, unless its wave has no use for them.
  void Split(std::span<const TableRows> rows, StepContents& step);
  // What the rows of the step that was last split are damped by.
  double ProgressOfRows(const ReadProgress& read) const;

 private:
  void AwaitQuorum(Deadline deadline);
  void AwaitPreview(Deadline deadline);
  Read::State ServeWithPreview(std::span<const TableKeys> tables, const OpenStep& step,
                               Deadline deadline);

  Driver& driver_;
  StepReader& reader_;
  HintMaker hint_maker_;
  bool asks_for_previews_ = false;
  std::optional<ReadEpoch::Mark> read_in_;
  std::set<TableId> pushed_;  // The tables that the last step has trained,
  Version pushed_in_ = 0;     // and their epoch.
};

}  // namespace paceline
