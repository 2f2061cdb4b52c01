// Judges one life of a receiver for running the routes that it was asked to, and no others.
#pragma once

#include <map>
#include <optional>

#include "checker/output_account.hpp"
#include "checker/rack.hpp"

namespace corvane::checker {

/// Every fault breaks `play`. If an acknowledged change is at stake it breaks `ack` too, or after a restart `keep`.
class PatchJudge {
 public:
  PatchJudge(OutputAccount::Books& books, Rack& rack, std::size_t life);

  void start(TrueTime at, const evidence::RouteStarted& started,
             const std::optional<evidence::OtherSource>& other_source);
  void stop(TrueTime at, media::OutputId output, media::SampleTime from);
  void set_latency(Duration latency);
  void hear(TrueTime at, const control::TableStatus& table);
  void hear(TrueTime at, const control::TableChange& step, std::set<std::uint64_t>& blank_tables);

  /// It has handed over this run, up to `at`.
  void hear_sound(TrueTime at, const evidence::Played& played);

  /// When the disk had held no table, or one that a keeper may have shown to be old, and no controller had had time to
  /// give it another.
  Spans may_lack_table() const;
  /// A gap before a route began. It answers for that silence under `gaps`, and excuses nothing under `play`.
  void hear_wait(TrueTime at, const media::Gap& gap);
  void hear_clock_reading(TrueTime at) {
    if (!has_lost_time_) has_time_ = std::min(has_time_, at);
  }
  /// A box loses its time when it starts again under another uid. The judge of `status` says whether it may.
  void hear_time(TrueTime at, bool has_time) {
    if (has_time && std::exchange(has_lost_time_, false)) has_time_ = at;
    if (!has_time) has_lost_time_ |= std::exchange(has_time_, TrueTime::never()) != TrueTime::never();
  }

  /// Judges the stamps up to `until`.
  void judge(TrueTime until);

  /// Hands in its complaints, one of each kind for each route.
  void close();

  bool is_done() const { return judged_until_ >= last_stamp_; }

 private:
  using Spell = Rack::Spell;

  /// A stretch in which what is allowed stays the same.
  struct Piece {
    Span time;
    Span stamps;
    const AllowedRoutes& allowed;
  };
  struct Missing {
    Feed feed;
    Spans holes;    ///< the stamps for which it had no route
    Spans packets;  ///< those of them that were owed
  };
  struct Wait {
    TrueTime at;
    media::Gap gap;
    Span stamps;
  };
  struct Complaint {
    TrueTime from;
    std::uint64_t packets = 0;
    bool is_overdue = true;
  };

  bool judge(const Piece& piece);
  bool judge_running(const Piece& piece);
  bool judge_missing(const Piece& piece);
  void judge_silence(const Piece& piece);
  void judge_waits();
  Spans reported_waits(const Feed& feed) const;
  Spans just_before_a_freeze(const Piece& piece) const;
  Spans sent_once_ready(const Feed& feed, const Piece& piece) const;
  Spans uncovered(const Feed& feed, std::int64_t output, Span stamps) const;
  Delivery delivery_of(const Feed& feed, const media::Cadence& cadence, const Spans& packets, const Piece& piece) const;
  Spans unexcused(const Feed& feed, const Spans& stamps, const Piece& piece);
  void count_excused(const Missing& missing, const Piece& piece);
  void count_stale_routes(const Piece& current) const;
  void complain(const Feed& feed, TrueTime at, std::string_view what, std::uint64_t packets = 0,
                bool is_overdue = false);
  void blame(Promise promise, const Feed& feed, TrueTime at, std::string what, bool is_overdue = false);
  bool is_before_first_route(const Feed& feed, std::int64_t stamp) const;

  Spans stale() const;
  Spans without_table() const;
  ShowTime clock(TrueTime at) const;
  std::int64_t stamp_at(TrueTime at) const;
  media::Cadence cadence_of(const Feed& feed) const;
  std::int64_t fire_offset(const Feed& feed, Duration latency) const;
  std::int64_t silent_from(const Spell& spell) const;

  OutputAccount::Books& books_;
  CheckContext& context_;
  Rack& rack_;
  std::size_t life_;
  Duration latency_;  ///< as the receiver last said
  TrueTime judged_until_;
  TrueTime last_stamp_;
  std::optional<std::int64_t> next_;  ///< the stamp to be judged, once the receiver has a clock
  std::vector<Spell*> spells_;        ///< those that may still matter
  std::vector<Wait> waits_;
  Spans blank_;  ///< its table had taken in no version of the show
  Spans unconfirmed_;
  Spans told_;                             ///< see told_of_last_table()
  std::map<std::int64_t, Spans> sounded_;  ///< stamps, by a route's first output
  bool has_sounded_ = false;
  TrueTime follows_table_ = TrueTime::never();  ///< or first sounds, if that is sooner
  bool has_sounded_blank_ = false;
  bool was_blank_too_long_ = false;
  Spans joining_;  ///< after each new table
  TrueTime has_time_ = TrueTime::never();
  bool has_lost_time_ = false;
  TrueTime has_table_ = TrueTime::never();
  bool unreported_ = false;                                  ///< it has been blamed for a silence
  bool began_late_ = false;                                  ///< likewise, for one before an output's first route
  std::map<std::int64_t, std::int64_t> first_stamps_;        ///< of each output's first route in this life
  std::map<Feed, std::pair<TrueTime, Spans>> owed_at_thaw_;  ///< silent stamps that a route may yet be begun for
  const AllowedRoutes* calm_ = nullptr;  ///< the stage that the spells are known to satisfy for good
  std::map<std::pair<Feed, std::string_view>, Complaint> complaints_;
};

}  // namespace corvane::checker
