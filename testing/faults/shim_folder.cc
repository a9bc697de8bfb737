#include "testing/faults/shim_folder.h"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "core/base/bytes.h"
#include "runtime/config/files.h"
#include "testing/faults/shim/conventions.h"

asm(".pushsection .rodata\n"
    "paceline_shim_begin: .incbin \"" PACELINE_SHIM_FILE
    "\"\n"
    "paceline_shim_end:\n"
    ".popsection");
extern "C" __attribute__((visibility("hidden"))) const char paceline_shim_begin[],
    paceline_shim_end[];

namespace paceline {
namespace {

constexpr std::string_view kLibraryName = "shim.so";

}  // namespace

ShimFolder::ShimFolder(std::filesystem::path folder) : folder_(std::move(folder)) {
  std::filesystem::create_directories(folder_);
  WritePrivateFile(folder_ / kLibraryName, {&paceline_shim_begin[0], &paceline_shim_end[0]});
}

void ShimFolder::Preload(Launch& launch) const {
  launch.environment["LD_PRELOAD"] = folder_ / kLibraryName;
  launch.environment[shim::kFolderVariable] = folder_;
  // AddressSanitizer otherwise insists on being the first library.
  const char* options = std::getenv("ASAN_OPTIONS");
  launch.environment["ASAN_OPTIONS"] =
      fmt::format("{}:verify_asan_link_order=0", options != nullptr ? options : "");
}

void ShimFolder::SetFault(pid_t pid, const char* fault, bool on) const {
  const std::filesystem::path flag = folder_ / fmt::format("{}.{}", pid, fault);
  if (on) {
    const std::ofstream created(flag);
  } else {
    std::filesystem::remove(flag);
  }
}

// Each write is kept up to a random point, and zeros take the place of the rest.
void ShimFolder::LoseUnsyncedWrites(std::mt19937_64& random) const {
  namespace fs = std::filesystem;
  for (const fs::path& list : std::vector<fs::path>(fs::directory_iterator(folder_), {})) {
    const fs::path link = fs::path(list).replace_extension(shim::kLinkSuffix);
    if (!list.string().ends_with(shim::kExtentsSuffix) || !fs::exists(link)) continue;
    std::fstream file(link, std::ios::in | std::ios::out | std::ios::binary);
    const Bytes extents = Bytes::CopyOf(ReadFile(list));
    for (const auto [offset, size] : extents.As<shim::Extent>()) {
      const uint64_t begin = offset + (random() % 2 == 0 ? 0 : random() % (size + 1));
      const uint64_t end = std::min<uint64_t>(offset + size, fs::file_size(link));
      if (begin < end)
        file.seekp(static_cast<std::streamoff>(begin)) << std::string(end - begin, '\0');
    }
    fs::remove(list);
    fs::remove(link);
  }
}

}  // namespace paceline
