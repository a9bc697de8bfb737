#pragma once

#include <asio/ip/address.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

namespace paceline {

// Keeps the last good address of each host name. Every lookup has a thread of its own, so a silent
// name server holds up only the first use of a name. Thread-safe.
class Resolver {
 public:
  struct Answer {
    std::optional<asio::ip::address> ip;
    std::string error;  // If there is none.
  };
  using Done = std::function<void(const Answer&)>;

  Resolver();
  ~Resolver();
  Resolver(const Resolver&) = delete;
  Resolver& operator=(const Resolver&) = delete;

  // Looks the name up, if that has never been tried.
  void Prefetch(const std::string& host);
  // Answers at once if the name has ever had an address, and looks it up again for the next call.
  // Otherwise it answers from another thread. `done` must not block, or call the resolver.
  void Find(const std::string& host, Done done);

  // Blocks. Both ends of a connection must pick the same of a name's addresses, so all use this.
  static Answer LookUp(const std::string& host);

 private:
  struct Names;
  void Refresh(const std::string& host);

  std::shared_ptr<Names> names_;  // A lookup cannot be cancelled, so it may outlive the resolver.
};

}  // namespace paceline
