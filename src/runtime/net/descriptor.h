#pragma once

#include <functional>
#include <utility>

namespace paceline {

// Owns a file descriptor, or -1.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
  // Owns what `open` returns, and keeps it from forked children, such as a data loader's. Or else
  // a socket would stay open, and its name taken, after this process had closed it or died.
  static Descriptor Uninherited(const std::function<int()>& open);
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int fd() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

}  // namespace paceline
