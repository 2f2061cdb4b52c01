// Cuts a foreign stream's packets into ours, so that from the merge on it is a stream like any other.
#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/foreign_clock.hpp"
#include "media/raster.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// Its packets may be of any length and begin anywhere, and one of ours may be made of pieces from both legs.
/// Safe in real time, once it is made.
class Recutter {
 public:
  Recutter(const Stream& stream, Duration latency);

  struct Whole {
    PacketNumber packet = 0;
    Bytes content;  ///< L24 or 10-bit pixel groups. Empty if it is too far ahead to keep
  };

  /// Whether `packet` is RTP of this stream's type and shape.
  bool is_sound(Bytes packet) const;

  /// The packets of ours that a sound one completes on `leg`. They last until the next call.
  std::span<const Whole> take(Leg leg, Bytes packet, ShowTime arrival);

  void hear_announced(std::uint32_t clock_offset) { clock_.hear_announced(clock_offset); }

 private:
  /// A unit is one sample of every channel, or one pixel group.
  using Units = std::bitset<Raster::kMostGroupsInPacket>;

  struct Slot {
    PacketNumber packet = -1;
    PerLeg<Units> brought;
  };

  bool bears_out(const wire::RtpPacket& rtp);
  void take_samples(SampleTime stamp, Bytes samples);
  void take_pixels(PacketNumber frame, wire::RowSegment segment, Bytes pixels);
  void place(PacketNumber packet, std::size_t units, std::size_t first, Bytes piece);
  void widen(Bytes piece, std::uint8_t* out) const;
  bool fits(wire::RowSegment segment) const;

  Format format_;
  Dialect dialect_;
  Duration latency_;
  Cadence cadence_;
  std::optional<Raster> raster_;
  ForeignClock clock_;
  std::size_t their_unit_bytes_ = 0;
  std::size_t our_unit_bytes_ = 0;
  std::size_t slot_bytes_ = 0;
  std::vector<Slot> slots_;
  std::unique_ptr<std::uint8_t[]> contents_;
  PacketNumber newest_ = 0;
  PacketNumber resume_from_ = 0;                     ///< after a slip
  PerLeg<std::optional<wire::RtpHeader>> expected_;  ///< of the next packet, if a presumed format is right
  bool borne_out_ = false;

  // Of the packet that is being taken.
  Leg leg_ = Leg::red;
  ShowTime arrival_;
  std::vector<Whole> completed_;
};

}  // namespace corvane::media
