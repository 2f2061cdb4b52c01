// All the judges, each told what it needs in the order that it needs it.
#pragma once

#include "checker/align.hpp"
#include "checker/chronicler.hpp"
#include "checker/continuity.hpp"
#include "checker/election.hpp"
#include "checker/play.hpp"
#include "checker/rejoin.hpp"
#include "checker/slew.hpp"
#include "checker/status.hpp"
#include "checker/time.hpp"

namespace corvane::checker {

class JudgeSet {
 public:
  explicit JudgeSet(CheckContext& context) : context_(context) {}

  /// How far the hearing must run ahead of the judging.
  Duration lead() const;

  /// Each node's records in order. One node's need not be in order with another's.
  void hear(NodeId node, const evidence::Record& record);

  /// Judges up to `until`, and forgets what is no longer needed.
  void judge(TrueTime until);
  void finish();

 private:
  CheckContext& context_;
  TrueTime judged_until_;
  ContinuityJudge continuity_{context_};
  Moments moments_{context_};
  SlewJudge slew_{context_};
  TimeJudge time_{context_};
  AlignJudge align_{context_};
  ElectionJudge election_{context_};
  StatusJudge status_{context_};
  RejoinJudge rejoin_{context_, status_};
  PlayJudge play_{context_, align_, rejoin_};
  Chronicler chronicler_{context_};
};

}  // namespace corvane::checker
