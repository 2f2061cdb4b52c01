// A device's two lanes and its control, with a network and outputs that record all that they do, sample by sample.
#pragma once

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <set>

#include "base/random.hpp"
#include "nodes/wide_desk.hpp"
#include "platform/lane_schedule.hpp"

namespace corvane::nodes {

/// It plays two of three streams on four outputs, and sends one. Each packet comes on one leg or both, up to 2 ms late.
class TwoLaneDevice final : media::ReceiverActions {
 public:
  static constexpr Duration kTick = 100us;
  static constexpr Duration kLatency = 4ms;
  static constexpr int kOutputs = 4;
  static constexpr StreamId kStreams = 3;

  /// With `foreign` samples in each packet, the streams that it plays are another maker's, in 16 bits.
  explicit TwoLaneDevice(std::uint64_t seed, std::optional<int> foreign = {})
      : seed_(seed), foreign_(foreign), tasks_{&engine_, &engine_.add_standby(lanes_[1])} {
    engine_.set_senders({{media::Sender(eight_channels(9), kLatency)}});
    const std::array<media::Route, kStreams> all{{{heard(0)}, {heard(1)}, {heard(2)}}};
    engine_.receiver().prepare(all);
  }

  LocalTime now() const { return kNoon + kTick * ticks_.load(std::memory_order_relaxed); }
  media::SampleTime sample() const { return media::sample_at(ShowTime{now().ns}); }
  void tick() { ticks_.fetch_add(1, std::memory_order_relaxed); }
  MediaEngine& engine() { return engine_; }
  std::uint64_t takeovers() const { return engine_.standby()->takeovers(); }

  /// As on a memory port: the first lane sleeps, and the standby takes only what that has left when it is overdue.
  void share_one_ring() { shares_ring_ = true; }

  /// The same, but the first lane always rests, and the standby sleeps until a switch finds that lane's alarm past.
  /// Only the switch of `leg` is running.
  void leave_standby_to_switch(Leg leg) {
    share_one_ring();
    watching_switch_ = leg;
  }

  LocalTime run_lane(std::size_t lane) {
    if (shares_ring_) return lane == 0 ? run_sleeping_lane() : run_watching_standby();
    const LocalTime at = now();
    const LocalTime due = take_turn(lane, at);
    return lane == 0 || due == LocalTime::never() ? at + kTick : due;
  }

  /// Once the last patch has taken hold, makes a random one for a sample that is `lead` ahead.
  void run_control(std::optional<Duration> lead, bool with_delays) {
    media::Receiver& receiver = engine_.receiver();
    receiver.set_clock({}, now());
    receiver.run();
    if (!receiver.patched()) return;
    if (!patches.empty()) patches.back().stamp = receiver.patch_stamp();
    if (!lead) return;
    Random random = Random(seed_).fork(patches.size());
    Patch& patch =
        patches.emplace_back(Patch{sample() + media::samples_in(*lead) + static_cast<int>(random.below(48))});
    for (media::OutputId output = 0; output < kOutputs;) {
      const auto channels = static_cast<std::uint16_t>(is_scattered ? 1 : 1 + random.below(kOutputs - output));
      const auto delay = static_cast<std::int32_t>(with_delays ? 130 * random.below(3) : 0);
      patch.routes.push_back({heard(static_cast<StreamId>(random.below(kStreams))), output, channels, output, delay});
      if (is_scattered && patches.size() > 1 && random.chance(0.7))
        patch.routes.back() = patches.end()[-2].routes[output];
      output += channels;
    }
    receiver.patch(patch.routes, patch.wanted);
  }

  struct Patch {
    media::SampleTime wanted;
    media::SampleTime stamp{};
    std::vector<media::Route> routes{};
  };
  std::vector<Patch> patches;

  /// Makes each route mono, and a patch change only some of them, so that streams have groups of routes that last.
  bool is_scattered = false;
  std::atomic<int> groups_played = 0;

  struct Verdict {
    std::string fault;  ///< the first, or empty
    int silent = 0;     ///< samples that were owed, and reported as gaps
    int gaps = 0;
    int unsent = 0;  ///< packets that did not leave within 1 ms of their time
  };

  /// Of all that was stamped before the last patch.
  Verdict judge() const;

 private:
  static constexpr std::uint32_t kOffset = 0xfedc'ba98;  ///< of a foreign sender's timestamps

  struct Sound {
    StreamId stream = 0;
    std::uint16_t stamp = 0;  ///< the low bits, which are the content
    bool operator==(const Sound&) const = default;
  };

  struct Lane final : QuietPlatform {
    explicit Lane(TwoLaneDevice& owner) : device(owner) {}
    bool play(const media::Block& block) override { return device.play(block); }
    bool takes_groups() const override { return true; }
    void send(Leg leg, const wire::Datagram& datagram) override;
    void route_started(const media::Route& route, media::SampleTime from) override {
      device.starts_.emplace_back(from, route);
    }
    void gap(const media::Stream& /*stream*/, const media::Gap& gap) override { device.gaps_.push_back(gap); }

    TwoLaneDevice& device;
    LocalTime read_until = kNoon;
    LocalTime due;
    std::atomic<bool> is_woken = true;
  };

  media::Stream heard(StreamId id) const {
    media::Stream stream = eight_channels(id);
    if (foreign_) stream.dialect = {.payload_type = media::kAudioPayloadType, .bits = 16, .clock_offset = kOffset};
    return stream;
  }
  LocalTime run_sleeping_lane();
  LocalTime run_watching_standby();
  bool sleeps_until_alarm(LocalTime at);
  LocalTime take_turn(std::size_t lane, LocalTime at);
  void wake_player() override { lanes_[0].is_woken = lanes_[1].is_woken = true; }
  bool has_arrivals(LocalTime from, LocalTime to) const;
  void deliver(platform::MediaTask& task, LocalTime at) const;
  Bytes own_packet(StreamId id, media::PacketNumber packet, MutableBytes buffer) const;
  Bytes foreign_packet(StreamId id, media::PacketNumber packet, MutableBytes buffer) const;
  bool play(const media::Block& block);
  void write(const media::Block& block);
  bool is_reported(int output, StreamId stream, media::SampleTime stamp) const;
  void judge_output(int output, Verdict& verdict) const;
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}

  std::uint64_t seed_;
  std::optional<int> foreign_;
  std::atomic<int> ticks_ = 0;
  std::array<Lane, 2> lanes_{Lane(*this), Lane(*this)};
  MediaEngine engine_{kLatency, lanes_[0], *this, media::Threads::two};
  std::array<platform::MediaTask*, 2> tasks_;

  bool shares_ring_ = false;
  platform::LaneSchedule schedule_;
  Shared<LocalTime> committed_{kNoon};  ///< by the first lane, which has finished with all that arrived until then
  std::optional<Leg> watching_switch_;
  PerLeg<Shared<LocalTime>> alarms_{Shared<LocalTime>(), Shared<LocalTime>()};
  Forecast forecast_;  ///< made so that the sanitizers see what it reads
  bool is_alarm_armed_ = false;
  bool is_resting_ = false;
  Duration look_interval_{};

  std::mutex records_mutex_;                                          ///< of the next four
  std::array<std::map<media::SampleTime, Sound>, kOutputs> written_;  ///< in time, by when it fires
  std::set<std::pair<int, media::SampleTime>> recorded_;
  std::set<media::PacketNumber> sent_;
  std::string fault_;

  std::vector<std::pair<media::SampleTime, media::Route>> starts_;
  std::vector<media::Gap> gaps_;
};

}  // namespace corvane::nodes
