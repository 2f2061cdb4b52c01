#include "nodes/announcer.hpp"

#include "media/description.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

/// News is repeated soon, and then ever more seldom, down to what AES67 gear expects.
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kBetweenStreams = 5ms;

}  // namespace

LocalTime Announcer::run(LocalTime now, ShowTime time, timing::ClockIdentity grandmaster) {
  if (grandmaster != 0 && grandmaster != grandmaster_) {
    grandmaster_ = grandmaster;
    rewrite(time);
    pause_ = kFirstPause;
    due_ = now;
  }
  if (now < due_) return due_;

  for (const Leg leg : kLegs) {
    network_.send(leg, {{.port = wire::kSapPort}, wire::kSapGroup, 0, packets_[next_packet_]}, platform::kNoStamp);
  }
  next_packet_ = (next_packet_ + 1) % packets_.size();
  return due_ = now + (next_packet_ > 0 ? kBetweenStreams : std::exchange(pause_, std::min(2 * pause_, kLongestPause)));
}

void Announcer::rewrite(ShowTime time) {
  packets_.clear();
  for (const auto& [name, stream] : streams_) {
    wire::Sdp sdp = media::describe(name, stream, {grandmaster_, ptp_domain_});
    sdp.origin = network_.address(Leg::red);
    sdp.version = static_cast<std::uint64_t>(Duration{time.ns} / 1ms);
    // It must differ between this device's streams, and should between versions. Zero means that there is none.
    const auto hash = static_cast<std::uint16_t>((sdp.version + packets_.size()) % 0xffff + 1);
    packets_.push_back(wire::write_sap({false, hash, sdp.origin, wire::write_sdp(sdp)}));
  }
}

}  // namespace corvane::nodes
