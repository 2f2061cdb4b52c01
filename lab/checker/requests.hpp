// Every request that a controller took and what it replied, gathered from the records made at its API.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "checker/report.hpp"
#include "checker/spans.hpp"
#include "evidence/records.hpp"

namespace corvane::checker {

/// In place of the delay of an edit that names none.
inline constexpr std::int32_t kOwnDelay = std::numeric_limits<std::int32_t>::min();

inline Span outputs_of(const evidence::Adjusted& edit) { return {edit.output, edit.output + edit.channels}; }

/// One acceptance. A controller whose store has lost a request accepts its retry as another.
struct Request {
  evidence::Requested head;
  evidence::Asked asked;
  evidence::VersionId version = 0;  ///< of the show, if it is an apply that made one
  std::map<NodeId, std::vector<evidence::Edited>> edits;
  std::map<NodeId, std::vector<evidence::Adjusted>> settings;
  /// Of a retry: for the receivers of its earlier tries. One that its outcome leaves out may yet have taken it.
  std::map<NodeId, std::vector<evidence::Adjusted>> retried_settings;
  bool keeps_delays = false;
  bool names_missing_outputs = false;    ///< a mute of it names a receiver or an output that the show lacks
  std::set<NodeId> switched_off;         ///< empty if `asked` says so of all
  std::optional<TrueTime> ticket_since;  ///< when a leader first gave out its ticket. Zero if none of this run did
  std::vector<std::pair<evidence::Edited, evidence::Named>> named;  ///< each edit as the controller read it
  std::set<NodeId> included;
  std::vector<evidence::Labelled> labels;
  bool restores = false;
  std::map<evidence::NameKey, std::map<NodeId, std::vector<evidence::Edited>>> scenes;  ///< of a restore
  std::optional<std::int64_t> first_stamp;                                              ///< in its first reply
  TrueTime first_asked;                                                                 ///< under this id
  TrueTime accepted;
  TrueTime closed = TrueTime::never();  ///< by its first acknowledgement, or else its first last word
  evidence::Replied reply;              ///< that one, or else its first
  std::map<NodeId, evidence::Settled> settled;

  bool is_apply() const {
    using evidence::Deed;
    return head.deed == Deed::apply || head.deed == Deed::apply_removing || head.deed == Deed::keep ||
           head.deed == Deed::reset;
  }
  control::Outcome outcome_at(NodeId receiver) const {
    return settled.contains(receiver) ? settled.at(receiver).outcome : reply.outcome;
  }
  bool restores_without(evidence::NameKey scene, NodeId receiver) const {
    return restores && !is_apply() && !(scenes.contains(scene) && scenes.at(scene).contains(receiver));
  }
  bool says_is_off(NodeId node) const {
    return asked.switched_off && (switched_off.empty() || switched_off.contains(node));
  }
  bool was_refused() const { return reply.order == 0 || reply.outcome == control::Outcome::refused; }
  bool is_retry() const { return first_asked < accepted; }
  bool is_acknowledged() const { return reply.outcome == control::Outcome::acknowledged; }
};

/// They are few, so they are read whole before any node is heard.
class Requests {
 public:
  explicit Requests(Report& report) : report_(report) {}

  static bool concerns(const evidence::Record& record);

  /// Each witness's in its own order.
  void hear_all(std::vector<evidence::Record> records);

  /// In the order accepted, with those that were turned away.
  const std::deque<Request>& all() const { return all_; }
  std::deque<Request>& all() { return all_; }

  /// By id: every reply that was not `pending`, in order of time.
  using LastWords = std::vector<std::pair<TrueTime, evidence::Replied>>;
  const std::map<evidence::NameKey, LastWords>& last_words() const { return last_words_; }

  /// True if some try under that request's id was answered `acknowledged` or `unprotected` before `time`.
  bool was_carried_out_before(const Request& request, TrueTime time) const;

  /// Those of them that made a version of the show, once list_applies() has been called.
  const std::vector<const Request*>& applies() const { return applies_; }
  void list_applies();
  const std::vector<std::pair<TrueTime, evidence::Told>>& told() const { return told_; }

  /// The mutes and unmutes that controllers sent while they did not lead.
  const std::vector<std::pair<TrueTime, evidence::Adjusted>>& leaderless_mutes() const { return leaderless_mutes_; }

  /// Whether neither it nor a retry of it was given a last word.
  bool is_pending(const Request& request) const;

  /// When a controller first did.
  TrueTime keys_retired() const { return keys_retired_; }

 private:
  void hear(const evidence::Record& record);
  void hear(TrueTime at, const evidence::Replied& reply);
  void hear(TrueTime at, const evidence::Adjusted& edit);
  bool is_sound(const evidence::Edited& edit) const;

  Report& report_;
  std::deque<Request> all_;
  std::vector<const Request*> applies_;
  std::vector<std::pair<TrueTime, evidence::Told>> told_;
  std::vector<std::pair<TrueTime, evidence::Adjusted>> leaderless_mutes_;
  std::map<std::pair<evidence::NameKey, std::uint64_t>, Request*> by_order_;
  std::map<evidence::NameKey, TrueTime> refused_again_;
  std::map<evidence::NameKey, LastWords> last_words_;
  std::map<std::uint64_t, TrueTime> tickets_;
  std::optional<evidence::Edited> unnamed_;  ///< the edit that was heard last
  std::optional<evidence::NameKey> scene_;   ///< of a restore, whose records are being heard
  TrueTime keys_retired_ = TrueTime::never();
  Request asked_;                ///< at the API, and not answered yet
  Request* settling_ = nullptr;  ///< whose last word has just been heard
};

}  // namespace corvane::checker
