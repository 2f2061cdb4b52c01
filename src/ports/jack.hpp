// The switch's end of a memory link: a Unix socket in the file system, into which one process at a time can plug.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "ports/memory_link.hpp"
#include "wire/datagram.hpp"

namespace corvane::ports {

struct JackOptions {
  wire::Ipv4 address{};                          ///< that a host on this port is to use
  std::vector<uid_t> users{};                    ///< who may plug in, besides this program's own user and root
  std::optional<gid_t> group{};                  ///< so may a program that runs with this as its own group
  std::vector<std::filesystem::path> aliases{};  ///< other paths to the same socket
  bool takes_bursts = false;                     ///< see MemoryLink::set_latency()

  /// In each ring. They take memory only as far as a backlog has reached, so no rate or latency asks for fewer.
  std::uint32_t blocks = FrameRing::kMostBlocks;
};

class Jack {
 public:
  /// Replaces a socket that a dead switch has left, and nothing else. The socket is removed with the jack.
  static Result<std::unique_ptr<Jack>> open(const std::filesystem::path& path, JackOptions options = {});
  ~Jack();

  /// Readable while a plug is waiting for accept() or refuse().
  int descriptor() const { return listener_.number(); }

  /// The link to the next waiting plug, with fresh memory. Null if there is none, or if its user may not plug in.
  Result<std::shared_ptr<MemoryLink>> accept(bool enabled = true, Duration latency = {});

  bool takes_bursts() const { return options_.takes_bursts; }

  /// Tells the next waiting plug that the jack is taken.
  void refuse();

 private:
  Jack(std::filesystem::path path, JackOptions options, Descriptor listener)
      : path_(std::move(path)), options_(std::move(options)), listener_(std::move(listener)) {}

  Descriptor next_plug() const;
  bool allows(const Descriptor& plug) const;

  std::filesystem::path path_;
  JackOptions options_;
  Descriptor listener_;
};

}  // namespace corvane::ports
