// What a JACK client's ports are joined to, remembered for when its server has restarted.
#pragma once

#include <jack/jack.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace corvane::native {

/// Of one port.
class JackConnections {
 public:
  /// Notes what the crew has joined or parted, and joins again what a restart has parted. `periods` counts those that
  /// the server has run.
  void check(jack_client_t* client, jack_port_t* port, const std::atomic<std::uint64_t>& periods);

  /// For a connection that the device makes or removes itself.
  void note(const std::string& peer) { peers_[peer] = {}; }
  void forget_all() { peers_.clear(); }

  /// Each peer is then awaited, since its program may come back long after the server.
  void note_restart();

 private:
  struct Peer {
    bool is_awaited = false;
    std::optional<std::uint64_t> parted_at;  ///< in periods
    std::optional<std::uint64_t> found_at;   ///< likewise, when an awaited port appeared
  };

  std::map<std::string, Peer> peers_;
};

}  // namespace corvane::native
