// Times what `paceline train` does with its files before it trains. Usage: read_cost FILE...
#include <fmt/core.h>
#include <sys/resource.h>

#include <vector>

#include "apps/train/file_log.h"
#include "core/base/time.h"
#include "paceline/errors.h"

int main(int argc, char** argv) try {
  const auto start = paceline::Time::clock::now();
  const paceline::FileLog log(std::vector<std::string>(argv + 1, argv + argc), {});
  const double seconds = paceline::ToSeconds(paceline::Time::clock::now() - start);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} examples in {:.3f} s, {} MiB of memory at most, digest {:016x}\n",
             log.held_out().end, seconds, usage.ru_maxrss >> 10, log.digest());
} catch (const paceline::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
