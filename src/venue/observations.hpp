// What a network test is asked to do, and what it saw on one network.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "show/addresses.hpp"
#include "timing/profile.hpp"
#include "venue/plant_paths.hpp"
#include "wire/ethernet.hpp"
#include "wire/ptp.hpp"

namespace corvane::venue {

/// By wire::Traffic. The last, `other`, is unmarked.
inline constexpr std::size_t kClasses = 5;
inline constexpr std::array<const char*, kClasses> kClassNames{"timing", "control", "audio", "video", "unmarked"};

struct Settings {
  Duration query_interval = 125s;  ///< the longest that a querier may use
  int load_mbit = 0;               ///< zero for no load test
  std::array<std::uint8_t, kClasses> marks{};
  std::optional<timing::Profile> show{};  ///< if one is given
  PerLeg<wire::Ipv4> groups = show::kUsualGroups;

  std::uint8_t domain() const { return show ? show->domain : 0; }
  bool is_stock() const { return show && show->election == timing::ElectionKind::stock; }
};

struct Querier {
  wire::Ipv4 address;
  int version = 0;
};

/// A port that sends Announces.
struct Master {
  std::uint8_t domain = 0;
  wire::ptp::Dataset grandmaster;
  std::uint16_t steps_removed = 0;
  std::optional<std::int8_t> log_announce_interval;  ///< empty until an Announce has come
  std::optional<std::int8_t> log_sync_interval;
  bool is_ours = false;
  bool corrected = false;  ///< its Syncs have passed a transparent clock
};

struct Multicast {
  bool joined_arrives = false;
  bool others_arrives = false;        ///< a group that only another port has joined
  bool unregistered_arrives = false;  ///< a group that nobody has joined
  bool arrives_after_leave = false;
};

struct Probes {
  int sent = 0;
  int arrived = 0;

  double loss() const { return sent == 0 ? 0 : 1 - static_cast<double>(arrived) / sent; }
};

enum class PtpPassage : std::uint8_t { blocked, unchanged, corrected };

struct Observations {
  std::string interface;
  wire::Ipv4 address;
  bool carrier = false;
  Duration listened{};

  std::optional<Querier> querier;
  std::map<wire::ptp::PortIdentity, Master> masters;
  bool peer_delay = false;
  bool ptp_over_ethernet = false;
  bool ptp_version_1 = false;
  std::set<std::string> chassis;  ///< of the switches that send LLDP

  bool hears_other_leg = false;        ///< what this machine sent on its other interface
  std::set<Leg> responder_interfaces;  ///< on which a responder heard this one
  bool responder_lost = false;

  // Each is empty unless a responder took part to its end.
  std::optional<Multicast> multicast;
  std::optional<std::array<std::set<std::uint8_t>, kClasses>> marks;  ///< with which each class arrived, either way
  std::optional<PtpPassage> ptp_passage;
  std::optional<std::vector<PlantPath>> blocked_paths;  ///< one way or both
  std::optional<std::array<Probes, kClasses>> under_load;
  bool show_runs = false;  ///< one of our clocks is heard, here or on the other network
};

}  // namespace corvane::venue
