#include "checkpoint/export.h"

#include <absl/cleanup/cleanup.h>

#include "checkpoint/safetensors.h"
#include "checkpoint/take.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using RowCounts = std::map<TableId, uint64_t>;
using Type = SafetensorsWriter::Type;

std::string KeysName(const pb::TableSpec& spec) { return spec.name() + ".keys"; }
std::string ValuesName(const pb::TableSpec& spec) { return spec.name() + ".values"; }

std::vector<SafetensorsWriter::Tensor> TensorsOf(const Checkpoint& checkpoint) {
  RowCounts rows;
  checkpoint.ForEachSection([&](const Section& section) {
    if (section.kind == SectionKind::kSparse) rows[section.table] += section.rows;
  });
  std::vector<SafetensorsWriter::Tensor> tensors;
  for (const auto& [table, spec] : checkpoint.catalog()) {
    if (spec.dim() == 0) {
      tensors.push_back({spec.name(), Type::kFloat32, {spec.size()}});
    } else {
      tensors.push_back({KeysName(spec), Type::kInt64, {rows[table]}});
      tensors.push_back({ValuesName(spec), Type::kFloat32, {rows[table], spec.dim()}});
    }
  }
  return tensors;
}

std::map<std::string, std::string> MetadataOf(const Checkpoint& checkpoint) {
  std::map<std::string, std::string> metadata = {
      {"format", "pt"},
      {"paceline.format", "1"},
      {"paceline.version", std::to_string(checkpoint.ledger().version())},
      {"paceline.clock", std::to_string(checkpoint.next_clock())}};
  for (const auto& [table, spec] : checkpoint.catalog()) {
    metadata["paceline.table." + spec.name()] = Describe(spec);
  }
  return metadata;
}

std::vector<float> WithoutState(const Section& section) {
  std::vector<float> weights;
  weights.reserve(size_t{section.rows} * section.shape);
  for (size_t row = 0; row < section.rows; ++row) {
    const std::span<const float> values = section.Row(row).first(section.shape);
    weights.insert(weights.end(), values.begin(), values.end());
  }
  return weights;
}

PartialFile OpenDestination(const std::filesystem::path& file) {
  if (!file.has_filename() || (exists(file) && !is_regular_file(file))) {
    throw InvalidArgument("'" + file.string() +
                          "' is not a file. Name one, such as model.safetensors");
  }
  OpenFolder(absolute(file).parent_path());
  return PartialFile(file);
}

Exported WriteTensors(const Checkpoint& checkpoint, const File& file) {
  SafetensorsWriter out(file, TensorsOf(checkpoint), MetadataOf(checkpoint));
  RowCounts rows_written;
  uint64_t weights = 0;
  checkpoint.ForEachSection([&](const Section& section) {
    const pb::TableSpec& spec = checkpoint.catalog().at(section.table);
    if (section.kind == SectionKind::kDense && section.plane == 0) {
      out.Write(spec.name(), section.first, section.values);
      weights += section.rows;
    } else if (section.kind == SectionKind::kSparse) {
      uint64_t& first_row = rows_written[section.table];
      out.Write(KeysName(spec), first_row, section.keys);
      out.Write<float>(ValuesName(spec), first_row * spec.dim(), WithoutState(section));
      first_row += section.rows;
      weights += uint64_t{section.rows} * spec.dim();
    }
  });
  return {checkpoint.ledger().version(), weights};
}

}  // namespace

Exported ExportCheckpoint(const Checkpoint& checkpoint, const std::filesystem::path& file) {
  PartialFile out = OpenDestination(file);
  const Exported exported = WriteTensors(checkpoint, out.file());
  out.Publish();
  return exported;
}

Exported ExportJob(const JobAccess& access, const std::filesystem::path& file) {
  PartialFile out = OpenDestination(file);  // Its lock guards the scratch folder too.
  Exported exported;
  {
    const std::filesystem::path scratch = file.string() + ".scratch.partial";
    std::filesystem::remove_all(scratch);
    const absl::Cleanup remove_scratch = [&] {
      std::error_code ignored;
      std::filesystem::remove_all(scratch, ignored);
    };
    exported = WriteTensors(TakeCheckpoint(access, scratch), out.file());
  }
  out.Publish();
  return exported;
}

}  // namespace paceline
