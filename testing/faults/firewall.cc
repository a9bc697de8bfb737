#include "testing/faults/firewall.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <filesystem>

#include "admin/process/process.h"
#include "paceline/errors.h"
#include "runtime/config/files.h"
#include "runtime/net/address.h"
#include "testing/faults/shim/conventions.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// Set to the namespace that we left, so that a stray copy of the variable proves nothing there.
constexpr const char* kOuterNetworkVariable = "PACELINE_OUTER_NETWORK";

std::vector<std::string> InNewNamespace(const std::string& program) {
  return {"unshare", "--user", "--map-root-user", "--net", "--", program};
}

std::string CurrentNetwork() { return fs::read_symlink("/proc/self/ns/net"); }

void BringUpLoopback() {
  const int control = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  ifreq request = {.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP;
  if (ioctl(control, SIOCSIFFLAGS, &request) != 0) ThrowErrno("cannot bring up loopback");
  close(control);
}

void RunNft(const std::string& script) {
  if (!InPrivateNetwork()) throw Error("a partition needs a private network namespace");
  const Finished nft = RunToEnd({"/usr/sbin/nft", script});
  if (nft.exit_code != 0) throw Error(fmt::format("nft, from nftables, failed: {}", nft.output));
}

// Each way to match a packet by one of its ends: 's' for the source, 'd' for the destination.
std::vector<std::string> Matches(const Side& side, char end) {
  std::vector<std::string> matches;
  std::vector<uint32_t> addresses(side.dialers.size());
  std::ranges::transform(side.dialers, addresses.begin(), shim::SourceAddressOf);
  if (!addresses.empty()) {
    matches.push_back(fmt::format("ip {}addr {{ {} }}", end, fmt::join(addresses, ", ")));
  }
  for (const std::string& listener : side.listeners) {
    const auto [host, port] = ParseAddress(listener);
    matches.push_back(fmt::format("ip {0}addr {1} tcp {0}port {2}", end, host, port));
  }
  if (matches.empty()) matches.emplace_back();
  return matches;
}

std::string DropRules(const Side& from, const Side& to, std::string_view condition = "") {
  std::string rules;
  for (const std::string& source : Matches(from, 's')) {
    for (const std::string& destination : Matches(to, 'd')) {
      rules += fmt::format("{} {} {} drop; ", source, destination, condition);
    }
  }
  return rules;
}

}  // namespace

bool CanMakePrivateNetwork() { return RunToEnd(InNewNamespace("true")).exit_code == 0; }

bool InPrivateNetwork() {
  const char* outer = std::getenv(kOuterNetworkVariable);
  return outer != nullptr && outer != CurrentNetwork();
}

void EnterPrivateNetwork() {
  if (InPrivateNetwork()) return BringUpLoopback();
  if (!CanMakePrivateNetwork()) {
    throw Error(
        "partitions and hosts need an unprivileged user namespace, which this machine refuses");
  }
  std::vector<std::string> arguments = InNewNamespace(fs::read_symlink("/proc/self/exe"));
  const std::vector<std::string> own = absl::StrSplit(ReadFile("/proc/self/cmdline"), '\0');
  arguments.insert(arguments.end(), own.begin() + 1, own.end() - 1);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  setenv(kOuterNetworkVariable, CurrentNetwork().c_str(), 1);
  execvp(pointers.front(), pointers.data());
  ThrowErrno("cannot run unshare");
}

std::string Cut(const Side& from, const Side& to, CutDirection direction) {
  static std::atomic<int> count = 0;
  // Bare acknowledgements pass a one-way cut, or TCP would soon stall the other way too.
  const std::string rules =
      direction == CutDirection::kBoth
          ? DropRules(from, to) + DropRules(to, from)
          : DropRules(from, to, "tcp flags psh") + DropRules(from, to, "meta length > 100");
  std::string name = fmt::format("cut{}_{}", getpid(), ++count);
  RunNft(fmt::format("table ip {} {{ chain input {{ type filter hook input priority 0; {}}}; }}",
                     name, rules));
  return name;
}

void Heal(const std::string& cut) { RunNft("delete table ip " + cut); }

}  // namespace paceline
