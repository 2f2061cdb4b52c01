// The side of a device that captures, sends, merges and plays, and does nothing else.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "control/status_report.hpp"
#include "media/receiver.hpp"
#include "nodes/source_tag.hpp"
#include "nodes/standby_engine.hpp"

namespace corvane::nodes {

/// It never allocates, frees, locks or waits, so it may have a thread to itself. See docs/design/media.md.
class MediaEngine final : public platform::MediaTask, private media::PlayerActions {
 public:
  MediaEngine(Duration latency, platform::MediaPlatform& platform, media::ReceiverActions& control,
              media::Threads threads);

  void begin_turn(LocalTime now) override;
  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void foresee(std::span<const Bytes> payloads) override { player_.foresee(payloads); }
  LocalTime run() override;
  platform::Hold hold() override;
  void read_until(LocalTime time) override { player_.read_until(time); }
  void note_stall(LocalTime from) override { player_.note_stall(from); }
  void expect_rest(Duration rest) override { player_.expect_rest(rest); }
  void send_on(const platform::WakeGrid& grid) override { grid_ = grid; }
  void forecast(Forecast& forecast) override;
  Duration take_least_margin() override { return last_margin_ = std::exchange(least_margin_, Duration::max()); }

  // The rest is for control.

  media::Receiver& receiver() { return receiver_; }
  const media::Receiver& receiver() const { return receiver_; }

  /// Adds a second lane, before anything is sent or joined.
  StandbyEngine& add_standby(platform::MediaPlatform& platform);
  StandbyEngine* standby() const { return standby_.get(); }

  using Sending = nodes::Sending;

  /// A stream whose SSRC is being sent already goes on with its next packet.
  void set_senders(const std::vector<Sending>& described);

  void set_source_keys(SourceKeys keys);
  void set_mutes_when_unlocked(bool mutes) { mutes_when_unlocked_.set(mutes); }
  bool mutes_when_unlocked() const { return mutes_when_unlocked_.get(); }

  void meter_outputs(bool is_on) { meters_outputs_.set(is_on); }

  /// The meters of the streams that it sends.
  void meter_inputs(bool is_on) { meters_inputs_.set(is_on); }
  void take_input_readings(std::vector<control::InputReading>& readings);

  /// What the engine has found. The same has gone to its reporter.
  struct Findings {
    static constexpr std::size_t kMostGaps = 2048;

    boost::lockfree::spsc_queue<media::Gap, boost::lockfree::capacity<kMostGaps>> gaps;
    Relaxed<std::uint64_t> gaps_lost;         ///< for want of room in `gaps`
    std::atomic<bool> gaps_can_wait = false;  ///< for control's next turn. Control sets it
    Relaxed<std::uint64_t> differing_copies;
    std::atomic<bool> has_stats = false;  ///< for Receiver::take_stats(). Control clears it
  };
  Findings& findings() { return findings_; }

 private:
  using Running = StandbyEngine::Stream;  ///< with no `progress` unless there is a standby

  void publish();
  bool is_of_a_feed(Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  ShowTime send_due(Running& running, ShowTime now);
  void send_what_was_left(Running& running);
  ShowTime await_standby(Running& running, ShowTime now);
  ShowTime next_on_grid(ShowTime due) const;

  media::HandOver play(media::Block block) override;
  ShowTime heard_until() const override { return player_.clock().heard_until(); }
  bool gets_repairs() const override { return grid_.exists(); }
  bool takes_groups() const override { return converters_.takes_groups(); }
  bool admits(const media::Stream& stream, Leg leg, wire::Ipv4 address, std::optional<std::uint32_t> tag) override {
    return source_keys_.admit(stream, leg, address, tag);
  }
  std::optional<media::Outage> take_outage(media::SampleTime now) override { return converters_.take_outage(now); }
  void route_started(const media::Route& route, media::SampleTime from) override {
    reporter_.route_started(route, from);
    if (route.is_on_backup()) platform_.wake_control();
  }
  void route_stopped(media::OutputId output, media::SampleTime from) override { reporter_.route_stopped(output, from); }
  void route_renumbered(const media::Route& route, media::SampleTime from, media::SampleTime to) override {
    reporter_.route_renumbered(route, from, to);
  }
  void copies_differ(const media::Stream& /*stream*/) override { findings_.differing_copies.add(1); }
  void latency_claimed() override {
    threads_ == media::Threads::one ? receiver_.hear_senders() : platform_.wake_control();
  }
  void latency_changed(Duration latency, media::SampleTime from, bool by_sender) override {
    reporter_.latency_changed(latency, from, by_sender);
  }
  void gap_noticed(const media::Stream& stream, const media::Gap& gap) override { reporter_.gap_noticed(stream, gap); }
  void gap(const media::Stream& stream, const media::Gap& gap) override;
  void route_stats(const media::Stream& stream, const media::RouteStats& stats) override {
    reporter_.route_stats(stream, stats);
    findings_.has_stats.store(true, std::memory_order_release);
  }

  platform::MediaPlatform& platform_;
  SendBatch batch_{platform_, media::FeedInput::Lane::first};
  platform::Converters& converters_;
  platform::Reporter& reporter_;
  Relaxed<bool> mutes_when_unlocked_;
  Relaxed<bool> meters_outputs_;
  Relaxed<bool> meters_inputs_;
  std::optional<bool> muted_;                    ///< as the converters were last told
  ShowTime withholds_from_ = ShowTime::never();  ///< while they are muted
  Duration waited_{};                            ///< by the present packet, since it arrived
  Duration least_margin_ = Duration::max();
  Duration last_margin_ = Duration::max();  ///< of the turn before
  platform::WakeGrid grid_;
  std::vector<std::shared_ptr<Running>> senders_;
  std::vector<std::shared_ptr<media::FeedInput>> feeds_;  ///< of those senders
  SourceKeys source_keys_;
  StepQueue steps_;
  media::Receiver receiver_;
  media::Player& player_;

  // Control's own.
  media::ReceiverActions& control_;
  media::Threads threads_;
  std::unique_ptr<StandbyEngine> standby_;
  std::map<std::uint32_t, std::shared_ptr<Running>> senders_by_ssrc_;
  std::map<Uid, std::shared_ptr<media::Meter>> input_meters_;  ///< by stream

  Findings findings_;
};

}  // namespace corvane::nodes
