// All the judges, each told what it needs in the order that it needs it.
#pragma once

#include "audit/align.hpp"
#include "audit/chronicler.hpp"
#include "audit/continuity.hpp"
#include "audit/election.hpp"
#include "audit/play.hpp"
#include "audit/rejoin.hpp"
#include "audit/slew.hpp"
#include "audit/status.hpp"
#include "audit/time.hpp"

namespace corvane::audit {

class Panel {
 public:
  explicit Panel(Hearing& hearing) : hearing_(hearing) {}

  /// How far the hearing must run ahead of the judging.
  Duration lead() const;

  /// Each node's records in order. One node's need not be in order with another's.
  void hear(NodeId node, const evidence::Record& record);

  /// Judges up to `until`, and forgets what is no longer needed.
  void judge(TrueTime until);
  void finish();

 private:
  Hearing& hearing_;
  TrueTime judged_until_;
  ContinuityJudge continuity_{hearing_};
  Moments moments_{hearing_};
  SlewJudge slew_{hearing_};
  TimeJudge time_{hearing_};
  AlignJudge align_{hearing_};
  ElectionJudge election_{hearing_};
  StatusJudge status_{hearing_};
  RejoinJudge rejoin_{hearing_, status_};
  PlayJudge play_{hearing_, align_, rejoin_};
  Chronicler chronicler_{hearing_};
};

}  // namespace corvane::audit
