// Makes a device's outputs follow its table without a click, and watches their streams arrive.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/timeline.hpp"
#include "control/messages.hpp"
#include "control/table/dual_leg_proof.hpp"
#include "control/table/playout.hpp"
#include "control/table/table.hpp"
#include "control/table/tails.hpp"

namespace corvane::control {

/// A switch goes: join the new streams, see them arrive, patch at a stamp, see the patch take hold, prove each leg.
class Switcher {
 public:
  struct Switch {
    Serial serial = 0;
    std::uint64_t revision = 0;
    media::SampleTime cues_until;
    media::SampleTime from;
    std::vector<bool> deferred{};  ///< the outputs that kept what they had, because their new streams had not come
    ShowVersion show = 0;
  };

  /// The latest times after which a stream is known to have come on one leg, and on both at once.
  struct Proof {
    std::optional<LocalTime> on_one;
    std::optional<LocalTime> on_both;
  };

  explicit Switcher(Playout& playout) : playout_(playout) {}

  /// Nothing plays until the first call. Call it again after each change of the table, which it goes on reading.
  void follow(const Table& table);
  /// Counts the calls of follow().
  std::uint64_t revision() const { return revision_; }

  /// Before the table fires its cues. Those that passed in a stall keep their samples, if the engine has waited.
  void catch_up(LocalTime now, const Timeline& clock);

  /// Says when it next needs to run.
  LocalTime run(LocalTime now, const std::optional<Timeline>& clock);

  /// Show time has jumped.
  void renumber(std::int64_t samples);

  const Switch& last() const { return last_; }
  const std::vector<media::Route>& patched() const { return patched_; }
  /// The last switch that has taken hold.
  const Switch& held() const { return held_; }
  /// What arrives earlier may have been sent before that switch.
  LocalTime proof_from() const { return proof_from_; }
  const ShowSwitch& show_switch() const { return show_switch_; }
  Proof proof_of(StreamKey stream) const;
  const Tails& tails() const { return tails_; }

  /// The outgoing routes that the last patch left playing. Only the switcher decides that a new stream has come.
  const Outputs& outgoing() const { return outgoing_; }
  /// The routes that took over from outgoing ones in the last patch.
  const std::vector<Span>& takeovers() const { return takeovers_; }
  /// Whether the last patch was made from `table` as it is now, but for the cues that have fired since.
  bool has_patched(const Table& table) const { return &table == table_ && !table_is_new(); }

  /// Whether a switch has been made or has taken hold, or a proof has come, since the last call.
  bool take_news() { return std::exchange(news_, false); }
  /// Whether describe() has anything new to say since the last call.
  bool take_change() { return std::exchange(changed_, false); }
  /// Whether it has left a stream since the last call. The leader frees that room only once it has been told.
  bool take_leave() { return std::exchange(has_left_, false); }
  void describe(std::vector<Playing>& playing, LocalTime now) const;

 private:
  struct Joined {
    media::Stream stream;
    LocalTime at;
    bool replaces = false;  ///< an outgoing route plays until it comes
  };

  struct Watched {
    media::Stream stream;  ///< an apply may alter it, and the old one proves nothing of the new
    DualLegProof legs;
    Proof proof{};
    Serial proved_on_one = 0;
    Serial proved_on_both = 0;
    int legs_arriving = 0;  ///< when it was last looked at for a proof
  };

  struct Armed {
    media::SampleTime at;
    Duration ahead;    ///< of its sample, it is patched
    LocalTime joined;  ///< when its streams were, or never
  };

  bool table_is_new() const { return last_.revision != revision_; }
  LocalTime next_look(LocalTime now) const { return now + playout_.news_interval(); }
  bool would_begin_on_an_old_route(LocalTime now);
  LocalTime advance(LocalTime now, const Timeline& clock);
  void join(media::SampleTime at, LocalTime now);
  void prepare(std::vector<media::Route> routes);
  bool new_streams_arrive(LocalTime now);
  bool awaits_next_packet(LocalTime now) const;
  void patch(media::SampleTime from, LocalTime now);
  void take_hold(LocalTime now);
  LocalTime prove(LocalTime now);
  int legs_arriving(const media::Stream& stream, LocalTime now) const;
  bool is_recent(const media::Stream& stream, std::optional<LocalTime> arrival, LocalTime now) const;
  bool arriving(const media::Stream& stream, Leg leg, LocalTime now) const;
  bool has_come(const media::Stream& stream, LocalTime now) const;
  bool has_awaited_stream_come(LocalTime now) const;

  Playout& playout_;
  const Table* table_ = nullptr;
  std::uint64_t revision_ = 0;
  std::vector<Armed> armed_;  ///< in order of time

  std::optional<LocalTime> joining_since_;
  std::optional<LocalTime> one_leg_since_;
  std::map<StreamKey, Joined> joined_;  ///< for the next patch
  std::ptrdiff_t joined_cues_ = 0;      ///< how many of `armed_` that patch has
  LocalTime changed_at_;                ///< when it began to follow the present table

  Switch last_;
  Switch held_;
  ShowSwitch show_switch_;
  LocalTime proof_from_;
  std::vector<media::Route> patched_;
  std::map<StreamKey, media::Stream> awaited_;  ///< the streams of what the last patch deferred
  Outputs outgoing_;
  std::vector<Span> takeovers_;
  std::vector<media::Route> playing_;
  std::map<StreamKey, Watched> watched_;
  Tails tails_;
  bool news_ = false;
  bool changed_ = false;
  bool has_left_ = false;
};

}  // namespace corvane::control
