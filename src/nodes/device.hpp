// A stage box, console, camera, amplifier or LED processor: a timekeeper, some senders and a receiver.
#pragma once

#include <optional>
#include <vector>

#include "media/meter.hpp"
#include "media/receiver.hpp"
#include "media/sender.hpp"
#include "nodes/announcer.hpp"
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
  std::vector<media::Naming> namings{};
  std::vector<std::vector<media::Fingerprint>> sent_fingerprints{};  ///< for each of `streams`
  std::vector<media::Fingerprint> known_fingerprints{};
  std::vector<media::Fingerprint> wrong_inputs{};
};

/// Sends and plays nothing until it has show time.
class Device final : public platform::Host, private media::ReceiverActions {
 public:
  Device(const DeviceConfig& config, const platform::Platform& platform, platform::Network& network);

  /// Touches only what differs. Its uid is the same.
  void reconfigure(const DeviceConfig& config);

  /// How it stands with the controllers, which would have told it of any rename.
  struct Contact {
    std::optional<LocalTime> last;          ///< beacon, since one of them answered it
    std::optional<LocalTime> steady_until;  ///< if they have been heard for a while
  };
  void set_contact(const Contact& contact) { contact_ = contact; }

  /// A plant is being upgraded, so a sender that has no tags may be honest.
  void set_earlier_builds(bool present) { has_earlier_builds_ = present; }

  /// Silences its outputs and leaves its streams, before it is replaced on the same network.
  void shut_down() { receiver_.leave_all(); }

  /// What goes on in the hardware when one device replaces another within a power-up.
  struct Hardware {
    Timekeeper::Clocks clocks;
    std::vector<media::SampleTime> silent_from;
  };
  Hardware hardware() const { return {timekeeper_.clocks(), receiver_.silent_from()}; }
  void inherit(const Hardware& hardware) {
    timekeeper_.inherit(hardware.clocks);
    receiver_.inherit(hardware.silent_from);
  }

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override;
  void on_carrier(Leg leg, bool up) override;
  LocalTime run() override;
  bool is_at_ease() const override { return at_ease_; }

  void share_seats(timing::AddedSeats& added) { timekeeper_.share_seats(added); }

 private:
  void set_senders(const DeviceConfig& config);
  void tell_senders();
  void tag_senders();
  void follow_contact(LocalTime now);
  void hear_notice(const wire::Datagram& datagram);
  void answer_dispute(LocalTime now);
  wire::Ipv4 source_of(const media::Stream& stream, Leg leg) const;
  void begin_turn();
  LocalTime keep_time();
  LocalTime announce();
  LocalTime run_media();
  LocalTime run_herald();
  ShowTime send_due(media::Sender& sender, ShowTime now);

  void join(const media::Stream& stream) override;
  void leave(const media::Stream& stream) override;
  void route_added(const media::Route& route) override { meter_.fit(route); }
  bool admits(const media::Stream& stream, Leg leg, wire::Ipv4 address, std::optional<std::uint32_t> tag) override;
  media::HandOver play(media::Block block) override;
  std::optional<media::SampleSpan> take_outage(media::SampleTime now) override {
    return platform_.converters.take_outage(now);
  }
  void route_started(const media::Route& route, media::SampleTime from) override;
  void route_stopped(media::OutputId output, media::SampleTime from) override;
  void route_renumbered(const media::Route& route, media::SampleTime from, media::SampleTime to) override;
  void latency_changed(Duration latency, media::SampleTime from) override;
  void gap_noticed(const media::Gap& gap) override { platform_.reporter.gap_noticed(gap); }
  void copies_differ(const media::Stream& stream) override;
  void gap(const media::Gap& gap) override;
  void route_stats(const media::RouteStats& stats) override;

  platform::Platform platform_;
  platform::Network& network_;
  Uid uid_;
  Uid show_;
  LocalTime next_notice_;  ///< of its latency, at the earliest
  bool has_controller_;
  bool mute_when_unlocked_ = false;
  std::optional<bool> muted_;  ///< as the converters were last told
  bool at_ease_ = false;       ///< nothing but media has come since the last run(), and no route waits to retire
  LocalTime time_due_;         ///< when the timekeeper next needs a turn, if it hears nothing
  HostTimekeeper timekeeper_;
  std::vector<media::Sender> senders_;
  std::vector<std::vector<media::Fingerprint>> fingerprints_;  ///< for each sender
  bool is_from_file_ = true;
  Contact contact_;
  std::optional<LocalTime> unlocked_at_;  ///< last, as it is whenever it is cut off
  enum class Saying : std::uint8_t { nothing, all, all_but_routes };
  std::optional<Saying> saying_;
  bool has_earlier_builds_ = false;
  PerLeg<wire::Ipv4> tagged_addresses_;
  std::optional<std::uint32_t> tagged_keys_;  ///< the revision of the keys that the senders' tags were made with
  media::Receiver receiver_;
  std::optional<RouteKeeper> keeper_;
  std::optional<StatusReporter> status_reporter_;  ///< if it has a keeper
  media::Meter meter_;
  std::optional<LocalTime> metered_until_;
  std::optional<LocalTime> time_kept_;  ///< the turn in which the timekeeper last ran
  std::optional<Announcer> announcer_;
};

}  // namespace corvane::nodes
