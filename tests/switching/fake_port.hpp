// The far end of a switch's link, played by a test.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "base/key_value.hpp"
#include "ports/port.hpp"
#include "wire/classify.hpp"
#include "wire/igmp.hpp"

namespace corvane::switching {

inline constexpr std::uint16_t kMediaPort = 5004;

inline Blob frame_of(const wire::Datagram& datagram) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, datagram);
  return {frame.begin(), frame.end()};
}

inline Blob join_of(wire::Ipv4 receiver, wire::Membership membership) {
  wire::ReportBuilder report;
  report.add(membership, wire::ReportBuilder::Says::joined);
  wire::FrameBuffer buffer;
  const Bytes frame =
      wire::build_igmp_frame(buffer, receiver, wire::kAllIgmpRouters, report.finish(wire::kNoChallenge));
  return {frame.begin(), frame.end()};
}

/// Keeps only the times of the streams that it is sent, so that it allocates nothing while there is room for those.
class FakePort final : public ports::Port {
 public:
  struct Heard {
    wire::Ipv4 group;
    TrueTime first_bit;
    TrueTime handed_over;

    bool operator==(const Heard&) const = default;
  };

  explicit FakePort(const TrueTime& now) : now_(now) { heard.reserve(100'000); }

  void write(const Blob& frame, TrueTime at) { unread_.emplace_back(frame, at); }
  std::vector<Heard> heard_on(wire::Ipv4 group) const {
    std::vector<Heard> some;
    std::ranges::copy_if(heard, std::back_inserter(some), [&](const Heard& it) { return it.group == group; });
    return some;
  }

  bool receive(TrueTime now, std::size_t most, Receiver& receiver) override {
    std::size_t count = 0;
    for (; count < most && (flood || (!unread_.empty() && unread_.front().second <= now)); ++count) {
      if (flood) {
        receiver.arrived(*flood, now - flood_age);
      } else {
        receiver.arrived(unread_.front().first, unread_.front().second);
        unread_.pop_front();
      }
    }
    taken += count;
    return count == most;
  }
  void send(Bytes frame, TrueTime at, platform::StampTag /*tag*/) override {
    const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
    if (datagram && datagram->source.port == kMediaPort) heard.push_back({datagram->destination.address, at, now_});
    if (datagram && datagram->source.port != kMediaPort && on_other) on_other(*datagram);
  }
  void send_streams(std::span<const ports::TimedFrame> frames) override {
    ++batches;
    Port::send_streams(frames);
  }
  TrueTime flush(TrueTime /*now*/) override { return TrueTime::never(); }
  TrueTime prepare_to_sleep() override { return TrueTime::never(); }
  bool can_be_read_as_of_the_past() const override { return true; }
  bool has_carrier() const override { return is_plugged_in; }
  void set_enabled(bool /*enabled*/) override {}
  std::uint64_t losses() const override { return 0; }
  void follow(const ShowSettings& given) override { settings = given; }

  ShowSettings settings;
  std::function<void(const wire::Datagram&)> on_other;  ///< than a stream's
  bool is_plugged_in = true;
  std::optional<Blob> flood;  ///< without end
  Duration flood_age{};
  std::size_t taken = 0;
  std::size_t batches = 0;
  std::vector<Heard> heard;

 private:
  const TrueTime& now_;
  std::deque<std::pair<Blob, TrueTime>> unread_;
};

}  // namespace corvane::switching
