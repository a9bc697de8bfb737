"""In a C++ step that uses items(), as the manual's does, upcoming() gives that step's own items and
not the next.

A loop that loads ahead with it trains the first batch twice and the last never. With --control the
step calls take(). Run it from the repository's root, for the headers.

Kind: wrong answer
Needs: plain use
Promise: L94, paceline.h (Step::upcoming): "Later steps offer them in this order, unless the worker
  lags or dies"
Cause: src/client/pass_items.cc, Step::upcoming skips taken.value_or(0), while push uses the whole
  offer.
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
  const paceline::Pass pass{.name = "p", .items = 40, .batch = 10, .fingerprint = "f", .ahead = 10};
  std::vector<paceline::Range> loaded;
  while (auto step = worker.next(pass)) {
    const auto offered = argc == 2 ? step->items() : step->take(10);
    if (loaded.empty() || offered.empty()) loaded = offered;
    std::vector<uint64_t> keys;
    for (auto range : loaded) for (auto i = range.begin; i < range.end; ++i) keys.push_back(i);
    try { loaded = step->upcoming(10); }
    catch (const paceline::InvalidArgument&) { loaded.clear(); }
    const std::vector<float> ones(keys.size(), 1);
    step->push({{table, keys, ones}}, {.examples = keys.size()});
  }
  worker.close();
}
"""


def main(job, folder, control):
    lib = Path(paceline.__file__).parent / "lib"
    (folder / "m.cc").write_text(SOURCE)
    build = [
        "c++",
        "-std=c++20",
        "-Iinclude",
        folder / "m.cc",
        lib / "libpaceline.so",
        "-o",
        folder / "m",
    ]
    subprocess.run(build, check=True)
    run = ["env", f"LD_PRELOAD={lib / 'libpaceline.so'}", folder / "m", job] + ["control"] * control
    subprocess.run(run, check=True, timeout=60)
    counts = paceline.observe(job).read({"seen": list(range(40))})["seen"].ravel().tolist()
    print("times each item was trained:", [int(count) for count in counts])
    return counts != [1] * 40


if __name__ == "__main__":
    conclude(on_cluster, main)
