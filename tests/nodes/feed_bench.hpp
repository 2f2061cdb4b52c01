// A two-lane engine that takes in a sine from another clock, on virtual time, and a record of the sound that it sends.
#pragma once

#include <cmath>
#include <complex>
#include <functional>
#include <map>
#include <numbers>
#include <queue>

#include "base/random.hpp"
#include "nodes/wide_desk.hpp"
#include "wire/rtp.hpp"

namespace corvane::nodes {

/// A test may change any of this between two runs.
struct FarSender {
  double ppm = 40;
  int samples_per_packet = 48;
  int packets_in_burst = 1;
  Duration timer{};  ///< if it sends what is ready only when this wakes it
  Duration timer_phase{};
  int last_packet_short_by = 0;  ///< samples, in each burst
  int rounding = 1;              ///< samples, to which the timestamp of a burst is rounded
  double timestamps_ppm = 0;     ///< against its samples
  int sound_offset = 0;          ///< samples
  int channels = 2;              ///< the SDP says 2
  std::uint32_t ssrc = 7;
  std::uint32_t first_timestamp = 0xffff'0000;
  std::chrono::milliseconds renumbering{};
  bool is_on = true;
  std::function<Duration(Random&)> jitter = [](Random& random) { return from_seconds(random.uniform(0, 50e-6)); };
  PerLeg<Duration> path{100us, 100us};
  PerLeg<double> loss{};
};

/// It sends to the same groups, and only its second channel has sound.
struct SecondSender {
  std::uint8_t host = 8;  ///< the last byte of its addresses. The far sender's is 9
  std::uint32_t ssrc = 66;
  PerLeg<bool> legs{true, true};
};

class FeedBench final : QuietPlatform, media::ReceiverActions {
 public:
  static constexpr double kHertz = 997;
  static constexpr std::int64_t kBlock = 4800;

  /// What 100 ms of unbroken sound measured.
  struct Block {
    Duration at;
    double sinad_db = 0;
    double delay = 0;  ///< in seconds, less that of the first block. It is followed from each block to the next
  };

  explicit FeedBench(std::uint64_t seed = 1, media::FeedBufferRange range = {10ms, 320ms}, Duration latency = 4ms)
      : settings{range}, random_(seed), latency_(latency) {
    restart_input();
    engine_.receiver().set_clock({}, now_);
  }

  /// As after a restart of its device, which knows only the `settings`.
  void restart_input() {
    const auto source = media::feed_source(
        "v=0\no=- 1 0 IN IP4 10.1.0.9\ns=truck\nt=0 0\na=group:DUP a b\na=extmap:1 urn:x-corvane:shift\n"
        "m=audio 5004 RTP/AVP 96\nc=IN IP4 239.61.0.1\na=rtpmap:96 L24/48000/2\na=mid:a\n"
        "m=audio 5004 RTP/AVP 96\nc=IN IP4 239.62.0.1\na=rtpmap:96 L24/48000/2\na=mid:b\n");
    input = std::make_shared<media::FeedInput>(source.value(), settings);
    engine_.set_senders({{.sender = media::Sender(stream_, latency_), .feed = input}});
  }

  /// The sender stops for so long, and goes on with its next sample.
  void slip(Duration by) { exact_ += seconds(by); }

  /// The sender's numbers go back by so many packets, and so does its sound.
  void rewind(int by) {
    sequence_ = static_cast<std::uint16_t>(sequence_ - by);
    sample_ -= by * far.samples_per_packet;
  }

  void run_for(Duration span) {
    for (const LocalTime end = now_ + span; now_ < end; now_ = now_ + kTick) {
      while (sent_until_ <= now_) send_burst();
      for (; !in_flight_.empty() && in_flight_.top().at <= now_; in_flight_.pop()) {
        for (std::vector<Arrival>& waiting : waiting_) waiting.push_back(in_flight_.top());
      }
      if (!is_first_lane_stalled) take_turn(engine_, waiting_[0]);
      take_turn(standby_, waiting_[1]);
    }
  }

  /// Of the blocks from then on.
  double least_sinad_db(Duration from = {}) const {
    double least = 200;
    for (const Block& block : blocks) least = block.at >= from ? std::min(least, block.sinad_db) : least;
    return least;
  }
  double delay_range_ms() const {
    const auto [least, most] = std::ranges::minmax(blocks, {}, &Block::delay);
    return (most.delay - least.delay) * 1e3;
  }

  FarSender far;
  std::optional<SecondSender> second;
  media::FeedSettings settings;
  bool is_first_lane_stalled = false;
  std::shared_ptr<media::FeedInput> input;
  std::optional<Duration> began;  ///< when its first packet was sent
  std::int64_t packets = 0;
  std::int64_t missing = 0;    ///< between those
  std::int64_t late = 0;       ///< sent over 1 ms after their time
  std::int64_t differing = 0;  ///< that both lanes sent
  std::int64_t doubled = 0;
  std::int64_t of_second = 0;  ///< that had its sound. They are not among the `packets`
  Duration latest{};           ///< that a packet was sent after its time
  double worst_click = 0;      ///< between samples that follow each other, of full scale
  std::vector<Block> blocks;

 private:
  static constexpr Duration kTick = 250us;
  static constexpr double kRadians = 2 * std::numbers::pi * kHertz / media::kSampleRate;

  struct Arrival {
    LocalTime at;
    Leg leg = Leg::red;
    std::vector<std::uint8_t> bytes;
    std::uint8_t host = 9;

    bool operator<(const Arrival& rival) const { return at > rival.at; }
  };

  void send_burst() {
    const double rate = media::kSampleRate * (1 + far.ppm * 1e-6);
    const double length = (far.samples_per_packet * far.packets_in_burst - far.last_packet_short_by) / rate;
    exact_ += length;
    sent_until_ = kNoon + from_seconds(exact_);
    const Duration to_wake = far.timer > 0ns ? far.timer - (sent_until_ - kNoon + far.timer_phase) % far.timer : 0ns;
    leaves_ = std::max(leaves_ + far.packets_in_burst * 1us, sent_until_ + to_wake + far.jitter(random_));
    const double stamped = static_cast<double>(sample_) * (1 + far.timestamps_ppm * 1e-6);
    stamp_error_ = std::llround(stamped / far.rounding) * far.rounding - sample_;
    for (int each = 0; each < far.packets_in_burst; ++each, ++sequence_, sample_ += frames_) {
      frames_ = far.samples_per_packet - (each + 1 == far.packets_in_burst ? far.last_packet_short_by : 0);
      for (const Leg leg : kLegs) {
        if (far.is_on && !random_.chance(far.loss[leg]))
          in_flight_.push({leaves_ + far.path[leg] + each * 1us, leg, packet()});
        if (second && second->legs[leg]) in_flight_.push({leaves_ + 50us, leg, packet_of_second(), second->host});
      }
    }
    positions_[sent_until_] = sample_;
    if (positions_.size() > 4000) positions_.erase(positions_.begin());
  }

  std::vector<std::uint8_t> packet() const {
    std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
    const auto timestamp =
        static_cast<std::uint32_t>(far.first_timestamp + sample_ + stamp_error_ + far.renumbering.count() * 48);
    MutableBytes rest = wire::write_rtp({false, 96, sequence_, timestamp, far.ssrc}, bytes);
    if (wire::RtpElements elements; far.renumbering != 0ms) {
      wire::add_renumbering(far.renumbering, {}, elements);
      rest = elements.write(bytes);
    }
    for (int each = 0; each < frames_ * far.channels; ++each, rest = rest.subspan(3)) {
      const std::int64_t sample = (sample_ + far.sound_offset + each / far.channels) % media::kSampleRate;
      const double level = each % far.channels == 0 ? 0.9 * std::sin(kRadians * static_cast<double>(sample)) : 0;
      store_be<std::int64_t, 3>(rest.data(), std::llround(level * 0x1p23));
    }
    bytes.resize(bytes.size() - rest.size());
    return bytes;
  }

  std::vector<std::uint8_t> packet_of_second() const {
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + 6 * static_cast<std::size_t>(far.samples_per_packet));
    const wire::RtpHeader header{false, 96, static_cast<std::uint16_t>(sequence_ + 30'000),
                                 static_cast<std::uint32_t>(sample_ + 1'000'000), second->ssrc};
    for (MutableBytes rest = wire::write_rtp(header, bytes); !rest.empty(); rest = rest.subspan(6)) rest[3] = 0x40;
    return bytes;
  }

  void take_turn(platform::MediaTask& lane, std::vector<Arrival>& waiting) {
    lane.begin_turn(now_);
    for (const auto& [at, leg, bytes, host] : waiting) {
      const wire::Ipv4 source = wire::Ipv4::of(10, leg == Leg::red ? 1 : 2, 0, host);
      lane.on_datagram(leg, {{source, 5004}, input->source().stream.flows[leg].group, 0, bytes}, at);
    }
    waiting.clear();
    lane.run();
  }

  void send(Leg leg, const wire::Datagram& datagram) override {
    if (leg == Leg::blue) return;
    const wire::RtpPacket rtp = *wire::parse_rtp(datagram.payload);
    const std::int64_t stamp = extend(rtp.header.timestamp, media::sample_at(ShowTime{now_.ns}).n);
    const auto [kept, is_new] = recent_.try_emplace(stamp, rtp.payload.begin(), rtp.payload.end());
    doubled += !is_new;
    differing += !std::ranges::equal(kept->second, rtp.payload);
    if (recent_.size() > 500) recent_.erase(recent_.begin());
    if (!is_new) return;
    if (rtp.payload[3] != 0) return void(++of_second);
    latest = std::max(latest, ShowTime{now_.ns} - media::time_of({stamp + 48}));
    if (!began) began = now_ - kNoon;
    ++packets;
    late += ShowTime{now_.ns} > media::time_of({stamp + 48}) + 1ms;
    if (next_stamp_ != 0) missing += (stamp - next_stamp_) / 48;
    if (std::exchange(next_stamp_, stamp + 48) != stamp) sound_.clear();
    for (std::size_t at = 0; at < rtp.payload.size(); at += 6)
      hear(static_cast<std::int32_t>(load_be<std::uint32_t, 3>(&rtp.payload[at]) << 8) / 0x1p31);
    if (std::ssize(sound_) >= kBlock + 2) measure_block();
  }

  void hear(double level) {
    if (const std::size_t size = sound_.size(); size >= 2)
      worst_click =
          std::max(worst_click, std::abs(level + sound_[size - 2] - 2 * std::cos(kRadians) * sound_[size - 1]));
    sound_.push_back(level);
  }

  /// The amplitude and phase, at its middle, of the sine with that `step` which fits `samples` best.
  static std::complex<double> fit(std::span<const double> samples, double step, double* noise = nullptr) {
    const auto for_each = [&](const auto& visit) {
      std::complex<double> turn = std::polar(1.0, -step * static_cast<double>(samples.size() - 1) / 2);
      for (const std::complex<double> by = std::polar(1.0, step); const double level : samples) {
        visit(level, turn);
        turn *= by;
      }
    };
    double on_cosine = 0, on_sine = 0, cosines = 0, sines = 0;
    for_each([&](double level, std::complex<double> turn) {
      on_cosine += level * turn.real();
      on_sine += level * turn.imag();
      cosines += turn.real() * turn.real();
      sines += turn.imag() * turn.imag();
    });
    const std::complex<double> found{on_sine / sines, on_cosine / cosines};
    if (noise) for_each([&](double level, auto turn) { *noise += std::pow(level - (found * turn).imag(), 2); });
    return found;
  }

  void measure_block() {
    const std::span<const double> samples = std::span(sound_).last(kBlock);
    double step = kRadians * (1 + far.ppm * 1e-6);
    for (int round = 0; round < 3; ++round) {
      const auto turned = fit(samples.last(kBlock / 2), step) / fit(samples.first(kBlock / 2), step);
      step += std::arg(turned * std::polar(1.0, -step * kBlock / 2)) / (kBlock / 2.0);
    }
    double noise = 0;
    const std::complex<double> sine = fit(samples, step, &noise);
    // Which of its samples the sender was capturing at the stamp of the block's middle.
    const LocalTime middle{(media::time_of({next_stamp_ - kBlock / 2})).ns};
    const auto after = positions_.upper_bound(middle), before = std::prev(after);
    const double captured = static_cast<double>(before->second % media::kSampleRate) +
                            static_cast<double>(after->second - before->second) * seconds(middle - before->first) /
                                seconds(after->first - before->first);
    const std::complex<double> behind = std::polar(1.0, kRadians * captured) / sine;
    const double change = std::arg(behind / std::exchange(behind_, behind)) / (2 * std::numbers::pi * kHertz);
    blocks.push_back({now_ - kNoon, 10 * std::log10(std::norm(sine) / 2 * kBlock / noise),
                      blocks.empty() ? 0 : blocks.back().delay + change});
    sound_.erase(sound_.begin(), sound_.end() - 2);
  }

  bool play(const media::Block& /*block*/) override { return true; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}
  void wake_player() override {}

  Random random_;
  Duration latency_;
  LocalTime now_ = kNoon;
  media::Stream stream_{.format = media::AudioFormat{2}, .flows = eight_channels(0).flows};
  MediaEngine engine_{latency_, *this, *this, media::Threads::two};
  StandbyEngine& standby_ = engine_.add_standby(*this);

  double exact_ = 0;  ///< seconds, until the end of the sender's last burst
  LocalTime sent_until_ = kNoon;
  LocalTime leaves_ = kNoon;
  std::uint16_t sequence_ = 65'000;
  std::int64_t sample_ = 0;
  std::int64_t stamp_error_ = 0;
  int frames_ = 0;  ///< in the packet that is being sent
  std::map<LocalTime, std::int64_t> positions_;
  std::priority_queue<Arrival> in_flight_;
  std::array<std::vector<Arrival>, 2> waiting_;

  std::map<std::int64_t, std::vector<std::uint8_t>> recent_;
  std::int64_t next_stamp_ = 0;
  std::vector<double> sound_;
  std::complex<double> behind_ = 1;
};

}  // namespace corvane::nodes
