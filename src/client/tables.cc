#include "client/tables.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "client/table_options.h"
#include "model/slice.h"

namespace paceline {
namespace {

[[noreturn]] void ThrowUnknown(std::string_view name) {
  throw InvalidArgument(
      fmt::format("unknown table '{}': nobody has declared it in this job", name));
}

}  // namespace

Table DeclareTable(Driver& driver, const Table& shape, const TableOptions& options,
                   Deadline deadline) {
  const pb::TableSpec spec = MakeSpec(shape, options);
  std::vector<Payload> upload;
  if (!options.initial_keys.empty() || !options.initial_values.empty()) {
    const TableRows rows{&spec, options.initial_keys, options.initial_values};
    upload = SplitUpload({&rows, 1}, driver.config().shards);
  }
  if (const pb::TableSpec* known = driver.FindTable(TableIdOf(spec.name()))) {
    if (google::protobuf::util::MessageDifferencer::Equivalent(*known, spec)) return TableOf(spec);
    upload.clear();  // The ledger will refuse the declaration, and say why.
  }
  pb::Command command;
  *command.mutable_declare() = spec;
  driver.Run(fmt::format("to declare table '{}'", spec.name()), std::move(command), deadline,
             std::move(upload));
  return TableOf(spec);
}

Table LookUpTable(Driver& driver, std::string_view name, Deadline deadline) {
  if (driver.FindTable(TableIdOf(name)) == nullptr) driver.Barrier(deadline);
  const pb::TableSpec* spec = driver.FindTable(TableIdOf(name));
  if (spec == nullptr) ThrowUnknown(name);
  return TableOf(*spec);
}

const pb::TableSpec& SpecOf(Driver& driver, const Table& table) {
  const pb::TableSpec* spec = driver.FindTable(TableIdOf(table.name));
  if (spec == nullptr) ThrowUnknown(table.name);
  if (spec->dim() != table.dim || spec->size() != table.size) {
    throw InvalidArgument(
        fmt::format("table '{}' has another shape in this job: {}", table.name, Describe(*spec)));
  }
  return *spec;
}

}  // namespace paceline
