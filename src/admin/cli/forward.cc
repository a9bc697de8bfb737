#include <unistd.h>

#include "admin/cli/command.h"
#include "admin/process/process.h"
#include "runtime/config/files.h"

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
