#include "runtime/metrics/monitor.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "runtime/config/certificate_expiry.h"
#include "runtime/metrics/web_server.h"

namespace paceline {
namespace {

void AddProcess(Metrics& metrics) {
  size_t mapped_pages = 0;
  size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  metrics.Gauge("resident_memory_bytes", "Memory that the process holds",
                resident_pages * getpagesize());
  metrics.Counter("cpu_seconds", "Processor time used",
                  static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

void AddNetwork(const Network::Totals& totals, Metrics& metrics) {
  metrics.Gauge("connections", "Authenticated connections", totals.connections);
  metrics.Counter("sent_bytes", "Bytes sent to nodes and clients", totals.sent_bytes);
  metrics.Counter("received_bytes", "Bytes received from nodes and clients", totals.received_bytes);
  metrics.Counter("refused_connections", "Connections turned away, or ended for a bad message",
                  totals.refusals);
}

}  // namespace

Monitor::Monitor(const Job& job, const NodeSpec& node, const Network& network, Probe probe,
                 const AddRoutes& add_routes) {
  if (node.http.empty()) return;
  const Metrics::Labels identity = {
      {"job_id", job.credentials.job_id}, {"node", node.name}, {"zone", node.zone}};
  const auto certificates = std::make_shared<CertificateWatch>(job);
  const auto serve_metrics = [=, &network](const httplib::Request&, httplib::Response& response) {
    Metrics metrics;
    metrics.Gauge("node_info", "Which node this is", 1, identity);
    const Health health = probe(metrics);
    metrics.Gauge("healthy", "1 if /health says so", health.ok);
    AddNetwork(network.totals(), metrics);
    AddProcess(metrics);
    for (const CertificateExpiry& expiry : certificates->Expiries()) {
      metrics.Gauge("certificate_expiry_seconds", "The Unix time at which it expires",
                    expiry.time.time_since_epoch().count(), {{"use", expiry.use}});
    }
    response.set_content(metrics.Text(), "text/plain; version=0.0.4; charset=utf-8");
  };
  const auto serve_health = [probe = std::move(probe)](const httplib::Request&,
                                                       httplib::Response& response) {
    Metrics unused;
    const Health health = probe(unused);
    response.status = health.ok ? 200 : 503;
    response.set_content(health.text + "\n", "text/plain; charset=utf-8");
  };
  server_ = std::make_unique<WebServer>(ParseAddress(node.http), job.credentials,
                                        [&](httplib::Server& routes) {
                                          routes.Get("/metrics", serve_metrics);
                                          routes.Get("/health", serve_health);
                                          if (add_routes) add_routes(routes);
                                        });
}

Monitor::~Monitor() = default;

Address HttpAddressOf(const NodeSpec& node) {
  Address address = ParseAddress(node.http);
  if (address.host == "0.0.0.0" || address.host == "::") {
    address.host = ParseAddress(node.address).host;
  }
  return address;
}

std::string UrlOf(const NodeSpec& node, const Credentials& credentials) {
  const bool https = UsesHttps(ParseAddress(node.http), credentials);
  return (https ? "https://" : "http://") + ToString(HttpAddressOf(node));
}

}  // namespace paceline
