// Times synced appends to a replica's log, in the folder that TMPDIR names.
#include <benchmark/benchmark.h>

#include "admin/process/process.h"
#include "runtime/storage/folder_disk.h"

namespace paceline {
namespace {

// Each thread stands for one replica on the same disk.
void Append(benchmark::State& state, size_t log_bytes) {
  const TempFolder folder;
  FolderDisk disk(folder.path(), "benchmark", {});
  disk.ReadLog([](const Payload&) {});
  const Payload record = {Bytes::CopyOf(std::string(state.range(0), 'x'))};
  const Version versions_kept = log_bytes / std::max(SizeOf(record), kBlockBytes);
  Version version = 0;
  for ([[maybe_unused]] auto iteration : state) {
    disk.Append(++version, record);
    if (version % versions_kept == 0) disk.DropThrough(version);
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

BENCHMARK_CAPTURE(Append, log_of_128MB, size_t{128} << 20)
    ->Arg(200)
    ->Arg(1 << 20)
    ->Arg(32 << 20)
    ->Threads(1)
    ->Threads(12)
    ->UseRealTime()
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace paceline
