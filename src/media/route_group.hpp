// A stream's routes as one, so that each packet is claimed, timed and handed over once for all of them.
#pragma once

#include <limits>
#include <memory>
#include <vector>

#include "media/block.hpp"
#include "media/claims.hpp"

namespace corvane::media {

/// Control makes one for each patch that changes the stream's routes. It stands only for packets that every member
/// plays whole. Any other packet, and one that the converters refuse, goes to each route singly.
struct RouteGroup {
  static constexpr PacketNumber kNever = std::numeric_limits<PacketNumber>::max();

  /// Of a route: all that differs from the others.
  struct Member {
    OutputId output = 0;
    std::uint16_t channels = 0;
    std::uint16_t first_channel = 0;
    std::int32_t later_by = 0;  ///< samples of delay, beyond the first route's
    Meter* meter = nullptr;     ///< for the first lane
  };

  /// Gives `visit` the block that each member would have been given in place of the group's.
  template <class Visit>
  void for_each_block(const Block& block, const Visit& visit) const {
    Route route = block.route;
    for (const Member& member : members) {
      route.output = member.output;
      route.channels = member.channels;
      route.first_channel = member.first_channel;
      route.delay_samples = block.route.delay_samples + member.later_by;
      visit(Block{route, block.packet, block.stamp, block.fire + member.later_by, block.content, block.unlocked,
                  block.displacement, member.meter});
    }
  }

  Route first;  ///< one that has the shortest delay
  Duration latency{};
  std::vector<Member> members;     ///< in the order of their outputs
  std::shared_ptr<Claims> claims;  ///< which all of the stream's groups share. Only with two lanes

  /// The first packet that it stands for, once the first lane has seen every member begin.
  Shared<PacketNumber> from{kNever};
};

}  // namespace corvane::media
