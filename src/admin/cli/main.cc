#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "admin/cli/command.h"
#include "runtime/net/process.h"

int main(int argc, char** argv) {
  // A file or a socket would take the number of a closed standard stream, and get what is printed.
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
  // A peer that hangs up is an error on that connection, not the end of the process.
  std::signal(SIGPIPE, SIG_IGN);
  // Progress lines should reach a pipe or a log as they are printed.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // Standard output is for results, which may be JSON.
  paceline::LogToStandardError("");
  return paceline::RunCommandLine(argc, argv);
}
