// What every switch, grandmaster and device tells the controllers about its cables and its clock, unasked.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "control/keyring.hpp"
#include "media/foreign_feed.hpp"
#include "media/meter.hpp"
#include "timing/port_fault.hpp"
#include "timing/profile.hpp"
#include "timing/status.hpp"

namespace corvane::control {

inline constexpr Duration kStatusReportInterval = 500ms;

struct PortReport {
  bool carrier = false;
  bool answered = false;      ///< a clock at the far end hears this one and is heard, which a silent cut ends too
  std::uint64_t bits_in = 0;  ///< each second, on the wire. Only switches measure these
  std::uint64_t bits_out = 0;
  Duration untrusted_growth{};  ///< of the round trip, which waits for the crew to accept it
  timing::PortFault fault{};
  bool card_has_failed = false;  ///< see timing::StampQuality
};

/// Which generations of keys a node has.
struct KeyState {
  Generation oldest = 0;
  Generation newest = 0;
  Generation saved = 0;           ///< the newest that it would still have after a power cut
  Generation retired_before = 0;  ///< as a controller last told it
};

/// Why a control datagram was dropped.
enum class Drop : std::uint8_t {
  other_protocol,  ///< its header is of another version
  other_show,
  wrong_key,
  not_understood,  ///< it is authentic, but needs a later build or makes no sense
};

/// Of one audio stream at its sender, since the last was taken.
struct InputReading {
  Uid stream = 0;
  std::vector<std::uint16_t> peaks;  ///< as in a media::Reading
};

/// What `corvane switch` keeps until it restarts.
struct SwitchHardware {
  timing::SwitchKind ptp = timing::SwitchKind::boundary;
  std::vector<Uid> lines;       ///< as in SwitchLine::name. A trunk has the name of its lower switch
  std::uint64_t bandwidth = 0;  ///< of a machine, if its switch's file has that
  std::uint32_t mtu = 0;

  bool operator==(const SwitchHardware&) const = default;
};

/// Sent on both legs, twice a second and on a change. Nothing acknowledges it, and no route depends on it.
struct StatusReport {
  std::uint64_t life = 0;
  std::uint64_t sequence = 0;
  timing::ClockStatus clock;
  std::optional<Duration> calendar_error;  ///< of a grandmaster: its time of day, less show time
  std::vector<PortReport> ports;
  std::vector<media::Reading> readings;  ///< only for a while after a Glance
  KeyState keys{};
  std::uint64_t last_order = 0;  ///< the id of the latest Order that the node obeyed
  timing::ReferenceStatus reference{};
  bool software_stamps = false;      ///< on every port, so that the clock cannot lock
  std::uint64_t saved_settings = 0;  ///< of a switch: the version of its SwitchSettings. Zero if it has only its file
  std::optional<std::uint64_t> echo{};  ///< the last challenge, or zero. Empty in a plant without keys
  std::vector<InputReading> inputs{};   ///< only for a while after a Glance
  std::string build{};                  ///< see platform::Platform
  std::string card{};                   ///< see platform::Converters
  std::vector<media::FeedStatus> feeds{};
  std::optional<SwitchHardware> hardware{};
};

/// From a controller to a device: somebody is looking at its meters.
struct Glance {};

/// From a controller to a clock: an operator presses a button of its panel from afar. It names a recent report, so a
/// recording of it cannot be played again later.
struct Order {
  /// In place of a button: the node is only to echo the id, which shows that its reports are no recording.
  static constexpr std::uint8_t kChallenge = 0xff;

  std::uint64_t id = 0;
  std::uint8_t button = 0;  ///< a platform::Button
  PortId port = 0;          ///< for a button that concerns one port
  std::uint64_t life = 0;
  std::uint64_t sequence = 0;
};

/// A node's latest status report, as a controller has it.
struct Notice {
  NodeId node = 0;
  PerLeg<Duration> age{Duration::max(), Duration::max()};  ///< since one last came on each leg
  StatusReport report;
  PerLeg<wire::Ipv4> addresses{};  ///< where it was last heard from
};

}  // namespace corvane::control
