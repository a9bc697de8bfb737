#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace paceline {

// A temporary file with no name, so that nothing is left behind however the program ends. It is
// written once, and then forked processes may read it at the same time.
class Spool {
 public:
  Spool();

  void Append(std::span<const std::byte> bytes);
  void FinishWriting();
  void ReadAt(uint64_t offset, std::span<std::byte> into) const;
  uint64_t size() const { return size_; }

 private:
  [[noreturn]] void Fail() const;

  std::string folder_;
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  uint64_t size_ = 0;
};

}  // namespace paceline
