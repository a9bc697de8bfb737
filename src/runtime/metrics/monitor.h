#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/config/job.h"
#include "runtime/metrics/metrics.h"
#include "runtime/net/address.h"
#include "runtime/net/network.h"

namespace httplib {
class Server;
}  // namespace httplib

namespace paceline {

class WebServer;

struct Health {
  bool ok = false;
  std::string text;  // One line, for a person.
};

// Serves a node's /metrics and /health at its `http` address, if it has one.
class Monitor {
 public:
  // Adds the node's own figures, and judges it. It is called on the monitor's thread.
  using Probe = std::function<Health(Metrics&)>;
  using AddRoutes = std::function<void(httplib::Server&)>;

  Monitor(const Job& job, const NodeSpec& node, const Network& network, Probe probe,
          const AddRoutes& add_routes = {});
  ~Monitor();

 private:
  std::unique_ptr<WebServer> server_;
};

// Where a browser finds a node that has an `http` address.
std::string UrlOf(const NodeSpec& node, const Credentials& credentials);
Address HttpAddressOf(const NodeSpec& node);

// The probes of the two kinds of node. Nothing that they tell is a user's text.
Health ProbeReplica(const pb::ReplicaBeat& report, Metrics& metrics);

class CoordinatorProbe {
 public:
  Health operator()(const pb::Status& status, bool etcd_answers, Metrics& metrics);

 private:
  void Accumulate(const pb::Status& status);

  // Workers leave and restart, but a counter must never fall.
  pb::WorkerTotals fleet_;
  std::map<std::string, pb::WorkerTotals> counted_;
};

}  // namespace paceline
