// The controller's interface: what the HTTP API, and a scenario's crew, can ask and hear.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.hpp"
#include "control/leader/sap_directory.hpp"
#include "control/request.hpp"
#include "control/show/show_messages.hpp"
#include "control/status_report.hpp"
#include "control/telemetry.hpp"
#include "media/file_place.hpp"

namespace corvane::control {

/// How a route stands at this moment.
enum class Standing : std::uint8_t {
  unconfirmed,   ///< the receiver has not been heard lately, so this is only what the store says
  pending,       ///< not yet synced in both places, or not proved on both networks
  unprotected,   ///< synced, but arriving on one network only: an emergency patch, a stream with one leg, or a fault
  silent,        ///< it was acknowledged, but arrives on neither network now
  acknowledged,  ///< synced in both places, and arriving on both networks
};

constexpr std::string_view name(Standing standing) {
  constexpr std::string_view kNames[] = {"unconfirmed", "pending", "unprotected", "silent", "acknowledged"};
  return kNames[static_cast<int>(standing)];
}

struct ListedRoute {
  media::Route route;
  std::string stream;
  Standing standing = Standing::unconfirmed;
  std::string reason;
  bool is_arriving = false;  ///< on either network, even in a wrong format, as the receiver last said
  std::string backup{};
  std::optional<PerLeg<bool>> unselected_arriving{};  ///< if it has a backup, and the receiver has said
  bool unselected_lacks_input = false;                ///< one that the selected source has
  bool is_untaken = false;                            ///< it is unconfirmed, and its receiver has yet to be given it
};

/// What an armed request will do at one receiver.
struct ListedCue {
  std::string request;
  media::SampleTime at;
  Change change;
  std::string scene{};  ///< that it recalls
};

struct ListedOutput {
  OutputSettings settings;
  std::int32_t delay_samples = 0;
  bool is_pending = false;       ///< the receiver has not reported those settings yet
  std::uint32_t patched_by = 0;  ///< the tag_of() the last request to set its source
  bool is_mute_pending = false;  ///< it is listed as muted, but the receiver's table does not say so yet
  bool has_named_delay = false;  ///< an edit gave it its delay, which therefore does not follow the device's
  OutputSettings sounding{};     ///< `settings`, but for a rise of level that is pending
};

struct ListedDevice {
  NodeId node = 0;
  std::string name;
  bool reconciled = false;  ///< until then `routes` may be stale, and must not be exported as the live patch
  Version version = 0;
  std::vector<ListedRoute> routes;
  PerLeg<bool> reachable;
  std::optional<Health> health;
  Duration health_age{};
  bool has_queue = false;         ///< `routes` includes edits that have no version yet
  Version same_routes_since = 0;  ///< the versions from this one on differ in no route: most only bring receipts
  Version held = 0;               ///< of the table that the receiver last said it has, once it is reconciled
  /// What the receiver last said it plays, while `routes` includes edits that it has not been given.
  std::optional<std::vector<media::Route>> plays_instead{};
  bool may_have_more = false;       ///< this leader has not heard it, so it may hold more than the store
  bool may_lack_edits = false;      ///< it has not been heard, and `routes` includes edits that it has not confirmed
  bool is_in_doubt = false;         ///< it has not been heard, and the store is known to be old
  bool has_pending_routes = false;  ///< `routes` differs from what it plays, by requests that are not through yet
  std::optional<std::vector<ListedRoute>> live{};  ///< what it plays meanwhile, if that is known
  std::vector<ListedCue> cues{};                   ///< in the order in which they will switch
  std::optional<PerLeg<wire::Ipv4>> addresses{};   ///< where it was last heard from
  std::vector<ListedOutput> outputs{};
  std::vector<ListedRoute> outgoing{};  ///< not in `routes`, but its table plays them until a request is through
  Uid uid = 0;
  ShowVersion show_version = 0;  ///< that it last said it runs. Zero if it has not been heard
};

/// The receivers that may hold more than is listed, and then the `keepers`.
inline std::vector<std::string> names_of_unheard(const std::vector<ListedDevice>& devices,
                                                 std::vector<std::string> keepers) {
  std::vector<std::string> names;
  for (const ListedDevice& device : devices) {
    if (device.may_have_more) std::erase(keepers, names.emplace_back(device.name));
  }
  names.insert(names.end(), keepers.begin(), keepers.end());
  return names;
}

struct ListedScene {
  std::string name;
  std::vector<std::string> receivers;
  std::vector<Edit> routes;  ///< as additions
  std::string unheard{};     ///< a receiver that may hold a share of it which the store has lost, if there is one
  std::vector<std::size_t> without_delay{};  ///< those of `routes` that name none, and list the one their outputs have
};

/// The scenes as they were at one moment. It is much quicker to take than to list.
struct SceneSnapshot {
  std::size_t routes = 0;  ///< roughly how many list() goes through
  /// May be called on any thread.
  std::function<std::vector<ListedScene>()> list = [] { return std::vector<ListedScene>{}; };
};

/// A patch or a recall that waits for the time that the crew gave.
struct ArmedChange {
  std::string id;
  std::string who;   ///< empty if the log has lost it
  std::string what;  ///< one line for people
  media::SampleTime at;
  std::vector<std::string> armed{};        ///< the receivers whose disks hold it
  std::vector<std::string> unconfirmed{};  ///< those that are to switch, and have not said that they are armed
  std::vector<std::string> withdrawing{};  ///< those that have not confirmed its withdrawal, and so may still switch
  std::vector<std::string> obstacles{};    ///< for people: the locks that will keep it from a receiver's outputs
};

struct ReceiverOutputs {
  Uid receiver = 0;
  Span outputs;
};

/// Who changed what.
struct LogEntry {
  std::uint64_t order = 0;
  std::optional<ShowTime> time;  ///< when it was accepted, unless no device had told the time yet
  std::string id;
  std::string who;
  std::string what;  ///< one line for people
  Outcome outcome = Outcome::pending;
  std::string reason;
  std::vector<ReceiverOutputs> patched{};  ///< by a patch or a recall
  std::optional<ShowTime> patched_at{};    ///< the time that the crew gave, or else when it was accepted
  std::string recalls{};                   ///< the scene, if it is a recall
  std::string withdraws{};                 ///< the id of the armed request, if it is a withdrawal
};

struct Leadership {
  /// Why a controller that has a usable store does not lead.
  enum class Standby : std::uint8_t { none, another_store_leads, awaits_command };

  bool leading = false;
  std::uint64_t epoch = 0;
  std::string trouble;  ///< with the store, for people. Empty when there is none
  Standby standby = Standby::none;

  bool operator==(const Leadership&) const = default;
};

/// How far a change of keys has come.
struct KeyProgress {
  Generation newest = 0;            ///< in this controller's key file
  Generation in_use = 0;            ///< lower than that until the other controllers' files have it too
  Generation oldest_accepted = 0;   ///< rises once every node has saved `in_use`, or when the file retires a generation
  std::vector<NodeId> waiting_for;  ///< nodes that have not saved the newest, or have not dropped the retired
  std::string trouble;              ///< with the key file, for people
  std::uint32_t plant_id = 0;       ///< see Keyring
  std::vector<std::string> waiting_for_switches{};  ///< of machines, which are no nodes
};

/// A receiver's table has a new version in the store.
struct TableChanged {
  NodeId node = 0;
  Version version = 0;
};

/// ControllerApi::show() has changed, and with it perhaps every list.
struct ShowChanged {
  ShowVersion version = 0;
};

/// A box that has a key of the show, and no place in it.
struct Stranger {
  std::string name;
  bool is_grandmaster = false;
  Duration age{};  ///< since it was last heard
};

/// Something that has happened in the last few seconds, and that the crew should know of.
struct Trouble {
  enum class Kind : std::uint8_t {
    other_protocol,  ///< this and the next three are datagrams that the controller dropped
    other_show,
    wrong_key,
    not_understood,
    directive_not_understood,  ///< this and the next were dropped by the node
    settings_not_understood,
    duplicate,  ///< a second box claims the node's place
    disk,
    input,            ///< a sender cannot read the file of a stream
    recording,        ///< a recorder's take has ended early
    take_loss,        ///< a recorder's take lacks sound, or its disk has stalled
    rival,            ///< a receiver goes on refusing packets beside a stream that it plays
    forged,           ///< a receiver has had two different copies of one packet
    fork,             ///< a box runs a version of the show that the controller's does not include
    keeper,           ///< a keeper of the show was given no disk
    second_store,     ///< another controller is running on a store of its own
    wrong_file,       ///< the store is empty, and most boxes have another show than the controller's file
    removed_unheard,  ///< a receiver that has been removed may be playing on
    card,             ///< a sound card is late, or far from its rate
    restart,          ///< a switch must restart to be as the show says
  };

  Kind kind = Kind::other_protocol;
  std::optional<NodeId> node;  ///< empty for a sender that is not in the show
  std::uint64_t count = 0;
  std::string detail;  ///< for people
};

struct DeviceIncident {
  NodeId node = 0;
  Incident incident;
};

/// This controller has begun to tell the nodes to drop an old generation of keys.
struct KeysRetired {};

/// A Reply comes when a request is accepted, and when its outcome is saved. What is refused at once makes none.
/// When leadership is lost, pending requests get no more events here: retry them, by id, at the next leader. Retry one
/// that has become `unavailable` likewise.
using Event = std::variant<Reply, TableChanged, DeviceIncident, Leadership, ShowChanged, KeysRetired>;

/// Runs the work that it is given, and returns when that has.
using LongWorkRunner = std::function<void(const std::function<void()>& work)>;

/// Not for any thread but the controller's. Give the controller a turn after submit().
class ControllerApi {
 public:
  virtual ~ControllerApi() = default;

  /// Answers at once: `pending` if the request is new and fits the show, or how it stands if this is a retry.
  virtual Reply submit(const Request& request) = 0;

  /// The crew's command to lead, which counts only while this controller awaits it. True once it leads, and has found
  /// no other leader at work. Give the controller a turn afterwards.
  virtual bool lead() = 0;

  /// Sends a request's mutes unsaved, if this controller does not lead or is at long work. Submit it afterwards.
  /// Returns to how many receivers. One whose show is later than `up_to` is left out, as it may be in another zone.
  virtual std::size_t mute_ahead(const Request& request, std::optional<ShowVersion> up_to = {}) = 0;
  /// Whether that mute is known to have acted ahead of its request, which can then no longer be refused.
  virtual bool has_muted_ahead(const Request& request) const = 0;
  /// A request to submit at once, for mutes that receivers hold and that nobody is asking for. Ask before each turn.
  virtual std::optional<Request> take_held_mutes() = 0;

  /// A leader then hands `runner` whatever takes time in proportion to the plant. That may do it on another thread, and
  /// meanwhile call mute_ahead() on this one, but nothing else.
  virtual void run_long_work_with(LongWorkRunner runner) = 0;
  /// For the caller's own long work. It may only read from this API.
  virtual void run_long_work(const std::function<void()>& work) const = 0;
  /// Whether a scene or a version of the show is on its way, and other work could make it miss its sample. Ask for
  /// nothing but mutes meanwhile. That lasts some milliseconds, or in a large plant for as long as it takes to send.
  virtual bool has_deadline() const = 0;

  /// The nodes' reports are queueing for it, so long work should leave it time to read them.
  virtual bool is_behind() const = 0;
  /// Since it was last so far behind that reports may have been lost in its own queues. The longest time if never.
  virtual Duration since_swamped() const = 0;
  /// See Plant::lead_of_version().
  virtual Duration lead_of_version(Duration least) const = 0;

  /// How a request stands now, with what it waits for. Empty if the log does not have it.
  virtual std::optional<Reply> reply(std::string_view id) const = 0;

  /// Whether the store has that request, so that it would outlive this controller.
  virtual bool has_stored(std::string_view id) const = 0;

  /// For a request that is about to be submitted. Zero unless this controller leads.
  virtual Ticket ticket() const = 0;

  /// The version of the show that the positions in every list here refer to. Never null.
  virtual std::shared_ptr<const StoredShow> show() const = 0;

  /// Whether the nodes may yet prove show() to be old, as after the loss of the store.
  virtual bool may_have_old_show() const = 0;

  /// How far the nodes bear show() out. It is `unheard` until this leader has heard a box.
  enum class Backing : std::uint8_t { unheard, partial, confirmed };
  virtual Backing show_backing() const = 0;
  /// Those that may have a later version of the show. Empty once this leader has heard most keepers.
  virtual std::vector<std::string> unheard_keepers() const = 0;

  /// The routes for which an apply would be refused at this moment. It changes nothing.
  virtual Result<std::vector<Loss>> losses(const ApplyShow& apply) const = 0;

  /// Why an apply would be refused at this moment, or else every route that it would remove. It changes nothing.
  virtual Result<std::vector<Loss>> check(const ApplyShow& apply) const = 0;

  /// The receivers that an apply has removed, and that may still be playing.
  virtual std::vector<Progress> pending_removals() const = 0;

  virtual std::vector<Stranger> strangers() const = 0;
  virtual std::vector<Fork> forks() const = 0;
  virtual std::vector<Trouble> troubles() const = 0;

  /// Every device, in the show's order. These lists are empty unless this controller leads.
  virtual std::vector<ListedDevice> devices() const = 0;
  virtual SceneSnapshot scene_snapshot() const = 0;
  std::vector<ListedScene> scenes() const { return scene_snapshot().list(); }
  virtual std::vector<ArmedChange> armed() const = 0;  ///< in order of time

  /// What others announce by SAP.
  virtual Discoveries discoveries() const = 0;

  /// Up to `most` of the entries whose order is above `after`, oldest first.
  virtual std::vector<LogEntry> log(std::uint64_t after, std::size_t most) const = 0;

  /// Of the log's newest entry.
  virtual std::uint64_t last_order() const = 0;

  /// The outputs that were muted or unmuted by the requests whose order is above `after`.
  virtual std::vector<ReceiverOutputs> mutes_set_after(std::uint64_t after) const = 0;

  /// The latest status report of every node that has sent one, or of only one.
  virtual std::vector<Notice> notices(std::optional<NodeId> only) const = 0;

  /// The other controllers that it has heard. Their reports say only that they are running.
  virtual std::vector<Notice> colleagues() const = 0;

  /// Has a device put its meters' readings in its status reports for the next few seconds.
  virtual void glance(NodeId device) = 0;

  /// True if `node` has obeyed the order with that id. Otherwise sends it, to be asked again shortly.
  virtual bool order(NodeId node, Order order) = 0;

  /// Has the store keep `text` for a client, or without one forget it. Give the controller a turn afterwards.
  virtual void keep_memo(const std::string& name, std::optional<std::string> text) = 0;
  virtual bool has_saved_memo(const std::string& name) const = 0;
  virtual std::map<std::string, std::string> memos() const = 0;

  virtual Leadership leadership() const = 0;
  virtual KeyProgress keys() const = 0;

  /// True if the nodes are on machines' own switches, joined by trunks. The show's switches then play no part.
  virtual bool is_on_trunks() const = 0;

  /// As the devices tell it, so a little behind. Empty until one has.
  virtual std::optional<ShowTime> show_time() const = 0;

  /// What the senders have made of the `playback` command for that sample. Empty unless one in reach says.
  virtual std::optional<media::FilePlace> file_place(media::SampleTime command) const = 0;

  /// `listener` is called at the end of the controller's turns, and must not call submit().
  virtual void subscribe(std::function<void(const Event&)> listener) = 0;
};

}  // namespace corvane::control
