#include "runtime/metrics/web_server.h"

#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <deque>
#include <latch>

#include "runtime/metrics/metrics.h"
#include "runtime/net/certificates.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

using testing::HasSubstr;

const std::string kLongText(3 << 20, 'x');

void AddText(httplib::Server& routes) {
  routes.Get("/text", [](const auto&, auto& reply) { reply.set_content(kLongText, "text/plain"); });
}

httplib::Result Get(const WebServer& server, const std::string& path) {
  return httplib::Client("127.0.0.1", server.address().port).Get(path);
}

TEST(WebServerTest, SilentAndEndlessRequestsAreCutOffAndDelayNobody) {
  const WebServer server({"127.0.0.1", 0}, {}, AddText);
  asio::io_context context;
  std::deque<asio::ip::tcp::socket> strangers;
  for (int i = 0; i < 100; ++i) {
    strangers.emplace_back(context).connect(
        {asio::ip::address_v4::loopback(), server.address().port});
    const std::string start = "GET /text HTTP/1.1\r\nX: " + std::string(i * 300, 'x');
    asio::error_code cut_off;
    asio::write(strangers.back(), asio::buffer(start), cut_off);
  }
  EXPECT_TRUE(Get(server, "/text").value().body == kLongText);
  for (auto& stranger : strangers) {
    std::string answer;
    asio::error_code ended;
    asio::read(stranger, asio::dynamic_buffer(answer), ended);
    EXPECT_EQ(answer, "");
  }
}

TEST(WebServerTest, TheLibrarySeesOnlyHeadersThatAHandlerNeeds) {
  const WebServer server({"127.0.0.1", 0}, {}, [](httplib::Server& routes) {
    routes.Get("/", [](const auto& request, auto& reply) {
      reply.set_content(request.get_header_value("Origin") + request.get_header_value("Range"),
                        "text/plain");
    });
  });
  const httplib::Result result =
      httplib::Client("127.0.0.1", server.address().port)
          .Get("/", {{"origin", "here"}, {"Range", "bytes=" + std::string(8000, '1') + "-"}});
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 200);
  EXPECT_EQ(result->body, "here");
}

TEST(WebServerTest, ABlockedSlowHandlerDelaysNoOtherPath) {
  std::latch entered(1);
  std::latch resume(1);
  const WebServer server({"127.0.0.1", 0}, {}, [&](httplib::Server& routes) {
    AddText(routes);
    routes.Get("/api/wait", [&](const auto&, auto&) {
      entered.count_down();
      resume.wait();
    });
  });
  const std::jthread waiter([&] { Get(server, "/api/wait"); });
  entered.wait();
  const httplib::Result result = Get(server, "/text");
  resume.count_down();
  EXPECT_TRUE(result && result->status == 200);
}

TEST(WebServerTest, BeyondLoopbackItServesOnlyHttps) {
  const Address everywhere{"0.0.0.0", 0};
  EXPECT_THROW(WebServer(everywhere, {}, AddText), InvalidArgument);

  const TempFolder folder;
  const TlsFiles files = Authority(folder.path()).IssueServer("node", {"127.0.0.1"});
  const WebServer server(everywhere, {.tls = files}, AddText);
  httplib::SSLClient browser("127.0.0.1", server.address().port);
  browser.set_ca_cert_path(files.ca);
  const httplib::Result result = browser.Get("/text");
  EXPECT_TRUE(result && result->body == kLongText);
  EXPECT_FALSE(Get(server, "/text"));
}

TEST(MetricsTest, ALabelStaysText) {
  Metrics metrics;
  metrics.Gauge("info", "Help", 1, {{"zone", "a\"} 2\nb"}});
  EXPECT_THAT(metrics.Text(), HasSubstr(R"(paceline_info{zone="a\"} 2\nb"} 1)"));
}

}  // namespace
}  // namespace paceline
