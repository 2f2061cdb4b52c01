// A show, written out in full: every node, link, stream and route. One that has been loaded is valid.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/foreign_feed.hpp"
#include "media/latency.hpp"
#include "media/route.hpp"
#include "media/stream.hpp"
#include "media/transport.hpp"
#include "timing/profile.hpp"

namespace corvane::show {

enum class Role : std::uint8_t { device, network_switch, grandmaster, controller, wall_socket };

constexpr bool keeps_time(Role role) { return role != Role::controller && role != Role::wall_socket; }

enum class DeviceKind : std::uint8_t { stage_box, console, camera, amplifier, led_processor };

/// Who votes, where the show file does not say so node by node.
enum class Voters : std::uint8_t {
  few,  ///< the grandmasters, and one or two devices as witnesses
  /// Every device votes, and no grandmaster. A plant with no grandmaster then keeps its quorum, and the club was locked
  /// for 94.3% of clock-wars against 93.8%. Not the default, because nothing locks while half of the devices are off.
  /// Choose it only if most devices are always on. See journal/few-voters.md.
  devices,
};

/// What the last restore did with a receiver whose routes in the file it changed. The next file clears this.
enum class Restored : std::uint8_t { no, kept, added };

/// Whether a clock at a wall socket may lead a stock election, if the socket does not refuse it outright.
enum class GuestClock : std::uint8_t {
  inherited,   ///< it may. The show was stored when that was the default, and no file has said otherwise since
  by_default,  ///< see refuses_clock_with_keys()
  welcome,
};

struct Oscillator {
  std::optional<double> error_ppm;  ///< drawn from the run's seed, within ±20, when the show does not say
  double wander_ppb = 1;            ///< a random walk of the rate, for each √s
};

/// The crew's words for a stream's channels or a device's outputs. Each list ends at its last label.
struct Labels {
  std::vector<std::string> texts{};
  std::optional<std::vector<std::string>> in_file{};  ///< what the last file said, once the crew has changed any
  std::vector<std::uint16_t> set_by_crew{};  ///< the places whose labels are the crew's, though that file has them too

  bool operator==(const Labels&) const = default;
};

struct Node {
  std::string name;
  Role role = Role::device;
  DeviceKind kind = DeviceKind::amplifier;  ///< of a device
  Leg network = Leg::red;                   ///< of a switch
  std::string zone;
  std::vector<LinkId> ports;  ///< by PortId: red then blue, or a switch's uplink (if it has one) then the rest
  Oscillator oscillator;
  std::uint8_t priority1 = 128;
  std::uint8_t priority2 = 128;
  /// This grandmaster steers show time to GNSS or a house clock. In the sim, that kept two islands within 1 µs through
  /// 5 ppm of heat. Off, because it needs the hardware, and a false reference can pull show time by 1 ppm. Turn it on
  /// for each grandmaster that has one. See journal/outside-reference.md.
  bool reference = false;
  std::uint16_t outputs = 0;
  std::int32_t delay_samples = 0;  ///< for routes that name no delay of their own
  /// The outputs are silent while the device is unlocked, so they cannot echo then. That gain was not measured. Off,
  /// because sound must not wait for a lock, and a delayed output is silent twice for each loss of lock. Turn it on
  /// where an echo is worse than silence, as on a delay tower. See journal/bugs/bug-K18-delayed-output-not-muted.md.
  bool mute_when_unlocked = false;
  media::OwnLatency own_latency{};        ///< as the file writes it. See show/latency.hpp
  std::optional<Duration> skew_window{};  ///< in place of the show's
  std::optional<bool> voter_in_file;      ///< overrules choose_voters()
  bool voter = false;
  bool is_added_voter = false;  ///< it gained its vote by an edit of the show
  std::uint16_t seat = 0;       ///< of a voter: its place in a ballot, which it keeps for life
  timing::SwitchKind ptp = timing::SwitchKind::boundary;
  bool timing_priority = true;  ///< of a switch. Without it, PTP waits in the lowest class
  bool undescribed = false;     ///< of a switch: it stands for a whole network of which the file says nothing
  /// Of a wall socket: its switch serves time there and takes none, so a guest cannot become the leader. It is always
  /// so in the show's own election. For a stock election, see `guest_clock` too.
  bool refuse_clock = false;
  Uid uid = 0;
  std::string was;                         ///< the name before its last rename, if any
  std::vector<std::string> earlier_names;  ///< before that, and those of its former spares
  std::string box;                         ///< the name on the box that fills it, if that is none of its own: a spare's
  bool removed = false;  ///< by an edit of the show. It keeps its position and its uid, so that nothing else gets them
  std::uint16_t first_display = 0;
  std::uint16_t displays = 0;     ///< so many outputs take video. All others take audio
  PerLeg<wire::Ipv4> addresses;   ///< on real gear, if the file fixes them
  std::uint64_t replacement = 0;  ///< of a voter: names the last apply that gave its place to another box
  std::uint32_t birth = 0;        ///< of a device: with `uid`, its id
  bool has_written_id = false;
  std::vector<std::string> box_names{};  ///< of its first box, unless that is just `name`. See box_names_of()
  std::uint64_t placed = 0;              ///< the version of the show that last gave its place to another box
  std::optional<bool> keeper_in_file{};  ///< overrules choose_keepers()
  bool keeper = false;
  bool may_lead = false;  ///< of a device: it is a grandmaster too
  std::string runs_on{};  ///< of a controller: the device on whose box `corvane run` starts it
  Labels labels{};        ///< of its outputs
  Restored restored = Restored::no;
  /// If a restore has renamed it: the `was` that it had in the backup, which is the one that a file may still have.
  std::optional<std::string> restored_was{};
  GuestClock guest_clock = GuestClock::inherited;

  bool is_grandmaster() const { return role == Role::grandmaster || may_lead; }
  bool is_display(int output) const { return output >= first_display && output < first_display + displays; }
  bool forwards_ptp() const { return ptp != timing::SwitchKind::boundary; }
  bool votes() const { return voter; }
};

/// Along a link: away from the root of its network's tree, or towards it.
enum class Direction : std::uint8_t { down, up };

inline constexpr double kSecondsPerMetre = 4.9e-9;  // light in fibre

struct LinkEnd {
  NodeId node = 0;
  PortId port = 0;
};

struct Link {
  std::string name;  ///< after its lower end: "amp-1.red" for a host's, "stage-red.up" for a switch's
  Leg network = Leg::red;
  LinkEnd upper;  ///< always a switch
  LinkEnd lower;
  double length_m = 10;
  std::uint64_t bits_per_second = 1'000'000'000;
  std::uint32_t buffer_bytes = 512 * 1024;  ///< of the egress port at each end
  Duration asymmetry{};                     ///< how much longer down takes than up
  Duration calibration{};                   ///< how much of that the clocks have been told
  bool tunnelled = false;  ///< its stamps are taken either side of a real path between machines, of unknown asymmetry
  bool removed = false;

  const LinkEnd& from(Direction direction) const { return direction == Direction::down ? upper : lower; }
  const LinkEnd& to(Direction direction) const { return direction == Direction::down ? lower : upper; }
};

/// The inputs that a stream had on a device's card, before it was given another sender.
struct LeftCard {
  Uid device = 0;
  std::vector<std::uint16_t> inputs;
};

struct Stream {
  std::string name;
  NodeId sender = 0;
  media::Stream media;
  std::filesystem::path wav;  ///< looped; empty for the test signal
  std::string was;
  bool removed = false;
  std::string wav_name{};  ///< `wav` as the show file writes it. `wav` is where the file's reader would find that
  std::vector<std::uint16_t> card_inputs{};  ///< those that are fixed. See card_inputs_of()
  std::vector<std::string> earlier_names{};  ///< before `was`
  bool has_written_id = false;
  std::uint32_t ssrc_offset = 0;              ///< keeps the SSRC that it had in stored format 3
  Labels labels{};                            ///< of its channels
  std::optional<std::string> restored_was{};  ///< as for a node
  std::optional<Uid> left_card{};             ///< the last device from whose card it was moved away
  std::vector<std::uint16_t> left_inputs{};   ///< those that it had there
  std::vector<LeftCard> earlier_cards{};      ///< the others that it has left
  std::optional<media::ForeignFeed> feed{};   ///< that its sender takes in and resamples
  /// Only in a restore's file: it is to carry another sound, so it gets a new birth, and thus a new SSRC and no routes.
  bool is_born_again = false;

  /// Its sender's card or program gives its content, or in a rehearsal the test signal.
  bool is_from_converter() const { return wav.empty() && !feed; }
};

struct Route {
  NodeId receiver = 0;
  media::Route media;
  std::string foreign_backup{};  ///< the name of its backup, if other gear sends that
  bool pins_delay = false;       ///< reverses the rule that a delay counts as named if it is not the device's
  /// The file names its delay, and may have done so before that was recorded. So it counts as not named.
  bool had_named_delay = false;
};

/// From a stream that other gear sends, which has no place in the show's list.
struct ForeignRoute {
  std::string name;
  Route route;
};

struct Show {
  std::string name;
  ShowTime start;          ///< what a correct calendar reads when the run begins
  Duration latency = 4ms;  ///< from capture to playout, on every device that has none of its own
  /// A looser latency for the rig on the wall clock, so that the host's stalls cost no sound: in runs of 22 s a host
  /// took a core away for 0.5 to 14 ms. None by default, so that a rehearsal tries the real latency. Set it when the
  /// whole plant shares one machine and is not in lockstep. See journal/latency.md.
  std::optional<Duration> rehearsal_latency;
  Duration skew_window = 2ms;   ///< between the legs, that the latency must hold
  Duration stamp_noise = 20ns;  ///< a phy stamp is wrong by up to this much, either way
  std::string venue;            ///< round trips that were measured at another are forgotten
  /// No round trip may exceed its declared length, even under `kernel` stamps, which are otherwise allowed what the
  /// node measured of its kernel at power-up. A delay one way then cannot hide in that allowance; that gain was not
  /// measured. Off, because those stamps really add 450 to 690 ns, and half of any excess enters the bound and can cost
  /// the lock. Turn it on under `kernel` stamps if every length is measured and a false lock is worse than holdover.
  /// See journal/bugs/bug-delay-hides-under-kernel-stamps.md and
  /// journal/bugs/bug-small-delays-hide-in-default-cables.md.
  bool surveyed = false;
  timing::Profile timing;
  std::optional<wire::Marks> dscp;  ///< if they are not the defaults
  std::vector<Node> nodes;
  std::vector<Link> links;
  std::vector<Stream> streams;
  std::vector<Route> routes;
  std::vector<ForeignRoute> foreign_routes;
  Uid uid = 0;
  std::string was;
  bool any_address = false;  ///< each node has whatever address its interface has, and not address_of() its position
  media::LatencyChange latency_change{};

  // How a rehearsal was started. A file that a client sends is adjusted as the first file was.
  bool is_wall_clock_rehearsal = false;
  bool has_kernel_stamps = false;
  bool has_our_switches = false;  ///< in spite of `any_address`. It is set only where it matters: with over 16 voters

  std::optional<Voters> voters_in_file{};  ///< if the file has `voters`, and no option overruled that

  std::optional<Duration> written_latency{};  ///< the file's `latency`, while `latency` is the `rehearsal_latency`

  std::optional<media::Transport> transport{};  ///< once the crew has used it. No file has it
  std::optional<PerLeg<wire::Ipv4>> groups{};   ///< the /16 of each leg's groups, if they are not the defaults

  bool knows_named_delays = false;  ///< what 0.2.0 stored has no `pins_delay`

  wire::Marks marks() const { return dscp.value_or(wire::kDefaultMarks); }

  /// True for a switch on real gear. Real switches are other makers', and send no reports.
  bool is_foreign_switch(NodeId node) const { return any_address && nodes[node].role == Role::network_switch; }

  /// True for a host's link into an undescribed network, where it stands for any number of cables and switches.
  bool is_undescribed(LinkId link) const { return nodes[links[link].upper.node].undescribed; }

  std::vector<Route> all_routes() const {
    std::vector<Route> all = routes;
    for (const ForeignRoute& foreign : foreign_routes) all.push_back(foreign.route);
    return all;
  }

  /// A foreign stream's own name is known only to those who route it.
  std::string name_of(StreamId stream) const {
    return media::is_foreign(stream) ? "a foreign stream" : streams.at(stream).name;
  }
};

}  // namespace corvane::show
