#include "runtime/etcd/client.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <future>

#include "runtime/etcd/api.pb.h"
#include "runtime/etcd/grpc_connection.h"
#include "runtime/net/address.h"
#include "runtime/net/resolver.h"

namespace paceline {
namespace {

namespace api = etcd_api;
using google::protobuf::MessageLite;

constexpr Duration kLongestTimeout = 2s;
// Far more than an election lets fail.
constexpr size_t kFailuresBeforeTryingAll = 64;

std::string ValueIn(const api::Got& got) {
  return got.entries().empty() ? "" : got.entries(0).value();
}

std::string ValueIn(const api::TransactionResult& result) {
  if (result.results().empty()) throw Unavailable("etcd did not say what the key holds");
  return ValueIn(result.results(0).got());
}

bool IsAlarm(const std::string& error) { return error.find("alarm:") != std::string::npos; }

bool IsRefusal(std::string_view error) {
  return error.find("permission denied") != std::string::npos ||
         error.find("user name is empty") != std::string::npos;
}

double MetricIn(std::string_view page, std::string_view name) {
  const std::string start = fmt::format("\n{} ", name);
  const size_t at = page.find(start);
  const std::string_view rest = at == page.npos ? "" : page.substr(at + start.size());
  double value = 0;
  if (!absl::SimpleAtod(std::string(rest.substr(0, rest.find('\n'))), &value))
    throw Unavailable(fmt::format("etcd has no metric {}", name));
  return value;
}

Address AddressOf(const std::string& endpoint, const EtcdOptions& options) {
  const std::string_view scheme = options.tls ? "https://" : "http://";
  if (!endpoint.starts_with(scheme)) {
    throw InvalidArgument(fmt::format(
        "etcd's endpoint '{}' must start with https:// if it has TLS files, and otherwise http://",
        endpoint));
  }
  return ParseAddress(endpoint.substr(scheme.size()));
}

}  // namespace

class EtcdClient::Connections {
 public:
  explicit Connections(EtcdOptions options) : options_(std::move(options)) {
    if (options_.endpoints.empty()) throw InvalidArgument("the job names no etcd endpoints");
    for (const std::string& endpoint : options_.endpoints) {
      members_.push_back({AddressOf(endpoint, options_)});
      resolver_.Prefetch(members_.back().address.host);
    }
    if (options_.tls) tls_.emplace(*options_.tls, TlsContext::Peers::kGrpcServers);
  }

  // The timeout follows etcd's pace, or a slow disk would keep every request from being answered.
  template <typename Reply>
  Reply Call(const std::string& method, const MessageLite& request) {
    const Time start = Time::clock::now();
    try {
      auto reply = CallMember<Reply>(current_, method, request);
      stretched_ = std::max(2 * (Time::clock::now() - start), stretched_ * 3 / 4);
      failures_ = lap_ends_at_ = 0;
      return reply;
    } catch (const Unavailable&) {
      if (Time::clock::now() - start >= Timeout() / 2) stretched_ = Timeout() * 9 / 8;
      ++failures_;
      TurnToNext();
      throw;
    }
  }

  template <typename Reply>
  Reply CallMember(size_t index, const std::string& method, const MessageLite& request) {
    const auto [ok, text] = Exchange(members_.at(index), [&](GrpcConnection& to, Time deadline) {
      return to.Call("/etcdserverpb." + method, request.SerializeAsString(), deadline);
    });
    Reply reply;
    if (ok && reply.ParseFromString(text)) return reply;
    throw Unavailable(fmt::format("etcd at {}: {}", options_.endpoints[index],
                                  ok ? "its reply is malformed" : text));
  }

  std::string Get(const std::string& path) {
    const auto [ok, text] = Exchange(members_[current_], [&](GrpcConnection& to, Time deadline) {
      return to.Get(path, deadline);
    });
    if (!ok) throw Unavailable(fmt::format("etcd at {}: {}", options_.endpoints[current_], text));
    return text;
  }

  size_t current() const { return current_; }
  void set_current(size_t index) { current_ = index; }
  void PassOver(std::vector<bool> gone) { gone_ = std::move(gone); }

 private:
  struct Member {
    Address address;
    std::unique_ptr<GrpcConnection> connection;
  };

  void TurnToNext() {
    const bool tries_all = failures_ % kFailuresBeforeTryingAll == 0;
    if (tries_all) lap_ends_at_ = failures_ + members_.size();
    for (size_t tried = 0; tried < members_.size(); ++tried) {
      current_ = (current_ + 1) % members_.size();
      if (failures_ < lap_ends_at_ || current_ >= gone_.size() || !gone_[current_]) return;
    }
  }

  GrpcConnection::Reply Exchange(Member& member, const auto& ask) {
    try {
      if (!member.connection || !member.connection->IsOpen()) {
        const Endpoint endpoint(Resolve(member.address.host), member.address.port);
        // A handshake needs no quorum, so a paused member is passed over sooner than a slow one.
        member.connection =
            std::make_unique<GrpcConnection>(endpoint, member.address.host, tls_ ? &*tls_ : nullptr,
                                             Time::clock::now() + Timeout() / 2);
      }
      return ask(*member.connection, Time::clock::now() + Timeout());
    } catch (const Error& error) {
      member.connection.reset();
      return {false, error.what()};
    }
  }

  asio::ip::address Resolve(const std::string& host) {
    const auto promise = std::make_shared<std::promise<Resolver::Answer>>();
    std::future<Resolver::Answer> pending = promise->get_future();
    resolver_.Find(host, [promise](const Resolver::Answer& found) { promise->set_value(found); });
    if (!options_.awaits_names && pending.wait_for(Timeout()) != std::future_status::ready)
      throw Broken("no name server has answered yet");
    const Resolver::Answer answer = pending.get();
    if (!answer.ip) throw Broken(answer.error);
    return *answer.ip;
  }

  Duration Timeout() const {
    return std::max(options_.timeout, std::min(stretched_, kLongestTimeout));
  }

  EtcdOptions options_;
  std::optional<TlsContext> tls_;
  Resolver resolver_;
  std::vector<Member> members_;
  std::vector<bool> gone_;
  size_t current_ = 0;
  size_t failures_ = 0;  // In a row.
  size_t lap_ends_at_ = 0;
  Duration stretched_{};
};

EtcdClient::EtcdClient(EtcdOptions options)
    : connections_(std::make_unique<Connections>(std::move(options))) {}

EtcdClient::~EtcdClient() = default;

std::string EtcdClient::Read(const std::string& key) {
  api::Get get;
  get.set_key(key);
  const auto got = connections_->Call<api::Got>("KV/Range", get);
  cluster_ = got.header().cluster();
  return ValueIn(got);
}

std::string EtcdClient::ReadThroughLog(const std::string& key) {
  api::Transaction read;
  read.add_then()->mutable_get()->set_key(key);
  // With no condition this never runs. It only keeps etcd from taking the request for a read.
  read.add_otherwise()->mutable_erase()->set_key(key + "/none");
  const auto result = connections_->Call<api::TransactionResult>("KV/Txn", read);
  cluster_ = result.header().cluster();
  return ValueIn(result);
}

std::string EtcdClient::Swap(const std::string& key, const std::string& expected,
                             const std::string& desired,
                             const std::map<std::string, std::string>& others) {
  api::Transaction swap;
  api::Transaction::Condition& unchanged = *swap.add_conditions();
  unchanged.set_key(key);
  if (expected.empty()) {  // No value compares equal to an absent key's.
    unchanged.set_subject(api::Transaction::Condition::CREATED);
    unchanged.set_created(0);
  } else {
    unchanged.set_subject(api::Transaction::Condition::VALUE);
    unchanged.set_value(expected);
  }
  const auto put = [&](const std::string& name, const std::string& value) {
    api::Transaction::Put& operation = *swap.add_then()->mutable_put();
    operation.set_key(name);
    operation.set_value(value);
  };
  put(key, desired);
  for (const auto& [other, value] : others) put(other, value);
  swap.add_otherwise()->mutable_get()->set_key(key);
  const auto result = connections_->Call<api::TransactionResult>("KV/Txn", swap);
  cluster_ = result.header().cluster();
  return result.succeeded() ? desired : ValueIn(result);
}

std::vector<EtcdMember> EtcdClient::Members() {
  const auto list = connections_->Call<api::MemberList>("Cluster/MemberList", api::Empty());
  std::vector<EtcdMember> members;
  for (const auto& member : list.members()) {
    members.push_back({.id = member.id(),
                       .name = member.name(),
                       .peer_urls = {member.peer_urls().begin(), member.peer_urls().end()},
                       .is_learner = member.is_learner()});
  }
  return members;
}

void EtcdClient::AddMember(const std::string& peer_url) {
  api::AddMember request;
  request.add_peer_urls(peer_url);
  connections_->Call<api::Empty>("Cluster/MemberAdd", request);
}

void EtcdClient::AddLearner(const std::string& peer_url) {
  api::AddMember request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  connections_->Call<api::Empty>("Cluster/MemberAdd", request);
}

void EtcdClient::Promote(uint64_t id) {
  api::OneMember request;
  request.set_id(id);
  connections_->Call<api::Empty>("Cluster/MemberPromote", request);
}

void EtcdClient::RemoveMember(uint64_t id) {
  api::OneMember request;
  request.set_id(id);
  connections_->Call<api::Empty>("Cluster/MemberRemove", request);
}

void EtcdClient::MoveLeader(uint64_t to) {
  api::MoveLeader request;
  request.set_to(to);
  connections_->Call<api::Empty>("Maintenance/MoveLeader", request);
}

EtcdSyncs EtcdClient::Syncs() {
  const std::string page = connections_->Get("/metrics");
  return {FromSeconds(MetricIn(page, "etcd_disk_wal_fsync_duration_seconds_sum")),
          static_cast<uint64_t>(MetricIn(page, "etcd_disk_wal_fsync_duration_seconds_count"))};
}

size_t EtcdClient::current() const { return connections_->current(); }
void EtcdClient::set_current(size_t index) { connections_->set_current(index); }
void EtcdClient::PassOver(std::vector<bool> gone) { connections_->PassOver(std::move(gone)); }

EtcdHealth EtcdClient::Health(size_t index, const std::string& own_key) {
  try {
    const auto status =
        connections_->CallMember<api::Status>(index, "Maintenance/Status", api::Empty());
    return {.reachable = true,
            .has_leader = status.leader() != 0,
            .is_leader = status.leader() == status.header().member(),
            .alarmed = std::ranges::any_of(status.errors(), IsAlarm),
            .cluster = status.header().cluster(),
            .member = status.header().member(),
            .is_learner = status.is_learner()};
  } catch (const Unavailable& error) {
    if (!IsRefusal(error.what())) return {};
  }
  try {
    api::Get get;
    get.set_key(own_key);
    const auto got = connections_->CallMember<api::Got>(index, "KV/Range", get);
    return {.reachable = true, .has_leader = true, .cluster = got.header().cluster()};
  } catch (const Unavailable& error) {
    return {.reachable = true, .refuses = IsRefusal(error.what())};
  }
}

bool EtcdClient::Refuses(size_t index, const std::string& key) {
  try {
    api::Get get;
    get.set_key(key);
    connections_->CallMember<api::Got>(index, "KV/Range", get);
    return false;
  } catch (const Unavailable& error) {
    return IsRefusal(error.what());
  }
}

}  // namespace paceline
