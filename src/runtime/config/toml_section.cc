#include "runtime/config/toml_section.h"

#include <fmt/ranges.h>

#include "runtime/config/files.h"

namespace paceline {

toml::table ParseTomlFile(const std::filesystem::path& file) {
  try {
    return toml::parse(ReadFile(file), file.string());
  } catch (const toml::parse_error& error) {
    throw InvalidArgument(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

const toml::node* TomlSection::Use(std::string_view key) {
  known_.emplace(key);
  return table_->get(key);
}

std::vector<std::string> TomlSection::Strings(std::string_view key) {
  std::vector<std::string> strings;
  const toml::node* node = Use(key);
  if (node == nullptr) return strings;
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    Fail(*node, fmt::format("'{}' must be a list of one or more strings", key));
  }
  for (const toml::node& item : *node->as_array()) strings.push_back(item.as_string()->get());
  return strings;
}

std::optional<TomlSection> TomlSection::Section(std::string_view key) {
  const toml::node* node = Use(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_table()) Fail(*node, fmt::format("'{0}' must be a table, [{0}]", key));
  return TomlSection(*node->as_table());
}

std::vector<TomlSection> TomlSection::Sections(std::string_view key) {
  std::vector<TomlSection> sections;
  const toml::node* node = Use(key);
  if (node == nullptr) return sections;
  if (!node->is_array_of_tables()) {
    Fail(*node, fmt::format("'{0}' must be a list of tables, [[{0}]]", key));
  }
  for (const toml::node& item : *node->as_array()) sections.emplace_back(*item.as_table());
  return sections;
}

void TomlSection::RefuseUnknownKeys() const {
  for (const auto& [key, node] : *table_) {
    if (known_.contains(key.str())) continue;
    Fail(node, fmt::format("unknown setting '{}'; the settings here are {}", key.str(),
                           fmt::join(known_, ", ")));
  }
}

void TomlSection::FailMissing(std::string_view key) const {
  std::vector<std::string_view> present;
  for (const auto& entry : *table_) present.push_back(entry.first.str());
  // A missing key is most often a mistyped one, so show what is there.
  Fail(*table_, fmt::format("'{}' is missing (found: {})", key, fmt::join(present, ", ")));
}

void TomlSection::Fail(const toml::node& node, std::string_view problem) {
  const toml::source_region& source = node.source();
  throw InvalidArgument(
      fmt::format("{}:{}: {}", source.path ? *source.path : "", source.begin.line, problem));
}

}  // namespace paceline
