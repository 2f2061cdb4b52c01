// Control's side of a receiver: it joins streams, and compiles each patch into steps for the engine's Player.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "media/player.hpp"
#include "media/standby_player.hpp"

namespace corvane::media {

/// What a receiver asks of the device around it, on control's thread.
class ReceiverActions {
 public:
  virtual ~ReceiverActions() = default;

  /// On each leg that it has.
  virtual void join(const Stream& stream) = 0;
  virtual void leave(const Stream& stream) = 0;

  /// After a run of join() calls.
  virtual void streams_joined() {}

  /// Receiver::latency() has changed.
  virtual void latency_adopted() {}

  /// With Threads::two: the player has been given work.
  virtual void wake_player() {}
};

/// With one, each call of a Receiver has the player carry its steps out before it returns.
enum class Threads : std::uint8_t { one, two };

/// It makes and frees all the memory that its player uses, and never waits for the player.
class Receiver {
 public:
  using Verdict = media::Verdict;

  Receiver(Duration latency, ReceiverActions& actions, PlayerActions& player_actions, Threads threads = Threads::one);

  /// For the engine's thread.
  Player& player() { return player_; }

  /// Before any stream is joined. It outlives the receiver's last call.
  void add_standby(StandbyPlayer& standby) { standby_ = &standby; }

  /// Tells the time of control's turn, and publishes the clock. Until the first call there is no show time.
  /// Every time and stamp here is in the `count` of the sample clock. Show time is later by its `renumbering`.
  void set_clock(const Timeline& count, LocalTime now, Duration renumbering = {}, const ClockQuality& quality = {});

  /// Follows the latency, leaves the streams that no route needs any more, and frees what the player has let go.
  /// Says when it next needs to.
  ShowTime run();

  /// Joins the streams of `routes` ahead of a patch, and plays nothing. It replaces the last preparation.
  void prepare(std::span<const Route> routes);

  /// Makes `routes` all that plays, from the stamp `from` on. Those that play already are not touched.
  ///
  /// Returns patch_stamp(). A patch cannot be taken back, so hold a distant one until shortly before its time.
  /// A route whose stream was not prepared begins with the first packet to arrive. Before show time, `from` is ignored.
  SampleTime patch(std::span<const Route> routes, SampleTime from = {});

  /// A patch from that stamp will come shortly before it, and the lanes are to wait for it. See ChangeHold.
  void expect_patch(std::optional<SampleTime> from);

  /// The engine has taken every packet that had arrived by then. Never, if it has no thread of its own.
  LocalTime heard_until() const { return threads_ == Threads::two ? player_.heard_until_.get() : LocalTime::never(); }

  /// While the device lacks a table that it may play, its routes run and are silent. They fall silent at once, and
  /// sound again from the next patch on. See PatchedRoute::in_table_from.
  void set_lacks_table(bool lacks);

  /// The stamp that the player chose for the last patch (see PatchHeader::agree()), or the wanted one until it has.
  SampleTime patch_stamp() const;

  /// Whether the last patch has taken hold: its stamp has come, and the routes that it removed have handed over their
  /// last samples and left their groups. Those samples still sound for the latency and the output's delay.
  bool patched() const;

  /// See Patcher.
  void begin_regardless(const Route& route);

  /// The routes that have failed over to their backups since the last call. A later patch must say so to keep them.
  std::vector<Route> take_failovers();
  bool has_failovers() const { return has_failovers_.load(std::memory_order_relaxed); }

  /// Stops every route at once, and leaves every group. The player must be taking no more turns.
  void leave_all();

  /// After leave_all(): when each output's delayed samples stop firing. A receiver that takes over waits for that.
  std::vector<SampleTime> silent_from() const;
  void inherit(std::span<const SampleTime> silent_from);

  /// Moves every route to `latency` on the change's stamp, or on the first that is possible if that has passed.
  /// A sender's packets do the same, if they tell of a later version of the show than `show_version`.
  /// A latency `of_device` replaces the show's.
  void set_latency(Duration latency, const LatencyChange& change, std::uint64_t show_version,
                   const OwnLatency& of_device = {});
  Duration latency() const { return latency_; }
  const LatencyTracker& latency_tracker() const { return tracker_; }

  /// Takes the latencies that senders have claimed. With one thread, it may be called while a packet is being taken.
  void hear_senders();

  /// What another device has on a controller's word. Only a device that has nothing but its file follows it.
  void hear_neighbour(const LatencyClaim& theirs, LocalTime now);

  /// See LatencyTracker::take_from_successor().
  void follow_successor(const LatencyClaim& theirs);

  /// Whether, since the last call, a sender's file or a neighbour's older settings have given another latency, or a
  /// neighbour has said that it has only a file.
  bool take_dispute() { return std::exchange(is_disputed_, false); }

  /// See IntakeRules.
  void set_plant_id(std::uint32_t plant_id);
  void set_has_controller(bool has_controller);
  void set_tag_keys(const TagKeys& keys);

  /// A SAP packet, which may give the new offset of a foreign sender that has restarted.
  void on_announcement(const wire::Datagram& datagram);

  /// When a packet of `stream` last arrived on `leg`, sound and in time.
  std::optional<LocalTime> last_arrival(const Stream& stream, Leg leg) const;

  /// Since when that leg has missed none in a pause of over kLongestPause. Ask for last_arrival() first.
  std::optional<LocalTime> steady_since(const Stream& stream, Leg leg) const;

  /// True if both legs of a foreign stream brought the same packet last. Its packets may be far apart.
  bool has_same_last_packet(const Stream& stream) const;

  /// When a packet to the group of `stream` last proved to be of another stream, format or sender.
  std::optional<LocalTime> last_refusal(const Stream& stream) const;

  /// The foreign streams, joined and arriving, whose senders are off show time or drift from it.
  std::vector<FeedClock> wrong_clocks(LocalTime now) const;

  /// True while the route's other source lacks an input that the selected one has.
  bool unselected_lacks_input(const Route& route) const;

  /// Of the routes that have been metered since the last call. Pictures are large, so they come only if asked for.
  void take_readings(std::vector<Reading>& readings, bool with_pictures);

  /// Gives `visit` the statistics that the routes of the last patch have reported since the last call.
  template <class Visit>
  void take_stats(const Visit& visit) {
    for (const auto& [output, patched] : routes_) {
      for (Published<RouteStats>& stats : patched.route->stats) {
        if (stats.update()) visit(stats.get());
      }
    }
  }

  /// Gives `visit` each stream that it has joined.
  template <class Visit>
  void for_each_stream(const Visit& visit) const {
    for (const auto& [id, joined] : joined_) visit(joined.subscription->stream);
  }

 private:
  struct Joined {
    std::shared_ptr<Subscription> subscription;
    Duration room_for{};  ///< the longest latency that its merge has had
    std::size_t routes = 0;
    bool is_prepared = false;
    StandbyPlan::Groups groups{};
    std::shared_ptr<Claims> group_claims{};
  };

  struct Patched : StandbyPlan::Entry {
    Joined* joined = nullptr;  ///< null once the route no longer needs its stream
  };

  void publish();
  void publish_hold();
  void publish_rules();
  void publish_index(std::vector<Joined> dropped = {});
  Joined& subscribe(const Stream& stream);
  const Subscription* subscription_to(const Stream& stream) const;
  void leave_unused();
  void collect_routes();
  void make_room_for(std::size_t outputs, std::span<const SampleTime> silent_from = {});
  bool would_fail_again(const Route& route) const;
  std::shared_ptr<const PatchHeader> compile(std::span<const Route> routes, SampleTime from, bool changes_latency);
  void make_route(const Route& route, const std::shared_ptr<PatchHeader>& header, std::vector<Patched*>& added);
  void post_patch(const std::shared_ptr<PatchHeader>& header, std::multimap<OutputId, Patched> removed,
                  std::span<Patched* const> added);

  // In receiver_groups.cpp.
  void choose_grouped(std::span<Patched* const> added);
  void regroup(const std::shared_ptr<PatchHeader>& patch);

  // In receiver_standby.cpp.
  void note_tail(const Patched& removed);
  void share_with_standby(Patched& added);
  void publish_plan();

  // In receiver_latency.cpp.
  void note_dispute(const LatencyClaim& theirs);
  void follow_latency(ShowTime horizon);
  void change_latency(Duration latency, SampleTime wanted);
  void resize_buffers(Joined& joined);

  ReceiverActions& actions_;
  PlayerActions& player_actions_;
  Threads threads_;
  ClockMapping mapping_;
  std::optional<ShowTime> now_;
  Duration renumbering_{};

  Duration latency_;  ///< of the routes that have not been removed
  LatencyTracker tracker_;
  std::uint64_t changed_in_ = 0;  ///< the version of the last change of latency whose stamp has come
  ShowTime latency_due_;          ///< when follow_latency() is next needed
  ShowTime old_latency_until_;    ///< the last deadline of the routes that the last change of latency ended
  bool is_disputed_ = false;

  // The changes that the lanes are to wait for, or never.
  ShowTime next_patch_ = ShowTime::never();
  ShowTime next_latency_from_ = ShowTime::never();
  Duration next_latency_{};

  IntakeRules rules_;
  bool lacks_table_ = false;
  bool withholds_ = false;  ///< it has lacked a table at some time since just before the last patch

  std::multimap<StreamId, Joined> joined_;
  bool is_index_stale_ = false;
  std::multimap<OutputId, Patched> routes_;  ///< one for each source of each route
  std::atomic<bool> has_failovers_ = false;
  std::vector<Patched> removed_;  ///< that the player has yet to let go
  std::size_t retiring_ = 0;      ///< those of them that still need their streams
  std::uint64_t stage_changes_ = 0;
  std::size_t outputs_ = 0;                         ///< that the patcher has room for
  std::shared_ptr<const PatchHeader> last_patch_;   ///< of routes
  std::shared_ptr<const PatchHeader> last_change_;  ///< of routes or of the latency

  StandbyPlayer* standby_ = nullptr;
  std::vector<std::shared_ptr<PatchHeader>> recent_patches_;  ///< see StandbyPlan
  std::vector<std::vector<Tail>> tails_;                      ///< of each output

  Player player_;
};

}  // namespace corvane::media
