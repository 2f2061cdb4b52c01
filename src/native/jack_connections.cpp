#include "native/jack_connections.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <set>

namespace corvane::native {
namespace {

/// In which the server finishes any change that it has begun.
constexpr std::uint64_t kSettlingPeriods = 8;

/// A card that is unplugged is parted a moment before its ports go.
constexpr int kChecksUntilGone = 10;

}  // namespace

void JackConnections::check(jack_client_t* client, jack_port_t* port, const std::atomic<std::uint64_t>& periods) {
  const char* own = jack_port_name(port);
  const std::unique_ptr<const char*[], decltype(&jack_free)> listed(jack_port_get_connections(port), jack_free);
  std::set<std::string> joined;
  bool is_repatched = false;
  for (std::size_t each = 0; listed && listed[each]; ++each) {
    joined.insert(listed[each]);
    const jack_port_t* peer = jack_port_by_name(client, listed[each]);
    const bool is_card = peer && (jack_port_flags(peer) & JackPortIsPhysical) != 0;
    if (!peer || !peers_.insert_or_assign(listed[each], Peer{.is_card = is_card}).second) continue;
    spdlog::debug("{} is joined to {}", own, listed[each]);
    is_repatched = true;
  }
  for (auto& [name, peer] : peers_) {
    if (joined.contains(name)) continue;
    if (!peer.parted_at) peer.parted_at = periods;
    peer.checks_since_parted = std::min(peer.checks_since_parted + 1, kChecksUntilGone);
    if (peer.is_card && !jack_port_by_name(client, name.c_str())) peer.is_awaited = true;
  }
  // A server that is ending parts every port too, but runs no more periods after that.
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [name, peer] = entry;
    const bool may_return = peer.is_awaited || (peer.is_card && peer.checks_since_parted < kChecksUntilGone);
    const bool is_parted =
        peer.parted_at && (is_repatched || (!may_return && periods > *peer.parted_at + kSettlingPeriods));
    if (is_parted) spdlog::debug("{} is parted from {}", own, name);
    return is_parted;
  });
  const auto awaits = [&](bool only_cards) {
    return joined.empty() && std::ranges::any_of(peers_, [&](const auto& it) {
             return it.second.is_awaited && (it.second.is_card || !only_cards);
           });
  };
  has_lost_peer_ = awaits(false);
  if (const bool is_lost = awaits(true); std::exchange(has_lost_card_, is_lost) != is_lost)
    is_lost ? spdlog::warn("{} waits for its sound card", own)
            : spdlog::info("{} has its sound card, or another peer", own);
  const bool is_input = (jack_port_flags(port) & JackPortIsInput) != 0;
  // To join a client that is still being activated stalls jackd 2 until its timeout.
  for (auto& [name, peer] : peers_) {
    if (!peer.is_awaited || !jack_port_by_name(client, name.c_str())) {
      peer.found_at.reset();
    } else if (!peer.found_at) {
      peer.found_at = periods;
    } else if (periods > *peer.found_at + kSettlingPeriods) {
      is_input ? jack_connect(client, name.c_str(), own) : jack_connect(client, own, name.c_str());
    }
  }
}

void JackConnections::note_restart() {
  for (auto& [name, peer] : peers_) peer = {.is_awaited = true, .is_card = peer.is_card};
  has_lost_peer_ = !peers_.empty();
}

}  // namespace corvane::native
