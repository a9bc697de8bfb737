#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "storage/file.h"

namespace paceline {

// Writes a safetensors file whose shapes are known ahead, and whose values come in any order.
class SafetensorsWriter {
 public:
  enum class Type : uint8_t { kInt64, kFloat32 };
  struct Tensor {
    std::string name;
    Type type = Type::kFloat32;
    std::vector<uint64_t> shape;
  };

  // Throws InvalidArgument if two tensors share a name.
  SafetensorsWriter(const File& file, std::vector<Tensor> tensors,
                    const std::map<std::string, std::string>& metadata);

  // `first` counts elements from the tensor's start.
  template <typename T>
  void Write(const std::string& tensor, uint64_t first, std::span<const T> values) {
    WriteBytes(tensor, first * sizeof(T), std::as_bytes(values));
  }

 private:
  struct Extent {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  void WriteBytes(const std::string& tensor, uint64_t offset, std::span<const std::byte> bytes);

  const File& file_;
  std::map<std::string, Extent> extents_;
  uint64_t data_start_ = 0;
};

}  // namespace paceline
