#include "admin/checkpoint/export.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "admin/checkpoint/averaged_weights.h"
#include "admin/checkpoint/export_access.h"
#include "admin/checkpoint/take.h"
#include "core/protocol/ledger/schedule.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

ExportSource SourceOf(const Checkpoint& checkpoint, bool averaged) {
  Catalog whole = checkpoint.catalog();
  LearningRates rates;
  for (const pb::TableRecord& table : checkpoint.ledger().tables()) {
    const TableId id = TableIdOf(table.spec().name());
    if (table.loader() != 0) whole.erase(id);
    if (!table.rates().empty()) rates[id] = table.rates().rbegin()->lr();
  }
  return {checkpoint.ledger().version(),
          checkpoint.next_clock(),
          std::move(whole),
          std::bind_front(&AveragedWeights::ForEachSection, AveragedWeights(checkpoint, averaged)),
          checkpoint.ledger().minimum(),
          std::move(rates),
          BoundAt(checkpoint.ledger().schedule(), checkpoint.next_clock()).value_or(kAsync)};
}

// `use` calls its argument with the source, which need not outlive that call.
template <typename UseSource>
Exported Export(const fs::path& file, const Since& since, const UseSource& use) {
  if (!file.has_filename() || (exists(file) && !is_regular_file(file))) {
    throw InvalidArgument(
        fmt::format("'{}' is not a file. Name one, such as model.safetensors", file.string()));
  }
  std::optional<ExportChain> earlier;
  if (!since.empty() && earlier.emplace(ExportChain::Complete(since)).Holds(file)) {
    throw InvalidArgument(
        fmt::format("the increment builds on {}, so it needs another name", file.string()));
  }
  OpenFolder(absolute(file).parent_path());
  PartialFile out(file);
  const Exported exported = use([&](const ExportSource& source) {
    return WriteExport(source, earlier ? &*earlier : nullptr, out.file());
  });
  GiveAccessAsAt(file, out.file().path());
  out.Publish();
  return exported;
}

}  // namespace

Exported ExportCheckpoint(const Checkpoint& checkpoint, const fs::path& file, const Since& since,
                          bool averaged) {
  return Export(file, since,
                [&](const auto& write) { return write(SourceOf(checkpoint, averaged)); });
}

Exported ExportJob(const JobAccess& access, const fs::path& file, const Since& since,
                   bool averaged) {
  return Export(file, since, [&](const auto& write) {
    const fs::path scratch = file.string() + ".scratch.partial";  // The file's lock guards it.
    fs::remove_all(scratch);
    const absl::Cleanup remove_scratch = [&] {
      std::error_code ignored;
      fs::remove_all(scratch, ignored);
    };
    return write(SourceOf(TakeCheckpoint(access, scratch), averaged));
  });
}

Exported ExportAgain(const ExportChain& chain, const fs::path& file, const Since& since) {
  const ExportHead& head = chain.head();
  return Export(file, since, [&](const auto& write) {
    return write({head.mark.version, head.clock, head.catalog,
                  [&](const VisitSection& visit) { chain.ForEachSection(visit); }, head.min_clock,
                  head.rates, head.bound});
  });
}

}  // namespace paceline
