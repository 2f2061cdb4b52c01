// The streams that a program gives its device to send, kept by the sample count.
#pragma once

#include <deque>
#include <memory>

#include "base/growing_list.hpp"
#include "control/show/show_messages.hpp"
#include "native/picture_ring.hpp"
#include "native/sample_map.hpp"
#include "native/sound_ring.hpp"

namespace corvane::native {

/// One thread writes, and the lanes capture. All but the constructor is safe in real time.
class ProgramInput {
 public:
  enum class Written : std::uint8_t { done, too_early, too_late, invalid };
  enum class Captured : std::uint8_t { done, awaited, lost };

  explicit ProgramInput(control::Source source);

  const control::Source& source() const { return source_; }

  /// `samples` are interleaved, in the top 24 bits. They begin at the show time `from`.
  Written write_audio(media::SampleTime from, std::span<const std::int32_t> samples, media::SampleTime now,
                      SampleMap map = {});
  Written write_picture(media::SampleTime captured, Bytes pixels, media::SampleTime now, SampleMap map = {});

  Captured capture(media::PacketNumber packet, MutableBytes content);

  /// For a packet that is awaited. If the sound ends within it, and `patience` samples have passed with no more, then
  /// capture() gives the packet with silence for the rest.
  void pad_if_overdue(media::PacketNumber packet, media::SampleTime now, std::int64_t patience);

  /// The program will write no more. True once all that it wrote has been captured, or is long overdue.
  bool finish(media::SampleTime now);

  media::SampleTime written_until() const { return {written_until_}; }

  /// How long after their samples the program's pictures are there, as a rule. Sent so late, they keep an even pace.
  Duration usual_lateness() const { return lateness_; }

  /// Whether the program has written anything that could still be sent.
  bool is_fed(media::SampleTime now) const;

  std::atomic<bool> is_current = true;  ///< until an apply changes the stream or takes it away

 private:
  Written begin(media::SampleSpan span, std::int64_t most_ahead, media::SampleTime now);
  void note_lateness(Duration lateness, Duration frame);
  bool capture_sound(media::SampleTime stamp, MutableBytes content);

  control::Source source_;
  std::deque<SoundRing> channels_;
  std::unique_ptr<PictureRing> pictures_;
  std::atomic<std::int64_t> written_until_ = 0;
  std::atomic<std::int64_t> written_at_ = 0;
  std::atomic<std::int64_t> padded_until_ = 0;  ///< the end of the last packet that was given up waiting for
  std::atomic<std::int64_t> captured_until_ = 0;
  std::atomic<Duration> lateness_{};
  SampleMap written_by_;  ///< the map of the last sound
};

class ProgramInputs {
 public:
  /// For control. Streams that have a `wav` are left out.
  void follow(const std::vector<control::Input>& inputs);

  // Safe in real time. An input stays valid for as long as this does.
  std::optional<std::size_t> number_of(std::string_view name) const;
  ProgramInput* at(std::size_t number) const;
  ProgramInput* find(const media::Stream& stream) const;
  bool are_all_fed(media::SampleTime now) const;
  /// See ProgramInput::finish().
  bool finish(media::SampleTime now) const;

 private:
  /// Apart from the inputs, so that a program goes on sending a stream that is renamed.
  struct Name {
    Name(std::string name, std::size_t input) : text(std::move(name)), number(input) {}

    std::string text;
    std::size_t number;
    std::atomic<bool> is_current = true;
  };

  GrowingList<ProgramInput, 16'384> inputs_;
  GrowingList<Name, 16'384> names_;
};

}  // namespace corvane::native
