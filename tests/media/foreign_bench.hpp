// A foreign sender and a receiver on a bench.
#pragma once

#include "media/receiver_bench.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

inline constexpr std::uint32_t kOffset = 0xfedc'ba98;
inline const SampleTime kFirst = sample_at(kNoon) + 17;
/// What a steady sender with its own clock loses while its pace is proved.
inline constexpr int kTimedMs = 40;

/// A sender of mono audio, whose every sample is its own number, and a receiver that plays it on output 1.
class Foreign : public testing::Test {
 protected:
  void play(Dialect dialect, Format format = AudioFormat{1}) {
    stream = stream_of(9, format);
    stream.id |= kForeignBit;
    stream.dialect = dialect;
    const Route route{.stream = stream, .output = 1};
    bench.receiver.patch({&route, 1});
  }

  std::vector<std::uint8_t> packet(std::int64_t first, int samples, std::uint32_t offset = kOffset) const {
    const int width = stream.dialect->bits / 8;
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + samples * width);
    const auto timestamp = static_cast<std::uint32_t>(kFirst.n + first + offset);
    const MutableBytes payload = wire::write_rtp({.payload_type = 96, .timestamp = timestamp}, bytes);
    for (int i = 0; i < samples; ++i) {
      if (width == 3) store_be<std::int64_t, 3>(&payload[3 * i], first + i);
      if (width == 2) store_be<std::int64_t, 2>(&payload[2 * i], first + i);
    }
    return bytes;
  }

  static ShowTime captured(std::int64_t sample) { return time_of(kFirst + sample) + kTransit; }

  void send(Leg leg, std::int64_t first, int samples) {
    bench.deliver(captured(first + samples), leg, stream, packet(first, samples));
  }

  /// A packet of 1 ms for each of `milliseconds`, by a clock that is `ppm` fast.
  void send_free_running(int milliseconds, double ppm) {
    for (int n = 0; n < milliseconds; ++n) {
      bench.deliver(kNoon + from_seconds(n / 1000.0 / (1 + ppm / 1e6)), Leg::red, stream, packet(48 * n, 48));
    }
    bench.run_until(kNoon + from_seconds(milliseconds / 1000.0 / (1 + ppm / 1e6)));
  }

  /// By stamp, counted from kFirst.
  std::map<std::int64_t, std::int64_t> heard() const {
    std::map<std::int64_t, std::int64_t> samples;
    for (const auto& block : bench.handed) {
      for (std::size_t i = 0; i < block.content.size() / 3; ++i) {
        const auto value = load_be<std::uint32_t, 3>(&block.content[3 * i]);
        EXPECT_TRUE(samples.emplace(block.stamp - kFirst + i, value).second);
      }
    }
    return samples;
  }

  /// Places where the sound is not the next sample. Each must be where a gap was reported.
  int breaks() const {
    int count = 0;
    const auto samples = heard();
    for (auto last = samples.begin(), next = std::next(last); next != samples.end(); last = next++) {
      if (next->second == last->second + 1 && next->first == last->first + 1) continue;
      ++count;
      EXPECT_EQ(std::ranges::count(bench.gaps, (kFirst.n + last->first + 1) / 48, &Gap::first), 1);
    }
    return count;
  }

  ReceiverBench bench;
  Stream stream;
};

/// Senders whose packets are numbered, as RFC 3550 says, and last for 1 ms.
class ForeignSenders : public Foreign {
 protected:
  /// A packet of `samples` in the route's format has that many bytes, whatever the sender means by them.
  void send_from(std::uint32_t ssrc, Leg leg, int n, ShowTime at, int samples = 48) {
    std::vector<std::uint8_t> bytes = packet(48 * n, samples);
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    store_be(&bytes[8], ssrc);
    if (ssrc == kWrong) std::fill(bytes.begin() + wire::kRtpHeaderSize, bytes.end(), 0xff);
    bench.deliver(at, leg, stream, bytes);
  }

  void expect_no_sample_wrong_or_repeated() const {
    std::int64_t last = -1;
    for (const auto& [stamp, value] : heard()) {
      ASSERT_LT(value, 0xff'ff00);
      ASSERT_LT(std::exchange(last, value), value);
    }
  }

  static constexpr std::uint32_t kWrong = 8;
};

}  // namespace corvane::media
