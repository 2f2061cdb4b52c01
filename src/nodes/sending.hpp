// One stream as a lane sends it.
#pragma once

#include <memory>
#include <optional>

#include "base/shared.hpp"
#include "media/sender.hpp"
#include "platform/media_thread.hpp"

namespace corvane::nodes {

struct Sending {
  media::Sender sender;
  std::optional<std::uint16_t> port{};  ///< that it sends from, if not its group's
  std::uint8_t dscp = 0;

  /// Captures a packet and sends it on both legs. False if it could not be captured. Safe in real time.
  bool send(media::PacketNumber packet, const media::Renumbering& renumbering,
            platform::MediaPlatform& platform) const {
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
    const media::Packetiser::Blank blank = sender.packetiser().begin(packet, buffer, renumbering, sender.info());
    if (!platform.converters().capture(sender.stream(), packet, blank.content)) return false;
    sender.sign(packet, MutableBytes(buffer).first(blank.packet.size()));
    for (const Leg leg : kLegs) {
      const wire::Endpoint group = sender.stream().flows[leg].group;
      platform.send(leg, {{.port = port.value_or(group.port)}, group, dscp, blank.packet});
    }
    return true;
  }
};

/// The first packet of a stream that neither lane has sent. Zero until the first lane has begun.
using SendProgress = std::shared_ptr<Shared<media::PacketNumber>>;

}  // namespace corvane::nodes
