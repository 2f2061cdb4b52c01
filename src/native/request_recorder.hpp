// Writes into a native controller's evidence which receivers each request touched, and what it acknowledged for each.
#pragma once

#include <map>
#include <vector>

#include "evidence/records.hpp"
#include "routing/desk.hpp"

namespace corvane::native {

class RequestRecorder {
 public:
  /// It lasts as long as the desk.
  RequestRecorder(routing::Desk& desk, evidence::Sink& sink);

  /// After each of the controller's turns.
  void record(TrueTime now);

 private:
  void follow_show(TrueTime now);
  void record_reply(const routing::Reply& reply, TrueTime now);
  void record_tables(TrueTime now);

  routing::Desk& desk_;
  evidence::Sink& sink_;
  std::vector<routing::Reply> replies_;  ///< since the last turn
  std::shared_ptr<const routing::StoredShow> show_;
  std::map<std::string, Uid> uids_;
  std::map<std::string, routing::Version> acknowledged_;  ///< by receiver, while its table is yet to be recorded
  TrueTime clock_due_;
  TrueTime tables_due_;
};

}  // namespace corvane::native
