// The receiving half of a device: the routes that it plays, and how they change without a click.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/timeline.hpp"
#include "media/receiver_actions.hpp"
#include "media/route.hpp"
#include "media/subscription.hpp"
#include "wire/datagram.hpp"

namespace corvane::media {

/// prepare(), patch(), leave_all() and a change of latency allocate. Everything else is safe in real time.
class Receiver {
 public:
  Receiver(Duration latency, ReceiverActions& actions);

  /// Joins the streams of `routes` ahead of a patch, and plays nothing. It replaces the last preparation.
  void prepare(std::span<const Route> routes);

  /// Makes `routes` all that plays, from the stamp `from` on. Those that play already are not touched.
  ///
  /// Returns the stamp that it used: `from`, unless that is past or before the last patch's, and then the first whole
  /// millisecond that is possible. A patch cannot be taken back, so hold a distant one until shortly before its time.
  /// A route whose stream was not prepared begins with the first packet to arrive. Before show time, `from` is ignored.
  SampleTime patch(std::span<const Route> routes, SampleTime from = {});

  /// Moves every route to `latency` on the change's stamp, or on the first that is possible if that has passed.
  /// A sender's packets do the same, if they tell of a later version of the show than `show_version`.
  void set_latency(Duration latency, const LatencyChange& change, std::uint64_t show_version);
  Duration latency() const { return latency_; }
  const LatencyTracker& latency_tracker() const { return tracker_; }

  /// What another device has on a controller's word. Only a device that has nothing but its file follows it.
  void hear_neighbour(const LatencyClaim& theirs, LocalTime now);

  /// Whether a sender's file or a neighbour's older settings have given another latency since the last call.
  bool take_dispute() { return std::exchange(is_disputed_, false); }

  /// What this device calls the streams. One that is not listed has its first name, on a controller's word.
  /// A controller also gives the `fingerprints` of every stream, in order.
  void set_namings(std::vector<Naming> namings, bool has_controller, std::vector<Fingerprint> fingerprints = {});

  /// A sender that has only a file, and says one of these, takes the stream from other inputs of its card. In order.
  void set_wrong_inputs(std::vector<Fingerprint> fingerprints) { wrong_inputs_ = std::move(fingerprints); }

  /// No route that came from the device's file is left. Until then a stream must have the file's meaning too.
  void forget_file();

  /// Whether a controller has told this device the show, and the device has not been away since.
  void set_expects_to_know_renames(bool expects) { expects_to_know_renames_ = expects; }

  /// The show's own streams are played only if their SSRCs differ from ssrc_of() by these bits.
  void set_plant_id(std::uint32_t plant_id) { plant_id_ = plant_id; }

  /// Stops every route at once, and leaves every group.
  void leave_all();

  /// For each output, when its delayed samples stop firing. A receiver that takes over the converters waits for that.
  const std::vector<SampleTime>& silent_from() const { return silent_from_; }
  void inherit(std::vector<SampleTime> silent_from) { silent_from_ = std::move(silent_from); }

  /// Begins a waiting route on the stamp that it was patched for, even without its stream, so that any wait is a gap.
  void begin_regardless(const Route& route);

  /// Whether the last patch has taken hold: its stamp has come, and the routes that it removed have handed over their
  /// last samples and left their groups. Those samples still sound for the latency and the output's delay.
  bool patched() const;

  /// When a packet of `stream` last arrived on `leg`, sound and in time.
  std::optional<LocalTime> last_arrival(const Stream& stream, Leg leg) const;

  /// True if both legs of a foreign stream brought the same packet last. Its packets may be far apart.
  bool has_same_last_packet(const Stream& stream) const;
  /// When a packet to the group of `stream` last proved to be of another stream, format or sender.
  std::optional<LocalTime> last_refusal(const Stream& stream) const;

  /// Tells the time of this turn. Until the first call there is no show time, and nothing plays.
  /// Every time and stamp here is in the count of this sample clock. Show time is later by its `renumbering`.
  void set_clock(const Timeline& clock, LocalTime now, Duration renumbering = {});

  /// Whether that clock `is_known` to be on show time, and whether the election leaves room for only one such time.
  void note_whether_time_is_known(bool is_known, bool is_only_one) {
    renumbering_.note_whether_time_is_known(is_known, local_now_);
    has_the_only_time_ = is_known && is_only_one;
  }

  /// Which time that clock is on (see Renumbering), and whether it has no quorum now, but had one later than any
  /// time that the clock has left.
  void note_time_name(std::uint32_t name, bool is_latest_unbacked) {
    renumbering_.note_time_name(name, local_now_);
    has_latest_time_unbacked_ = is_latest_unbacked;
  }

  /// How far the estimate that the clock follows may be from its leader's time.
  void note_clock_error(Duration error) { clock_error_ = error; }

  /// The same, when there is a clock and it has not been steered.
  void move_to(LocalTime now) {
    local_now_ = now;
    now_ = clock_->show_time(now);
    if (now_ < next_prefetch_) return;
    // After a freeze, this turn's packets would push the muted ones out of the merges.
    if (muted_ && now_ >= next_sweep_) report_muted();
    change_latency_if_due(now_);
    prefetch_routes();
  }

  /// How far ahead the outputs are muted, so that an undelayed one fires all that it was given before.
  Duration mute_notice() const { return std::min(latency_, kMuteNotice); }

  /// From the sample `from` on, the outputs do not fire what they have been given; or else they do again.
  void note_muted(bool muted, SampleTime from);

  /// This device's, as of this turn.
  Renumbering renumbering() const { return renumbering_.at(local_now_); }

  enum class Verdict : std::uint8_t { taken, malformed, unwanted };
  Verdict on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived);

  /// A SAP packet, which may give the new offset of a foreign sender that has restarted. It allocates only if the
  /// packet names the group of such a stream.
  void on_announcement(Bytes packet);

  /// Reports gaps and statistics, and says when it next needs to.
  ShowTime run();

 private:
  /// Finds a datagram's subscription.
  struct Membership {
    std::uint64_t key;
    wire::Ipv4 source;  ///< or none, for any
    Subscription* subscription;

    bool takes(const wire::Datagram& datagram) const {
      return source == datagram.source.address || source == wire::Ipv4{};
    }
  };

  /// Where an output was playing a stream, when that was not where its stamps said.
  struct Place {
    Stream stream;
    Alignment alignment;
  };

  Verdict take(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  Verdict take_foreign(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  void compare_times(const Renumbering& sender, std::uint16_t sequence, Copy& copy) const;
  bool is_named_alike(Subscription& subscription, Bytes packet, Bytes extension) const;
  bool is_meant(Meaning& meaning, Subscription& subscription, Bytes packet, Bytes extension) const;
  bool has_wrong_inputs(Subscription& subscription, Bytes packet, Bytes extension) const;
  bool knows(const Naming& own, const Subscription& subscription, const SaidFingerprint& said) const;
  Duration hear_latency(Bytes extension, std::uint16_t sequence_offset, ShowTime stamp);
  void note_dispute(const LatencyClaim& theirs);
  void change_latency_if_due(ShowTime horizon);
  void change_latency(Duration latency, SampleTime wanted);
  void name(Subscription& subscription) const;
  void refuse(Subscription& subscription, Bytes packet, LocalTime arrived) const;
  void prefetch_routes();
  ShowTime show_time_of(LocalTime arrived) const;
  void offer(Subscription& subscription, const Copy& copy, LocalTime arrived);
  Subscription& subscribe(const Stream& stream);
  std::vector<Membership>::const_iterator first_membership(std::uint64_t key) const;
  const Subscription* subscription_to(const Stream& stream) const;
  void index_memberships();
  void leave_unused();
  bool is_among(std::span<const Route> routes, const Playout& playout) const;
  bool plays(const Subscription& subscription, const Route& route) const;
  bool is_changed_by(const Subscription& subscription, std::span<const Route> routes) const;
  SampleTime earliest_patch(std::span<const Route> routes, SampleTime from, SampleTime earliest) const;
  void remove_all_but(std::span<const Route> routes, SampleTime from);
  void stop(Playout& playout, SampleTime from);
  std::optional<Alignment> place_just_left(const Route& route, SampleTime first_fire) const;
  void add(const Route& route, SampleTime from);
  ShowTime retire_stopped();
  void sweep();
  void report_muted();
  void note_outage(SampleSpan outage, GapCause cause);
  void stop_waiting(Playout& playout, ShowTime until) const;

  Duration latency_;  ///< of the routes that have not been stopped
  LatencyTracker tracker_;
  std::uint64_t changed_in_ = 0;            ///< the version of the last change of latency whose stamp has come
  std::uint16_t last_sequence_offset_ = 0;  ///< of a plain packet that agreed, so that the like need no thought
  bool has_controller_ = true;
  bool expects_to_know_renames_ = false;
  bool remembers_file_ = false;
  bool is_disputed_ = false;
  std::uint32_t plant_id_ = 0;
  ReceiverActions& actions_;
  std::optional<Timeline> clock_;
  RenumberingTracker renumbering_;
  bool has_the_only_time_ = false;
  bool has_latest_time_unbacked_ = false;
  Duration clock_error_{};
  LocalTime local_now_;
  ShowTime now_;
  ShowTime next_prefetch_;
  std::vector<Membership> memberships_;  ///< sorted
  std::vector<std::unique_ptr<Subscription>> subscriptions_;
  std::vector<Naming> namings_;
  std::vector<Fingerprint> fingerprints_;
  std::vector<Fingerprint> wrong_inputs_;
  std::vector<SampleTime> silent_from_;    ///< for each output: when the routes that it has lost stop firing
  std::map<OutputId, Place> places_left_;  ///< by the last route that each output has lost
  std::vector<Playout> sounding_out_;      ///< retired, but their delayed samples have yet to fire
  std::optional<SampleSpan> muted_;        ///< what has yet to be reported of it
  SampleTime last_patch_;
  bool retiring_ = false;
  ShowTime next_sweep_;
  ShowTime next_stats_;
};

}  // namespace corvane::media
