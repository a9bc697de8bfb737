#include "runtime/net/credentials.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>

#include "core/base/check.h"
#include "runtime/net/openssl.h"

namespace paceline {
namespace {

constexpr size_t kDigestBytes = 32;

std::string PrefixOf(Role role) { return fmt::format("{}:", NameOf(role)); }

}  // namespace

std::string NewSecret() {
  const OpenSslUse use;
  std::string bits(kDigestBytes, '\0');
  PACELINE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(bits.data()), kDigestBytes) == 1);
  return absl::BytesToHexString(bits);
}

// Each role's secret is a hash of the next higher role's, so a node can verify them all.
std::string SecretFor(Role role, std::string_view secret) {
  const Role held = RoleOf(secret);
  if (held == role) return std::string(secret);
  if (held < role) {
    throw InvalidArgument(
        fmt::format("this needs the job's {} credentials, but was given only {} credentials",
                    NameOf(role), NameOf(held)));
  }
  const std::string prefix = PrefixOf(held == Role::kNode ? Role::kOperator : Role::kWorker);
  return SecretFor(role, prefix + absl::BytesToHexString(Sign(secret, prefix)));
}

Role RoleOf(std::string_view secret) {
  for (const Role role : {Role::kWorker, Role::kOperator}) {
    if (secret.starts_with(PrefixOf(role))) return role;
  }
  return Role::kNode;
}

std::string_view NameOf(Role role) {
  constexpr std::array<std::string_view, 3> kNames = {"worker", "operator", "node"};
  return kNames.at(static_cast<size_t>(role));
}

std::string Sign(std::string_view key, std::string_view text) {
  const OpenSslUse use;
  std::string digest(kDigestBytes, '\0');
  PACELINE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                      reinterpret_cast<uint8_t*>(digest.data()), nullptr) != nullptr);
  return digest;
}

bool SameSecret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

uint64_t RandomId() {
  const OpenSslUse use;
  uint64_t id = 0;
  PACELINE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&id), sizeof id) == 1);
  return id;
}

}  // namespace paceline
