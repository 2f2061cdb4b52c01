// Makes a device's outputs follow its table without a click, and gathers the proof that they do.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/timeline.hpp"
#include "control/messages.hpp"
#include "control/table/dual_leg_proof.hpp"

namespace corvane::control {

/// What the switcher needs of a media::Receiver, which documents each call.
class Playout {
 public:
  virtual ~Playout() = default;

  virtual void prepare(std::span<const media::Route> routes) = 0;
  virtual media::SampleTime patch(std::span<const media::Route> routes, media::SampleTime from) = 0;
  virtual void begin_regardless(const media::Route& route) = 0;
  virtual bool patched() const = 0;
  /// Once patched(). It is later than patch() said if the engine had played past that. Empty if that cannot happen.
  virtual std::optional<media::SampleTime> patch_stamp() const { return std::nullopt; }
  virtual std::optional<LocalTime> last_arrival(const media::Stream& stream, Leg leg) const = 0;
  /// True if both legs are known to have brought the same packet last.
  virtual bool has_same_last_packet(const media::Stream& /*stream*/) const { return false; }
  virtual std::optional<LocalTime> last_refusal(const media::Stream& stream) const = 0;
};

/// A switch goes: join the new streams, see them arrive, patch at a stamp, see the patch take hold, prove each leg.
class Switcher {
 public:
  explicit Switcher(Playout& playout) : playout_(playout) {}

  /// Nothing plays until the first call.
  /// An old route plays on until its successor's stream comes, unless what is playing is `stale`.
  void follow(const Table& table, bool stale);

  /// Says when it next needs to run.
  LocalTime run(LocalTime now, const std::optional<Timeline>& clock);

  /// Show time has jumped. A cue that is now past is applied late, and one that has been applied stays so.
  void renumber(std::int64_t samples);

  /// Whether the outputs have been given a cue, and its sample has come. Until then a power cut would take it back.
  bool has_switched(const Cue& cue) const;

  /// The cue was applied before the power went, so it stays applied whatever the time is now. Call it before follow().
  void note_applied(RequestKey request) { applied_.push_back(request); }

  /// The old routes that would play on in place of `table`'s, if their successors did not come.
  std::vector<media::Route> outgoing(const Table& table) const;

  /// It was outgoing before the power went, so it plays until its successor comes. Call it before follow().
  void keep(const media::Route& route) {
    drop_kept({{feed_of(route).outputs}, {}});
    kept_.push_back(route);
  }

  /// Gives up those that `change` touches.
  void drop_kept(const Change& change) {
    std::erase_if(kept_, [&](const media::Route& route) { return change.touches(feed_of(route).outputs); });
  }

  /// The last patch that began or ended the wait of some old route.
  Serial last_change_of_waits() const { return waits_changed_; }

  /// Whether a switch has taken hold or a proof has come since the last call.
  bool take_news() { return std::exchange(news_, false); }

  /// Whether the outputs play this version or a later one.
  bool has_reached(Version version) const;

  /// Fills in `switches` and `playing`.
  void describe(Status& status, LocalTime now) const;

 private:
  struct Held {
    Switch made;
    LocalTime proof_from;  ///< what arrives earlier may have been sent before the switch
  };

  struct Watched {
    media::Route route;  ///< an apply may alter its stream, and the new one proves nothing of this
    Playing playing;
    DualLegProof overlap;
    Serial born = 0;  ///< its stream may have arrived before, but it was not playing
  };

  struct Joined {
    media::Stream stream;
    LocalTime at;
  };

  void fold_applied_cues();
  LocalTime advance(LocalTime now, const Timeline& clock, bool taking_hold);
  void join(const Feeds& target, LocalTime now);
  bool new_streams_arrive(const Feeds& target, LocalTime now);
  void prepare(Feeds target);
  Feeds must_wait(const Feeds& target, media::SampleTime from, LocalTime now) const;
  const std::vector<media::Route>& old_routes() const { return keeps_old_ && last_.serial > 0 ? patched_ : kept_; }
  std::vector<media::Route> old_routes_under(const Feeds& feeds, const Table& table) const;
  void patch(media::SampleTime from, LocalTime now);
  void keep_to_cues(media::SampleTime from);
  void take_hold(LocalTime now);
  LocalTime prove(LocalTime now);
  bool arriving(const media::Stream& stream, Leg leg, LocalTime now) const;
  bool arriving(const Feed& feed, LocalTime now) const;
  bool has_come(const Feed& feed, LocalTime now) const;
  bool awaits_next_packet(const Feeds& target, media::SampleTime from, LocalTime now) const;
  std::vector<media::Route> routes_of(const Feeds& feeds) const;
  const Cue* next_cue() const;

  Playout& playout_;
  std::optional<Table> table_;
  std::vector<RequestKey> applied_;   ///< cues that were applied before show time went back, or the power went
  std::vector<RequestKey> unfolded_;  ///< those of them that the controller's table still has as cues
  std::vector<RequestKey> new_cues_;  ///< that the table before did not have
  bool table_is_new_ = false;         ///< no patch has been made from it
  bool keeps_old_ = false;
  std::optional<LocalTime> joining_since_;
  std::optional<LocalTime> one_leg_since_;
  std::vector<Joined> joined_;  ///< for the next patch
  LocalTime changed_at_;        ///< when it began to follow the present table

  media::SampleTime reached_;  ///< by the clock, as far as the last patch
  Switch last_;                ///< the last patch, which may not have taken hold
  std::vector<media::Route> patched_;
  std::vector<media::Route> kept_;  ///< those of them that play in place of what is deferred
  Serial waits_changed_ = 0;
  std::vector<Held> held_;
  std::vector<Watched> watched_;
  bool news_ = false;
};

}  // namespace corvane::control
