#include "runtime/net/openssl.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <cstdlib>
#include <mutex>

#include "core/base/check.h"

namespace paceline {
namespace {

constinit std::shared_mutex first_lock;
constinit std::shared_mutex* in_use = &first_lock;
// That lock lets new users pass a fork that waits for it, so they queue here meanwhile.
constinit std::mutex fork_turn;
constinit std::atomic<bool> fork_waits = false;
constinit thread_local int uses_of_thread = 0;
constinit std::atomic<bool> exiting = false;  // The exit has taken `in_use` for good.

void BeforeFork() {
  fork_turn.lock();
  if (exiting) return;
  fork_waits = true;
  in_use->lock();
}

void AfterForkInParent() {
  if (fork_waits.exchange(false)) in_use->unlock();
  fork_turn.unlock();
}

// The lock knows its owner by a thread's id, which is another here.
void AfterForkInChild() {
  in_use = new std::shared_mutex;
  fork_waits = exiting = false;
  fork_turn.unlock();
}

// Handlers run in reverse order. So this one, made after OpenSSL's and before the program's own
// statics, runs once their destructors have closed any connections, and before OpenSSL's.
[[gnu::constructor(101)]] void ParkThreadsAtExit() {
  const auto park = [] {
    const std::scoped_lock turn(fork_turn);
    exiting = true;
    in_use->lock();
  };
  // With no option at all, OpenSSL would return before it makes its handler.
  PACELINE_CHECK(OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr) == 1 &&
                 std::atexit(park) == 0 &&
                 pthread_atfork(BeforeFork, AfterForkInParent, AfterForkInChild) == 0);
}

// OpenSSL would free an ending thread's state by itself, but without the lock.
struct ThreadState {
  ~ThreadState() {
    const std::shared_lock lock(*in_use);
    OPENSSL_thread_stop();
  }
};

}  // namespace

OpenSslUse::OpenSslUse() {
  if (uses_of_thread++ == 0 && fork_waits) {
    const std::scoped_lock turn(fork_turn);
  }
  lock_ = std::shared_lock(*in_use);
  thread_local const ThreadState kState;
}

OpenSslUse::~OpenSslUse() { --uses_of_thread; }

}  // namespace paceline
