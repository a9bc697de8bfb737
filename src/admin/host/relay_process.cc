#include "admin/host/relay_process.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "admin/process/poll.h"
#include "core/base/program_names.h"
#include "runtime/config/own_name.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

constexpr const char* kLoopback = "127.0.0.1";
constexpr Duration kLongestStart = 30s;

std::string TextOf(const Endpoint& endpoint) { return ToString({kLoopback, endpoint.port()}); }

bool Listens(const Endpoint& endpoint) {
  try {
    const Socket socket = Socket::Connect(endpoint);
    pollfd connected{.fd = socket.fd(), .events = POLLOUT};
    poll(&connected, 1, 1s / 1ms);
    socket.FinishConnect();
    return true;
  } catch (const Broken&) {
    return false;
  }
}

}  // namespace

// A member that joins would end if its first dial failed.
RelayProcess::RelayProcess(const Job& job, EtcdMemberSpec member, Duration start_patience)
    : member_(std::move(member)),
      for_peers_(NumericListenAddress(member_.PeerListenAddress())),
      process_(Spawn(job, start_patience)) {
  const auto is_settled = [this] { return !process_.Running() || Listens(ports_.proxy); };
  if (PollUntil(is_settled, kLongestStart) && process_.Running()) return;
  process_.Kill();
  throw Error("its relay cannot listen on " + for_peers_);
}

// Should another program take one first, the member is started again with others.
RelayProcess::Ports RelayProcess::FreePorts() {
  const Endpoint any(asio::ip::make_address(kLoopback), 0);
  const Socket proxy = Socket::Listen(any);
  const Socket member = Socket::Listen(any);
  return {proxy.local_endpoint(), member.local_endpoint()};
}

Process RelayProcess::Spawn(const Job& job, Duration start_patience) {
  Launch launch{{PacelineProgram(kNodeProgram), "etcd-relay", "--job", job.file, "--listen",
                 for_peers_, "--proxy", TextOf(ports_.proxy), "--member", TextOf(ports_.member)}};
  launch.arguments.push_back(fmt::format("--start-patience={}", ToSeconds(start_patience)));
  // The job file may be amid a bad edit.
  for (const EtcdMemberSpec& peer : job.etcd_members) peers_.insert(peer.peer_address);
  for (const std::string& peer : peers_) launch.arguments.push_back("--peer=" + peer);
  Process process = Process::Spawn(launch);
  spdlog::info("started the relay of {} as process {}", member_.name, process.pid());
  return process;
}

void RelayProcess::Revive(const Job& job) {
  if (process_.Running()) return;
  spdlog::warn("the relay of {} ended with code {}", member_.name, process_.Wait());
  try {
    process_ = Spawn(job);
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
}

Launch RelayProcess::LaunchBehind(const Job& job, const std::vector<std::string>& flags) const {
  EtcdMemberSpec behind = member_;
  behind.peer_listen = TextOf(ports_.member);
  Launch launch = EtcdLaunch(job, behind, flags);
  launch.environment["HTTPS_PROXY"] = "http://" + TextOf(ports_.proxy);
  // Its JSON gateway dials its own client port.
  launch.environment["NO_PROXY"] = NumericListenAddress(member_.ListenAddress());
  return launch;
}

}  // namespace paceline
