// What a JACK client's ports are joined to, remembered for when its server or its card has returned.
#pragma once

#include <jack/jack.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace corvane::native {

inline std::string_view client_of(std::string_view port) { return port.substr(0, port.rfind(':')); }

/// Of one port.
class JackConnections {
 public:
  /// Notes what the crew has joined or parted, and joins again what a restart or an unplugging has parted. `periods`
  /// counts those that the server has run.
  void check(jack_client_t* client, jack_port_t* port, const std::atomic<std::uint64_t>& periods);

  /// For a connection that the device makes or removes itself.
  void note(const std::string& peer) { peers_[peer] = {.is_card = true}; }
  void forget_all() { peers_.clear(); }

  /// Unless the port has a peer already.
  void await_card(const std::string& peer) {
    if (!peers_.empty()) return;
    peers_[peer] = {.is_awaited = true, .is_card = true};
    has_lost_card_ = has_lost_peer_ = true;
  }

  /// Each peer is then awaited, since its program may come back long after the server.
  void note_restart();

  /// Whether the port's card has gone, and nothing has taken its place. A recorder or a meter does not.
  bool has_lost_card() const { return has_lost_card_; }

  /// Whether a card of the port has gone while another stays. Only the crew knows if that one was meant to replace it.
  bool is_short_of_a_card() const { return awaits_card() && joined_card(); }

  /// Whether the port is joined to nothing, though the crew has not parted it.
  bool has_lost_peer() const { return has_lost_peer_; }

  /// The name of a card that the port is joined to.
  std::optional<std::string> joined_card() const;

 private:
  struct Peer {
    bool is_awaited = false;
    bool is_card = false;
    bool came_meanwhile = false;  ///< it was joined while a card was away
    bool is_seen = false;         ///< it was joined at the last check
    int checks_since_parted = 0;
    std::optional<std::uint64_t> parted_at{};  ///< in periods
    std::optional<std::uint64_t> found_at{};   ///< likewise, when an awaited port appeared
  };

  void note_joined(jack_client_t* client, jack_port_t* port, const std::set<std::string>& joined,
                   std::uint64_t periods);
  void forget_parted(jack_port_t* port, const std::atomic<std::uint64_t>& periods, bool has_stand_in);
  bool awaits_card() const;

  std::map<std::string, Peer> peers_;
  bool has_lost_card_ = false;
  bool has_lost_peer_ = false;
};

}  // namespace corvane::native
