// The variables and files from which AWS's own tools take their settings.
#pragma once

#include <map>
#include <string>

namespace paceline {

// An empty one counts as unset.
std::string AwsVariable(const char* name, const std::string& otherwise = "");

// The one that AWS_PROFILE names, as ~/.aws/credentials and ~/.aws/config have it now.
class AwsProfile {
 public:
  AwsProfile();

  const std::string& name() const { return name_; }
  std::string Get(const std::string& setting, const std::string& otherwise = "") const;
  // As its `services` section has it for S3. Empty if that has none.
  const std::string& s3_endpoint() const { return s3_endpoint_; }

 private:
  std::string name_;
  std::map<std::string, std::string> settings_;
  std::string s3_endpoint_;
};

}  // namespace paceline
