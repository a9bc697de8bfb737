#pragma once

#include <string>

#include "admin/cli/command.h"
#include "client/operator.h"
#include "runtime/locations/bucket_timeout.h"

namespace paceline {

// The options of every command that changes a running job.
struct ActionOptions {
  std::string job;
  double timeout = 30;
  BucketTimeout bucket_timeout;  // The same, if it is given.
  bool json = false;

  void AddTo(CLI::App& app) {
    AddJobOption(app, job);
    const CLI::Option* option = AddTimeoutOption(app, timeout);
    app.final_callback([this, option] {
      if (option->count() > 0) bucket_timeout = FromSeconds(timeout);
    });
    AddJsonFlag(app, json);
  }
  // Commits `command`, signed with this user's name.
  pb::Outcome Run(Operator& connection, pb::Command command) const;
};

// "user@host", for the list of events.
std::string Author();

}  // namespace paceline
