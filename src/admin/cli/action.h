#pragma once

#include <string>

#include "admin/cli/command.h"
#include "client/operator.h"

namespace paceline {

// The options of every command that changes a running job.
struct ActionOptions {
  std::string job;
  double timeout = 30;
  bool json = false;

  void AddTo(CLI::App& app) {
    AddJobOption(app, job);
    AddTimeoutOption(app, timeout);
    AddJsonFlag(app, json);
  }
  // Commits `command`, signed with this user's name.
  pb::Outcome Run(Operator& connection, pb::Command command) const;
};

// "user@host", for the list of events.
std::string Author();

}  // namespace paceline
