// Whether a controller leads. It holds the store, weighs rival leaders, and begins, runs and ends each term.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "control/leader/controller_show.hpp"
#include "control/leader/leaderless_mutes.hpp"
#include "control/leader/rivals.hpp"
#include "control/leader/trouble_log.hpp"

namespace corvane::control {

class NodeStatuses;
class Term;

/// What the parts of a Controller share.
struct ControllerParts {
  ControllerShow& show;
  ControlTransport& transport;
  KeyServer& key_server;
  Outlet& outlet;
  TroubleLog& troubles;
  LeaderlessMutes& leaderless_mutes;
  const NodeStatuses& statuses;
  const std::function<LocalTime()>& now;
};

class LeaderRole {
 public:
  LeaderRole(const ControllerParts& parts, std::vector<Event>& events, std::uint64_t entropy,
             LongWorkRunner run_long_work, std::optional<RequestLog::Capacity> log_capacity);
  ~LeaderRole();

  struct Opening {
    std::uint64_t cluster = 0;  ///< see Controller::on_opened()
    bool is_first = false;      ///< see ControllerSettings
    bool is_alone = false;      ///< see Rivals
  };
  void on_opened(const Contents& contents, const Opening& opening);
  void on_committed();
  void on_failed(std::string why);
  void on_fenced();

  /// `lag` is as for Backoff::note_sent().
  LocalTime run(Duration lag);

  /// The crew's command. Returns whether this controller is now the working leader.
  bool lead();
  /// A node of the show has been heard.
  void note_node(LocalTime arrived);

  /// Null while the controller stands by.
  Term* term() const { return term_.get(); }
  /// Null unless the controller has a store that it can use.
  Rivals* rivals() { return rivals_ ? &*rivals_ : nullptr; }
  const Rivals* rivals() const { return rivals_ ? &*rivals_ : nullptr; }
  bool has_store() const { return has_store_; }
  /// See Controller::is_deaf().
  bool is_deaf() const { return term_ ? now_() - heard_ > 2s : has_store_ && !rivals_; }
  Leadership leadership() const;
  /// Why a controller that stands by takes no request, for people.
  std::string why_unavailable() const;

 private:
  Result<> begin_term();
  void remember(proto::StoreRecord::Lead lead);
  void follow_term();
  void commit();

  ControllerParts parts_;
  const std::function<LocalTime()>& now_;
  std::vector<Event>& events_;
  Random random_;
  LongWorkRunner run_long_work_;
  std::optional<RequestLog::Capacity> log_capacity_;

  std::unique_ptr<Term> term_;
  std::optional<Rivals> rivals_;
  std::string trouble_;  ///< why the store does not open
  Contents store_;       ///< for the next term, if this one has to stand by
  proto::StoreRecord record_;
  bool has_unsaved_record_ = false;
  bool has_unread_commit_ = false;
  bool has_store_ = false;
  LocalTime heard_;
};

}  // namespace corvane::control
