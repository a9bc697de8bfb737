#pragma once

#include <optional>
#include <string>

#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Applies each manifest to a spare ledger before it is sealed. A committed manifest that the ledger
// fails on would stop every replica, and again at each restart.
class ManifestTrial {
 public:
  struct Failure {
    std::string error;
    // The one step, departure, join or command at fault. It has none if the rest fails alone.
    pb::Manifest culprit;
  };

  // `tip` is the ledger that the manifests build on.
  explicit ManifestTrial(const Ledger& tip) : tip_(tip), spare_(tip) {}

  std::optional<Failure> Try(const pb::Manifest& manifest);

 private:
  std::optional<std::string> ErrorOf(const pb::Manifest& manifest);

  const Ledger& tip_;
  // It becomes the tip when the manifest commits, so only an abandoned round costs a copy.
  Ledger spare_;
};

// Refuses a command, leaves out a join, or declares a step's worker dead. False for any other
// culprit.
bool RemoveCulprit(pb::Manifest& manifest, const pb::Manifest& culprit, const std::string& error);

}  // namespace paceline
