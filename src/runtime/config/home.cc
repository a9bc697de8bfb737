#include "runtime/config/home.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "runtime/config/files.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// Before 0.3.0 the file had no such line.
constexpr std::string_view kFormatName = "paceline home ";
constexpr std::string_view kFirstLine = "paceline home 2\n";

struct Home {
  std::string identity;
  std::string path;
};

fs::path FolderOf(const Job& job) { return job.file.parent_path(); }

Home ReadHome(const Job& job) {
  const fs::path file = FolderOf(job) / kHomeFileName;
  if (!is_regular_file(file)) return {};
  std::string text = ReadFile(file);
  if (text.starts_with(kFirstLine)) text.erase(0, kFirstLine.size());
  if (text.starts_with(kFormatName))
    throw InvalidArgument(fmt::format("{} was written by a later release", file.string()));
  const std::pair<std::string, std::string> lines = absl::StrSplit(text, absl::MaxSplits('\n', 1));
  return {lines.first, lines.second};
}

}  // namespace

void RecordHome(const Job& job) {
  const Home home = ReadHome(job);
  const std::string path = canonical(FolderOf(job));
  if (IsAtHome(job) && home.path == path) return;
  WritePrivateFile(FolderOf(job) / kHomeFileName,
                   fmt::format("{}{}\n{}", kFirstLine, FolderIdentity(path), path));
}

bool IsAtHome(const Job& job) { return ReadHome(job).identity == FolderIdentity(FolderOf(job)); }

std::optional<fs::path> OriginalOf(const Job& job) {
  fs::path home = ReadHome(job).path;
  if (home.empty() || IsAtHome(job)) return std::nullopt;
  try {
    if (equivalent(home, FolderOf(job))) return std::nullopt;
    const Job there = ReadJobFile(home / job.file.filename());
    if (there.credentials.job_id == job.credentials.job_id) return home;
  } catch (const std::exception&) {
    // No job that we could reach is there any more.
  }
  return std::nullopt;
}

bool HasOutlivedItsOriginal(const Job& job) {
  const fs::path home = ReadHome(job).path;
  return !home.empty() && home != canonical(FolderOf(job)) && !IsAtHome(job) && !OriginalOf(job);
}

void EnterFolder(Job& job) {
  if (!job.IsLocal()) return;
  const fs::path folder = FolderOf(job);
  fs::current_path(folder);
  const auto shorten = [&](fs::path& path) { path = "." / RelativeIfBelow(path, folder); };
  shorten(job.file);
  for (std::optional<TlsFiles>* tls : {&job.credentials.tls, &job.etcd.tls}) {
    if (!*tls) continue;
    for (fs::path* file : {&(*tls)->ca, &(*tls)->certificate, &(*tls)->key}) shorten(*file);
  }
  for (NodeSpec& server : job.servers) shorten(server.data_dir);
  for (NodeSpec& server : job.next_servers) shorten(server.data_dir);
}

std::unique_ptr<File> MarkAsRunning(const Job& job) {
  if (!job.IsLocal()) return nullptr;
  auto folder = std::make_unique<File>(FolderOf(job), O_RDONLY);
  folder->Mark();
  return folder;
}

bool IsRunningFromItsFolder(const Job& job) {
  return File(FolderOf(job), O_RDONLY).IsMarkedByAnother();
}

// A socket that is bound like this, and does not listen, keeps no node from starting.
bool IsInUse(const std::string& address) {
  const Address parsed = ParseAddress(address);
  sockaddr_in place{.sin_family = AF_INET, .sin_port = htons(parsed.port)};
  if (inet_pton(AF_INET, parsed.host.c_str(), &place.sin_addr) != 1) return false;
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (probe < 0) ThrowErrno("cannot make a socket");
  const absl::Cleanup close_probe = [probe] { close(probe); };
  const int yes = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  return bind(probe, reinterpret_cast<sockaddr*>(&place), sizeof place) != 0 && errno == EADDRINUSE;
}

std::optional<std::string> AddressHeldElsewhere(const Job& job) {
  std::vector<NodeSpec> nodes = job.coordinators;
  nodes.insert(nodes.end(), job.servers.begin(), job.servers.end());
  for (const NodeSpec& node : nodes) {
    const std::string& address = node.ListenAddress();
    if (!IsInUse(address)) continue;
    // Ours may have started before the first look. One that is ending lets go in any order.
    for (int looks = 0; looks < 10 && IsInUse(address); ++looks) {
      if (IsRunningFromItsFolder(job)) return std::nullopt;
      std::this_thread::sleep_for(20ms);
    }
    if (IsInUse(address) && !IsRunningFromItsFolder(job)) return address;
  }
  return std::nullopt;
}

void RequireOwnJob(const Job& job) {
  const std::string folder = FolderOf(job);
  if (!job.IsLocal() || !exists(FolderOf(job) / "data") || IsRunningFromItsFolder(job)) {
    return;
  }
  if (const auto original = OriginalOf(job)) {
    throw InvalidArgument(fmt::format(
        "{0} is a copy of {1}. `paceline up --job {0}` starts it as a job of its own, and "
        "`paceline credentials` makes a folder that leads to the original",
        folder, original->string()));
  }
  if (const auto address = AddressHeldElsewhere(job)) {
    throw InvalidArgument(fmt::format(
        "{0} is not running, but its address {1} is in use: by a copy of the folder, an earlier "
        "release or another program. Run `paceline up --job {0}`",
        folder, *address));
  }
}

}  // namespace paceline
