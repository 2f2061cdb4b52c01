// The leader's log of the nodes' observations, from which the report of breaks in the sound is made.
// It only dates and stores them. docs/design/report.md has the design.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "control/leader/break_record.hpp"
#include "control/leader/margin_log.hpp"
#include "control/show/compiled_show.hpp"

namespace corvane::control {

class BreakLog {
 public:
  /// Of the pages in the store. Beyond this the oldest are dropped.
  static constexpr std::size_t kMostBytes = 4 << 20;

  /// `show` outlives it.
  explicit BreakLog(const CompiledShow& show, std::size_t most_bytes = kMostBytes)
      : show_(show), most_bytes_(most_bytes) {}

  /// A damaged record costs only what it held.
  void load(const Contents& store);
  void follow_show(LocalTime now);

  /// Takes them out of a node's bulletin. Returns the revision that the node is to be told, if any.
  std::optional<std::uint64_t> hear(Uid node, std::uint64_t life, Observations&& message, LocalTime arrived);
  MarginLog& margins() { return margins_; }

  /// Cheap enough for every turn. The turns that the nodes' reports cause are all that it needs.
  void run(LocalTime now, std::optional<ShowTime> show_time) {
    if (now >= next_run_) keep_up(now, show_time);
  }

  /// Adds what a backup has, and this log lacked. Its times are from `origin`.
  void add(BreakArchive lacking);

  /// Whether it should cause a commit.
  bool has_unsaved() const { return is_due_ || !saving_.empty(); }
  void begin_save(Transaction& transaction);
  void end_save() { saving_.clear(); }

  BreakSnapshot snapshot(LocalTime now) const;

 private:
  struct Life {
    CurrentLife kept;
    Duration saved_heard{};
    Duration saved_length{};  ///< of its observations that have not ended, in all
    bool is_dirty = false;
  };
  using Pages = std::map<std::uint64_t, std::shared_ptr<const Blob>>;

  Duration time_at(LocalTime local) const { return *offset_ + (local - LocalTime{}); }
  void keep_up(LocalTime now, std::optional<ShowTime> show_time);
  void keep_time(LocalTime now, ShowTime show_time);
  bool start_time(const Life* known, Duration age, LocalTime arrived);
  void join_timelines(const Life& life, Duration age, LocalTime arrived);
  Duration date(Life& life, Duration age, Duration arrived);
  void take(Life& life, Observation what, Duration start, ObservedLife& ended);
  void take_former(Uid node, Observation what, BreakPage& page);
  void name_if_foreign(const Observation& what, ObservedLife& life) const;
  bool is_thinned(const Observation& what) const;
  void note_gap(const Observation& what);
  void review_lives(Duration now);
  void append(const BreakPage& page);
  void make_room();
  void thin(Pages::iterator page);

  const CompiledShow& show_;
  std::size_t most_bytes_;
  std::shared_ptr<const std::vector<NodeLayout>> layout_;
  BreakLogHead head_;
  boost::unordered_flat_map<std::uint64_t, Life> lives_;
  Pages pages_;  ///< the last is copied as it grows, so that snapshots need no lock
  Blob unpaged_;
  std::size_t bytes_ = 0;
  boost::icl::interval_set<std::int64_t> gaps_;  ///< with some slack, in nanoseconds
  MarginLog margins_;

  std::optional<Duration> offset_;  ///< of the log's time from the controller's
  std::uint64_t timeline_ = 0;      ///< see CurrentLife
  std::optional<LocalTime> first_heard_;
  std::optional<ShowTime> show_time_;  ///< at `timed_at_`
  LocalTime timed_at_;
  bool has_origin_ = false;
  Duration latest_{};  ///< in the store, when it was loaded

  LocalTime next_run_{std::numeric_limits<std::int64_t>::min()};
  std::optional<Duration> checkpoint_due_;  ///< when to save how far every node has been heard
  Duration last_checkpoint_ = -1h;
  std::set<std::uint64_t> dirty_pages_;
  std::vector<std::uint64_t> retired_;
  bool is_head_dirty_ = false;
  bool is_due_ = false;
  Transaction saving_;
};

}  // namespace corvane::control
