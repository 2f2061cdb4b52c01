// Every kind of thing that the evidence can say. docs/reference/evidence.md gives the form that each has on disk.
#pragma once

#include <array>
#include <cstdint>
#include <type_traits>
#include <variant>

#include "control/request.hpp"
#include "control/telemetry.hpp"
#include "evidence/fault_records.hpp"
#include "evidence/true_time.hpp"
#include "media/block.hpp"
#include "media/route.hpp"
#include "show/fault.hpp"
#include "timing/status.hpp"

namespace corvane {
class Forecast;
}

namespace corvane::evidence {

// ---- Measured by a node's stand-ins

/// The first record of each of a node's lives.
struct Boot {};

/// The last record of a node that lived to the end of the run.
struct End {};

/// At each steering and at least every 250 ms once the clock is set, so that it is straight in between.
/// A step is two readings at one instant.
struct ClockReading {
  ShowTime reading;
};

/// The same for the sample clock, while it is steered by itself: one comes just before each ClockReading. Otherwise the
/// converters run on the clock. Every stamp and packet in the node's records is in this count, which never jumps.
struct SampleClockReading {
  ShowTime count;
};

/// The sample that show time would have called `from` is now called `to`. No sample moves.
struct Renumbered {
  media::SampleTime from;
  media::SampleTime to;
};

/// Packets whose content the sender took from its converter.
struct Captured {
  StreamId stream = 0;
  media::PacketNumber first = 0;
  std::uint32_t packets = 1;
};

enum class Outcome : std::uint8_t {
  intact,     ///< in time, and the content is the source's at that stamp
  wrong,      ///< in time, with any other content
  late,       ///< handed over after its time, so never heard
  foreign,    ///< in time, from a sender whose source is not known
  unchecked,  ///< in time, at a device that has no test signal to compare it with
};

/// Samples handed to the audio converter. They fire when the node's clock reaches `fire`, if it still has power.
struct Played {
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  Outcome outcome = Outcome::intact;
  bool unlocked = false;
  std::uint32_t samples = 0;
  media::SampleTime stamp;
  media::SampleTime fire;
  Duration ready{};          ///< from the first sample's capture to the hand-over; of a run, the longest
  bool singled_out = false;  ///< set by the writer: `ready` is in no ReadyTally, as these packets may not be owed
  media::Displacement displacement{};

  // Never in a file: the writer keeps only what sounded. See PrecedenceFilter.
  media::Precedence precedence = media::Precedence::only;
  std::int32_t delay_samples = 0;

  // Nor are these, which PacketRuns sets.
  bool is_tallied = false;
  std::uint16_t late_packets = 0;   ///< of equal length, each of which was ready sooner than the one before
  std::uint32_t ready_fall_ns = 0;  ///< from the first of those to the last
};

/// Packets of pictures handed to a display. Each picture is shown `fire - stamp` after its own stamp.
struct Shown {
  media::OutputId output = 0;
  StreamId stream = 0;
  Outcome outcome = Outcome::intact;
  bool unlocked = false;
  media::PacketNumber first = 0;
  std::uint32_t packets = 1;
  media::SampleTime stamp;  ///< of the first
  media::SampleTime fire;
  media::Displacement displacement{};
};

/// From the sample `from` on, no output fires what it has been given; or, if not `on`, they all do again.
struct Muted {
  bool on = false;
  media::SampleTime from;
};

/// From the sample `from` on, the output goes to this level in a straight line of `ramp` samples. It acts on all that
/// fires there, whenever that was handed over. Each life begins at 0 dB.
struct LevelSet {
  media::OutputId output = 0;
  media::OutputLevel level;
  media::SampleTime from;
  std::uint32_t ramp = 0;
};

/// From the sample `from` on, the output fires this tone in place of what it has been given.
struct ToneSet {
  media::OutputId output = 0;
  media::Tone tone;
  media::SampleTime from;
};

/// A piece of what one output was given, from a device that is being listened to. It goes to listen/, not to evidence/.
struct Tapped {
  media::SampleTime fire;
  media::OutputId output = 0;
  std::uint16_t width = 0;  ///< of a picture; zero for audio, which is L24 of one channel
  std::uint16_t height = 0;
  std::uint16_t size = 0;
  std::uint32_t offset = 0;  ///< of these bytes within the picture
  std::array<std::uint8_t, 75> bytes{};
  bool is_fallback = false;  ///< see media::Precedence
};

enum class Harm : std::uint8_t { dropped, corrupted, delayed, flooded_out, overflowed };

/// A media packet that was harmed as it left this node. All but `overflowed` are the work of an injected fault.
struct Harmed {
  PortId port = 0;
  Harm harm = Harm::dropped;
  StreamId stream = 0;
  std::uint32_t rtp_timestamp = 0;
  std::uint16_t position = 0;  ///< within a video frame
  Duration delay{};            ///< of a run, the least
  std::uint32_t packets = 1;
};

/// Totals since power-up, once a second while they change.
struct PortCounters {
  PortId port = 0;
  bool carrier = false;
  std::uint64_t frames_in = 0;
  std::uint64_t frames_out = 0;
  std::uint64_t bytes_out = 0;
  std::uint64_t overflowed = 0;
  std::uint64_t no_carrier = 0;
  std::uint64_t malformed = 0;
  std::uint64_t unwanted = 0;
};

/// A stream began or ceased to come in at a device's port, so long ago. Only the sim has these.
struct Arriving {
  PortId port = 0;
  StreamId stream = 0;
  bool on = false;
  Duration ago{};
};

// ---- Said by a node, and so to be checked: timing::ClockStatus, media::Gap, media::RouteStats,
// control::TableStatus and these

/// Comes before each start of a route from a foreign stream, since the show does not say how that is cut into packets.
struct Described {
  StreamId stream = 0;
  std::uint16_t samples_per_packet = 0;  ///< zero for pictures
  media::VideoFormat picture;
};

/// The route in the next RouteStarted, ShowRoute, KeptRoute or AcknowledgedRoute has this source too.
struct OtherSource {
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  bool is_first = false;  ///< the RouteStarted names the backup, which is selected
};

struct RouteStarted {
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;
  media::SampleTime from;
};

struct RouteStopped {
  media::OutputId output = 0;
  media::SampleTime from;
};

/// A route that sounded across two times goes on unbroken, and its sample that would have been stamped `from` is
/// stamped `to`.
struct RouteRenumbered {
  media::OutputId output = 0;
  StreamId stream = 0;
  media::SampleTime from;
  media::SampleTime to;
};

/// A gap as soon as it is noticed. The same packets follow as a media::Gap once their cause is certain, so this one
/// reaches a file, as that gap, only if the node loses its power first.
struct Missed {
  media::Gap gap;
};

/// An operator's order, from the node's panel or from a controller.
struct Obeyed {
  platform::Button button{};
};

/// A running box has left its place in the show, and then both are zero, or has taken this one after that.
struct Placed {
  Uid node = 0;
  timing::ClockIdentity clock = 0;
};

/// The digest by which the product names one version of the show. Zero for a file that no controller has stored.
using VersionId = std::uint64_t;

/// The version that a box runs from now on.
struct Runs {
  VersionId version = 0;
  Uid node = 0;           ///< zero if the box has no place
  std::uint64_t box = 0;  ///< the XXH64 of the name that it was started with
};

/// Routes that start after this record have this latency. Until a life has one, they have the manifest's.
struct LatencyChanged {
  Duration latency{};
  media::SampleTime from;  ///< at which the routes with the old latency stop. Zero at power-up
  bool by_sender = false;  ///< a sender's packets overruled the device's own settings
};

// ---- Seen at a controller's API

/// The XXH64 of a request's id, or of a scene's name.
using NameKey = std::uint64_t;

/// An `apply_removing` was told that it may remove routes.
enum class Deed : std::uint8_t {
  patch,
  save_live,
  save_routes,
  recall,
  forget,
  apply,
  apply_removing,
  withdraw,
  keep,
  reset
};

/// Its Edited and Included records follow it, and then its first Replied.
struct Requested {
  NameKey request = 0;
  Deed deed = Deed::patch;
  NameKey scene = 0;  ///< of an apply, its show; of a withdrawal, the request that it takes back
  bool emergency = false;
  std::optional<Duration> ahead;  ///< of the show time that it asks for, if it does
};

/// Follows each Requested.
struct Asked {
  std::uint64_t digest = 0;   ///< of the contents, which tells a retry from a reused id
  bool ticket = false;        ///< the client sent one
  bool switched_off = false;  ///< an apply that need not wait for some nodes
};

/// Follows an Asked for each node that the apply names as switched off. There is none if it says so of all.
struct SwitchedOff {
  NodeId node = 0;
};

/// Follows an Asked whose client sent this ticket. With no request, the leader gives it out from now on.
struct Ticketed {
  NameKey request = 0;
  std::uint64_t ticket = 0;
};

/// The controller has told a client, as it must before a backup or an export, that its show is the plant's latest.
struct Confirmed {
  std::uint64_t version = 0;
};

struct Edited {
  control::Verb verb = control::Verb::add;
  NodeId receiver = 0;
  media::OutputId output = 0;
  std::uint16_t channels = 0;  ///< zero for the whole of the route that feeds `output`
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;
};

/// An edit of outputs' settings, at one of the receivers that it names.
struct Adjusted {
  NodeId receiver = 0;
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  control::Setting setting{};
  std::int32_t value = 0;
  media::Tone tone{};
};

/// The recall leaves every delay as it is.
struct KeepsDelays {};

/// The Edited before this names no delay, so its outputs keep their own.
struct KeepsDelay {};

/// The names that the client gave in the Edited before it, which holds what the controller took them to mean.
struct Named {
  NameKey receiver = 0;
  NameKey stream = 0;  ///< zero if it names none of the show's
};

/// A receiver that a scene is saved for by name.
struct Included {
  NodeId receiver = 0;
};

/// The patch is a restore: its receivers keep no scenes but those that follow.
struct Restores {};

/// The Edited and Included records that follow are of this scene of a restore.
struct RestoredScene {
  NameKey scene = 0;
};

/// A label that a version of the show has, or that the Requested before it asks for.
struct Labelled {
  VersionId version = 0;  ///< zero in a request
  Uid owner = 0;          ///< the stream or the receiver
  bool is_output = false;
  std::uint16_t index = 0;
  NameKey text = 0;  ///< zero for none
};

/// A Settled follows it for each receiver at which the request is no longer pending.
struct Replied {
  NameKey request = 0;
  std::uint64_t order = 0;  ///< zero if it was turned away
  control::Outcome outcome{};
  control::Refusal refusal{};
  std::optional<std::int64_t> stamp;  ///< at which its receivers switch together
};

struct Settled {
  NodeId receiver = 0;
  control::Outcome outcome{};
  bool late = false;
};

// ---- Said by a controller on a real show, where nodes are known by their uids and streams by their keys

/// How a request stands at one receiver. A new version of the show counts as a request to receiver 0, which is all.
struct Answered {
  NameKey request = 0;
  Uid receiver = 0;
  control::Outcome outcome{};
  control::Version version = 0;  ///< of the table that took it in. Zero until there is one
};

struct AcknowledgedRoute {
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;
};

/// All that a receiver plays once a request has been acknowledged: the AcknowledgedRoute records just before this one.
struct AcknowledgedTable {
  Uid receiver = 0;
  control::Version version = 0;
  std::uint32_t routes = 0;
};

// ---- What one version of the show contains. Written before the first apply or power-up that names it

/// A digest of a version's records, or this for the show that the run starts with.
inline constexpr NameKey kFirstShow = 0;

/// The show that the store has from an earlier run. It is the one that the run starts with, whatever the file says.
inline constexpr NameKey kKeptShow = 1;

struct ShowNode {
  NameKey show = 0;
  NodeId node = 0;
  NameKey name = 0;
  std::uint16_t outputs = 0;
};

/// Of a node whose box has another.
struct ShowNodeName {
  NameKey show = 0;
  NodeId node = 0;
  NameKey name = 0;
};

/// A voter that an apply added to the first show's.
struct AddedVoter {
  NameKey show = 0;
  NodeId node = 0;
};

/// A restore gave this node its routes in that version's file, so the version does not patch them.
struct ShowRestored {
  NameKey show = 0;
  NodeId node = 0;
  bool is_added = false;  ///< by that restore. If not, a blank table still begins with the file's routes
};

/// The delay of a node's outputs until they are given another, if that is not zero.
struct ShowDelay {
  NameKey show = 0;
  NodeId node = 0;
  std::int32_t delay_samples = 0;
};

/// The version's route from that output names its delay, though that is the node's too.
struct ShowPinnedDelay {
  NameKey show = 0;
  NodeId node = 0;
  media::OutputId output = 0;
};

struct ShowStream {
  NameKey show = 0;
  StreamId stream = 0;
  StreamId original = 0;  ///< the same stream, with the sender and the format that it had first
};

struct ShowStreamName {
  NameKey show = 0;
  StreamId original = 0;
  NameKey name = 0;
};

/// The file gives this stream's uid to what its author meant as another stream, so the converters of a node that has
/// only this file are wired for that other stream.
struct ShowMistake {
  NameKey show = 0;
  StreamId stream = 0;
};

/// Only for a version whose latency is not the manifest's.
struct ShowLatency {
  NameKey show = 0;
  Duration latency{};
};

/// Only for a device that has a latency of its own.
struct ShowNodeLatency {
  NameKey show = 0;
  NodeId node = 0;
  Duration latency{};
};

/// What a stream that the manifest lacks carries. After a ShowForm, that is what the version asks for. From a sender,
/// it has captured the test signal for it.
struct Carries {
  StreamId stream = 0;
  bool file = false;
};

/// Follows a ShowStream whose sender and format no file of the run foresaw, and which the manifest therefore lacks.
struct ShowForm {
  StreamId stream = 0;
  std::uint16_t channels = 0;  ///< zero for pictures
};

/// One of the file's own routes.
struct ShowRoute {
  NameKey show = 0;
  NodeId receiver = 0;
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;
};

/// In a controller's file: it runs this version from now on. In the conductor's: an earlier run has left it.
struct Leads {
  VersionId version = 0;  ///< zero if the controller has none, or does not lead
  NameKey show = 0;
  NameKey request = 0;      ///< that made it
  std::uint64_t birth = 0;  ///< of each node and stream that has no Born
};

/// Ancestors that follow from other such records may be left out.
struct Descends {
  VersionId version = 0;
  VersionId ancestor = 0;
};

/// The card inputs that feed one form of a stream in a version.
struct FedFrom {
  VersionId version = 0;
  StreamId stream = 0;
  NameKey inputs = 0;
};

/// A node or a stream is the same thing in two versions only if it has the same birth in both.
struct Born {
  VersionId version = 0;
  bool is_stream = false;
  std::uint32_t number = 0;  ///< of the node, or of the stream's original
  std::uint64_t birth = 0;
};

/// A client has ordered a node's clock to do something.
struct Ordered {
  NodeId node = 0;
  platform::Button button{};
  std::optional<PortId> port{};
};

/// A controller has begun to tell the nodes to drop an old generation of keys.
struct KeysRetired {};

/// A controller has begun or ceased to need the crew's command before it leads.
struct StandsBy {
  bool is_on = false;
};

/// The crew has told a controller to lead, which was awaiting that.
struct Commanded {};

// ---- Done by the conductor

enum class BootKind : std::uint8_t {
  file,          ///< another file of this show
  other_show,    ///< a file of another show
  spare,         ///< no file: it is a new box on the node's cables
  other_voters,  ///< another file of this show, whose voters are not the first's
};

/// Comes before a power-up at which the node is not given the first show's file.
struct BootsWith {
  NodeId node = 0;
  BootKind kind = BootKind::file;
  NameKey key = 0;  ///< the file's show, or the spare's name
};

/// A device's disk had a table from an earlier run when this one began. Its KeptRoute records follow.
struct KeptTable {
  NodeId receiver = 0;
  NameKey scene = 0;                    ///< or its part of this saved scene
  std::optional<std::int64_t> stamp{};  ///< or what it comes to once the change that is armed for then has switched
  bool from_store = false;              ///< the disk had none or an older one, and this is the controller's copy
};

struct KeptRoute {
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;  ///< -1 in a scene that names none
};

/// A silent output of the live patch of the KeptTable before it has a delay of its own.
struct KeptDelay {
  media::OutputId output = 0;
  std::int32_t delay_samples = 0;
};

/// An output of the KeptTable before it has a setting that is not zero.
struct KeptSetting {
  media::OutputId output = 0;
  control::Setting setting{};
  std::int32_t value = 0;
};

/// The store is etcd, so a controller that restarts must wait out its own lease.
struct LeasedStore {};

/// Each controller has a store of its own.
struct SeparateStores {};

/// The last word that the scenario's crew had on a request.
struct Told {
  NameKey request = 0;
  control::Outcome outcome{};
  Duration took{};  ///< since it was first sent
};

// ---- Added by the writer

/// Audio packets that were ready in `ready`, or in up to 1.6% less.
struct ReadyTally {
  Duration ready{};
  std::uint64_t packets = 0;
};

/// Records are missing here, because a native node made them faster than they could be written.
struct Lost {
  std::uint64_t records = 0;
};

/// A file's last line, which shows that none before it has been lost.
struct Sealed {
  std::uint64_t lines = 0;
};

using Fact =
    std::variant<Boot, End, ClockReading, Captured, Played, Shown, Tapped, Harmed, PortCounters, timing::ClockStatus,
                 media::Gap, media::RouteStats, RouteStarted, RouteStopped, control::TableStatus, LinkFaultBegan,
                 NodeFaultBegan, FaultEnded, Requested, Edited, Included, Restores, RestoredScene, Labelled, Replied,
                 Settled, Told, ReadyTally, Described, ShowNode, ShowStream, ShowRoute, BootsWith, SampleClockReading,
                 Renumbered, RouteRenumbered, Obeyed, Answered, AcknowledgedRoute, AcknowledgedTable, KeysRetired, Lost,
                 LatencyChanged, ShowLatency, ShowMistake, ShowStreamName, ShowForm, Named, ShowNodeName, Arriving,
                 Sealed, Muted, Missed, AddedVoter, Placed, KeptTable, KeptRoute, LeasedStore, control::TableChange,
                 Runs, Asked, KeepsDelay, ShowDelay, Leads, Descends, Born, Ordered, SeparateStores, KeptDelay, FedFrom,
                 LevelSet, ToneSet, Adjusted, KeepsDelays, KeptSetting, ShowNodeLatency, OtherSource, ShowRestored,
                 SwitchedOff, Ticketed, Confirmed, Carries, StandsBy, Commanded, ShowPinnedDelay>;

struct Record {
  TrueTime at;
  Fact fact;
};

static_assert(std::is_trivially_copyable_v<Record>, "records cross between processes as bytes");

/// Takes one witness's records, in order of time. A witness is a node or the conductor.
class Sink {
 public:
  virtual ~Sink() = default;
  virtual void write(const Record& record) = 0;

  /// For a real-time thread whose next turn writes about so many records.
  virtual void forecast(Forecast& /*forecast*/, std::size_t /*records*/) const {}
};

}  // namespace corvane::evidence
