#include <unistd.h>

#include "cli/command.h"
#include "job/files.h"
#include "process/process.h"

namespace paceline {
namespace {

[[noreturn]] void Become(const char* name, char** argv) {
  std::string program = PacelineProgram(name);
  argv[0] = program.data();
  execv(argv[0], argv);
  ThrowErrno("cannot start " + program);
}

const CliForwarding kForwarding(Become);

}  // namespace
}  // namespace paceline
