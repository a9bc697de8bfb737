"""In C++, step.extend(UINT64_MAX), for "as many as there are", shrinks the offer. The next take()
gives nothing, but uses items up.

They are saved as trained though no step saw them. With --control the step extends by a million. Run
it from the repository's root, for the headers.

Kind: lost data
Needs: rare
Promise: L43 and L94; paceline.h (Step::extend): "Puts up to `count` more of the pass's items on
  offer"
Cause: src/core/protocol/client/pass_share.cc, TryExtendOffer: OfferedItems() + items wraps.
  CountItems(offer) - skip in Step::take then wraps too.
"""

import subprocess
from pathlib import Path

import paceline

from verdict import conclude, on_cluster

SOURCE = r"""
#include <paceline/paceline.h>
int main(int argc, char** argv) {
  paceline::Worker worker = paceline::connect(argv[1], "w");
  const paceline::Table table = worker.sparse("seen", 1);
  while (auto step = worker.next(paceline::Pass{.name = "p", .items = 60, .batch = 5,
      .chunk = 20})) {
    std::vector<uint64_t> keys;
    for (auto range : step->take(5))
      for (auto i = range.begin; i < range.end; ++i) keys.push_back(i);
    try { step->extend(argc == 2 ? UINT64_MAX : 1'000'000); }
    catch (const paceline::InvalidArgument&) {}
    for (auto range : step->take(5))
      for (auto i = range.begin; i < range.end; ++i) keys.push_back(i);
    const std::vector<float> ones(keys.size(), 1);
    step->push({{table, keys, ones}}, {.examples = keys.size()}).wait();
  }
  worker.close();
}
"""


def main(job, folder, control):
    library = Path(paceline.__file__).parent / "lib" / "libpaceline.so"
    (folder / "m.cc").write_text(SOURCE)
    subprocess.run(
        ["c++", "-std=c++20", "-Iinclude", folder / "m.cc", library, "-o", folder / "m"], check=True
    )
    subprocess.run(
        ["env", f"LD_PRELOAD={library}", folder / "m", job] + ["control"] * control,
        check=True,
        timeout=60,
    )
    counts = paceline.observe(job).read({"seen": range(60)})["seen"].ravel().tolist()
    print("times each item was trained:", [int(count) for count in counts])
    return counts != [1] * 60


if __name__ == "__main__":
    conclude(on_cluster, main)
