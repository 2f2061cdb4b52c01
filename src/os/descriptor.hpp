// A file descriptor that closes itself, and the error for a system call that failed.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.hpp"

namespace corvane {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int number() const { return number_; }

 private:
  int number_ = -1;
};

/// "cannot <attempt>: <what errno says>".
inline tl::unexpected<Error> refused(std::string_view attempt) {
  return fail("cannot {}: {}", attempt, std::generic_category().message(errno));
}

}  // namespace corvane
