#pragma once

#include <openssl/err.h>

#include <memory>
#include <shared_mutex>
#include <string>
#include <system_error>

#include "paceline/errors.h"

namespace paceline {

// Hold one while calling OpenSSL. It frees itself when the process exits, whatever other threads
// are doing, so the exit waits for each of these, and a thread that asks for one later stays there.
// A fork waits for them too, or the child could inherit one of OpenSSL's locks as held.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();

 private:
  std::shared_lock<std::shared_mutex> lock_;
};

template <auto Free>
struct FreeWith {
  void operator()(auto* object) const {
    const OpenSslUse use;
    Free(object);
  }
};

template <typename T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<Free>>;

// The root cause of this thread's last OpenSSL failure.
inline std::string TakeOpenSslError() {
  const auto code = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

inline void RequireOpenSsl(bool succeeded, const std::string& action) {
  if (!succeeded) throw Error("cannot " + action + ": " + TakeOpenSslError());
}

}  // namespace paceline
