#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "paceline/errors.h"

namespace paceline {

// Throws InvalidArgument, with the line, unless the file is TOML.
toml::table ParseTomlFile(const std::filesystem::path& file);

// Reads one TOML table strictly: a value of the wrong type, a missing one, and a key that nobody
// asked for are each an InvalidArgument that names the file, the line and the key.
class TomlSection {
 public:
  explicit TomlSection(const toml::table& table) : table_(&table) {}

  template <typename T>
  std::optional<T> Find(std::string_view key) {
    const toml::node* node = Use(key);
    if (node == nullptr) return std::nullopt;
    auto value = node->value<T>();
    if (!value || node->is_boolean() != std::is_same_v<T, bool>) {
      Fail(*node, fmt::format("'{}' must be {}", key, Describe<T>()));
    }
    return value;
  }

  template <typename T>
  T Require(std::string_view key) {
    std::optional<T> value = Find<T>(key);
    if (!value) FailMissing(key);
    return *value;
  }

  std::vector<std::string> Strings(std::string_view key);
  std::optional<TomlSection> Section(std::string_view key);
  std::vector<TomlSection> Sections(std::string_view key);
  const toml::table& table() const { return *table_; }
  // Null if the key is absent.
  const toml::node* Use(std::string_view key);
  // Call after reading every key.
  void RefuseUnknownKeys() const;

  [[noreturn]] static void Fail(const toml::node& node, std::string_view problem);

 private:
  template <typename T>
  static const char* Describe() {
    if constexpr (std::is_same_v<T, bool>) return "true or false";
    if constexpr (std::is_unsigned_v<T>) return "a whole number, 0 or more";
    if constexpr (std::is_integral_v<T>) return "a whole number";
    return std::is_floating_point_v<T> ? "a number" : "a string";
  }
  [[noreturn]] void FailMissing(std::string_view key) const;

  const toml::table* table_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace paceline
