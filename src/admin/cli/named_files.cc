// `admit`, `retire` and `exclude`: what the operator says about the files of a pass.
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <set>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/process/poll.h"
#include "core/protocol/ledger/pass_parts.h"
#include "runtime/storage/local_path.h"

namespace paceline {
namespace {

struct FileOptions : ActionOptions {
  std::string pass;
  std::string file;
  bool all = false;
  bool undo = false;
  bool unseen = false;
};

// As workers name a file to the job: each byte that is not UTF-8 is spelled like \xe9.
std::string Shown(std::string_view path) {
  std::string shown;
  while (true) {
    const size_t valid =
        google::protobuf::internal::UTF8SpnStructurallyValid({path.data(), path.size()});
    shown += path.substr(0, valid);
    if (valid == path.size()) return shown;
    shown += fmt::format("\\x{:02x}", static_cast<uint8_t>(path[valid]));
    path.remove_prefix(valid + 1);
  }
}

// Any news of a pass brings it back from the archive.
pb::Command Recall(const std::string& pass) {
  pb::Command command;
  pb::Command::JoinPass& join = *command.mutable_join_pass();
  join.set_name(pass);
  join.set_listing_hash(kSurveyedListing);
  join.mutable_survey()->mutable_news();
  return command;
}

// `done` is "admitted" or "retired".
int Decide(const FileOptions& options, const pb::Command& command, const char* done,
           std::string_view sentence) {
  Operator connection(options.job);
  options.Run(connection, Recall(options.pass));
  const pb::Outcome outcome = options.Run(connection, command);
  if (options.json) {
    PrintJson({{"version", outcome.version()}, {done, outcome.notice()}});
  } else {
    fmt::print(fmt::runtime(sentence), outcome.notice());
  }
  return 0;
}

pb::Command::Retire Verdict(const FileOptions& options) {
  pb::Command::Retire verdict;
  verdict.set_pass(options.pass);
  verdict.set_file(Shown(options.file));
  return verdict;
}

int Admit(const FileOptions& options) {
  if (options.file.empty() != options.all) throw InvalidArgument("give one file, or --all");
  pb::Command command;
  *command.mutable_admit() = Verdict(options);
  return Decide(options, command, "admitted", "Admitted {}. The pass's workers will train it.\n");
}

int Retire(const FileOptions& options) {
  pb::Command command;
  *command.mutable_retire() = Verdict(options);
  return Decide(options, command, "retired", "Retired {}. The pass will not train the rest.\n");
}

std::string AsWorkersWrite(const std::string& given) {
  std::string path = given.starts_with("s3://") ? given : WholePath(given).string();
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return Shown(path);
}

// A worker goes by the view that it has. One that is declared dead saves no more of what it held.
void AwaitHolders(Operator& connection, const pb::Outcome& outcome, Duration timeout) {
  std::set<std::string> unaware(outcome.holders().begin(), outcome.holders().end());
  const auto have_heard = [&] {
    const pb::Status status = connection.FetchStatus(timeout);
    if (!status.active() || status.version() < outcome.version()) return false;
    std::set<std::string> still;
    for (const pb::Status::Worker& worker : status.workers()) {
      if (worker.state() == pb::WorkerRecord::LIVE && worker.seen_version() < outcome.version() &&
          unaware.contains(worker.name()))
        still.insert(worker.name());
    }
    unaware = std::move(still);
    return unaware.empty();
  };
  if (unaware.empty() || PollUntil(have_heard, timeout)) return;
  throw Unavailable(
      fmt::format("the path is excluded, but these workers have not heard of that, and may yet "
                  "train what they hold of it: {}. Run this again, or evict them",
                  fmt::join(unaware, ", ")));
}

int Exclude(const FileOptions& options, bool has_path) {
  if (has_path && options.file.empty()) throw InvalidArgument("the path is empty");
  pb::Command command;
  pb::Command::Exclude& exclude = *command.mutable_exclude();
  exclude.mutable_files()->set_pass(options.pass);
  if (has_path) exclude.mutable_files()->set_path(AsWorkersWrite(options.file));
  exclude.set_undo(options.undo);
  exclude.set_unseen(options.unseen);
  Operator connection(options.job);
  options.Run(connection, Recall(options.pass));
  const pb::Outcome outcome = options.Run(connection, command);
  if (!options.undo) AwaitHolders(connection, outcome, FromSeconds(options.timeout));
  const std::vector<std::string> paths(outcome.names().begin(), outcome.names().end());
  if (options.json) {
    PrintJson({{"version", outcome.version()}, {"excluded", paths}});
    return 0;
  }
  fmt::print("Pass '{}' excludes{}\n", options.pass, paths.empty() ? " nothing." : ":");
  for (const std::string& path : paths) fmt::print("  {}\n", path);
  return 0;
}

const CliCommand kExclude(
    "exclude", "Keep files out of a pass, also through a rollback", [](CLI::App& app) {
      auto options = std::make_shared<FileOptions>();
      app.add_option("pass", options->pass, "The pass's name")->required();
      CLI::Option* path = app.add_option(
          "path", options->file,
          "A file or a folder, as the workers see it; default: only list what is excluded");
      app.add_flag("--undo", options->undo, "Train what was excluded by this path")->needs(path);
      app.add_flag("--unseen", options->unseen, "Even if the pass has had no file there yet")
          ->needs(path);
      options->AddTo(app);
      return [options, path] { return Exclude(*options, path->count() > 0); };
    });

const CliCommand kAdmit("admit", "Train a file that a pass has set aside", [](CLI::App& app) {
  auto options = std::make_shared<FileOptions>();
  app.add_option("pass", options->pass, "The pass's name")->required();
  app.add_option("file", options->file, "A file that it has set aside, or named as a copy");
  app.add_flag("--all", options->all, "Every file that it has set aside, but no copy");
  options->AddTo(app);
  return [options] { return Admit(*options); };
});

const CliCommand kRetire("retire", "Give up files that a pass could not train", [](CLI::App& app) {
  auto options = std::make_shared<FileOptions>();
  app.add_option("pass", options->pass, "The pass's name")->required();
  app.add_option("file", options->file, "One of the files that it has set aside; default: all");
  options->AddTo(app);
  return [options] { return Retire(*options); };
});

}  // namespace
}  // namespace paceline
