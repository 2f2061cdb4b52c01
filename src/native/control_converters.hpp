// The converters as a native node's control side has them. It carries no media, and sets the outputs' levels and tones.
#pragma once

#include "native/software_clock.hpp"
#include "native/sound_card.hpp"
#include "native/stream_inputs.hpp"
#include "native/take_recorder.hpp"

namespace corvane::native {

class ControlConverters final : public platform::Converters, private recording::WordClock {
 public:
  /// `lane` and `card` are null in a node that has none.
  ControlConverters(const platform::Converters* lane, SoundCard* card, const SoftwareClock& clock,
                    const evidence::StreamNumbers& numbers, recording::Witness& witness)
      : lane_(lane), card_(card), clock_(clock), witness_(witness), recorded_(numbers, nullptr, *this, witness) {}

  /// Before the node runs. Either pointer may be null.
  void attach(InputFiles& files, ProgramPorts* ports, const TakeRecorder* recorder) {
    files_ = &files;
    ports_ = ports;
    recorder_ = recorder;
  }

  bool capture(const media::Stream& /*stream*/, media::PacketNumber /*packet*/, MutableBytes /*content*/) override {
    return false;
  }
  bool play(const media::Block& /*block*/) override { return false; }

  std::string_view source_trouble() const override { return lane_ ? lane_->source_trouble() : ""; }
  std::string_view card_trouble() const override { return card_ ? card_->card_trouble() : ""; }
  control::SoundSystem sound_system() const override { return card_ ? card_->sound_system() : control::SoundSystem{}; }
  bool is_opening_sources() const override { return lane_ && lane_->is_opening_sources(); }
  std::optional<control::RecorderTrouble> recording_trouble() const override {
    return recorder_ ? std::optional(recorder_->trouble()) : std::nullopt;
  }
  std::optional<media::FileReport> place_files(const std::optional<media::FilePlace>& told) override {
    const std::optional<Timeline>& count = clock_.samples();
    return files_->place(media::sample_at(count ? count->show_time(clock_.now()) : ShowTime{}), clock_.is_set(), told);
  }
  void set_file_standing(media::FileStanding standing) override { files_->set_standing(standing); }
  std::vector<media::OutputId> outputs_short_of_a_card() const override {
    return card_ ? card_->outputs_short_of_a_card() : std::vector<media::OutputId>{};
  }
  std::string card() const override { return card_ ? card_->description() : ""; }

  void set_level(media::OutputId output, media::OutputLevel level, bool is_ramped) override {
    if (card_) card_->levels().set_level(output, level, is_ramped);
    if (ports_) ports_->set_level(output, level, is_ramped);
    recorded_.set_level(output, level, is_ramped);
  }

  void set_tone(media::OutputId output, const media::Tone& tone) override {
    if (card_) card_->levels().set_tone(output, tone);
    if (ports_) ports_->outputs.set_tone(output, tone, ports_->count());
    recorded_.set_tone(output, tone);
  }

 private:
  /// A card has taken its samples this far ahead, so that is when a change is heard.
  Tick tick() override {
    const std::optional<Timeline>& count = clock_.samples();
    return {witness_.now(), count ? count->show_time(clock_.now()) + sound_system().output : ShowTime{}};
  }

  const platform::Converters* lane_;
  SoundCard* card_;
  InputFiles* files_ = nullptr;
  ProgramPorts* ports_ = nullptr;
  const TakeRecorder* recorder_ = nullptr;
  const SoftwareClock& clock_;
  recording::Witness& witness_;
  recording::Converters recorded_;
};

}  // namespace corvane::native
