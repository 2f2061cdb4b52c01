// Where media enters and leaves a device. Converters run on the sample clock, whether or not the node is awake.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "control/telemetry.hpp"
#include "media/block.hpp"
#include "media/file_place.hpp"
#include "media/outage.hpp"
#include "media/output_level.hpp"
#include "media/route.hpp"

namespace corvane::platform {

/// Audio inputs and outputs, cameras and displays.
class Converters {
 public:
  virtual ~Converters() = default;

  /// Fills in a packet's samples or pixels. False when they are not all captured yet, or have been overwritten.
  virtual bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) = 0;

  /// After capture() has returned false: whether that packet's samples will never come. It is then left out.
  virtual bool has_lost_capture() const { return false; }

  /// False while the stream has no source to capture from. Nothing is sent then, so that its receivers report the gap.
  virtual bool has_source(const media::Stream& /*stream*/) const { return true; }

  /// A bit for each channel of the stream whose input is missing, and which is sent as silence.
  virtual std::uint64_t missing_channels(const media::Stream& /*stream*/) const { return 0; }

  /// The end of what a program has written of the stream. Nothing for any other source.
  virtual std::optional<media::SampleTime> written_until(const media::Stream& /*stream*/) const { return std::nullopt; }

  /// The outputs that have lost a sound card, but still sound on another. For control.
  virtual std::vector<media::OutputId> outputs_short_of_a_card() const { return {}; }

  /// For people: why some stream has no source. Empty if none is known to be at fault.
  virtual std::string_view source_trouble() const { return {}; }

  /// For people: what is wrong with the pace of its sound card. Empty if nothing is. For control.
  virtual std::string_view card_trouble() const { return {}; }

  /// True until every file has been tried once. For control.
  virtual bool is_opening_sources() const { return false; }

  /// Moves the device's files to where they were `told` to be, and says where they are, if it has any. For control.
  virtual std::optional<media::FileReport> place_files(const std::optional<media::FilePlace>& /*told*/) {
    return std::nullopt;
  }

  /// Files that have missed something are not sent, and source_trouble() says why. For control.
  virtual void set_file_standing(media::FileStanding /*standing*/) {}

  /// Nothing unless the device records takes. For control.
  virtual std::optional<control::RecorderTrouble> recording_trouble() const { return std::nullopt; }

  /// How long after their time this stream's samples can be captured. A sound card delivers them late.
  virtual Duration capture_delay(const media::Stream& /*stream*/) const { return {}; }

  /// What the sound system takes of the latency, at its slowest input and output. Safe on any thread.
  virtual control::SoundSystem sound_system() const { return {}; }

  /// Writes into the outputs' ring, in any order. False when the block's time has come already: it is not played.
  virtual bool play(const media::Block& block) = 0;

  /// Whether play() may be given a block for a whole media::RouteGroup. It never changes, and is safe on any thread.
  virtual bool takes_groups() const { return false; }

  /// While they are muted, the outputs do not fire what they have been given. Returns the sample on which that changes:
  /// `from`, unless a sound card has already taken it.
  virtual media::SampleTime set_muted(bool /*muted*/, media::SampleTime from) { return from; }

  /// Whether blocks are wanted even while the outputs are muted, as by a recorder.
  virtual bool keeps_muted_sound() const { return false; }

  /// These two act on an output as it fires, and so also on samples that it has been given already. They are for
  /// control. The change begins at once, and is ramped unless the device has only just taken the output over.
  virtual void set_level(media::OutputId /*output*/, media::OutputLevel /*level*/, bool /*is_ramped*/) {}
  virtual void set_tone(media::OutputId /*output*/, const media::Tone& /*tone*/) {}

  /// For people: the sound card, if there is one.
  virtual std::string card() const { return {}; }

  /// The sample clock at this very instant, which in real time is later than the start of the node's turn.
  virtual std::optional<ShowTime> read_clock() { return std::nullopt; }

  /// A time before `now` in which the audio outputs fired nothing of what they were given, as when a sound card has
  /// stalled or gone. Each is told once, in order.
  virtual std::optional<media::Outage> take_outage(media::SampleTime /*now*/) { return std::nullopt; }
};

}  // namespace corvane::platform
