#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

namespace paceline {

struct Feature {
  uint64_t key = 0;
  float value = 1;

  bool operator==(const Feature&) const = default;
};

// Examples whose features point into one list of distinct keys, so that each row is read and
// pushed once. Keys are in order of first use: the first examples need only the first keys.
class Batch {
 public:
  struct Entry {
    uint32_t slot;  // An index into keys().
    float value;
  };

  void Clear();
  void Add(bool clicked, std::span<const Feature> features, float weight = 1);

  size_t size() const { return examples_.size(); }
  bool clicked(size_t example) const { return examples_[example].clicked; }
  float weight(size_t example) const { return examples_[example].weight; }
  std::span<const Entry> entries(size_t example) const;
  std::span<const uint64_t> keys() const { return keys_; }
  std::span<const uint64_t> KeysOfFirst(size_t examples) const;

 private:
  struct Example {
    bool clicked;
    float weight;
    size_t entries_end;
    size_t keys_end;
  };

  std::vector<Example> examples_;
  std::vector<Entry> entries_;
  std::vector<uint64_t> keys_;
  absl::flat_hash_map<uint64_t, uint32_t> slots_;
};

}  // namespace paceline
