#pragma once

#include <chrono>
#include <map>
#include <string>
#include <utility>

#include "client/driver.h"

namespace paceline {

// How long other workers' loads have stood still. It outlasts a wait that times out.
class LoadsSeen {
 public:
  // When this worker first saw the table's load where it is now.
  Time Since(const pb::TableRecord& table) {
    auto& [version, since] = by_table_[table.spec().name()];
    if (std::exchange(version, table.changed_version()) != table.changed_version())
      since = std::chrono::steady_clock::now();
    return since;
  }

 private:
  std::map<std::string, std::pair<Version, Time>> by_table_;
};

}  // namespace paceline
