#include "runtime/locations/s3_keys.h"

#include <fmt/core.h>

#include <array>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "paceline/errors.h"
#include "runtime/locations/aws_profile.h"

namespace paceline {
namespace {

std::string OutputOf(const std::string& command, const std::string& profile) {
  // NOLINTNEXTLINE(bugprone-command-processor,cert-env33-c): it is the user's own command line.
  FILE* pipe = popen(command.c_str(), "re");
  std::string output;
  std::array<char, 4096> buffer{};
  while (pipe != nullptr && std::feof(pipe) == 0 && std::ferror(pipe) == 0) {
    output.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), pipe));
  }
  if (pipe == nullptr || pclose(pipe) != 0) {
    throw InvalidArgument(fmt::format("the credential_process of profile '{}' failed", profile));
  }
  return output;
}

S3Keys KeysOfProcess(const std::string& command, const std::string& profile) {
  try {
    const auto json = nlohmann::json::parse(OutputOf(command, profile));
    const auto token = json.value("SessionToken", nlohmann::json());
    return {.id = json.at("AccessKeyId"),
            .secret = json.at("SecretAccessKey"),
            .token = token.is_null() ? "" : token.get<std::string>(),
            .profile = profile};
  } catch (const nlohmann::json::exception&) {  // Its text may quote a secret.
    throw InvalidArgument(
        fmt::format("the credential_process of profile '{}' must print JSON with AccessKeyId and "
                    "SecretAccessKey",
                    profile));
  }
}

S3Keys KeysOf(const AwsProfile& profile) {
  const std::string command = profile.Get("credential_process");
  S3Keys keys{.id = profile.Get("aws_access_key_id"),
              .secret = profile.Get("aws_secret_access_key"),
              .token = profile.Get("aws_session_token"),
              .profile = profile.name()};
  // Keys beside a role are only for assuming it.
  if (!profile.Get("role_arn").empty()) return {};
  return keys.id.empty() && !command.empty() ? KeysOfProcess(command, profile.name()) : keys;
}

}  // namespace

S3Keys S3Keys::Read() {
  S3Keys keys{.id = AwsVariable("AWS_ACCESS_KEY_ID"),
              .secret = AwsVariable("AWS_SECRET_ACCESS_KEY"),
              .token = AwsVariable("AWS_SESSION_TOKEN"),
              .profile = ""};
  if (keys.id.empty() && keys.secret.empty()) keys = KeysOf(AwsProfile());
  if (keys.id.empty() || keys.secret.empty()) {
    throw InvalidArgument(
        "an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a profile with keys. "
        "For a role, set AWS_PROFILE to a profile that has only the line `credential_process = "
        "aws configure export-credentials --profile PROFILE_OF_THE_ROLE`");
  }
  return keys;
}

}  // namespace paceline
