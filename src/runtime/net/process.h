#pragma once

#include <cstddef>
#include <string>

#include "core/base/time.h"

namespace paceline {

void LogToStandardError(const std::string& name);

// Raises the soft limit on open files to the hard one. Throws Error, naming the limit, if that is
// below `needed`. A Network raises it by itself.
void RequireOpenFiles(size_t needed);
size_t OpenFileLimit();

// For a node's main thread, before it starts any other: sends the log to standard error under the
// node's name, ignores SIGPIPE, SIGUSR1 and SIGUSR2, and holds SIGINT and SIGTERM back for
// WaitForStopSignal.
void BecomeNode(const std::string& name);
void WaitForStopSignal();
// False if none has come by the timeout.
bool WaitForStopSignal(Duration timeout);

}  // namespace paceline
