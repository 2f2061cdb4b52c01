// What a device tells the controller about its health, once a second.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "control/request.hpp"
#include "media/feed_clock.hpp"
#include "media/route.hpp"
#include "timing/status.hpp"

namespace corvane::control {

/// Which table a device plays.
struct TableStatus {
  Version version = 0;
  bool confirmed = false;  ///< by a controller, since power-up. Until then it may be stale

  bool operator==(const TableStatus&) const = default;
};

enum class TableCause : std::uint8_t {
  loaded,     ///< from the receiver's disk, or empty: at power-up, and when it gets a place
  restored,   ///< from the store's mirror
  took,       ///< a request
  took_show,  ///< a version of the show
  fired,      ///< a cue's sample came
  folded,     ///< a cue that had fired can no longer be withdrawn
  other,      ///< only its stamp or its receipts changed
};

/// The outputs at which a version of the show gave way to a later request. Outputs that are 64 apart share a bit.
struct OutputsGivenWay {
  enum class What : std::uint8_t { source, delay };

  std::uint64_t sources = 0;
  std::uint64_t delays = 0;

  bool empty() const { return sources == 0 && delays == 0; }
  void add(What what, std::uint64_t output) { (what == What::source ? sources : delays) |= bit_of(output); }
  bool has(What what, std::uint64_t output) const {
    return ((what == What::source ? sources : delays) & bit_of(output)) != 0;
  }
  static std::uint64_t bit_of(std::uint64_t output) { return std::uint64_t{1} << output % 64; }
};

/// One step of a receiver's table. Together they give the order in which the receiver took its requests.
struct TableChange {
  TableCause cause = TableCause::other;
  std::uint64_t table = 0;            ///< after the step: a digest of its stamp and session. Zero for an empty table
  std::uint64_t key = 0;              ///< of the request or the version, or the uid of a new leader
  bool done = false;                  ///< a request was carried out or armed; a version gave way to no later patch
  std::optional<std::int64_t> cue{};  ///< the sample that it is armed for
  std::optional<std::int64_t> accepted{};  ///< the sample that gives it its place among the cues
  OutputsGivenWay gave_way{};
};

/// For people. Each is empty if there is nothing to say.
struct RecorderTrouble {
  std::string failure;  ///< why a take has ended early
  std::string loss;     ///< what a take lacks, or is about to
};

/// What a device's sound system takes of the latency. Zero if it has none.
struct SoundSystem {
  Duration input{};
  Duration output{};
};

/// Lists of a receiver's outputs.
struct LineCheck {
  std::vector<media::OutputId> tones;
  std::vector<media::OutputId> silent;  ///< this and the next are only of outputs that have that alarm
  std::vector<media::OutputId> clipping;
  std::vector<media::OutputId> short_of_a_card{};  ///< one has gone, and another is left

  bool operator==(const LineCheck&) const = default;
};

inline constexpr char kOffTime[] =
    " arrives, but its sender's clock is off show time; audio can be taken in with `corvane stream add --sdp`";

struct Health {
  timing::ClockStatus clock;
  PerLeg<bool> carrier;
  std::vector<media::RouteStats> routes;
  SoundSystem sound_system{};
  std::uint64_t lane_takeovers = 0;  ///< times since power-up that its second media lane has stepped in
  LineCheck line_check{};
  std::vector<media::RouteStats> unselected_sources{};  ///< of routes that have a backup. `routes` has the selected
  std::vector<media::FeedClock> wrong_clocks{};

  const media::FeedClock* wrong_clock_of(StreamId stream) const {
    const auto found = std::ranges::find(wrong_clocks, stream, &media::FeedClock::stream);
    return found == wrong_clocks.end() ? nullptr : &*found;
  }
  bool is_off_time(StreamId stream) const { return wrong_clock_of(stream) && wrong_clock_of(stream)->is_unplayable; }
};

struct PoweredUp {};

struct CarrierChanged {
  Leg leg = Leg::red;
  bool up = false;
};

/// So many incidents did not fit in the device's buffer while no controller took them.
struct IncidentsLost {
  std::uint64_t count = 0;
};

/// Something that the show's log should have. A device keeps each until a controller has taken it.
struct Incident {
  std::optional<ShowTime> at;  ///< empty while the device had no show time
  std::variant<PoweredUp, timing::ClockStatus, CarrierChanged, media::Gap, IncidentsLost> what;

  /// If set, a gap's packets are not all in a row: they lie between its first and this. See IncidentLog::is_in_storm.
  std::optional<media::PacketNumber> last_of_several{};
};

/// On a device's disk, while no controller takes them.
struct SavedGaps {
  Uid receiver = 0;
  std::vector<Incident> gaps;
};

}  // namespace corvane::control
