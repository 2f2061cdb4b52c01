// The part of a device that answers to the controllers: it joins the route agent to the receiver, network and disk.
#pragma once

#include <optional>
#include <set>

#include "control/table/route_client.hpp"
#include "media/receiver.hpp"
#include "nodes/feed_watch.hpp"
#include "nodes/route_outlet.hpp"
#include "timing/sample_clock.hpp"

namespace corvane::nodes {

struct RouteKeeperConfig {
  control::RouteClientSettings routing;
  const AddressBook* controllers = nullptr;
};

class RouteKeeper final : private control::Playout, private control::TableObserver {
 public:
  RouteKeeper(const RouteKeeperConfig& config, const platform::Platform& platform, platform::Network& network,
              media::Receiver& receiver);

  void reconfigure(const RouteKeeperConfig& config) { agent_.reconfigure(config.routing); }
  void on_datagram(Leg leg, const wire::Datagram& datagram);

  /// After the receiver has been told the time of this turn.
  LocalTime run(const timing::SampleClock& samples, const timing::ClockStatus& status, bool mutes_when_unlocked);

  media::CatchUpLimits catch_up() const { return agent_.catch_up(); }
  const control::Table& table() const { return agent_.table(); }
  bool has_read_disk() const { return agent_.has_read_disk(); }
  bool is_proving() const { return agent_.is_proving(clock_.now()); }
  bool is_confirmed() const { return agent_.is_confirmed(); }
  bool has_played() const { return agent_.table_status().has_value(); }
  void set_outdated(bool is_outdated) { agent_.set_outdated(is_outdated); }
  bool take_glance() { return agent_.take_glance(); }
  std::optional<control::Order> take_order() { return agent_.take_order(); }
  control::Outlet& outlet() { return outlet_; }
  control::IncidentLog& incident_log() { return agent_.incident_log(); }

  /// A converter goes on with a tone by itself, and after this keeper nothing could stop it.
  void end_tones() {
    for (const media::OutputId output : std::exchange(toned_, {})) converters_.set_tone(output, {});
  }

  control::OutputDriver::Ceilings hand_over() const { return agent_.hand_over(clock_.now()); }
  void inherit(const control::OutputDriver::Ceilings& ceilings) { agent_.inherit(ceilings); }

  bool watches_feeds() const { return feed_watch_.is_watching(); }
  void hear(std::span<const media::Reading> readings) {
    incident_log().line_check().short_of_a_card = converters_.outputs_short_of_a_card();
    if (feed_watch_.hear(readings, clock_.now(), incident_log().line_check())) agent_.hurry();
  }

 private:
  void prepare(std::span<const media::Route> routes) override { receiver_.prepare(routes); }
  media::SampleTime patch(std::span<const media::Route> routes, media::SampleTime from) override {
    const std::int64_t renumbering = media::samples_in(renumbering_);
    return receiver_.patch(routes, from - renumbering) + renumbering;
  }
  void expect_patch(std::optional<media::SampleTime> from) override {
    receiver_.expect_patch(from ? std::optional(*from - media::samples_in(renumbering_)) : std::nullopt);
  }
  LocalTime heard_until() const override { return receiver_.heard_until(); }
  Duration news_interval() const override;
  void set_lacks_table(bool lacks) override { receiver_.set_lacks_table(lacks); }
  void begin_regardless(const media::Route& route) override { receiver_.begin_regardless(route); }
  void report_wait(const media::Route& route, media::SampleSpan stamps) override;
  bool patched() const override { return receiver_.patched(); }
  std::optional<media::SampleTime> patch_stamp() const override {
    const media::SampleTime stamp = receiver_.patch_stamp();  // zero before show time
    return stamp == media::SampleTime{} ? stamp : stamp + media::samples_in(renumbering_);
  }
  std::optional<LocalTime> last_arrival(const media::Stream& stream, Leg leg) const override {
    return receiver_.last_arrival(stream, leg);
  }
  std::optional<LocalTime> steady_since(const media::Stream& stream, Leg leg) const override {
    return receiver_.steady_since(stream, leg);
  }
  bool has_same_last_packet(const media::Stream& stream) const override {
    return receiver_.has_same_last_packet(stream);
  }
  std::optional<LocalTime> last_refusal(const media::Stream& stream) const override {
    return receiver_.last_refusal(stream);
  }
  bool unselected_lacks_input(const media::Route& route) const override {
    return receiver_.unselected_lacks_input(route);
  }
  void set_output(media::OutputId output, const control::OutputSettings& settings, bool is_ramped) override {
    converters_.set_level(output, settings.level(), is_ramped);
    feed_watch_.set(output, settings);
  }
  void set_tone(media::OutputId output, const media::Tone& tone) override {
    converters_.set_tone(output, tone);
    toned_.erase(output);
    if (tone.length > 0s) toned_.insert(output);
  }
  bool is_muted_for_want_of_lock() const override { return is_muted_for_want_of_lock_; }
  Duration output_lead() const override { return converters_.sound_system().output; }
  Duration latency() const override { return receiver_.latency(); }
  void table_changed(const control::TableChange& change) override { reporter_.table_changed(change); }
  void stream_named(const control::Source& source) override { reporter_.stream_named(source.stream, source.name); }

  platform::Clock& clock_;
  platform::Reporter& reporter_;
  platform::Converters& converters_;
  media::Receiver& receiver_;
  bool has_lanes_;
  RouteOutlet outlet_;
  FeedWatch feed_watch_;
  std::set<media::OutputId> toned_;
  control::RouteClient agent_;
  bool is_muted_for_want_of_lock_ = false;
  Duration renumbering_{};  ///< the agent works in show time, and the receiver in the sample clock's count
  std::optional<control::TableStatus> reported_;
  LocalTime clocks_due_;  ///< the next look at foreign senders' clocks
};

}  // namespace corvane::nodes
