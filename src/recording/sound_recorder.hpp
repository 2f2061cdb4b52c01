// What a device's audio outputs fired, as a WAV file and a table of when each millisecond of it began.
#pragma once

#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <sndfile.hh>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "evidence/records.hpp"
#include "media/output_stage.hpp"
#include "recording/clock_span.hpp"

namespace corvane::recording {

/// An output that was given nothing fires silence. A device with no power or no clock fires nothing at all.
class SoundRecorder {
 public:
  /// Writes `stem`.wav, with a channel for each output, and `stem`.csv. After `bytes_per_file` the sound goes on in
  /// `stem`.2.wav, and so on, since a WAV header cannot count past 4 GiB.
  static Result<SoundRecorder> open(const std::filesystem::path& stem, std::uint16_t outputs,
                                    std::int64_t bytes_per_file = 4'000'000'000);

  void load(const evidence::Tapped& piece);
  /// These act from the millisecond in which they begin.
  void load(const evidence::LevelSet& level) { levels_.push_back(level); }
  void load(const evidence::ToneSet& tone) { tones_.push_back(tone); }
  /// The outputs fire nothing for those samples, not even a tone.
  void drop(media::SampleSpan samples);

  /// Afterwards both files are whole, so a kill leaves them readable.
  void fire(const ClockSpan& span);

  /// Forgets what had not fired.
  void lose_power();

 private:
  using Millisecond = std::int64_t;  ///< of show time

  struct Firing {
    Millisecond millisecond;
    TrueTime began;
  };

  void open_wav(const std::string& path);
  void apply_levels(Millisecond millisecond, std::vector<int>& samples);
  void silence_dropped(Millisecond millisecond, std::vector<int>& samples);
  void write(const Firing& firing);
  void flush();

  std::string stem_;
  bool has_failed_ = false;
  SndfileHandle wav_;
  std::ofstream csv_;
  std::string unwritten_rows_;
  std::size_t outputs_ = 0;
  std::map<Millisecond, std::vector<int>> loaded_;
  std::deque<evidence::LevelSet> levels_;
  std::deque<evidence::ToneSet> tones_;
  std::map<media::OutputId, media::OutputStage> stages_;
  std::vector<media::SampleSpan> dropped_;
  bool has_fired_ = false;  ///< since power-up
  std::optional<Firing> firing_;
  std::int64_t samples_per_file_ = 0;
  std::int64_t samples_written_ = 0;
};

}  // namespace corvane::recording
