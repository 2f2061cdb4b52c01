// One stream as a lane sends it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <optional>
#include <utility>

#include "base/relaxed.hpp"
#include "base/shared.hpp"
#include "media/feed_input.hpp"
#include "media/meter.hpp"
#include "media/sender.hpp"
#include "platform/media_thread.hpp"

namespace corvane::nodes {

struct Sending {
  media::Sender sender;
  std::optional<std::uint16_t> port{};  ///< that it sends from, if not its group's
  std::uint8_t dscp = 0;
  std::shared_ptr<media::FeedInput> feed{};  ///< that gives its content, in place of the converters

  /// Whether it is a picture with more packets than a core could send one by one.
  bool goes_in_bursts() const {
    const media::Cadence& cadence = sender.packetiser().cadence();
    return cadence.is_video() && cadence.packets_per_second() >= 50'000;
  }
};

/// How far the two lanes have got with a stream.
struct SentPackets {
  /// How long a lane leaves a packet to the other, which has begun to send it. It then sends it too, but after its
  /// successor: ffmpeg plays a packet that comes twice in a row, and drops one that it has passed. Zero if the latency
  /// has no room for that wait, and then nothing is claimed. See journal/claiming-a-packet.md.
  static Duration patience(const media::Sender& sender) {
    const auto* audio = std::get_if<media::AudioFormat>(&sender.stream().format);
    const Duration wait = sender.latencies().shortest / 6;
    return audio != nullptr && wait * media::kSampleRate > 1s * audio->samples_per_packet ? wait : 0ns;
  }

  /// False if a lane has begun to send it.
  bool claim(media::PacketNumber packet) {
    media::PacketNumber seen = begun.get();
    return seen <= packet && begun.replace(seen, packet + 1);
  }

  /// It could not be captured yet.
  void release(media::PacketNumber packet) {
    media::PacketNumber own = packet + 1;
    begun.replace(own, packet);
  }

  Shared<media::PacketNumber> begun;  ///< the first that neither lane has claimed
  Shared<media::PacketNumber> next;   ///< the first that neither lane has sent. Zero until the first lane has begun
  Shared<media::PacketNumber> skipped_until;  ///< the end of the standby's last skip. It is raised before `next` is
};
using SendProgress = std::shared_ptr<SentPackets>;

/// Tags a lane's packets several at a time. It tells the other lane of packets only once they have left, since this
/// lane may stall while they wait. Safe in real time.
class SendBatch {
 public:
  SendBatch(platform::MediaPlatform& platform, media::FeedInput::Lane lane) : platform_(platform), lane_(lane) {}

  /// When a full batch last left. A lane that is this busy has not stalled, though its other streams are overdue.
  const Relaxed<ShowTime>& last_full() const { return last_full_; }

  /// When its lane last began to send what was due.
  const Relaxed<ShowTime>& last_turn() const { return last_turn_; }
  void begin_turn(ShowTime now) { last_turn_.set(now); }

  /// Captures a packet, which leaves on both legs by the next flush(). False if it could not be captured. `sending`
  /// must last until then.
  bool send(const Sending& sending, media::PacketNumber packet, const media::Renumbering& renumbering,
            media::Meter* meter = nullptr) {
    return send(sending, sending.sender.info(), packet, renumbering, meter);
  }
  bool send(const Sending& sending, const media::SenderInfo& info, media::PacketNumber packet,
            const media::Renumbering& renumbering, media::Meter* meter = nullptr);

  /// Those packets `from` one `until` another that the other lane has claimed, and has still not said that it has sent.
  void send_again(const Sending& sending, const media::SenderInfo& info, const SentPackets& progress,
                  media::PacketNumber from, media::PacketNumber until, const media::Renumbering& renumbering) {
    for (media::PacketNumber packet = std::max(from, progress.next.get()); packet < until; ++packet)
      send(sending, info, packet, renumbering);
  }

  /// `packet` has been sent or left out. `progress` may be null, and must last until flush().
  void add(const SendProgress& progress, media::PacketNumber packet) {
    waiting_.emplace_back(progress ? &progress->next : nullptr, packet + 1);
    if (waiting_.size() == kMostPackets) flush_while_busy();
  }

  /// Around what is due of a stream that comes a period at a time. Those packets cross the kernel as one message.
  void begin_period() { is_in_period_ = true; }
  void end_period() {
    // So that the next stream's period is not cut in two.
    if (std::exchange(is_in_period_, false) && waiting_.size() >= kMostPackets / 2) flush_while_busy();
  }

  void flush();

  /// For a turn that sends as much as the last.
  void forecast(Forecast& forecast);

 private:
  static constexpr std::size_t kMostPackets = 16;

  void flush_while_busy() {
    const bool has_standby = waiting_.back().first != nullptr;
    flush();
    if (has_standby) last_full_.set(platform_.converters().read_clock().value_or(ShowTime{}));
  }

  void pass_on();

  platform::MediaPlatform& platform_;
  media::FeedInput::Lane lane_;
  boost::container::static_vector<media::Untagged, media::kTagBatch> captured_;
  std::array<const Sending*, media::kTagBatch> senders_{};
  std::array<bool, media::kTagBatch> are_of_periods_{};
  bool is_in_period_ = false;
  const Sending* last_passed_ = nullptr;  ///< since the last flush()
  Relaxed<ShowTime> last_full_;
  Relaxed<ShowTime> last_turn_;
  std::array<std::uint16_t, media::kTagBatch> used_{};  ///< of each buffer, since the last forecast()
  boost::container::static_vector<std::pair<Shared<media::PacketNumber>*, media::PacketNumber>, kMostPackets> waiting_;
  std::array<std::array<std::uint8_t, wire::kMaxDatagramPayload>, media::kTagBatch> buffers_;
};

}  // namespace corvane::nodes
