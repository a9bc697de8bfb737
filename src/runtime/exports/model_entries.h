#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/model/slice_format.h"
#include "runtime/exports/safetensors.h"

namespace paceline {

// The buffers of a PyTorch model, which a job keeps as bytes in the rows of one table. They are
// put together again for other readers of safetensors. python/paceline/_kept.py lays out the rows,
// and torch/model/entries.py and encoding.py what is in them.
class ModelEntries {
 public:
  struct Entry {
    Tensor tensor;
    std::string bytes;
  };

  struct Decoded {
    std::vector<Entry> entries;  // Without what is no plain tensor.
    // What a dense table cannot say of itself, by its name.
    std::set<std::string> scalars;
    std::map<std::string, std::string> types;  // Of buffers that are not float32 in the model.
  };

  static TableId Table() { return TableIdOf("paceline.model"); }
  // Ignores other tables' sections.
  void Add(const Section& section);
  Decoded Decode() const;

 private:
  std::map<std::string, std::string> Records() const;

  std::map<uint64_t, std::string> rows_;
};

}  // namespace paceline
