// Cuts a foreign stream's packets into ours, so that from the merge on it is a stream like any other.
#pragma once

#include <array>
#include <bitset>
#include <boost/container/static_vector.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/feed_numbering.hpp"
#include "media/foreign_clock.hpp"
#include "media/picture_proof.hpp"
#include "media/raster.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// Its packets may be of any length and begin anywhere, and one of ours may be made of pieces from both legs.
/// Safe in real time, once it is made.
class Repacketiser {
 public:
  Repacketiser(const Stream& stream, Duration latency);

  struct Whole {
    PacketNumber packet = 0;
    Bytes content;  ///< L24 or 10-bit pixel groups. Empty if it is too far ahead to keep
  };

  /// A unit is one sample of every channel, or one pixel group.
  using Units = std::bitset<Raster::kMostGroupsInPacket>;

  struct Slot {
    PacketNumber packet = -1;
    PerLeg<Units> brought;
  };

  /// The memory that a latency needs.
  struct Buffer {
    std::vector<Slot> slots;
    std::vector<std::uint8_t> contents;
  };
  static Buffer buffer_for(const Stream& stream, Duration latency);

  /// It keeps what it has learnt of the sender, and the packets that it has begun. `buffer` is left with the old one.
  void set_latency(Duration latency, Buffer& buffer);

  /// Whether `packet` is RTP of this stream's type and shape.
  bool is_sound(Bytes packet) const;

  /// For one that is not.
  void note_unsound(Leg leg, Bytes packet);

  /// The packets of ours that a sound one completes on `leg`. They last until the next call.
  /// They are in the sender's count, which is behind the receiver's count of `arrival` by `shift`.
  std::span<const Whole> take(Leg leg, Bytes packet, ShowTime arrival, Duration shift);

  /// All that it takes to cut a steady sender's next packets of sound.
  struct Terms {
    /// A packet whose format has been proved. The others must be of its size, and on its grid.
    struct Example {
      wire::RtpHeader header;
      std::size_t bytes = 0;
    };

    /// One of our packets of which the first lane has only some pieces. A standby may have skipped those.
    struct Begun {
      Slot slot;
      std::array<std::uint8_t, wire::kMaxDatagramPayload> content;
    };
    static constexpr PacketNumber kMostBegun = 4;

    ForeignClock::Steady clock;
    Duration shift{};
    PacketNumber resume_from = 0;
    PerLeg<std::optional<Example>> examples{};
    boost::container::static_vector<Begun, kMostBegun> begun{};
  };
  std::optional<Terms> terms() const;

  /// The same as take(), for a second repacketiser, which goes by the first one's `terms` and learns nothing itself.
  std::span<const Whole> take_on_terms(const Terms& terms, Leg leg, Bytes packet, ShowTime arrival);

  /// Whether the last packet on `leg` did not follow on from the one before, if both had the route's format, or has
  /// another sample rate or offset.
  bool has_wrong_format(Leg leg) const {
    return (raster_ ? pictures_[leg].is_wrong() : proofs_[leg].is_wrong) || clock_.is_not_as_described();
  }

  bool has_same_last_packet() const;

  ForeignClock& clock() { return clock_; }

 private:
  static constexpr std::size_t kRecent = 32;

  /// Nothing in an audio packet tells its format, and a wrong one would be noise in the loudspeakers. The format is
  /// right if a packet lasts until the next one's timestamp, so a packet that is in doubt waits for the next.
  struct FormatProof {
    std::optional<wire::RtpHeader> last;
    std::size_t last_size = 0;
    bool is_proved = false;
    bool is_wrong = false;
    bool size_varies = false;  ///< a new size has proved to be in the same format
    std::size_t proved_size = 0;
    ShowTime held_since;
    std::array<std::uint8_t, wire::kMaxDatagramPayload> held;  ///< the last payload, while it is not proved
  };

  struct Heard {
    wire::RtpHeader header;
    ShowTime arrived;
  };

  /// A packet in doubt whose successor was lost on its own leg. The other leg may yet bring that.
  struct PassedOver {
    Leg leg = Leg::red;
    FormatProof proof;
  };

  /// The picture that one of our frames is made of. Two whose timestamps are near would otherwise be mixed.
  struct Frame {
    PacketNumber first = -1;
    std::uint32_t timestamp = 0;
  };

  void take_over(const Terms::Begun& begun);
  void change_shift(Duration shift);
  bool is_in_sequence(Leg leg, const wire::RtpHeader& header);
  bool is_on_its_grid(Leg leg, std::int64_t ticks) const;
  bool follows(const FormatProof& proof, const wire::RtpHeader& next) const;
  void release_if_followed(Leg leg, const wire::RtpHeader& next);
  void release_passed_over(const wire::RtpHeader& next);
  bool mend_timestamp(Leg leg, wire::RtpPacket& rtp);
  bool bears_out(Leg leg, const wire::RtpPacket& rtp);
  void cut(Leg leg, const wire::RtpHeader& header, Bytes payload, ShowTime arrived);
  void slip(const wire::RtpHeader& header);
  void take_samples(SampleTime stamp, Bytes samples);
  void take_pixels(PacketNumber frame, wire::RowSegment segment, Bytes pixels);
  void place(PacketNumber packet, std::size_t units, std::size_t first, Bytes piece);
  void widen(Bytes piece, std::uint8_t* out) const;
  bool claim_frame(PacketNumber first, std::uint32_t timestamp);

  Format format_;
  Dialect dialect_;
  Duration latency_;
  Cadence cadence_;
  std::optional<Raster> raster_;
  ForeignClock clock_;
  std::optional<Duration> shift_;  ///< of the last packet
  std::uint32_t offset_of_terms_ = 0;
  std::size_t their_unit_bytes_ = 0;
  std::size_t our_unit_bytes_ = 0;
  std::size_t slot_bytes_ = 0;
  std::vector<Slot> slots_;
  std::vector<std::uint8_t> contents_;
  PacketNumber newest_ = 0;
  PacketNumber resume_from_ = 0;  ///< after a slip
  PerLeg<PictureProof> pictures_;
  std::vector<Frame> frames_;
  FeedNumbering numbering_;  ///< of a sender of sound with its own clock
  PerLeg<FormatProof> proofs_;
  std::vector<PassedOver> passed_over_;
  PerLeg<std::array<std::optional<wire::RtpHeader>, kRecent>> recent_;  ///< by sequence number
  PerLeg<std::optional<Heard>> in_sequence_;                            ///< the last packet that was
  /// The SSRC and the timestamp of the last sample or picture that each leg has brought in time.
  PerLeg<std::optional<wire::RtpHeader>> latest_;

  // Of the packet that is being taken.
  Leg leg_ = Leg::red;
  ShowTime arrival_;
  std::vector<Whole> completed_;
};

}  // namespace corvane::media
