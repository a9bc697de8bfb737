#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/wire/message.h"

namespace paceline {

// PEM files for one end of mutual TLS.
struct TlsFiles {
  std::filesystem::path ca;
  std::filesystem::path certificate;
  std::filesystem::path key;

  std::vector<std::filesystem::path> All() const { return {ca, certificate, key}; }
};

// What a process needs to be let into a job.
struct Credentials {
  std::string job_id;
  std::string secret;  // The job's own, or a weaker one from SecretFor.
  std::optional<TlsFiles> tls;
  bool trusted_network = false;  // Allows listening beyond loopback without TLS.
};

// 256 random bits, in hexadecimal.
std::string NewSecret();

// A secret that proves `role` and the roles below it, and reveals nothing of those above.
// Throws InvalidArgument if `secret` is itself too weak for the role.
std::string SecretFor(Role role, std::string_view secret);

// The highest role that a secret proves.
Role RoleOf(std::string_view secret);
std::string_view NameOf(Role role);

// HMAC-SHA256.
std::string Sign(std::string_view key, std::string_view text);
// Compares in a time that does not tell where the two differ.
bool SameSecret(std::string_view a, std::string_view b);

// Unpredictable, for sessions and boots.
uint64_t RandomId();

}  // namespace paceline
