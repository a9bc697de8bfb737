#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

namespace paceline {

// Finds the few machines whose threads are often woken late, as on a crowded host of virtual
// machines. They get their work done, but each wave and each round waits for its last primary, and
// among many that is nearly always one of these. See journal/stuttering-servers.md.
class StutterWatch {
 public:
  // For each machine in each span: the share of it that a sleeper lost by waking late.
  void OnMachine(const std::string& name, double stalled_share);
  // Then, the share of that span for which the average replica waited for its link.
  void EndSpan(double link_share);

  // Never while the links are busy, since its duties would then overload another machine's.
  bool Stutters(const std::string& name) const;

 private:
  absl::flat_hash_map<std::string, double> stalled_;  // Each is a mean over the last few spans.
  double usually_stalled_ = 0;
  double link_share_ = 0;
};

}  // namespace paceline
