// The account of one stream on one output for one life of its receiver: what was due, played, missed and reported.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "checker/excuses.hpp"
#include "checker/gaps.hpp"
#include "checker/muting.hpp"
#include "checker/rejoin.hpp"
#include "evidence/histogram.hpp"

namespace corvane::checker {

class OutputAccount {
 public:
  /// What all ledgers share.
  struct Books {
    CheckContext& context;
    RejoinJudge& rejoin;
    Excuses excuses;
    evidence::Histogram ready;                                  ///< of owed audio packets
    std::map<std::pair<NodeId, std::size_t>, Muting> muting{};  ///< by life

    /// What each source of a route that has two has played, for the other's ledger. By receiver, life, output and
    /// stream.
    struct Source {
      Spans units;
      TrueTime first_played = TrueTime::never();
    };
    std::map<std::tuple<NodeId, std::size_t, media::OutputId, StreamId>, Source> sources{};
  };

  OutputAccount(Books& books, NodeId receiver, std::size_t life, media::OutputId output, StreamId stream);

  /// A route with two sources has a spell in the ledger of each. Only the selected source's answers for the gaps.
  struct Pairing {
    StreamId other = 0;
    bool is_selected = false;
    bool is_first = false;
    bool failed_over = false;  ///< that is why the first source's spell ended
  };

  void start(const evidence::RouteStarted& started, Duration latency, std::optional<Pairing> pairing = {});
  /// Its backup has been selected from this stamp on, and no change of the receiver's table explains that.
  void note_failover(media::SampleTime from);
  bool has_other_source_played_first() const;
  void stop(media::SampleTime from);

  /// Takes over a running route, whose `former` ledger keeps the stamps from before it was renumbered.
  void continue_from(OutputAccount& former, const evidence::RouteRenumbered& route);
  bool is_sequel() const { return is_sequel_; }

  /// Returns by how many samples the block was misplaced, unless it never fired.
  std::optional<std::int64_t> play(TrueTime at, const evidence::Played& played);
  void show(TrueTime at, const evidence::Shown& shown);
  void report(TrueTime at, const media::Gap& gap);
  /// The receiver reported a gap for want of a table, and may lack one at those `times`.
  void withhold(TrueTime at, const media::Gap& gap, const Spans& times);
  /// Of the route that has this stamp.
  Duration latency_at(media::SampleTime stamp) const;

  void count_deliveries(const media::RouteStats& stats);

  /// Judges the packets stamped up to `until`. The evidence must have been heard up to `heard`.
  void judge(TrueTime until, TrueTime heard);

  /// Hands in its complaints, one of each kind.
  void close();

  /// Whether what it first played included all that `route` puts on its outputs.
  bool has_played(const evidence::RouteStarted& route) const;

  /// Whether the gap lies in one of the routes before the last.
  bool is_of_ended_route(const media::Gap& gap) const;

  bool is_done() const { return judged_until_ >= last_stamp_ && life_heard_; }
  std::optional<TrueTime> first_played() const { return first_played_; }

 private:
  /// Ledgers count in units: samples of audio, since a route may change in mid-packet, and packets of video.
  struct Spell {
    evidence::RouteStarted route;
    Span units;
    Duration latency{};
    std::optional<Pairing> pairing{};

    bool is_selected() const { return !pairing || pairing->is_selected; }
  };
  struct SingledOut {
    Span packets;
    Duration ready{};
  };
  /// Which of Violation's two marks a complaint gets.
  enum class Kind : std::uint8_t { wrong, gap, overdue };
  struct Complaint {
    TrueTime from;
    std::uint64_t packets = 0;
    Kind kind = Kind::wrong;
  };

  bool is_misread(TrueTime at, const Spans& packets) const;
  std::optional<std::int64_t> enter(TrueTime at, Span units, evidence::Outcome outcome, std::int64_t offset);
  const Spell* spell_of(Span units) const;
  std::optional<std::int64_t> seam_in(Span units) const;
  void judge(const Delivery& delivery);
  Spans judge_muting(Span units);
  Spans firing_in(const Spans& samples, const Spell& spell) const;
  void judge_missing(const Delivery& delivery, const Spans& gaps, const Spans& muted);
  Spans excused_by_two_times(const Delivery& delivery, const Spans& gaps);
  bool may_have_drifted_too_far(std::int64_t late_by, TrueTime at) const;
  std::int64_t shift_before(std::int64_t unit) const;
  bool sounded_until(media::PacketNumber packet, const Spans& gaps) const;
  void count_damaged_frames(const Spans& gaps);
  void tally_latency(const Delivery& delivery, const Spans& excused, Spans avoidable);
  void await_reports(TrueTime heard);
  void complain_of_gaps(const Spans& packets, std::string_view what);
  void complain(Promise promise, TrueTime near, const Spans& packets, std::string_view what, Kind kind = Kind::wrong);
  void complain(Promise promise, TrueTime at, std::string what, Kind kind = Kind::wrong);

  // In output_account_pair.cpp.
  Books::Source& source(StreamId stream) const;
  Spans take_from_other_sources(Span units);
  Spans stamped_while_frozen() const;
  void judge_failover(const Spell& spell, Span units, const Spans& covered);
  void judge_covered(const Delivery& delivery, const Spans& units);
  Spans owed_by_other_sources(const Delivery& delivery);

  std::int64_t unit_from(media::SampleTime stamp) const;
  Span packets_of(Span units) const;
  Spans packets_of(const Spans& units) const;
  std::optional<Duration> clock_offset(TrueTime at) const;
  TrueTime time_of(media::PacketNumber packet, TrueTime near) const;

  Books& books_;
  NodeId receiver_;
  std::size_t life_;
  media::OutputId output_;
  StreamId stream_;
  media::Cadence cadence_;
  std::int64_t units_per_packet_;
  Duration playout_;     ///< from a stamp to its deadline
  TrueTime life_ends_;   ///< at the kill, or with the run
  TrueTime last_stamp_;  ///< whose deadline falls within the life

  std::vector<Spell> spells_;
  Spans played_;                                 ///< in units, and not judged yet
  Spans late_;                                   ///< in packets
  Spans without_table_;                          ///< packets for which the backup is withheld too
  Spans withheld_;                               ///< in packets
  std::map<std::int64_t, std::int64_t> shifts_;  ///< in packets, from each unit at which the output's shift changed
  Spans moves_;  ///< the packets that the output was allowed to lose as it moved, which do not count as breaks
  std::deque<SingledOut> singled_out_;
  GapAccount gaps_;
  std::map<std::int32_t, Spans> muted_;  ///< by delay: packets that were muted as they fired, and so are reported then
  media::PacketNumber shared_packet_ = -1;  ///< the last that two routes both reported
  std::map<std::pair<Promise, std::string>, Complaint> complaints_;
  TrueTime judged_until_;
  std::optional<media::PacketNumber> next_;  ///< to be judged, once the receiver has a clock
  bool life_heard_ = false;
  std::optional<TrueTime> first_played_;
  std::uint64_t deliveries_ = 0;
  bool is_sequel_ = false;
  Spans counted_twice_;  ///< packets that a late output skipped. The former account has judged their stamps
  media::PacketNumber unbroken_from_ = 0;  ///< after the last gap that has been judged
  Spans near_deadline_;                    ///< the units that were played with hardly any time in hand

  /// Of the last spell in which it was a route's first source, and selected.
  struct Absence {
    std::int64_t spell = -1;  ///< its first unit
    bool has_played = false;
    std::int64_t units = 0;                ///< that the backup has played since this source last did
    std::int64_t long_enough = -kForever;  ///< the unit at which an earlier absence would have been, had it gone on
    std::int64_t ended = -kForever;        ///< and that at which it did end
  };
  Absence absence_;
};

}  // namespace corvane::checker
