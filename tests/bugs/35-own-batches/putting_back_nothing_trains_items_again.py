"""After put_back(0), a C++ step that trains all of items() uses up none of them, so they are
trained again.

With --control, put_back(0) is not called. Run it from the repository's root, for the headers.

Kind: wrong answer
Needs: rare
Promise: L94, paceline.h (Step): "a step that never calls take() uses all of them"
Cause: src/client/pass_items.cc, Step::put_back turns `taken` from none (all) into 0.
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
  const paceline::Pass pass{.name = "p", .items = 40, .batch = 10, .fingerprint = "f"};
  for (int n = 0; auto step = worker.next(pass); ++n) {
    std::vector<uint64_t> keys;
    for (auto range : step->items())
      for (auto i = range.begin; i < range.end; ++i) keys.push_back(i);
    try { if (argc == 2 && n == 1) step->put_back(0); } catch (const paceline::InvalidArgument&) {}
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
