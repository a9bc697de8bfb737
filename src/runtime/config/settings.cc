#include "runtime/config/settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <cmath>

#include "core/protocol/ledger/settings.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using google::protobuf::FieldDescriptor;

bool IsCount(const FieldDescriptor& field) {
  return field.cpp_type() == FieldDescriptor::CPPTYPE_UINT32;
}

const FieldDescriptor& FindField(std::string_view name) {
  const auto& fields = *pb::Settings::descriptor();
  const auto* field = fields.FindFieldByName(absl::StrReplaceAll(std::string(name), {{"-", "_"}}));
  if (field != nullptr) return *field;
  std::vector<std::string> known(fields.field_count());
  for (int i = 0; i < fields.field_count(); ++i) known[i] = fields.field(i)->name();
  throw InvalidArgument(
      fmt::format("unknown setting '{}'; the settings are {}", name, fmt::join(known, ", ")));
}

}  // namespace

void SetSetting(pb::Settings& settings, std::string_view name, double value) {
  const FieldDescriptor& field = FindField(name);
  if (IsCount(field) && !(value >= 0 && value <= UINT32_MAX && value == std::floor(value))) {
    throw InvalidArgument(fmt::format("{} must be a whole number, 0 or more, not {}", name, value));
  }
  if (IsCount(field)) {
    pb::Settings::GetReflection()->SetUInt32(&settings, &field, static_cast<uint32_t>(value));
  } else {
    pb::Settings::GetReflection()->SetDouble(&settings, &field, value);
  }
  if (const std::string error = SettingsError(settings); !error.empty())
    throw InvalidArgument(error);
}

pb::Settings ParseSettings(const std::vector<std::string>& assignments) {
  pb::Settings settings;
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    double value = 0;
    if (equals == std::string::npos || !absl::SimpleAtod(assignment.substr(equals + 1), &value)) {
      throw InvalidArgument(fmt::format("'{}' is not of the form NAME=NUMBER", assignment));
    }
    SetSetting(settings, assignment.substr(0, equals), value);
  }
  return settings;
}

std::vector<std::pair<std::string, double>> ListSettings(const pb::Settings& settings) {
  const auto& reflection = *pb::Settings::GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(settings, &fields);
  std::vector<std::pair<std::string, double>> list;
  list.reserve(fields.size());
  for (const FieldDescriptor* field : fields) {
    list.emplace_back(field->name(), IsCount(*field) ? reflection.GetUInt32(settings, field)
                                                     : reflection.GetDouble(settings, field));
  }
  return list;
}

}  // namespace paceline
