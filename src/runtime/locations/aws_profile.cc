#include "runtime/locations/aws_profile.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <fstream>

namespace paceline {
namespace {

std::string Trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// A line below `s3 =` also gives `s3.NAME`.
std::map<std::string, std::string> ReadSection(const std::string& path, const std::string& title) {
  std::map<std::string, std::string> settings;
  std::ifstream file(path);
  bool is_inside = false;
  std::string heading;
  for (std::string line; std::getline(file, line);) {
    line = Trimmed(line);
    if (line.starts_with('[')) {
      is_inside = Trimmed(line.substr(1, line.find(']') - 1)) == title;
    } else if (const size_t at = line.find('='); is_inside && at != std::string::npos) {
      const std::string name = absl::AsciiStrToLower(Trimmed(line.substr(0, at)));
      const std::string value = Trimmed(line.substr(at + 1));
      settings.emplace(name, value);
      if (value.empty()) heading = name + ".";
      settings.emplace(heading + name, value);
    }
  }
  return settings;
}

}  // namespace

std::string AwsVariable(const char* name, const std::string& otherwise) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): we set none of these.
  return value != nullptr && *value != '\0' ? value : otherwise;
}

AwsProfile::AwsProfile() : name_(AwsVariable("AWS_PROFILE", "default")) {
  const std::string folder = AwsVariable("HOME") + "/.aws/";
  settings_ =
      ReadSection(AwsVariable("AWS_SHARED_CREDENTIALS_FILE", folder + "credentials"), name_);
  const std::string config = AwsVariable("AWS_CONFIG_FILE", folder + "config");
  settings_.merge(ReadSection(config, "profile " + name_));
  if (name_ == "default") settings_.merge(ReadSection(config, name_));
  s3_endpoint_ = ReadSection(config, "services " + Get("services"))["s3.endpoint_url"];
}

std::string AwsProfile::Get(const std::string& setting, const std::string& otherwise) const {
  const auto found = settings_.find(setting);
  return found == settings_.end() ? otherwise : found->second;
}

}  // namespace paceline
