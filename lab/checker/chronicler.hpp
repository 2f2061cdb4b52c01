// Sits beside the judges and keeps the chronicle. It judges nothing.
#pragma once

#include "checker/check_context.hpp"
#include "checker/moments.hpp"

namespace corvane::checker {

class Chronicler {
 public:
  explicit Chronicler(CheckContext& context);

  void hear(const ReportedStatus& testimony);
  void watch(const Moment& moment);

 private:
  /// Calls `mark` with each slice from `from` to `until`, and the share of that stretch that lies in it.
  void for_each_slice(TrueTime from, TrueTime until, auto mark);
  void note_gap(const ReportedStatus& testimony, const media::Gap& gap);
  void compare_clocks(const Moment& moment, TrueTime at);

  CheckContext& context_;
  Chronicle& chronicle_;
  TrueTime next_look_;

  /// A long gap is reported piece by piece.
  struct Silence {
    media::PacketNumber first = 0;
    media::PacketNumber end = 0;
  };
  std::map<std::pair<NodeId, media::OutputId>, Silence> silences_;
};

}  // namespace corvane::checker
