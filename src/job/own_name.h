#pragma once

#include "job/job.h"

namespace paceline {

// Debian gives a host's own name the address 127.0.1.1, where no other host can reach it. If the
// node's addresses have such a name, and the job may go beyond loopback, this makes it listen on
// every interface.
void ListenBeyondOwnName(const Credentials& credentials, NodeSpec& node);

}  // namespace paceline
