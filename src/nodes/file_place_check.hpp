// Finds that a sender of WAV files has missed a jump of show time, with or without a controller.
//
// Senders tell one another where their files are. The keepers save the jumps of a `playback play`, as its senders do.
// Those of a loop matter only while some sender plays by them, and end with a power cut.
#pragma once

#include <optional>

#include "control/show/show.pb.h"
#include "media/file_place.hpp"
#include "nodes/latest_state_keeper.hpp"

namespace corvane::nodes {

class FilePlaceCheck {
 public:
  /// For a sender of files, in each turn in which it knows their place. Gives what it is to tell the others now.
  std::optional<control::proto::FileReport> run(const media::FileReport& own, Uid device, LocalTime now);
  LocalTime due() const { return tell_at_; }
  void rest() { tell_at_ = LocalTime::never(); }

  void hear_sender(const control::proto::FileReport& other, Uid device, LocalTime now);
  void hear_keeper(const control::proto::FilePlace& saved);

  bool has_missed_a_jump(LocalTime now) const { return keepers_ || (senders_ && now < senders_until_); }

  /// For a keeper. It saves the sender's place, unless it knows better: then it gives what it is to answer.
  std::optional<control::proto::FilePlace> keep(const control::proto::FileReport& other, LatestStateKeeper& keeper,
                                                LocalTime now);

 private:
  std::optional<control::proto::FileReport> own_;
  LocalTime own_at_;
  LocalTime tell_at_ = LocalTime::never();

  // The places that differ from this sender's, and outrank it.
  std::optional<control::proto::FilePlace> keepers_;
  std::optional<control::proto::FilePlace> senders_;
  LocalTime senders_until_;

  std::optional<control::proto::FileReport> kept_from_;  ///< the best sender that this keeper has lately heard
  LocalTime kept_at_;
  LocalTime answer_after_;
};

}  // namespace corvane::nodes
