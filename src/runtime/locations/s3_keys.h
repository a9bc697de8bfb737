#pragma once

#include <string>

#include "runtime/locations/bucket_timeout.h"

namespace paceline {

struct S3Keys {
  // From AWS_ACCESS_KEY_ID and its kin, or else from the profile: its keys, or what its
  // `credential_process` prints. It asks no server. Throws InvalidArgument if it finds none.
  static S3Keys Read(BucketTimeout timeout);

  bool operator==(const S3Keys&) const = default;

  std::string id;
  std::string secret;
  std::string token;    // Only temporary keys have one.
  std::string profile;  // Empty if they are the environment's.
};

}  // namespace paceline
