#include "runtime/locations/s3_keys.h"

#include <fmt/core.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>

#include "core/base/interrupt.h"
#include "core/base/start_thread.h"
#include "paceline/errors.h"
#include "runtime/locations/aws_profile.h"

namespace paceline {
namespace {

// None if it fails.
std::optional<std::string> Run(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor,cert-env33-c): it is the user's own command line.
  FILE* pipe = popen(command.c_str(), "re");
  std::string output;
  std::array<char, 4096> buffer{};
  while (pipe != nullptr && std::feof(pipe) == 0 && std::ferror(pipe) == 0) {
    output.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), pipe));
  }
  if (pipe == nullptr) return std::nullopt;
  // A process that ignores SIGCHLD learns no exit code, so its output must tell.
  const int status = pclose(pipe);
  return status == 0 || (status == -1 && errno == ECHILD) ? std::optional(output) : std::nullopt;
}

// It may be waiting for a person, so only a stop or a timeout ends the wait, and it is left to run.
std::string OutputOf(const std::string& command, const std::string& profile,
                     BucketTimeout timeout) {
  const std::string name = fmt::format("the credential_process of profile '{}'", profile);
  std::packaged_task<std::optional<std::string>()> run([command] { return Run(command); });
  std::future<std::optional<std::string>> result = run.get_future();
  StartThread(std::move(run)).detach();
  const Time start = Time::clock::now();
  while (result.wait_for(kInterruptPeriod) != std::future_status::ready) {
    if (IsInterrupted()) throw Interrupted("interrupted while waiting for " + name);
    if (timeout && Time::clock::now() > start + *timeout)
      throw Unavailable("timed out waiting for " + name);
  }
  const std::optional<std::string> output = result.get();
  if (!output) throw InvalidArgument(name + " failed");
  return *output;
}

S3Keys KeysOfProcess(const std::string& command, const std::string& profile,
                     BucketTimeout timeout) {
  try {
    const auto json = nlohmann::json::parse(OutputOf(command, profile, timeout));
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

S3Keys KeysOf(const AwsProfile& profile, BucketTimeout timeout) {
  const std::string command = profile.Get("credential_process");
  S3Keys keys{.id = profile.Get("aws_access_key_id"),
              .secret = profile.Get("aws_secret_access_key"),
              .token = profile.Get("aws_session_token"),
              .profile = profile.name()};
  // Keys beside a role are only for assuming it.
  if (!profile.Get("role_arn").empty()) return {};
  return keys.id.empty() && !command.empty() ? KeysOfProcess(command, profile.name(), timeout)
                                             : keys;
}

}  // namespace

S3Keys S3Keys::Read(BucketTimeout timeout) {
  S3Keys keys{.id = AwsVariable("AWS_ACCESS_KEY_ID"),
              .secret = AwsVariable("AWS_SECRET_ACCESS_KEY"),
              .token = AwsVariable("AWS_SESSION_TOKEN"),
              .profile = ""};
  if (keys.id.empty() && keys.secret.empty()) keys = KeysOf(AwsProfile(), timeout);
  if (keys.id.empty() || keys.secret.empty()) {
    throw InvalidArgument(
        "an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a profile with keys. "
        "For a role, set AWS_PROFILE to a profile that has only the line `credential_process = "
        "aws configure export-credentials --profile PROFILE_OF_THE_ROLE`");
  }
  return keys;
}

}  // namespace paceline
