"""In C, a call that fails in an atexit handler frees memory twice, and the worker dies with its
steps.

Promise (docs/python.md, c_api.h): a wait that times out gives PACELINE_UNAVAILABLE with a message,
  "and the call can be repeated"; close "waits for every step". The library supports closing at exit
  (runtime/net/openssl.cc orders its handlers for that). A C worker closes in an atexit handler, as
  C programs do for want of destructors, and repeats the close through a short outage. If any
  earlier call of the main thread has failed, as here a look-up of a table that is yet to be
  declared, the process aborts or gets a garbled message. Its last step is then never saved.

Cause: LastError() in client/c_api/handles.cc is a `thread_local std::string`. exit() destroys the
  main thread's before it runs atexit handlers and statics' destructors, and Fail() then assigns to
  it. InterruptCheck() in client/driver.cc, and the two `latest` strings of the C API, have the same
  flaw.

Kind: needless error (a crash; unacknowledged steps are lost). --control closes at the end of main.
"""

from native import end_in_a_pause
from verdict import conclude, need

PROGRAM = r"""
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <paceline/c_api.h>
static paceline_worker* worker;
static void finish(void) {
  while (paceline_worker_close(worker, 0.5) == PACELINE_UNAVAILABLE)
    fprintf(stderr, "still closing: %s\n", paceline_last_error());
  paceline_free(worker);
}
int main(int argc, char** argv) {
  paceline_table* table; paceline_step* step; paceline_ticket* ticket;
  paceline_table_options options = {0};
  if (paceline_connect(argv[1], "w0", "", 60, &worker)) return 2;
  if (argc == 2) atexit(finish);
  if (paceline_worker_table(worker, "t", 60, &table) == PACELINE_INVALID_ARGUMENT &&
      paceline_worker_dense(worker, "t", 1, &options, 60, &table)) return 2;
  if (paceline_worker_next(worker, NULL, true, true, 60, &step)) return 2;
  puts("ready"); fflush(stdout); getchar();
  float one = 1;
  paceline_rows rows = {table, NULL, 0, &one, 1};
  paceline_push_options push = {.examples = 1, .lr_scale = 1};
  if (paceline_step_push(step, &rows, 1, &push, &ticket)) return 2;
  if (argc > 2) finish();
  return 0;
}
"""


def main():
    code, said, saved = end_in_a_pause(["cc", "-x", "c"], PROGRAM, seconds=3)
    need(code != 2, "the worker's calls succeed")
    is_garbled = any(not it.startswith(b"still closing: timed out") for it in said.splitlines())
    return code != 0 or saved != 1 or is_garbled


conclude(main)
