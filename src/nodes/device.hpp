// A stage box, console, camera, amplifier or LED processor: a timekeeper, some senders and a receiver.
#pragma once

#include <optional>
#include <vector>

#include "nodes/announcer.hpp"
#include "nodes/failover_store.hpp"
#include "nodes/feed_inputs.hpp"
#include "nodes/latest_state_check.hpp"
#include "nodes/media_engine.hpp"
#include "nodes/missed_latency.hpp"
#include "nodes/route_keeper.hpp"
#include "nodes/status_reporter.hpp"
#include "nodes/timekeeper.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"
#include "timing/settings.hpp"

namespace corvane::nodes {

struct DeviceConfig {
  timing::Settings timing;
  Duration latency = 4ms;
  bool mute_when_unlocked = false;
  std::vector<media::Stream> streams;  ///< that it sends
  std::vector<media::Route> routes;    ///< that it plays from power-up, unless it has a keeper
  std::optional<RouteKeeperConfig> keeper;
  std::vector<control::Source> announced;  ///< by SAP
  Uid uid = 0;
  std::uint64_t show_version = 0;  ///< zero if these come from a file
  media::LatencyChange latency_change{};
  media::OwnLatency own_latency{};
  media::LatencyRange own_latencies{};  ///< of all the devices that have one
  media::CatchUpLimits catch_up{};
  ChannelLabels labels{};  ///< of the announced streams
  Uid show = 0;
  bool sends_files = false;
  FeedConfigs feeds{};
  platform::Disk* feed_disk = nullptr;  ///< where it keeps what it learns of their senders
};

/// This is its control side, which tells a MediaEngine what to do. It sends and plays nothing until it has show time.
class Device final : public platform::Host, private media::ReceiverActions, private platform::MediaPlatform {
 public:
  Device(const DeviceConfig& config, const platform::Platform& platform, platform::Network& network);
  ~Device() override;

  /// Touches only what differs. Its uid is the same.
  void reconfigure(const DeviceConfig& config);

  /// Silences its outputs, leaves their streams and withdraws its own, before it is replaced on the same network.
  void shut_down();

  /// What goes on in the hardware when one device replaces another within a power-up.
  struct Hardware {
    Timekeeper::Clocks clocks;
    std::vector<media::SampleTime> silent_from;
    control::OutputDriver::Ceilings ceilings{};
  };
  Hardware hardware() const;
  void inherit(const Hardware& hardware);

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override;
  void on_carrier(Leg leg, bool up) override;
  LocalTime run() override;
  bool is_at_ease() const override { return at_ease_; }

  void hear_notice(Leg leg, const Notice& notice);
  void hear_keeper(const control::proto::LatestStates& page);
  /// Whether it has asked the keepers since the last call. It may be one, and no network brings a box its own notice.
  bool take_question() { return std::exchange(has_asked_, false); }
  const control::FeedSenders* take_feed_senders() { return feeds_.take_senders(); }
  /// Or would have, with routes: its wait for a controller is over.
  bool has_played() const { return keeper_ && keeper_->has_played(); }
  bool has_missed_a_command(media::SampleTime last) const { return latest_.has_missed_a_command(last, show_version_); }

 private:
  void set_senders(const DeviceConfig& config);
  void publish_senders();
  bool follow_keys();
  void tell_neighbours(const Notice& notice) { send_notice(notice, show_, platform_.keys.ring(), network_); }
  void tell_latency(LocalTime now);
  LocalTime ask_keepers();
  wire::Ipv4 source_of(const media::Stream& stream, Leg leg) const;
  void begin_turn();
  LocalTime keep_time();
  LocalTime announce();
  void hurry_lane();
  LocalTime run_media();
  LocalTime play_file_routes();
  LocalTime run_herald();
  void make_room();
  void take_gaps();
  void take_findings();

  void join(const media::Stream& stream) override;
  void leave(const media::Stream& stream) override;
  void streams_joined() override { make_room(); }
  void wake_player() override { platform_.media_thread->wake(); }
  void latency_adopted() override {
    at_ease_ = false;
    publish_senders();
  }

  // For an engine that has no thread of its own.
  platform::Converters& converters() override { return platform_.converters; }
  platform::Reporter& reporter() override { return platform_.reporter; }
  void send(Leg leg, const wire::Datagram& datagram) override { network_.send(leg, datagram, platform::kNoStamp); }
  void wake_control() override {
    at_ease_ = false;
    take_gaps();
  }

  /// What the senders' tags and the engine's keys were made from.
  struct KeyState {
    std::uint32_t revision = 0;
    PerLeg<wire::Ipv4> addresses;

    bool operator==(const KeyState&) const = default;
  };

  platform::Platform platform_;
  platform::Network& network_;
  Uid uid_;
  Uid show_;
  std::uint64_t show_version_ = 0;
  LocalTime next_notice_;  ///< of its latency, at the earliest
  bool owes_notice_ = false;
  bool has_asked_ = false;
  bool sends_files_ = false;
  media::LatencyRange own_latencies_;
  bool has_controller_;
  std::optional<bool> was_unlocked_;  ///< when a media thread was last woken for that
  bool at_ease_ = false;              ///< nothing but media has come since the last run(), and no route waits to retire
  LocalTime hurry_after_;
  LocalTime time_due_;  ///< when the timekeeper next needs a turn, if it hears nothing
  HostTimekeeper timekeeper_;
  std::vector<MediaEngine::Sending> senders_;  ///< as control describes them. The engine's copies send
  media::CatchUpLimits live_catch_up_;         ///< unless zero, it outranks the settings'
  std::optional<KeyState> key_state_;
  Duration room_made_for_{};     ///< the latency in force at the last make_room()
  std::uint64_t gaps_lost_ = 0;  ///< of the engine's findings, as last taken
  std::uint64_t differing_copies_ = 0;
  FeedInputs feeds_;
  MediaEngine engine_;
  media::Receiver& receiver_;
  MissedLatency missed_latency_{uid_, receiver_};
  LatestStateCheck latest_{uid_};
  std::optional<RouteKeeper> keeper_;
  std::optional<FailoverStore> failovers_;         ///< if it has no keeper
  std::optional<StatusReporter> status_reporter_;  ///< if it has a keeper
  std::optional<LocalTime> metered_until_;
  std::optional<LocalTime> time_kept_;  ///< the turn in which the timekeeper last ran
  Announcer announcer_{network_, platform_.keys.ring().plant_id};
};

}  // namespace corvane::nodes
