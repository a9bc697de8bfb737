#include "nodes/etcd_relay/etcd_relay.h"

#include <spdlog/spdlog.h>

#include "admin/cli/command.h"
#include "core/base/file_watch.h"
#include "runtime/config/job.h"
#include "runtime/net/process.h"

namespace paceline {
namespace {

constexpr Duration kGapBetweenLooks = 250ms;

struct Options {
  std::string job;
  std::string listen;
  std::string proxy;
  std::string member;
  std::set<std::string> peers;
  double start_patience = 0;
};

// False if the job file cannot be read now, which the host reports.
bool LearnPeers(const std::string& job_file, EtcdRelay& relay) {
  try {
    const Job job = LoadJob(job_file);
    for (const EtcdMemberSpec& peer : job.etcd_members) relay.AddPeer(peer.peer_address);
    return true;
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());
    return false;
  }
}

int Relay(const Options& options) {
  BecomeNode("etcd-relay");
  RequireOpenFiles(0);
  EtcdRelay relay(
      {ParseAddress(options.listen), ParseAddress(options.proxy), ParseAddress(options.member)},
      options.peers, FromSeconds(options.start_patience));
  FileWatch job_file({options.job});
  for (bool is_current = false; !WaitForStopSignal(kGapBetweenLooks);) {
    if (job_file.Changed() || !is_current) is_current = LearnPeers(options.job, relay);
  }
  return 0;
}

// What `paceline host` runs beside its member of etcd.
const CliCommand kEtcdRelay("etcd-relay", "", [](CLI::App& app) {
  auto options = std::make_shared<Options>();
  AddJobOption(app, options->job);
  app.add_option("--listen", options->listen)->required();
  app.add_option("--proxy", options->proxy)->required();
  app.add_option("--member", options->member)->required();
  app.add_option("--peer", options->peers);
  app.add_option("--start-patience", options->start_patience);
  return [options] { return Relay(*options); };
});

}  // namespace
}  // namespace paceline
