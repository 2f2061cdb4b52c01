// Carries a compiled patch out, one route at a time, so that all of it switches on one stamp and without a click.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "media/media_clock.hpp"
#include "media/subscription.hpp"

namespace corvane::media {

/// The most routes that one turn of the engine stops or starts, and the most that it retires.
inline constexpr std::size_t kStepsInATurn = 32;

/// The first whole millisecond at or after `sample`, where every audio stream begins a packet.
constexpr SampleTime whole_millisecond(SampleTime sample) {
  constexpr std::int64_t kSamples = samples_in(1ms);
  return {(sample.n + kSamples - 1) / kSamples * kSamples};
}

/// What all the routes of one patch share.
struct PatchHeader {
  std::uint64_t serial = 0;  ///< from 1
  SampleTime wanted;
  Duration lead{};                       ///< that the engine needs to carry all of it out
  std::vector<Subscription*> changed{};  ///< the streams that gain or lose a route
  std::optional<Duration> latency{};     ///< if the patch moves every route to a new one
  bool is_awaited = false;               ///< the lanes have waited for it (see ChangeHold), so its stamp may be past

  /// The stamp that the engine has used, once it has carried all of the patch out.
  std::optional<SampleTime> chosen() const {
    return is_made.load(std::memory_order_acquire) ? std::optional(stamp.get()) : std::nullopt;
  }

  /// The stamp that the first lane to ask has chosen: the wanted one, unless that is before `earliest`, has been played
  /// or is before the `last` patch's, and then the first whole millisecond that is possible.
  ///
  /// A lane raises a stream's reach before it looks for a new patch, and this reads the reach after the patch was
  /// posted. So either the stamp is after that lane's packet, or that lane has the patch before it plays the packet.
  SampleTime agree(SampleTime earliest, SampleTime last);
  SampleTime propose(SampleTime own);

  Shared<SampleTime> stamp{kNoStamp};
  std::atomic<bool> is_made = false;
};

/// When the tail's outputs fall silent. kNoStamp until its patch has a stamp.
SampleTime end_of(const Tail& tail);

/// The first stamp of a part whose patch has the stamp `patched`, and whose samples fire `offset` after their stamps.
SampleTime first_stamp(const PlannedPart& part, SampleTime patched, std::int64_t offset);

/// Safe in real time. A patch is begin(), each remove(), each add(), and end(). Packets may be taken in between.
class Patcher {
 public:
  /// What an output's former routes have left behind.
  struct Output {
    SampleTime silent_from;  ///< when they stop firing

    /// The last one's stream, and where that was playing, if it was not where its stamps said.
    std::optional<std::pair<Stream, Alignment>> place{};
  };

  explicit Patcher(const MediaClock& clock) : clock_(clock) {}

  /// Moves to a list that has room for more outputs, and leaves `longer` with the old one.
  void grow(std::vector<Output>& longer);
  std::span<const Output> outputs() const { return outputs_; }

  void begin(PatchHeader& patch);
  void remove(PatchedRoute& route);

  /// A stream that `is_prepared` has been joined already, so what is lost before its first packet is a gap too.
  void add(PatchedRoute& route, const Subscription& subscription, bool is_prepared);
  void end(PatchHeader& patch);

  std::uint64_t patches_begun() const { return begun_; }

  /// Whether the stamp of a patch has come before its last step.
  bool is_overdue() const { return begun_ != ended_ && from_ != SampleTime{} && time_of(from_) < clock_.now(); }

  /// Of the last patch that it has begun.
  SampleTime stamp() const { return from_; }

  /// Begins a waiting route on the stamp that it was patched for, even without its stream, so that any wait is a gap.
  void begin_regardless(PatchedRoute& route) const;

  /// Stops a stream's routes at once, and has them report their last gaps. Only for a device that is shutting down.
  void cut_off(MergedStream& stream);

  /// The clock has just been set. The rest of a patch that began before that plays from `first`.
  void hold_until(SampleTime first) { held_until_ = first; }

  /// Lets go of stopped routes that have finished, and says when it next needs to. Those that fire after
  /// `safe_from_muting` are kept in sounding_out().
  ShowTime retire(ShowTime safe_from_muting);
  bool has_stopped_routes() const { return !stopped_.empty(); }

  /// Retired, but their delayed samples have yet to fire.
  PlayoutList<Patcher>& sounding_out() { return sounding_out_; }

  /// Lets go of one of sounding_out() that has fallen silent.
  void forget(Playout& playout);

  /// For control. It grows whenever a route reaches another stage.
  std::uint64_t stage_changes() const { return stage_changes_.load(std::memory_order_acquire); }

 private:
  SampleTime earliest_stamp(const PatchHeader& patch) const;
  void stop(Playout& playout, SampleTime from);
  const Alignment* place_just_left(const Route& route, SampleTime first_fire) const;
  void let_go(Playout& playout, bool is_sounding);
  void publish_stage(PatchedRoute& route);

  const MediaClock& clock_;
  std::vector<Output> outputs_;
  std::uint64_t begun_ = 0;
  std::uint64_t ended_ = 0;
  SampleTime from_;  ///< of the last patch
  PlayoutList<Patcher> stopped_;
  PlayoutList<Patcher> sounding_out_;
  ShowTime first_stop_;          ///< no stopped route ends before this
  std::size_t left_to_try_ = 0;  ///< in this round of the stopped routes
  ShowTime next_round_;
  std::optional<SampleTime> held_until_;
  std::atomic<std::uint64_t> stage_changes_ = 0;
};

}  // namespace corvane::media
