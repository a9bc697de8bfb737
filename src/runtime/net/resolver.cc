#include "runtime/net/resolver.h"

#include <fmt/core.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace paceline {
namespace {

// A fleet that redials a dead node must not flood the name servers.
constexpr Duration kLookupGap = 500ms;

std::optional<asio::ip::address> NumericAddress(const std::string& host) {
  asio::error_code not_numeric;
  const asio::ip::address ip = asio::ip::make_address(host, not_numeric);
  return not_numeric ? std::nullopt : std::optional(ip);
}

}  // namespace

struct Resolver::Names {
  struct Name {
    Answer answer;
    bool looking_up = false;
    Time next_lookup;
    std::vector<Done> waiting;
  };

  void Settle(const std::string& host, Answer answer) {
    Name& name = by_host[host];
    if (answer.ip || !name.answer.ip) name.answer = std::move(answer);
    name.looking_up = false;
    name.next_lookup = Time::clock::now() + kLookupGap;
    for (const Done& done : std::exchange(name.waiting, {})) done(name.answer);
  }

  std::mutex mutex;
  std::map<std::string, Name> by_host;
};

Resolver::Resolver() : names_(std::make_shared<Names>()) {}

Resolver::~Resolver() {
  const std::scoped_lock lock(names_->mutex);
  names_->by_host.clear();
}

void Resolver::Prefetch(const std::string& host) {
  if (NumericAddress(host)) return;
  const std::scoped_lock lock(names_->mutex);
  if (!names_->by_host.contains(host)) Refresh(host);
}

void Resolver::Find(const std::string& host, Done done) {
  if (const auto ip = NumericAddress(host)) return done({ip});
  const std::scoped_lock lock(names_->mutex);
  Names::Name& name = names_->by_host[host];
  if (!name.looking_up && Time::clock::now() >= name.next_lookup) Refresh(host);
  if (name.answer.ip || !name.looking_up) return done(name.answer);
  name.waiting.push_back(std::move(done));
}

void Resolver::Refresh(const std::string& host) {
  names_->by_host[host].looking_up = true;
  try {
    std::thread([names = names_, host] {
      Answer answer = LookUp(host);
      const std::scoped_lock lock(names->mutex);
      names->Settle(host, std::move(answer));
    }).detach();
  } catch (const std::system_error& error) {
    names_->Settle(host, {.error = fmt::format("no thread to look its name up: {}", error.what())});
  }
}

Resolver::Answer Resolver::LookUp(const std::string& host) {
  asio::io_context context;
  asio::error_code error;
  const auto results = asio::ip::tcp::resolver(context).resolve(host, "", {}, error);
  if (error) return {.error = error.message()};
  const auto is_v4 = [](const auto& result) { return result.endpoint().address().is_v4(); };
  const auto v4 = std::find_if(results.begin(), results.end(), is_v4);
  return {(v4 != results.end() ? v4 : results.begin())->endpoint().address()};
}

}  // namespace paceline
