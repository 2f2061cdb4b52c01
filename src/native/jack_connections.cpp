#include "native/jack_connections.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

namespace corvane::native {
namespace {

/// In which the server finishes any change that it has begun.
constexpr std::uint64_t kSettlingPeriods = 8;

/// A card that is unplugged is parted a moment before its ports go.
constexpr int kChecksUntilGone = 10;

std::set<std::string> take_names(const char** names) {
  const std::unique_ptr<const char*[], decltype(&jack_free)> listed(names, jack_free);
  std::set<std::string> taken;
  for (std::size_t each = 0; listed && listed[each]; ++each) taken.insert(listed[each]);
  return taken;
}

/// Whether the program that owns `port` feeds another, as an equaliser does and a recorder does not.
bool passes_sound_on(jack_client_t* client, const std::string& port) {
  const auto outputs = take_names(jack_get_ports(client, nullptr, JACK_DEFAULT_AUDIO_TYPE, JackPortIsOutput));
  return std::ranges::any_of(outputs, [&](const std::string& name) {
    const jack_port_t* output = client_of(name) == client_of(port) ? jack_port_by_name(client, name.c_str()) : nullptr;
    return output && !take_names(jack_port_get_all_connections(client, output)).empty();
  });
}

}  // namespace

void JackConnections::note_joined(jack_client_t* client, jack_port_t* port, const std::set<std::string>& joined,
                                  std::uint64_t periods) {
  bool is_card_away = false;
  for (auto& [name, peer] : peers_) {
    if (joined.contains(name)) continue;
    peer.is_seen = false;
    if (!peer.parted_at) peer.parted_at = periods;
    peer.checks_since_parted = std::min(peer.checks_since_parted + 1, kChecksUntilGone);
    if (peer.is_card && !jack_port_by_name(client, name.c_str())) peer.is_awaited = true;
    is_card_away |= peer.is_card;
  }
  for (const std::string& name : joined) {
    // JACK finds a port by comparing every name, so a large desk must not ask again at each check.
    if (const auto known = peers_.find(name); known != peers_.end() && known->second.is_seen) {
      known->second.came_meanwhile &= is_card_away;
      continue;
    }
    const jack_port_t* found = jack_port_by_name(client, name.c_str());
    if (!found) continue;
    const bool is_card = (jack_port_flags(found) & JackPortIsPhysical) != 0;
    const bool is_new = !peers_.contains(name);
    Peer& peer = peers_[name];
    peer = {.is_card = is_card, .came_meanwhile = is_card_away && (is_new || peer.came_meanwhile), .is_seen = true};
    if (!is_new) continue;
    spdlog::debug("{} is joined to {}", jack_port_name(port), name);
    // The crew has repatched the port. But only a card replaces a card for good.
    std::erase_if(peers_,
                  [&](const auto& it) { return !joined.contains(it.first) && (is_card || !it.second.is_card); });
  }
}

/// A server that is ending parts every port too, but runs no more periods after that.
void JackConnections::forget_parted(jack_port_t* port, const std::atomic<std::uint64_t>& periods, bool has_stand_in) {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [name, peer] = entry;
    if (!peer.parted_at) return false;
    const bool may_return = peer.is_awaited || (peer.is_card && peer.checks_since_parted < kChecksUntilGone);
    const bool is_parted = may_return ? has_stand_in && peer.found_at : periods > *peer.parted_at + kSettlingPeriods;
    if (is_parted) spdlog::debug("{} is parted from {}", jack_port_name(port), name);
    return is_parted;
  });
}

std::optional<std::string> JackConnections::joined_card() const {
  for (const auto& [name, peer] : peers_) {
    if (peer.is_card && !peer.is_awaited && !peer.parted_at) return std::string(client_of(name));
  }
  return std::nullopt;
}

bool JackConnections::awaits_card() const {
  return std::ranges::any_of(peers_, [](const auto& it) { return it.second.is_card && it.second.is_awaited; });
}

void JackConnections::check(jack_client_t* client, jack_port_t* port, const std::atomic<std::uint64_t>& periods) {
  const char* own = jack_port_name(port);
  const bool is_input = (jack_port_flags(port) & JackPortIsInput) != 0;
  const std::set<std::string> joined = take_names(jack_port_get_connections(port));
  note_joined(client, port, joined, periods);
  const bool has_stand_in = std::ranges::any_of(peers_, [&](const auto& it) {
    return it.second.came_meanwhile && joined.contains(it.first) && (is_input || passes_sound_on(client, it.first));
  });
  forget_parted(port, periods, has_stand_in);
  has_lost_peer_ = joined.empty() && std::ranges::any_of(peers_, [](const auto& it) { return it.second.is_awaited; });
  if (const bool is_lost = awaits_card() && !joined_card() && !has_stand_in;
      std::exchange(has_lost_card_, is_lost) != is_lost)
    is_lost ? spdlog::warn("{} waits for its sound card", own)
            : spdlog::info("{} has its sound card, or another peer", own);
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
  for (auto& [name, peer] : peers_)
    peer = {.is_awaited = true, .is_card = peer.is_card, .came_meanwhile = peer.came_meanwhile};
  has_lost_peer_ = !peers_.empty();
}

}  // namespace corvane::native
