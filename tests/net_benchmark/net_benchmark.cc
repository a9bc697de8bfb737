// The transport alone, over loopback. CPU time counts both ends, and the kernel.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <deque>
#include <latch>
#include <semaphore>

#include "admin/process/process.h"
#include "core/base/check.h"
#include "runtime/net/certificates.h"
#include "runtime/net/network.h"

namespace paceline {
namespace {

Credentials NewCredentials(bool tls, const TempFolder& folder) {
  Credentials credentials{"job", NewSecret()};
  if (tls) credentials.tls = Authority(folder.path()).IssueServer("node", {"127.0.0.1"});
  return credentials;
}

// A node that acknowledges each message, and clients that keep a window of them in flight.
class Rig {
 public:
  Rig(bool tls, size_t node_threads, size_t bytes) : credentials_(NewCredentials(tls, folder_)) {
    const Buffer buffer(bytes);
    std::ranges::fill(buffer.As<char>(), 'x');
    payload_ = {buffer.Share()};
    node_.emplace(NetworkOptions{credentials_, Role::kNode, kNode, "127.0.0.1:0", node_threads});
    node_->Start({.on_message = [this, bytes](Sender from, const Message& message) {
      PACELINE_CHECK(SizeOf(message.payload) == bytes && message.payload[0].text().back() == 'x');
      node_->Send(from.peer, {});
    }});
  }

  void AddClient() {
    Client& client = clients_.emplace_back(
        NetworkOptions{credentials_, Role::kWorker, PeerOfSession(RandomId())});
    pb::Node node;
    node.set_name("node");
    node.set_address(node_->address());
    client.network.Introduce(node);
    client.network.Start({.on_message = [this, &client](Sender, const Message&) {
      SendNext(client);
      unanswered_->count_down();
    }});
  }

  void Run(int64_t messages_each, int64_t window) {
    unanswered_ = &latches_.emplace_back(messages_each * std::ssize(clients_));
    for (Client& client : clients_) {
      client.unsent = messages_each;
      for (int64_t i = 0; i < window; ++i) SendNext(client);
    }
    unanswered_->wait();
  }

 private:
  struct Client {
    explicit Client(const NetworkOptions& options) : network(options) {}
    std::atomic<int64_t> unsent = 0;
    Network network;
  };

  void SendNext(Client& client) {
    if (client.unsent-- > 0) client.network.Send(kNode, {.payload = payload_});
  }

  static inline const Peer kNode = PeerOfNode("node");
  TempFolder folder_;
  Credentials credentials_;
  Payload payload_;
  std::deque<std::latch> latches_;
  std::latch* unanswered_ = nullptr;
  std::optional<Network> node_;
  std::deque<Client> clients_;
};

void Push(benchmark::State& state, int64_t bytes, int64_t clients, int64_t window,
          int64_t threads) {
  const int64_t each = std::clamp<int64_t>((int64_t{200} << 20) / bytes, 1, 20'000 / clients);
  Rig rig(state.range(0) != 0, threads, bytes);
  for (int64_t i = 0; i < clients; ++i) rig.AddClient();
  rig.Run(each, window);
  for ([[maybe_unused]] auto iteration : state) rig.Run(each, window);
  state.SetItemsProcessed(state.iterations() * each * clients);
  state.SetBytesProcessed(state.iterations() * each * clients * bytes);
}

// From a thread that is not the network's, as a trainer's is.
void RoundTrip(benchmark::State& state) {
  Rig rig(state.range(0) != 0, 0, 100);
  rig.AddClient();
  rig.Run(1, 1);
  for ([[maybe_unused]] auto iteration : state) rig.Run(1, 1);
  state.SetItemsProcessed(state.iterations());
}

// Each new client opens connections with many nodes, which then fall idle.
void Connect(benchmark::State& state) {
  constexpr int kNodes = 200;
  const TempFolder folder;
  const Credentials credentials = NewCredentials(state.range(0) != 0, folder);
  std::counting_semaphore<> reached(0);
  std::deque<Network> networks;
  std::vector<pb::Node> nodes(kNodes);
  for (pb::Node& node : nodes) {
    node.set_name(std::to_string(networks.size()));
    Network& network = networks.emplace_back(
        NetworkOptions{credentials, Role::kNode, PeerOfNode(node.name()), "127.0.0.1:0"});
    network.Start({.on_message = [&](Sender, const Message&) { reached.release(); }});
    node.set_address(network.address());
  }
  const auto add_client = [&] {
    Network& client = networks.emplace_back(
        NetworkOptions{credentials, Role::kWorker, PeerOfSession(RandomId())});
    client.Start({});
    for (const pb::Node& node : nodes) {
      client.Introduce(node);
      client.Send(PeerOfNode(node.name()), {});
    }
    for (int i = 0; i < kNodes; ++i) reached.acquire();
  };
  add_client();
  const size_t heap_before = mallinfo2().uordblks;
  for ([[maybe_unused]] auto iteration : state) add_client();
  state.SetItemsProcessed(state.iterations() * kNodes);
  state.counters["heap_per_end"] = static_cast<double>(mallinfo2().uordblks - heap_before) /
                                   static_cast<double>(2 * state.items_processed());
}

void WithAndWithoutTls(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgName("tls")->Arg(0)->Arg(1);
  benchmark->UseRealTime()->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK(RoundTrip)->Apply(WithAndWithoutTls);
BENCHMARK_CAPTURE(Push, small_to_one_thread, 100, 200, 1, 0)->Apply(WithAndWithoutTls);
BENCHMARK_CAPTURE(Push, 4KB_to_8_threads, 4096, 32, 1, 8)->Apply(WithAndWithoutTls);
BENCHMARK_CAPTURE(Push, 625KB_to_4_threads, 625'000, 8, 2, 4)->Apply(WithAndWithoutTls);
BENCHMARK_CAPTURE(Push, 40MB_one_connection, 40'000'000, 1, 2, 1)->Apply(WithAndWithoutTls);
BENCHMARK(Connect)->Apply(WithAndWithoutTls)->Iterations(10);

}  // namespace
}  // namespace paceline
