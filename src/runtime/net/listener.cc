#include "runtime/net/listener.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "runtime/net/process.h"
#include "runtime/net/resolver.h"

namespace paceline {
namespace {

constexpr size_t kMaxStrangers = 4096;       // A whole fleet may start at once.
constexpr size_t kOpenFilesPerStranger = 4;  // A node has two ports, and peers and files besides.
// No accepted connection gets the last of the open files: a replica stops if its log cannot have
// one.
constexpr size_t kMostKeptFiles = 64;
constexpr size_t kOpenFilesPerKeptFile = 4;
// In a crowd, strangers get less time, so that silent ones cannot keep the rest out for long.
constexpr Duration kPatience = 5s;
constexpr Duration kPatienceInCrowd = 1s;
constexpr Duration kPause = 10ms;
constexpr int kAcceptsPerTurn = 32;

Socket Listen(const Address& address) {
  try {
    const Resolver::Answer answer = Resolver::LookUp(address.host);
    if (!answer.ip) throw Broken(answer.error);
    return Socket::Listen({*answer.ip, address.port});
  } catch (const std::runtime_error& error) {
    throw Error(fmt::format("cannot listen on {}: {}", ToString(address), error.what()));
  }
}

// A new file gets the lowest free number, so all below that one are taken.
void RequireRoomForConnection(const Socket& listening, size_t limit) {
  const int lowest_free = fcntl(listening.fd(), F_DUPFD_CLOEXEC, 0);
  if (lowest_free >= 0) close(lowest_free);
  const size_t usable = limit - std::min(kMostKeptFiles, limit / kOpenFilesPerKeptFile);
  if (lowest_free >= 0 && std::cmp_less(lowest_free, usable)) return;
  throw Broken(fmt::format("nearly all of {} open files are in use (raise `ulimit -n`)", limit));
}

}  // namespace

void CheckMayListen(const Address& address, const Credentials& credentials) {
  if (IsLoopback(address.host) || credentials.tls || credentials.trusted_network) return;
  throw InvalidArgument(fmt::format(
      "{} is beyond loopback, so the job needs TLS: run `paceline certs`, or put "
      "`trusted_network = true` in the job file if nobody else can read or alter its traffic",
      ToString(address)));
}

Listener::Listener(IoThread& thread, const Address& address, Handlers handlers)
    : thread_(thread),
      handlers_(std::move(handlers)),
      socket_(Listen(address)),
      readiness_(thread, socket_),
      address_{address.host, socket_.local_endpoint().port()} {
  readiness_.WhenReadable([this] { Accept(); });
}

size_t Listener::MostStrangers() {
  return std::min(kMaxStrangers, OpenFileLimit() / kOpenFilesPerStranger);
}

void Listener::Accept() {
  const auto again = [this] { Accept(); };
  const size_t limit = OpenFileLimit();
  const size_t most = MostStrangers();
  try {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      if (strangers_ >= most) return thread_.After(kPause, again);
      RequireRoomForConnection(socket_, limit);
      Endpoint from;
      Socket socket = socket_.Accept(from);
      if (!socket.is_open()) break;
      const bool crowd = ++strangers_ > most / 2;
      handlers_.on_accept(std::move(socket), from, crowd ? kPatienceInCrowd : kPatience);
    }
  } catch (const Broken& error) {
    handlers_.on_error(fmt::format("cannot accept a connection: {}", error.what()));
    return thread_.After(kPause, again);
  }
  readiness_.WhenReadable(again);
}

}  // namespace paceline
