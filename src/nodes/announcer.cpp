#include "nodes/announcer.hpp"

#include "media/description.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

/// News is repeated soon, and then ever more seldom, down to what AES67 gear expects.
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kBetweenStreams = 5ms;

/// The hash must differ between a device's announcements, and should between versions. Zero means that there is none.
std::vector<std::uint8_t> announcement_of(const wire::Sdp& sdp, std::size_t index) {
  const auto hash = static_cast<std::uint16_t>((sdp.version + index) % 0xffff + 1);
  return wire::write_sap({false, hash, sdp.origin, wire::write_sdp(sdp)});
}

/// For gear that cannot read a=group:DUP. PipeWire, for one, would join blue's group on whichever network it is on.
wire::Sdp one_leg_of(wire::Sdp sdp, Leg leg) {
  sdp.name = fmt::format("{} ({})", sdp.name, name(leg));
  sdp.session ^= 1 + port_of(leg);
  sdp.paths = {sdp.paths[port_of(leg)]};
  return sdp;
}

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
    network_.send(leg, {{.port = wire::kSapPort}, wire::kSapGroup, 0, packets_[next_packet_][leg]}, platform::kNoStamp);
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
    const std::vector<std::uint8_t> both_legs = announcement_of(sdp, packets_.size());
    packets_.push_back({both_legs, both_legs});
    packets_.push_back({announcement_of(one_leg_of(sdp, Leg::red), packets_.size()),
                        announcement_of(one_leg_of(sdp, Leg::blue), packets_.size())});
  }
}

}  // namespace corvane::nodes
