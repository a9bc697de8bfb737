#include "runtime/exports/export_format.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <regex>

#include "core/base/check.h"
#include "core/base/hash.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr uint64_t kFormat = 4;
constexpr uint64_t kFormatWithFirstOptions = 3;
constexpr uint64_t kFormatWithoutTypes = 2;
constexpr std::string_view kType = "paceline.type.";
constexpr std::string_view kDescription = "paceline.table.";
constexpr std::string_view kSpec = "paceline.spec.";
// Release 0.2.0 neither writes these nor minds them, so the format is still that release's.
constexpr const char* kMinClock = "paceline.min_clock";
constexpr const char* kBound = "paceline.bound";
constexpr std::string_view kRate = "paceline.lr.";
constexpr const char* kOriginJob = "paceline.origin.job";
constexpr const char* kOriginHistory = "paceline.origin.history";
constexpr const char* kMetadataChecksum = "paceline.metadata.checksum";

template <typename Integer>
Integer IntegerOf(const std::string& text) {
  Integer number = 0;
  if (!absl::SimpleAtoi(text, &number)) throw InvalidArgument("its metadata has a bad number");
  return number;
}

double RealOf(const std::string& text) {
  double number = 0;
  if (!absl::SimpleAtod(text, &number)) throw InvalidArgument("its metadata has a bad number");
  return number;
}

const std::string& Entry(const Metadata& metadata, const std::string& key) {
  const auto found = metadata.find(key);
  if (found == metadata.end()) throw InvalidArgument(fmt::format("its metadata lacks {}", key));
  return found->second;
}

// Other tools may add entries of their own.
std::string ChecksumOf(const Metadata& metadata) {
  uint64_t checksum = 0;
  for (const auto& [key, text] : metadata) {
    if (!key.starts_with("paceline.") || key == kMetadataChecksum) continue;
    checksum = HashOf(text, HashOf(key, checksum));
  }
  return std::to_string(checksum);
}

void AddMark(const std::string& prefix, const ExportMark& mark, Metadata& metadata) {
  metadata[prefix + "version"] = std::to_string(mark.version);
  if (mark.checksum) metadata[prefix + "checksum"] = std::to_string(*mark.checksum);
}

std::string JsonOf(const pb::TableSpec& spec) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  PACELINE_CHECK(google::protobuf::util::MessageToJsonString(spec, &json, options).ok());
  return json;
}

pb::TableSpec SpecOfJson(const std::string& json) {
  pb::TableSpec spec;
  if (!google::protobuf::util::JsonStringToMessage(json, &spec).ok()) {
    throw InvalidArgument("a table's options are malformed");
  }
  return spec;
}

// Format 1 has only a text for people, such as `sparse, dim 16, SGD(lr=0.1), Normal(0.01, seed=3)`.
pb::TableSpec SpecOfDescription(const std::string& name, const std::string& text) {
  static const std::regex kForm(
      R"(^\w+, (dim|size) (\d+), .*(Constant|Normal|Uniform)\(([^,)]+)(?:, (?:mean=)?([^s,)]+))?(?:, seed=(\d+))?\))");
  constexpr size_t kLongestText = 1000;  // The matcher recurses for each character.
  std::smatch parts;
  if (text.size() > kLongestText || !std::regex_search(text, parts, kForm)) {
    throw InvalidArgument(fmt::format("the options of table '{}' are malformed", name));
  }
  pb::TableSpec spec;
  spec.set_name(name);
  if (parts[1] == "dim") {
    spec.set_dim(IntegerOf<uint32_t>(parts[2]));
  } else {
    spec.set_size(IntegerOf<uint64_t>(parts[2]));
  }
  pb::Initializer& init = *spec.mutable_init();
  if (parts[6].matched) init.set_seed(IntegerOf<uint64_t>(parts[6]));
  if (parts[3] == "Normal") {
    init.set_kind(pb::Initializer::NORMAL);
    init.set_scale(RealOf(parts[4]));
    if (parts[5].matched) init.set_offset(RealOf(parts[5]));
    return spec;
  }
  init.set_offset(RealOf(parts[4]));
  if (parts[3] == "Uniform") {
    init.set_kind(pb::Initializer::UNIFORM);
    init.set_scale(RealOf(parts[5]) - init.offset());
  }
  return spec;
}

// Whether it sets a field outside of the numbers 1 to `last`, and `other`.
bool HasFieldsBeyond(const google::protobuf::Message& message, int last, int other) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return std::ranges::any_of(fields, [&](const auto* field) {
    return field->number() > last && field->number() != other;
  });
}

// Readers of format 3 would call these options malformed.
bool HasLaterOptions(const pb::TableSpec& spec) {
  return HasFieldsBeyond(spec, pb::TableSpec::kBlocksFieldNumber,
                         pb::TableSpec::kAverageFieldNumber) ||
         HasFieldsBeyond(spec.optimizer(), pb::Optimizer::kBlockFieldNumber,
                         pb::Optimizer::kSummedAccumulatorFieldNumber) ||
         spec.optimizer().kind() > pb::Optimizer::KL_SHAMPOO;
}

// The earliest that can hold it, so that servers of models need not be upgraded with the job.
uint64_t FormatOf(const ExportHead& head) {
  for (const auto& [table, spec] : head.catalog) {
    if (HasLaterOptions(spec)) return kFormat;
  }
  return head.retyped.empty() ? kFormatWithoutTypes : kFormatWithFirstOptions;
}

}  // namespace

SectionHeader WeightsOf(const pb::TableSpec& spec) {
  const TableId table = TableIdOf(spec.name());
  if (spec.dim() != 0) return {.table = table, .shape = spec.dim(), .width = spec.dim()};
  return {.table = table,
          .kind = SectionKind::kDense,
          .shape = static_cast<uint32_t>(spec.size()),
          .width = 1};
}

std::string DenseName(const ExportHead& head, const pb::TableSpec& spec) {
  return (head.retyped.contains(TableIdOf(spec.name())) ? "paceline.float32." : "") + spec.name();
}

Metadata EncodeExportHead(const ExportHead& head) {
  Metadata metadata = {{"format", "pt"},
                       {"paceline.format", std::to_string(FormatOf(head))},
                       {"paceline.clock", std::to_string(head.clock)},
                       {kMinClock, std::to_string(head.min_clock)},
                       {kBound, std::to_string(head.bound)}};
  AddMark("paceline.", head.mark, metadata);
  if (head.since) AddMark("paceline.since.", *head.since, metadata);
  if (head.origin) {
    metadata[kOriginJob] = head.origin->job_id;
    metadata[kOriginHistory] = std::to_string(head.origin->history);
  }
  for (const auto& [table, spec] : head.catalog) {
    metadata[std::string(kDescription) + spec.name()] = Describe(spec);
    metadata[std::string(kSpec) + spec.name()] = JsonOf(spec);
    if (const auto type = head.retyped.find(table); type != head.retyped.end()) {
      metadata[std::string(kType) + spec.name()] = type->second;
    }
    const auto rate = head.rates.find(table);
    if (rate == head.rates.end() || rate->second == spec.optimizer().lr()) continue;
    metadata[std::string(kRate) + spec.name()] = fmt::format("{}", rate->second);
  }
  metadata[kMetadataChecksum] = ChecksumOf(metadata);
  return metadata;
}

ExportHead DecodeExportHead(const Metadata& metadata) {
  const auto format = IntegerOf<uint64_t>(Entry(metadata, "paceline.format"));
  if (format > kFormat) {
    throw InvalidArgument(
        fmt::format("it is in format {}, and this release reads up to {}", format, kFormat));
  }
  if (const auto stated = metadata.find(kMetadataChecksum);
      stated != metadata.end() && stated->second != ChecksumOf(metadata)) {
    throw InvalidArgument("its metadata does not match its checksum, so it is damaged");
  }
  const auto mark = [&](const std::string& prefix) {
    ExportMark read{IntegerOf<uint64_t>(Entry(metadata, prefix + "version"))};
    if (format > 1) read.checksum = IntegerOf<uint64_t>(Entry(metadata, prefix + "checksum"));
    return read;
  };
  ExportHead head{.mark = mark("paceline."),
                  .clock = IntegerOf<int64_t>(Entry(metadata, "paceline.clock"))};
  if (metadata.contains(kMinClock)) head.min_clock = IntegerOf<int64_t>(metadata.at(kMinClock));
  if (metadata.contains(kBound)) head.bound = IntegerOf<int64_t>(metadata.at(kBound));
  if (metadata.contains("paceline.since.version")) head.since = mark("paceline.since.");
  if (metadata.contains(kOriginJob))
    head.origin = {metadata.at(kOriginJob), IntegerOf<uint64_t>(Entry(metadata, kOriginHistory))};
  for (const auto& [key, text] : metadata) {
    if (!key.starts_with(kDescription)) continue;
    const std::string name = key.substr(kDescription.size());
    const pb::TableSpec spec = format > 1 ? SpecOfJson(Entry(metadata, std::string(kSpec) + name))
                                          : SpecOfDescription(name, text);
    CheckSpec(spec);
    head.catalog[TableIdOf(spec.name())] = spec;
    const auto type = metadata.find(std::string(kType) + name);
    if (type != metadata.end()) head.retyped[TableIdOf(spec.name())] = type->second;
    const auto rate = metadata.find(std::string(kRate) + name);
    if (rate != metadata.end()) head.rates[TableIdOf(spec.name())] = RealOf(rate->second);
  }
  return head;
}

}  // namespace paceline
