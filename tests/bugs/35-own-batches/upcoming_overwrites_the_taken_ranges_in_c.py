"""In C, paceline_step_upcoming overwrites or frees the ranges that paceline_step_take gave, so the
step trains other items than it uses up.

A step takes its items, asks which come next so as to load them ahead, and then trains its own. Some
items are never trained. With --control it copies its ranges first. Run it from the repository's
root, for the headers.

Kind: lost data
Needs: plain use
Promise: L101, c_api.h (paceline_step_items, paceline_step_take): "The ranges last until the next of
  these two calls for this step"
Cause: src/client/c_api/step.cc, Lend uses the one vector paceline_step::ranges for upcoming too.
"""

import subprocess
from pathlib import Path

import paceline

from verdict import conclude, on_cluster

SOURCE = r"""
#include <math.h>
#include <paceline/c_api.h>
#include <stdio.h>
#include <string.h>
#define OK(call) if ((call) != PACELINE_OK) return puts(paceline_last_error()), 1
int main(int argc, char** argv) {
  paceline_worker* worker;
  paceline_table* table;
  OK(paceline_connect(argv[1], "w", "", INFINITY, &worker));
  OK(paceline_worker_sparse(worker, "seen", 1, &(paceline_table_options){0}, INFINITY, &table));
  const paceline_pass pass = {.name = "p", .items = 40, .batch = 10};
  while (true) {
    paceline_step* step;
    OK(paceline_worker_next_in_pass(worker, &pass, &(paceline_pass_options){.ahead = 10},
        true, true, INFINITY, &step));
    if (step == NULL) break;
    const paceline_range *own, *later;
    paceline_range copy[10];
    size_t count, later_count, size = 0;
    OK(paceline_step_take(step, 10, &own, &count));
    if (argc > 2 && count > 0) own = memcpy(copy, own, count * sizeof *own);
    OK(paceline_step_upcoming(step, 10, &later, &later_count));
    uint64_t keys[10];
    float ones[10];
    for (size_t i = 0; i < count; ++i)
      for (uint64_t item = own[i].begin; item < own[i].end && size < 10; ++item)
        keys[size] = item, ones[size++] = 1;
    paceline_ticket* ticket;
    OK(paceline_step_push(step, &(paceline_rows){table, keys, size, ones, size}, 1,
        &(paceline_push_options){.lr_scale = 1}, &ticket));
    paceline_free(ticket);
    paceline_free(step);
  }
  OK(paceline_worker_close(worker, INFINITY));
}
"""


def main(job, folder, control):
    library = Path(paceline.__file__).parent / "lib" / "libpaceline.so"
    (folder / "m.c").write_text(SOURCE)
    subprocess.run(["cc", "-Iinclude", folder / "m.c", library, "-o", folder / "m"], check=True)
    subprocess.run(
        ["env", f"LD_PRELOAD={library}", folder / "m", job] + ["control"] * control,
        check=True,
        timeout=120,
    )
    counts = paceline.observe(job).read({"seen": range(40)})["seen"].ravel().tolist()
    print("times each item was trained:", [int(count) for count in counts])
    return counts != [1] * 40


if __name__ == "__main__":
    conclude(on_cluster, main)
