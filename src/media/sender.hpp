// The sending side of one stream: which packet goes next, and when.
#pragma once

#include <algorithm>
#include <optional>

#include "media/catch_up_limits.hpp"
#include "media/packet_tag.hpp"
#include "media/packetiser.hpp"
#include "media/stream.hpp"

namespace corvane::media {

class Sender {
 public:
  Sender(const Stream& stream, Duration latency)
      : stream_(stream),
        packetiser_(stream),
        latency_(latency),
        latencies_{latency, latency},
        info_{.sequence_offset = sequence_offset_for(latency), .is_first = true} {}

  /// For a description of the stream that has the same SSRC. It goes on with the next packet.
  void reconfigure(const Stream& stream, bool has_only_a_file) {
    stream_ = stream;
    has_only_a_file_ = has_only_a_file;
  }

  /// Brings what its packets say of the latency and the plant up to date. Some receivers may have latencies
  /// `of_devices`.
  void set_latency(Duration in_force, const LatencyClaim& claim, bool has_controller, std::uint32_t plant_id = 0,
                   LatencyRange of_devices = {}) {
    latencies_ = of_devices.with(in_force);
    latency_ = in_force;
    if (!packetiser_.cadence().is_video())
      latency_ = std::min(in_force, std::max(latencies_.shortest, kLeastHeadStart));
    const bool is_full = packetiser_.largest_packet() + kLongestExtension > wire::kMaxDatagramPayload;
    const SenderInfo said = sender_info(info_.sequence_offset, has_only_a_file_, claim, has_controller, is_full);
    info_.sequence_offset = said.sequence_offset;
    info_.elements = said.elements;
    info_.plant_id = plant_id;
  }

  /// Of all that its device sends in this stream's class of traffic, which falls behind together. After a head start
  /// that a port's buffer holds, a backlog goes only so fast. Until this is called there is no such limit.
  /// journal/catching-up.md says why there are two speeds.
  void set_device_rate(double bits_per_second, CatchUpLimits limits) {
    head_start_ = std::max(kLeastHeadStart, from_seconds(kHeadStartBits / bits_per_second));
    const double fast = 1 + std::max(kUsualSpareShare, kUsualSpareBitsPerSecond / bits_per_second);
    const double slow = 1 + std::max(kSpareShare, kSpareBitsPerSecond / bits_per_second);
    speed_ = limits.most_percent > 0 ? std::clamp(limits.most_percent / 100.0, slow, fast) : fast;
    speed_after_skip_ = std::clamp(limits.safe_percent / 100.0, slow, speed_);
    if (packetiser_.cadence().is_video()) speed_after_skip_ = speed_;
  }

  void set_tag_keys(const TagKeys& keys) {
    tag_keys_ = keys;
    info_.packet_tags = keys.count;
  }

  const TagKeys& tag_keys() const { return tag_keys_; }

  /// Completes one packet that has its content.
  void sign(PacketNumber packet, MutableBytes bytes) const {
    if (info_.packet_tags > 0) write_tags(tag_keys_, std::array{Untagged{bytes, packetiser_.cadence().stamp(packet)}});
  }

  void set_tags(const SourceTags& tags) { info_.tags = tags; }

  /// See platform::Converters for both.
  void note_source(std::uint64_t missing_channels, std::optional<SampleTime> written_until) {
    info_.missing_channels = missing_channels;
    written_until_ = written_until;
  }

  /// The times that it is given are behind by this much. A longer delay must not put its next burst off again.
  void note_delay(Duration delay) { next_burst_ += std::exchange(delay_, delay) - delay; }

  /// For a sender that is given a time which is ahead by Cadence::head_start(). Displays allow for that only after a
  /// while, so the backlog that a renumbering makes is not skipped.
  void allow_for(Duration head_start) { allowance_ = head_start; }

  /// Its next packets are to wait up to so long for their turn. So much is no backlog, and is not skipped even if the
  /// latency is shortened meanwhile.
  void allow_for_hold(Duration hold) { hold_ = hold; }

  /// After due() has named no packet: whether one is overdue, and waits only for the next burst.
  bool is_catching_up(ShowTime now) const { return next_time_ <= now; }

  /// Takes all that has been set in `described`, and keeps its own progress. Safe in real time.
  void follow(const Sender& described) {
    const bool is_first = info_.is_first;
    stream_ = described.stream_;
    written_until_.reset();
    latency_ = described.latency_;
    latencies_ = described.latencies_;
    info_ = described.info_;
    info_.is_first = is_first;
    tag_keys_ = described.tag_keys_;
    head_start_ = described.head_start_;
    speed_ = described.speed_;
    speed_after_skip_ = described.speed_after_skip_;
  }

  const Stream& stream() const { return stream_; }
  const Packetiser& packetiser() const { return packetiser_; }
  const SenderInfo& info() const { return info_; }
  LatencyRange latencies() const { return latencies_; }

  /// The oldest packet that a backlog `from` a packet on may begin with at `now`.
  PacketNumber first_in_time(PacketNumber from, ShowTime now) const {
    const Cadence& cadence = packetiser_.cadence();
    return cadence.first_from(sample_at(now) - cadence.playout_offset(latency_for(from, now)) + 1);
  }

  /// The packet to send at `now`, if one is due. It begins with what is captured after the first call. After a pause it
  /// catches up only on packets that can still meet their deadline, and a burst at a time.
  std::optional<PacketNumber> due(ShowTime now) {
    if (now < next_time()) return std::nullopt;
    const Cadence& cadence = packetiser_.cadence();
    if (!next_) {
      move_to(cadence.first_from(sample_at(now) + 1));
    } else if (cadence.deadline(*next_, latency_for(*next_, now)) <= now) {
      skip_to(now);
    }
    if (now >= next_burst_) begin_burst(now);
    return now < next_time() ? std::nullopt : next_;
  }

  /// Whether the packet that due() named has waited for long enough that keeps_up() is worth a look at the clock.
  bool is_behind(ShowTime now) const { return lead_ > 0ns || now - next_time_ > latency_ / 4; }

  /// A turn may be so slow that by `instant` that packet is too late after all, and so would each one after it be. Then
  /// this skips it, and more each time, until what is sent has time to arrive.
  bool keeps_up(ShowTime instant, Duration capture_delay) {
    if (instant - capture_delay - next_time_ < latency_ / 8) lead_ = {};
    if (instant + lead_ / 4 < packetiser_.cadence().deadline(*next_, latency_for(*next_, instant))) return true;
    lead_ = std::min<Duration>(std::max<Duration>(2 * lead_, 1ms), latency_ / 2);
    skip_to(instant);
    return false;
  }

  /// What the next packet says of its device's renumbering.
  Renumbering tell(Renumbering renumbering) {
    if (info_.is_first) first_total_ = renumbering.total;
    renumbering.was_at_start &= renumbering.total == first_total_;
    return renumbering;
  }

  /// The packet that due() named has gone.
  void sent() {
    info_.is_first = false;
    const ShowTime before = next_time_;
    move_to(*next_ + 1);
    spent_ += next_time_ - before;
  }

  /// Of the packets `from` one `until` another that are skipped, the one that must go before any newer packet. A
  /// receiver that can still play it would otherwise take the skip for a failure, and select its backup source.
  std::optional<PacketNumber> goes_first(PacketNumber from, PacketNumber until, ShowTime now) const {
    const Cadence& cadence = packetiser_.cadence();
    const PacketNumber packet = from + cadence.packets_in(kFailOverAfter) - 1;
    if (cadence.is_video() || packet >= until || cadence.deadline(packet, latencies_.longest) <= now)
      return std::nullopt;
    return packet;
  }
  /// That packet of the last skip, once.
  std::optional<PacketNumber> take_first_of_skip() {
    return std::exchange(owes_first_, false) ? first_of_skip_ : std::nullopt;
  }

  /// A packet that was skipped, but that a receiver with a longer latency can still play. These go beside the new
  /// packets and not before them, so that a recorder's backlog never holds up the PA.
  std::optional<PacketNumber> take_skipped(ShowTime now) {
    if (skipped_from_ >= skipped_until_) [[likely]]
      return std::nullopt;
    const Cadence& cadence = packetiser_.cadence();
    const PacketNumber oldest = cadence.first_from(sample_at(now) - cadence.playout_offset(latencies_.longest) + 1);
    skipped_from_ = std::max(skipped_from_, oldest);
    if (skipped_from_ == first_of_skip_ && !std::exchange(owes_first_, false)) ++skipped_from_;
    const auto fresh = static_cast<double>(*next_ - std::exchange(credited_until_, *next_));
    const auto most = static_cast<double>(cadence.is_video() ? kMostVideoCredit : cadence.packets_in(kLeastHeadStart));
    if (credit_ < most) credit_ = std::min(credit_ + fresh * (speed_after_skip_ - 1), most);
    if (credit_ < 1 || skipped_from_ >= skipped_until_) return std::nullopt;
    credit_ -= 1;
    return skipped_from_++;
  }

  /// Another lane has moved on to `packet`, so that one is not the first either. That lane has sent every packet since
  /// `skipped_until`.
  void pass_over(PacketNumber packet, PacketNumber skipped_until) {
    info_.is_first = false;
    if (!next_ || *next_ >= packet) return;
    if (*next_ < skipped_until) note_skipped(std::min(packet, skipped_until));
    move_to(packet);
  }

  /// The packet that is due has no content. Its receivers report a gap.
  void leave_out() { move_to(*next_ + 1); }

  ShowTime next_time() const { return next_time_ < burst_ends_ ? next_time_ : std::max(next_time_, next_burst_); }

 private:
  // Senders that share a host stall together, and their whole backlogs at once would overflow a console's port.
  static constexpr Duration kLongestBurst = 8ms;
  static constexpr std::int64_t kMostVideoCredit = 16;
  static constexpr Duration kLongestBuffer = 110ms;  ///< that a program writes at once, as a rule
  static constexpr Duration kBetweenBursts = 750us;
  static constexpr Duration kLongestStarvedGap = 100ms;  ///< longer than a busy scheduler keeps a thread waiting

  static constexpr double kHeadStartBits = 8 * 128 * 1024;  ///< a quarter of a usual buffer
  static constexpr Duration kLeastHeadStart = 4ms;     ///< so that no packet is left less time than at that latency
  static constexpr double kSpareShare = 0.1;           ///< what admission leaves of any link
  static constexpr double kSpareBitsPerSecond = 80e6;  ///< and a little less than that of 1 Gb/s
  static constexpr double kUsualSpareShare = 0.5;      ///< what a link has left when it is two thirds full
  static constexpr double kUsualSpareBitsPerSecond = 300e6;  ///< and a little less than that of 1 Gb/s

  /// That a backlog must meet. A skip would only cut a late program's sound, if the backlog is but one of its buffers,
  /// or if all that it has written is too late for the quickest receivers anyway.
  Duration latency_for(PacketNumber from, ShowTime now) const {
    if (!written_until_) [[likely]]
      return std::max(latency_, 2 * hold_) + allowance_;
    const ShowTime written = time_of(*written_until_);
    const bool is_one_buffer = written - packetiser_.cadence().send_time(from) < kLongestBuffer;
    return written + latency_ <= now || (written <= now && is_one_buffer) ? latencies_.longest : latency_ + allowance_;
  }

  void begin_burst(ShowTime now) {
    const ShowTime last_burst = next_burst_ - kBetweenBursts;
    const Duration gap = now - last_burst;
    // On a starved host turns may stay further apart than a burst is long, and the backlog would then only grow.
    const bool was_behind = burst_ends_ < last_burst;
    Duration length = std::max(kLongestBurst + hold_, was_behind ? 2 * gap : 0ns);
    const bool has_backlog = next_time_ + kLeastHeadStart + hold_ < now;
    has_skipped_ &= has_backlog;
    if (!has_backlog) spent_ = 0ns;
    if (head_start_ && has_backlog) {
      // A backlog that is whole must go soon, or a second short pause would cost some of it.
      const double speed = has_skipped_ ? speed_after_skip_ : speed_;
      // One long gap among prompt turns is a second pause. The whole backlog at once would overflow the port.
      const bool is_pause = gap > kLongestStarvedGap && last_gap_ <= *head_start_;
      const bool is_starved = was_behind && gap > *head_start_ && gap < latency_ && !is_pause;
      spent_ = gap > *head_start_ ? 0ns : std::max(0ns, spent_ - from_seconds(speed * seconds(gap)));
      if (!is_starved) length = std::min(length, *head_start_ - spent_);
    }
    last_gap_ = gap;
    burst_ends_ = next_time_ + length;
    next_burst_ = now + kBetweenBursts;
  }

  void skip_to(ShowTime now) {
    has_skipped_ = true;
    const PacketNumber packet = std::max(*next_, first_in_time(*next_, now + lead_));
    note_skipped(packet);
    if (const auto first = info_.is_first ? std::nullopt : goes_first(*next_, packet, now)) {
      first_of_skip_ = first;
      owes_first_ = true;
    }
    move_to(packet);
  }

  void note_skipped(PacketNumber until) {
    if (latencies_.longest <= latency_ || info_.is_first) return;
    const Cadence& cadence = packetiser_.cadence();
    if (skipped_from_ >= skipped_until_) {
      skipped_from_ = *next_;
      credit_ = 0;
    } else if (*next_ - skipped_until_ <= cadence.packets_in(kLongestBurst) && !cadence.is_video() &&
               until - skipped_from_ <= cadence.packets_in(kLongestStarvedGap)) {
      // A starved host skips in every turn, and would never fill in at the spare rate.
      credit_ = static_cast<double>(until - skipped_from_);
    }
    skipped_until_ = credited_until_ = until;
  }

  void move_to(PacketNumber packet) {
    next_ = packet;
    next_time_ = packetiser_.cadence().send_time(packet);
  }

  Stream stream_;
  Packetiser packetiser_;
  Duration latency_;        ///< that a backlog must meet, to be sent ahead of newer packets
  LatencyRange latencies_;  ///< of all receivers
  Duration allowance_{};
  Duration hold_{};
  Duration delay_{};
  SenderInfo info_;
  std::optional<SampleTime> written_until_;
  bool has_only_a_file_ = false;
  Duration first_total_{};  ///< the renumbering of its first packet
  std::optional<PacketNumber> next_;
  ShowTime next_time_;
  ShowTime burst_ends_;  ///< what is due from here on waits for the next burst
  ShowTime next_burst_;
  Duration last_gap_{};  ///< between the last two bursts
  Duration lead_{};      ///< the time in hand of the first packet after a skip
  std::optional<Duration> head_start_;
  double speed_ = 1;  ///< at which it catches up after that
  double speed_after_skip_ = 1;
  bool has_skipped_ = false;       ///< and has not caught up since
  Duration spent_{};               ///< of the head start
  PacketNumber skipped_from_ = 0;  ///< see take_skipped()
  PacketNumber skipped_until_ = 0;
  std::optional<PacketNumber> first_of_skip_;
  bool owes_first_ = false;
  PacketNumber credited_until_ = 0;
  double credit_ = 0;  ///< in skipped packets that may go now
  TagKeys tag_keys_;
};

}  // namespace corvane::media
