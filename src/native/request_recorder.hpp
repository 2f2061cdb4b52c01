// Writes into a native controller's evidence which receivers each request touched, and what it acknowledged for each.
#pragma once

#include <map>
#include <vector>

#include "control/controller_api.hpp"
#include "evidence/records.hpp"

namespace corvane::native {

class RequestRecorder {
 public:
  /// It lasts as long as the desk.
  RequestRecorder(control::ControllerApi& desk, evidence::Sink& sink);

  /// After each of the controller's turns.
  void record(TrueTime now);

 private:
  void follow_show(TrueTime now);
  void record_reply(const control::Reply& reply, TrueTime now);
  void record_tables(TrueTime now);

  control::ControllerApi& desk_;
  evidence::Sink& sink_;
  std::vector<control::Reply> replies_;  ///< since the last turn
  std::shared_ptr<const control::StoredShow> show_;
  std::map<std::string, Uid> uids_;
  std::map<std::string, control::Version> acknowledged_;  ///< by receiver, while its table is yet to be recorded
  TrueTime clock_due_;
  TrueTime tables_due_;
};

}  // namespace corvane::native
