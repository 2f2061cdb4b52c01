// What the crew asks of the controller, in the crew's own names, and what it is told.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/key_value.hpp"
#include "base/time.hpp"
#include "control/output_settings.hpp"
#include "control/table/feed.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"

namespace corvane::control {

/// Orders the states of one receiver's table: a later one is greater. Zero is the show file's.
using Version = std::uint64_t;

/// The digest of a request's id.
using RequestKey = std::uint64_t;
RequestKey key_of(std::string_view request_id);

/// A leader's random number, which it draws again whenever it may have forgotten a request. Never zero.
using Ticket = std::uint64_t;

enum class Verb : std::uint8_t {
  add,     ///< puts channels of `stream` on the outputs from `output` on, in place of whatever fed them
  remove,  ///< silences `channels` outputs, or else the whole route that feeds `output`
  swap,    ///< likewise gives them another source
  delay,   ///< likewise gives them another delay, which they keep whatever they play later
  // For these three, kAllOutputs means every output that the edit can apply to.
  backup,         ///< likewise gives them a second source
  remove_backup,  ///< likewise takes that away
  revert,         ///< likewise selects their first source again
};

/// As the `first_channel` of a backup: each output takes the channel that it has of its first source.
inline constexpr std::uint16_t kSameChannels = 0xffff;

/// Outputs and channels count from 0 here, and from 1 in every text for people.
struct Edit {
  Verb verb = Verb::add;
  std::string receiver;  ///< a name or a pattern
  media::OutputId output = 0;
  std::string stream;               ///< add, swap
  std::uint16_t first_channel = 0;  ///< add, swap
  std::optional<std::uint16_t>
      channels;  ///< else the rest of the stream for an add, and the whole route for the others
  std::optional<std::int32_t> delay_samples;  ///< add and remove (else each output keeps its own), delay
  std::optional<media::Stream> foreign{};     ///< add, swap: somebody else's stream, which `stream` then only labels

  /// `stream` is a name that is announced by SAP. A retry is known by that, since `foreign` may differ or be missing.
  bool announced = false;

  /// The request is refused if the receiver's routes have changed since this version of its table.
  std::optional<Version> if_version{};

  bool operator==(const Edit&) const = default;
};

/// Saves a whole patch for each receiver, in place of any scene of that name.
struct SaveScene {
  std::string name;
  std::vector<std::string> receivers;       ///< if empty: those that `routes` names, or without `routes` all of them
  std::optional<std::vector<Edit>> routes;  ///< additions to a blank patch; else the live patch is saved
};

/// Edits, applied in order. Each receiver switches as soon as it can, unless they are to switch `together`.
struct Patch {
  std::vector<Edit> edits;
  bool together = false;  ///< on one sample, as a scene does

  /// It is of a backup: `scenes` replace all that its receivers have, and no lock stops it.
  bool restores = false;
  std::vector<SaveScene> scenes{};
  std::string purpose{};  ///< for the log. A retry is then known by this alone, since its edits may differ

  /// A retry is answered as usual, and anything else starts nothing: see Reply::would_start().
  bool is_probe = false;

  std::vector<OutputEdit> settings{};  ///< made after `edits`
};

/// Gives each of the scene's receivers exactly its saved patch, all on one sample.
struct RecallScene {
  std::string name;
  bool keeps_delays = false;  ///< each output keeps its own, whatever the scene says
};

struct DeleteScene {
  std::string name;
};

/// Takes back a patch or a recall that is armed for a given time. That request then ends as `superseded`.
struct Withdraw {
  std::string request;  ///< the id of the armed request
};

/// Zero is a file that no controller has stored, and one is a show's first version. Any other is one more than its
/// parents'.
using ShowVersion = std::uint64_t;
inline constexpr ShowVersion kFirstShowVersion = 1;

/// Gives a stream's channel or a receiver's output a label, or with no `text` takes its label away.
struct Label {
  enum class Of : std::uint8_t { either, channel, output };

  std::string name;  ///< of the stream or the receiver
  std::uint16_t index = 0;
  std::string text;
  Of of = Of::either;
};

/// Makes an edited show file the next version of the show.
struct ApplyShow {
  static constexpr std::string_view kEverything = "*";

  Blob file;                              ///< from show::to_document()
  ShowVersion base = 0;                   ///< unless this is zero, it is refused if the show is at another version
  std::vector<std::string> may_remove{};  ///< streams and receivers, by their present names, whose routes may go

  /// For the log, if `file` was made from the running show. A retry is then known by this, since its file differs.
  std::string purpose{};
  std::string needs_box{};  ///< unless this is empty, it is refused if no stranger of that name can be heard

  /// Receivers that the crew knows to be off, or kEverything. A change of latency does not need them to be heard,
  /// and no apply waits for them to save it.
  std::vector<std::string> switched_off{};

  std::string mistake{};  ///< why no `file` could be made for its purpose. It is refused for that, unless it is a retry

  /// Unless it is empty, it may remove routes only if they are the list that has this digest_of().
  std::string if_removals{};

  enum class Kind : std::uint8_t {
    apply,
    keep,   ///< ends every fork, and needs no `file`
    reset,  ///< ends every fork too, and gives everything in `file` a new id, so no route or scene of the crew's stays
  };
  Kind kind = Kind::apply;
  std::string side{};  ///< of `keep`: a box that runs the side to keep. If empty, the side that most boxes run

  std::vector<Label> labels{};  ///< that `file` was made to set. They are part of its purpose

  /// Of a restore: a route for each stream that its patch will give each receiver. The links must have room for those.
  std::vector<Edit> then_patched{};
  bool is_patched_first = false;  ///< only in a check: those will have replaced today's routes before the apply comes
};

/// A route that an apply would remove.
struct Loss {
  std::string receiver;
  media::OutputId output = 0;
  std::uint16_t channels = 0;
  std::string stream;
  std::string scene;   ///< empty if it is live or armed
  bool armed = false;  ///< it waits for its sample
  std::string why;
};

using Action = std::variant<Patch, SaveScene, RecallScene, DeleteScene, ApplyShow, Withdraw>;

inline constexpr std::size_t kLongestName = 64;  ///< of a request's id, of `who` and of a scene
inline constexpr std::size_t kMostEdits = 50'000;

constexpr bool is_name(std::string_view text) {
  return !text.empty() && text.size() <= kLongestName &&
         std::ranges::none_of(text, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; });
}

struct Request {
  std::string id;   ///< chosen by the client, and the same in a retry, which then takes effect only once
  std::string who;  ///< for the log
  Action action;
  std::optional<ShowTime> at;  ///< a patch or a recall switches together at this time, not at the earliest safe one
  bool emergency = false;      ///< one network is enough: it ends as `unprotected`, never as `acknowledged`

  /// How far ahead `at` was asked to be, if the client worked it out. A retry is known by this, since its `at` may
  /// differ.
  std::optional<Duration> offset{};

  /// From any earlier reply. Under another than the leader's, the request starts nothing, so no late copy can run.
  std::optional<Ticket> ticket{};

  /// An earlier step of its restore or sheet has been made, so it ends as `superseded` where another would be refused.
  bool is_half_done = false;

  /// It may have had its outcome already, which a ticket otherwise denies.
  bool may_have_ended = false;

  /// The server has made up its id, so no copy of it can be on its way.
  bool has_new_id = false;

  /// Of mutes and unmutes: the crew gave it at least so long ago. Unless that is exact, it may be a much later retry.
  Duration age{};
  bool age_is_exact = false;

  /// Why its author may no longer make it. For a mute that has acted already, which then ends as `superseded`.
  std::string forbidden{};

  bool is_known_to_be_open() const { return has_new_id || (ticket && !may_have_ended); }
};

/// Of what is asked, to tell a retry from a reused id. It leaves out the author, so a colleague's retry is one too.
std::uint64_t digest_of_request(Request request);

/// The names and patterns by which it gives its receivers.
std::set<std::string_view> receiver_names(const Request& request);

/// One line for the log.
std::string describe(const Request& request);

/// All but `pending` are final, though a request that was `unavailable` is worth trying again.
enum class Outcome : std::uint8_t {
  pending,       ///< accepted, and may be playing already. It completes by itself
  acknowledged,  ///< synced at the controller and at every receiver, and in force on red and on blue
  unprotected,   ///< an emergency or one-legged patch: synced in both places, and in force on a network
  superseded,    ///< withdrawn, or a later change overtook some of it before that was proved. The rest stands
  refused,       ///< it changed nothing, except at any receivers that are listed with a version
  unavailable,   ///< this controller does not lead, has not caught up, or cannot save. It did not take the request
};

constexpr std::string_view name(Outcome outcome) {
  constexpr std::string_view kNames[] = {"pending",    "acknowledged", "unprotected",
                                         "superseded", "refused",      "unavailable"};
  return kNames[static_cast<int>(outcome)];
}

/// Begins a reason while the leader's store fails.
inline constexpr char kCannotSave[] = "the controller cannot save: ";

/// The reason given when only a device still remembers a refusal.
inline constexpr char kRefusedBefore[] = "an earlier try was refused";

enum class Refusal : std::uint8_t { none, invalid, unknown_name, overload, id_reused, would_remove, changed, locked };

/// What a reply waits for, where code acts on that. Its reason says the same to people. It is never stored.
enum class Wait : std::uint8_t {
  other,
  being_read,      ///< the controller reads a large request a piece at each try
  sides_changed,   ///< the show or its routes have changed since the client exported them
  unheard_routes,  ///< an unheard receiver may have routes that the apply would remove
  forked_keepers,  ///< too few keepers run the controller's side of a fork
  lost_outcome,    ///< only a box that has left the show could tell how it ended, so its client stops waiting
};

/// How a request stands at one of its receivers.
struct Progress {
  /// In place of a receiver, for the part of an apply that is to store the show and hand it out.
  static constexpr std::string_view kTheShow = "the show";

  std::string receiver;
  Outcome outcome = Outcome::pending;
  std::string reason;                     ///< what it waits for, or why it was not acknowledged
  Version version = 0;                    ///< of the table that took it in. Zero until there is one
  std::optional<media::SampleTime> from;  ///< the stamp from which it is in force, if it changed anything
  bool late = false;                      ///< a straggler: it switched after the others
  std::vector<Span> outputs{};            ///< that it set
};

struct Reply {
  std::string id;
  Outcome outcome = Outcome::pending;
  Refusal refusal = Refusal::none;      ///< also in a `pending` reply, if that is a refusal which waits for a disk
  std::string reason;                   ///< one line for people. Empty when acknowledged without stragglers
  std::uint64_t order = 0;              ///< its place in the log. At each receiver, requests take effect in this order
  std::optional<media::SampleTime> at;  ///< the stamp at which its receivers switch together
  std::vector<Progress> receivers;
  std::vector<Loss> losses{};  ///< of an apply that was refused for them
  Ticket ticket = 0;  ///< for the client's next try, or its next request. Zero from a controller that does not lead
  Wait wait = Wait::other;

  /// The answer to a probe that is no retry, and that need wait for nobody.
  bool would_start() const { return outcome == Outcome::unavailable && reason.empty(); }

  /// Whether `at` is the sample of a cue in the receivers' tables. An apply's is that of its change of latency.
  bool has_cue() const { return at && (receivers.empty() || receivers.front().receiver != Progress::kTheShow); }
};

/// Gives a reply the outcome and the reason that its receivers' add up to.
void sum_up(Reply& reply);

/// For a request that is half done, since a refusal would say that nothing has changed.
void supersede_if_refused(Reply& reply);

}  // namespace corvane::control
