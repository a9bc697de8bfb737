#include "runtime/net/openssl.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <cstdlib>

#include "core/base/check.h"

namespace paceline {
namespace {

constinit std::shared_mutex in_use;

// Handlers run in reverse order. So this one, made after OpenSSL's and before the program's own
// statics, runs once their destructors have closed any connections, and before OpenSSL's.
[[gnu::constructor(101)]] void ParkThreadsAtExit() {
  static const pid_t kOwner = getpid();
  const auto park = [] {
    if (getpid() == kOwner) in_use.lock();  // A forked child may have inherited a held lock.
  };
  // With no option at all, OpenSSL would return before it makes its handler.
  PACELINE_CHECK(OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr) == 1 &&
                 std::atexit(park) == 0);
}

// OpenSSL would free an ending thread's state by itself, but without the lock.
struct ThreadState {
  ~ThreadState() {
    const std::shared_lock lock(in_use);
    OPENSSL_thread_stop();
  }
};

}  // namespace

OpenSslUse::OpenSslUse() : lock_(in_use) { thread_local const ThreadState kState; }

}  // namespace paceline
