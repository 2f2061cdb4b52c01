// Looks a host's name up on a thread of its own, since the name server may be behind the very uplink that is down.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "wire/datagram.hpp"

namespace corvane::trunk {

/// It tries until it has an answer. No call waits, allocates or locks.
class HostLookup {
 public:
  explicit HostLookup(std::string host);
  HostLookup(const HostLookup&) = delete;
  ~HostLookup() { shared_->has_ended = true; }

  const std::string& host() const { return shared_->host; }

  /// The latest answer, which outlasts any failure. Zero before the first.
  wire::Ipv4 address() const { return {shared_->address}; }
  void ask_again() { shared_->is_wanted = true; }

 private:
  struct Shared {
    std::string host;
    std::atomic<std::uint32_t> address = 0;
    std::atomic<bool> is_wanted = true;
    std::atomic<bool> has_ended = false;
  };

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace corvane::trunk
