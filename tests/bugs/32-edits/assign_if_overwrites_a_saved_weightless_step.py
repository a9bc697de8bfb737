"""assign_if with `no_step_since` or `untrained` reports no conflict, and overwrites an acknowledged
weightless step.

A C++ worker reads a counter (0) and notes the version. Another adds 7 with a weightless push, and
its ticket says saved. The first then assigns 100 on condition that no step has changed a table
since. It is told kNone, and the 7 is gone. The same happens with `untrained`, "the job holds no
step". With --control the push is an ordinary one, and both calls get kTrained.

Kind: lost data
Needs: plain use
Promise: L96, include/paceline/paceline.h (Condition): `no_step_since`, "no step has changed a table
  after this version"; nothing is assigned if the condition fails.
Cause: src/core/protocol/ledger/ledger.cc, Ledger::ApplySteps, moves `stepped_at` only for a step of
  weight over 0, and trained() goes by `progress`. Ledger::ConflictWith (conditions.cc) looks at
  nothing else.
"""

import subprocess
import tempfile
from pathlib import Path

import paceline

import verdict

SOURCE = r"""
#include <paceline/paceline.h>
#include <cstdio>
int main(int argc, char** argv) {
  paceline::Worker editor = paceline::connect(argv[1], "editor");
  paceline::Worker other = paceline::connect(argv[1], "other");
  const paceline::Table table = editor.sparse("counts", 1);
  const std::vector<uint64_t> key = {1};
  const std::vector<float> seven = {7}, hundred = {100};
  paceline::Observer observer = paceline::observe(argv[1]);
  int broken = 0;
  for (const bool untrained : {false, true}) {
    const uint64_t version = editor.assign_if({}, {}).version;
    other.begin().push({{other.table("counts"), key, seven}}, {.weightless = argc == 2}).wait();
    const float before = observer.read({{table, key}})[table][0];
    const paceline::Assigned done = editor.assign_if(
        {{table, key, hundred}},
        {.untrained = untrained, .no_step_since = untrained ? 0 : version});
    const float after = observer.read({{table, key}})[table][0];
    std::printf("%s: conflict %d, the row went from %g to %g\n",
                untrained ? "untrained" : "no_step_since",
                static_cast<int>(done.conflict), before, after);
    broken += after != before;
  }
  return broken > 0 ? 10 : 0;
}
"""


def main():
    program = tempfile.mkdtemp() + "/program"
    headers, library = (
        Path(verdict.__file__).parents[3] / "include",
        Path(paceline.__file__).parent / "lib",
    )
    flags = [f"-I{headers}", f"-L{library}", f"-Wl,-rpath,{library}", "-lpaceline", "-o", program]
    subprocess.run(["c++", "-std=c++20", "-xc++", "-", *flags], input=SOURCE, text=True, check=True)
    with paceline.local_cluster(shards=2, mode="async") as job:
        code = subprocess.run(
            [program, str(job)] + ["control"] * verdict.CONTROL, timeout=60
        ).returncode
    verdict.need(code in (0, 10), "the program ends")
    return code == 10


if __name__ == "__main__":
    verdict.conclude(main)
