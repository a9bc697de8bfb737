#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "admin/cli/programs.h"

namespace paceline {

// Adds a command to the program. Define one at namespace scope, in the command's own file:
//
//   const CliCommand kDown("down", "Stop a local cluster", [](CLI::App& app) {
//     auto job = std::make_shared<std::string>();
//     AddJobOption(app, *job);
//     return [job] { ...; return 0; };
//   });
//
// `define` declares the options and returns what runs once they are parsed. That returns the exit
// code, or throws; main prints the error. A command with no description is left out of --help.
struct CliCommand {
  using Run = std::function<int()>;
  using Define = std::function<Run(CLI::App&)>;

  CliCommand(const char* name, const char* description, Define define);
  CliCommand(const ForwardedCommand& command, Define define)
      : CliCommand(command.name, command.description, std::move(define)) {}
};

// Adds text to the end of a command's --help. It begins with a line break.
struct CliNotes {
  CliNotes(const char* command, const char* text);
};

// Makes this the program that lists the forwarded commands, and hands them on unparsed.
struct CliForwarding {
  using Become = void (*)(const char* program, char** argv);

  explicit CliForwarding(Become become);
};

// For ->check() on every option that names a file or a folder: it refuses a URL.
CLI::Validator LocalPath();
// --job, or PACELINE_JOB. Required, unless the caller says ->required(false).
CLI::Option* AddJobOption(CLI::App& app, std::string& job);
CLI::Option* AddJsonFlag(CLI::App& app, bool& json);
// --timeout, in seconds. The value that `seconds` holds is the default.
CLI::Option* AddTimeoutOption(CLI::App& app, double& seconds);

// Parses the command line and runs the command that it names.
int RunCommandLine(int argc, char** argv);

}  // namespace paceline
