// What this machine's own names and addresses mean for its nodes.
#pragma once

#include <string>

#include "runtime/config/job.h"

namespace paceline {

// Whether `host` is this machine's name, or leads to one of its addresses.
bool IsThisMachine(const std::string& host);

// The numeric address to listen on, so that others reach `address`. Debian gives a host's own name
// the address 127.0.1.1, where no other host can reach it: such a name means every interface.
// Throws Unavailable if the name does not resolve.
std::string NumericListenAddress(const std::string& address);

// Makes a node with such a name listen on every interface, if the job may go beyond loopback.
void ListenBeyondOwnName(const Credentials& credentials, NodeSpec& node);

}  // namespace paceline
