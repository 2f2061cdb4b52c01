// One stream as a lane sends it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <optional>

#include "base/relaxed.hpp"
#include "base/shared.hpp"
#include "media/meter.hpp"
#include "media/sender.hpp"
#include "platform/media_thread.hpp"

namespace corvane::nodes {

struct Sending {
  media::Sender sender;
  std::optional<std::uint16_t> port{};  ///< that it sends from, if not its group's
  std::uint8_t dscp = 0;

  /// Whether it is a picture with more packets than a core could send one by one.
  bool goes_in_bursts() const {
    const media::Cadence& cadence = sender.packetiser().cadence();
    return cadence.is_video() && cadence.packets_per_second() >= 50'000;
  }

  /// Captures a packet and sends it on both legs. False if it could not be captured. Safe in real time.
  bool send(media::PacketNumber packet, const media::Renumbering& renumbering, platform::MediaPlatform& platform,
            media::Meter* meter = nullptr) const {
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
    const media::Packetiser::Blank blank = sender.packetiser().begin(packet, buffer, renumbering, sender.info());
    if (!platform.converters().capture(sender.stream(), packet, blank.content)) return false;
    if (meter != nullptr) [[unlikely]]
      meter->measure_input(blank.content);
    sender.sign(packet, MutableBytes(buffer).first(blank.packet.size()));
    for (const Leg leg : kLegs) {
      const wire::Endpoint group = sender.stream().flows[leg].group;
      const wire::Datagram datagram{{.port = port.value_or(group.port)}, group, dscp, blank.packet};
      goes_in_bursts() ? platform.send_in_burst(leg, datagram) : platform.send(leg, datagram);
    }
    return true;
  }
};

/// How far the two lanes have got with a stream.
struct SentPackets {
  Shared<media::PacketNumber> next;  ///< the first that neither lane has sent. Zero until the first lane has begun
  Shared<media::PacketNumber> skipped_until;  ///< the end of the standby's last skip. It is raised before `next` is
};
using SendProgress = std::shared_ptr<SentPackets>;

/// Tells the other lane of packets only once they have left, since this lane may stall while they wait in its platform.
class SendBatch {
 public:
  explicit SendBatch(platform::MediaPlatform& platform) : platform_(platform) {}

  /// When a full batch last left. A lane that is this busy has not stalled, though its other streams are overdue.
  const Relaxed<ShowTime>& last_full() const { return last_full_; }

  /// `packet` has been sent or left out. `progress` may be null, and must last until flush().
  void add(const SendProgress& progress, media::PacketNumber packet) {
    waiting_.emplace_back(progress ? &progress->next : nullptr, packet + 1);
    if (waiting_.size() < kMostPackets) return;
    flush();
    if (progress) last_full_.set(platform_.converters().read_clock().value_or(ShowTime{}));
  }

  void flush() {
    if (waiting_.empty()) return;
    platform_.flush();
    for (const auto& [progress, next] : waiting_) {
      if (progress != nullptr) progress->raise_to(next);
    }
    waiting_.clear();
  }

 private:
  static constexpr std::size_t kMostPackets = 16;

  platform::MediaPlatform& platform_;
  Relaxed<ShowTime> last_full_;
  boost::container::static_vector<std::pair<Shared<media::PacketNumber>*, media::PacketNumber>, kMostPackets> waiting_;
};

}  // namespace corvane::nodes
