#pragma once

#include <algorithm>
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

// The probes of the two kinds of node. The only user's text that they tell is metrics' names.
Health ProbeReplica(const pb::ReplicaBeat& report, Metrics& metrics);

// Prometheus takes a counter that falls for a restart. A rollback lowers the job's totals, and a
// negative loss the sum of losses, so only their rises are counted.
class RisingCounters {
 public:
  struct Course {
    double last = 0;
    double risen = 0;
    double fallen = 0;

    void MoveTo(double now) {
      fallen += std::max(last - now, 0.0);
      last = now;
      risen = std::max(risen, now + fallen);
    }
  };

  // Returns how far the value has fallen in all.
  double Add(const std::string& name, const std::string& help, auto value, Metrics& metrics) {
    Course& course = courses_[name];
    course.MoveTo(static_cast<double>(value));
    metrics.Counter(name, help, course.risen);
    return course.fallen;
  }

 private:
  std::map<std::string, Course> courses_;
};

class CoordinatorProbe {
 public:
  Health operator()(const pb::Status& status, bool etcd_answers, Metrics& metrics);

 private:
  void Accumulate(const pb::Status& status);
  void AddNamedMetrics(Metrics& metrics);

  // Workers leave and restart, but a counter must never fall.
  pb::WorkerTotals fleet_;
  std::map<std::string, pb::WorkerTotals> counted_;
  RisingCounters counters_;
  std::map<std::string, RisingCounters::Course> named_sums_;
};

}  // namespace paceline
