#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace paceline {

// A shared view of bytes that no longer change. Copying it copies no data.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, const void* data, size_t size)
      : owner_(std::move(owner)), data_(static_cast<const std::byte*>(data)), size_(size) {}
  static Bytes CopyOf(std::string_view text);

  const std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data_), size_}; }
  template <typename T>
  std::span<const T> As() const {
    return {reinterpret_cast<const T*>(data_), size_ / sizeof(T)};
  }
  Bytes Slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<const void> owner_;
  const std::byte* data_ = nullptr;
  size_t size_ = 0;
};

// Uninitialised, writable memory from a pool, since fresh pages cost more than filling them.
// It is aligned to 64 bytes, and to 4,096 from that size on.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size);

  std::byte* data() const { return memory_.get(); }
  size_t size() const { return size_; }
  template <typename T>
  std::span<T> As() const {
    return {reinterpret_cast<T*>(data()), size_ / sizeof(T)};
  }
  // Part of the same memory, with no promise of alignment.
  Buffer Slice(size_t offset, size_t size) const;
  // The caller must not write to the bytes that it shares.
  Bytes Share() const { return {memory_, data(), size_}; }
  const std::shared_ptr<std::byte>& memory() const { return memory_; }

 private:
  std::shared_ptr<std::byte> memory_;
  size_t size_ = 0;
};

class BufferSource {
 public:
  virtual ~BufferSource() = default;
  // Aligned as a Buffer is. Null if it has no room, and then the pool steps in.
  virtual std::shared_ptr<std::byte> Take(size_t size) = 0;
  virtual bool Holds(const void* address) const = 0;
};

// While it lives, this thread's Buffers come from `source`, if that is not null.
class BufferScope {
 public:
  explicit BufferScope(BufferSource* source);
  BufferScope(const BufferScope&) = delete;
  BufferScope& operator=(const BufferScope&) = delete;
  ~BufferScope();

 private:
  BufferSource* outer_;
};

// Bulk data in parts. The network and the disk keep the parts apart and 8-byte aligned.
using Payload = std::vector<Bytes>;

size_t SizeOf(std::span<const Bytes> payload);
uint64_t DigestOf(std::span<const Bytes> payload);

}  // namespace paceline
