"""In C++, a global Worker crashes in its destructor if an interrupt check is set, and its last step
is lost.

Promise (docs/cpp.md): "The destructor calls leave(), which waits 10 s at most and logs". The
  library supports a Worker that is a static (runtime/net/openssl.cc orders its exit handlers for
  that). A program keeps its Worker in a global, and sets an interrupt check whose closure owns its
  flag. Its last step takes over 0.1 s to be saved, here since a replica is paused for 1 s. It dies
  of SIGSEGV at exit.

Cause: InterruptCheck() in client/driver.cc is a `thread_local std::function`. exit() destroys the
  main thread's before the statics' destructors run, and Driver::Block then calls the freed closure.

Kind: needless error (a crash; unacknowledged steps are lost). --control leaves at the end of main.
"""

from native import end_in_a_pause
from verdict import conclude

PROGRAM = r"""
#include <atomic>
#include <cstdio>
#include <paceline/paceline.h>
std::optional<paceline::Worker> worker;
int main(int argc, char** argv) {
  worker = paceline::connect(argv[1], "w0");
  auto interrupted = std::make_shared<std::atomic<bool>>(false);
  paceline::set_interrupt_check([interrupted] { return interrupted->load(); });
  const paceline::Table table = worker->dense("t", 1);
  paceline::Step step = worker->next();
  puts("ready"); fflush(stdout); getchar();
  const std::vector<float> one{1};
  step.push({{table, {}, one}});
  if (argc > 2) worker.reset();
}
"""


def main():
    code, _, saved = end_in_a_pause(["c++", "-std=c++20", "-x", "c++"], PROGRAM, seconds=1)
    return code != 0 or saved != 1


conclude(main)
