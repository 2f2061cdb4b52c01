// Each live route, with the cables that it crosses and what its counters have done lately.
#pragma once

#include <array>
#include <map>

#include "alarms/survey.hpp"
#include "show/tree.hpp"

namespace corvane::alarms {

/// A symptom counts for this long after the report that showed it.
inline constexpr Duration kSymptomLasts = 2500ms;

/// A leg that misses more than this is not counted as protection.
inline constexpr double kMostLoss = 0.01;

struct Trace {
  NodeId receiver = 0;
  media::OutputId output = 0;
  NodeId sender = 0;
  PerLeg<std::vector<show::Hop>> path;
  control::Standing standing = control::Standing::unconfirmed;
  bool is_foreign = false;   ///< most of its path is unknown, so its symptoms accuse no cable
  bool is_outgoing = false;  ///< it plays only until a pending request is through
  StreamId stream = 0;
  std::optional<media::FeedClock> wrong_clock;  ///< of its foreign sender, which has its own alarm

  PerLeg<double> loss;                 ///< the share of packets that this leg missed, at the worst
  PerLeg<std::uint64_t> missed_alone;  ///< packets that were no gap, since the other leg brought them
  std::uint64_t gaps = 0;
  std::optional<Duration> skew;    ///< the least of the last three seconds' means, so that one hiccup is no trend
  std::optional<Duration> margin;  ///< likewise the most
  bool out_of_place = false;
  bool has_unprotected_feed =
      false;  ///< its stream carries a feed from another clock, which a leg does not bring whole

  bool is_unmeasured = false;  ///< it may be playing, and its counters have yet to show how well
  bool unseen = false;         ///< its receiver is silent, or does not report its routes
  PerLeg<bool> blocked;        ///< it crosses a break
  PerLeg<bool> excused;        ///< or did so lately, which explains whatever its counters say
  bool has_lost_end = false;   ///< its sender or its receiver is lost or without power, or was lately

  /// What both legs missed is a gap, and has its own alarm. But a leg that is broken anyway is no company.
  bool has_own_loss(Leg leg) const { return excused[other(leg)] ? loss[leg] > 0 : missed_alone[leg] > 0; }

  bool has_gaps() const;  ///< or may have, unseen
  bool is_failing() const { return has_gaps() || out_of_place; }
  bool is_unprotected() const;
  /// Its receiver is not heard, but no known break stops its packets.
  bool may_play_unseen() const { return unseen && !has_lost_end && !(blocked.red && blocked.blue); }
};

/// What one device's routes did in the second before a report: the worst of each.
struct Beat {
  PerLeg<double> loss;
  std::uint64_t gaps = 0;
  std::optional<Duration> skew;
  std::optional<Duration> margin;
};

class Tracer {
 public:
  explicit Tracer(const show::Show& show) : show_(show), beats_(show.nodes.size()) {}

  void follow_show();
  /// Before the first trace(). It notes the counters of routes that were playing already, to measure them from there.
  void listen(const Survey& survey);
  std::vector<Trace> trace(const Survey& survey, const Hearsay& hearsay, Duration now);

  /// By node, as of the last trace().
  const std::vector<Beat>& beats() const { return beats_; }

 private:
  struct Second {
    Duration reported = -1h;
    Beat beat;
    PerLeg<std::uint64_t> missed_alone{};
  };

  struct Memory {
    PerLeg<std::vector<show::Hop>> path;
    std::optional<media::RouteStats> stats;
    std::array<Second, 3> seconds;       ///< the newest first
    std::optional<Duration> deaf_since;  ///< its receiver sends status reports, and has not answered the controller
  };

  static void remember(Memory& memory, const media::Route& route, const media::RouteStats& stats, Duration now);
  static void summarise(const Memory& memory, Duration now, Trace& trace);

  const show::Show& show_;
  std::map<std::tuple<NodeId, media::OutputId, StreamId>, Memory> memories_;
  std::vector<Beat> beats_;
};

/// Takes the worse of each figure.
void fold(const Beat& beat, Beat& worst);

}  // namespace corvane::alarms
