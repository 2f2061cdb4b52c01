// The Syncs with which the two ends of a network test try PTP's passage.
#pragma once

#include "venue/message.hpp"
#include "venue/probe_port.hpp"
#include "wire/ptp.hpp"

namespace corvane::venue {

/// The port numbers in the messages' source.
inline constexpr std::uint16_t kFromTester = 1;
inline constexpr std::uint16_t kFromResponder = 2;

/// Sends the Sync or the Follow_Up that `order` describes.
inline void send_test_ptp(const ProbePort& port, const Message& order, std::uint16_t from) {
  const bool is_sync = order.kind == Message::Kind::send_sync;
  wire::ptp::Message message{.domain = static_cast<std::uint8_t>(order.group),
                             .source = {kTestClock | order.session, from},
                             .log_interval = -3};
  message.sequence = static_cast<std::uint16_t>(order.tag);
  message.type = is_sync ? wire::ptp::Type::sync : wire::ptp::Type::follow_up;
  message.flags = is_sync ? wire::ptp::kTwoStep : 0;
  wire::FrameBuffer buffer;
  ByteWriter out(buffer);
  wire::ptp::begin(out, message);
  port.send(Station::group(wire::ptp::kGroup), is_sync ? wire::ptp::kEventPort : wire::ptp::kGeneralPort, order.dscp,
            wire::ptp::finish(out));
}

}  // namespace corvane::venue
