// Partitions between the processes of one machine, made by dropping packets in a network namespace
// of our own. It needs no root, and cannot touch the machine's real network.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace paceline {

// Whether this machine lets an ordinary user make a network namespace.
bool CanMakePrivateNetwork();
// Starts this program again, with the same arguments, in a namespace that has only loopback.
// It returns only in there, so call it before doing anything else.
void EnterPrivateNetwork();
bool InPrivateNetwork();

// One side of a cut. If it is empty, it stands for everyone.
struct Side {
  std::vector<pid_t> dialers;          // Processes that have the shim.
  std::vector<std::string> listeners;  // Their "host:port".
};

enum class CutDirection : uint8_t { kBoth, kForward };

// Drops packets between the sides until the cut is healed, and returns a name for it. After a
// forward cut `from` still hears `to`, on the connections that they already have.
std::string Cut(const Side& from, const Side& to, CutDirection direction);
void Heal(const std::string& cut);

}  // namespace paceline
