// Judges each audio output by the samples that its sender captured, however they were renumbered: for `play`, that
// each is played once, in order and in its place, and for `slew`, that the output does not move while it sounds.
#pragma once

#include <vector>

#include "checker/sound_log.hpp"

namespace corvane::checker {

class OutputJudge {
 public:
  explicit OutputJudge(CheckContext& context) : context_(context) {}

  /// `slip` is how many samples after its proper place the block was put.
  void hear(const ReportedStatus& testimony, const evidence::Played& played, std::int64_t slip);
  void hear(const ReportedStatus& testimony, const evidence::Shown& shown);

  /// Judges the sounds that began by `until`. They stay in the log until they are forgotten.
  void judge(TrueTime until);
  void forget_before(TrueTime limit);
  const SoundLog& log() const { return log_; }

 private:
  /// It waits until its clock has been read on both sides.
  struct Heard {
    OutputKey output;
    TrueTime at;
    Span counted;  ///< in nanoseconds of the receiver's count
    Sound sound;
    bool is_video = false;
  };
  struct Output {
    std::optional<Sound> last;
    Onset misplaced;
    Onset moving;
  };

  void enter(Heard heard);
  void judge_place(const OutputKey& key, const Sound& sound, Duration tolerance = {});
  void judge_sequel(const OutputKey& key, const Sound& last, const Sound& next);
  bool may_keep_its_place(NodeId receiver, const Sound& sound) const;
  std::optional<std::size_t> senders_life(const Sound& sound) const;
  void complain(Promise promise, const OutputKey& key, const Sound& sound, std::string what);

  CheckContext& context_;
  std::vector<Heard> heard_;
  SoundLog log_;
  std::map<OutputKey, Output> outputs_;
  std::map<std::pair<NodeId, StreamId>, Spans> sounding_;  ///< on any output, since a route may be split or widened
  TrueTime judged_until_;
};

}  // namespace corvane::checker
