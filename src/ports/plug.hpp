// A node's end of a memory link, or a lower switch's. It finds its jack whenever that is there, and never waits.
#pragma once

#include <filesystem>

#include "ports/memory_link.hpp"
#include "wire/datagram.hpp"

namespace corvane::ports {

/// For one thread. Others may be given the link.
class Plug {
 public:
  /// While there is no link, attend() should be called this often.
  static constexpr Duration kRetryInterval = 10ms;

  explicit Plug(std::filesystem::path path) : path_(std::move(path)) {}

  /// Drops a link whose jack has gone, or takes the next step towards a new one. True if link() has changed.
  /// With a link, call it when the control bell has hung up, or every so often.
  bool attend();

  /// Null while it is not plugged in.
  const std::shared_ptr<MemoryLink>& link() const { return link_; }

  /// Ready when attend() has a greeting to read. It has no descriptor at other times.
  pollfd to_watch() const { return {.fd = socket_.number(), .events = POLLIN}; }

  /// That the last jack gave for a host on its port. Zero until then.
  wire::Ipv4 address() const { return address_; }

  const std::filesystem::path& path() const { return path_; }

  /// Why the last try failed, as a sentence for the log. Empty once it is plugged in.
  const std::string& trouble() const { return trouble_; }

 private:
  Result<> connect_to_jack();
  Result<> hear_greeting();

  std::filesystem::path path_;
  TrueTime called_at_;
  Descriptor socket_;  ///< while it waits for a greeting
  std::shared_ptr<MemoryLink> link_;
  wire::Ipv4 address_{};
  std::string trouble_;
};

}  // namespace corvane::ports
