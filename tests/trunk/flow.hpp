// Frames for a test's cable to carry, and an account of which have come.
#pragma once

#include "trunk/cable.hpp"
#include "wire/frame.hpp"

namespace corvane::trunk {

inline Buffer udp_frame(std::uint16_t port, Bytes payload) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(
      buffer, {{wire::Ipv4::of(10, 0, 0, 1), port}, {wire::Ipv4::of(239, 0, 0, 1), port}, 34, payload});
  return {frame.begin(), frame.end()};
}

/// Numbered frames of every size, from one end to the other.
struct Flow {
  Flow(Cable& its_cable, Cable::End& its_from, Cable::End& to) : cable(its_cable), from(its_from) {
    to.deliver = [this](Bytes frame, LocalTime) {
      const auto sent = owed.extract(load_be<std::uint64_t>(&frame[wire::kUdpFrameOverhead]));
      ASSERT_TRUE(sent) << "it came twice";
      EXPECT_TRUE(std::ranges::equal(frame, sent.mapped().second));
      slowest = std::max(slowest, cable.now - sent.mapped().first);
      if (cable.now - sent.mapped().first > from.settings.latency) late.push_back(sent.mapped().first);
    };
  }

  void send(std::size_t size, std::uint16_t port = 5004) {
    Buffer payload(size, static_cast<std::uint8_t>(frames));
    store_be(payload.data(), ++frames);
    const Buffer frame = udp_frame(port, payload);
    bytes += frame.size();
    owed[frames] = {cable.now, frame};
    from.send(frame);
  }

  /// Up to `most` in each millisecond.
  void carry(Duration span, std::uint64_t most = 8) {
    for (const TestTime until = cable.now + span; cable.now < until; cable.pass(1ms)) {
      for (std::uint64_t count = cable.random.below(most + 1); count > 0; --count)
        send(8 + cable.random.below(wire::kMaxDatagramPayload - 7));
    }
  }

  Cable& cable;
  Cable::End& from;
  std::map<std::uint64_t, std::pair<TestTime, Buffer>> owed;
  std::uint64_t frames = 0;
  std::size_t bytes = 0;
  Duration slowest{};
  std::vector<TestTime> late;  ///< when each was sent that took longer than the latency
};

inline Conditions rough(Duration least, Duration jitter) {
  return {[=](Random& random, TestTime) { return least + Duration{random.below(jitter.count() + 1)}; }, 0.02, 0.02};
}

}  // namespace corvane::trunk
