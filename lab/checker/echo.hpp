// Measures `echo_s`, and judges `align` on any two outputs of one stream, whatever they say of themselves.
#pragma once

#include <vector>

#include "checker/sound_log.hpp"
#include "checker/spread.hpp"

namespace corvane::checker {

class EchoJudge {
 public:
  explicit EchoJudge(CheckContext& context) : context_(context) {}

  /// `log` must be whole up to `until`.
  void judge(const SoundLog& log, TrueTime until);

 private:
  struct Entry {
    OutputKey output;
    const Sound* sound;
  };

  /// Which of its sender's samples an output is firing, as a distance from true time.
  struct Position : Entry {
    Duration ahead{};
  };

  bool is_ever_apart(const std::vector<Entry>& entries, Span time);
  void judge(StreamId stream, std::vector<Entry>& entries, Span time, Spans& echo);
  void judge_pairs(const std::vector<Position>& positions, TrueTime at, Onset& apart);
  bool may_yet_move(const Position& position, TrueTime at) const;
  Duration behind(const Entry& entry, TrueTime at) const;

  CheckContext& context_;
  TrueTime judged_until_;
  Spread spread_;
  std::map<StreamId, Onset> apart_;
};

}  // namespace corvane::checker
