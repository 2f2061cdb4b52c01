// Sends each receiver its polls and its mailbox when they are due, paced for the links, and releases scenes.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "control/leader/early_mutes.hpp"
#include "control/leader/gap_pace.hpp"
#include "control/leader/mailbox_gate.hpp"
#include "control/leader/scene_timer.hpp"

namespace corvane::control {

class Dispatcher {
 public:
  struct Context {
    const Plant& plant;
    Mirrors& mirrors;
    const ServedVersion& version;
    LinkRoom& links;
    MailboxGate& gate;
    SceneTimer& timer;
    KeyServer& sender;
    std::vector<Event>& events;
  };

  Dispatcher(const Context& context, Life life);

  void start(LocalTime now) { line_free_ = now; }
  void note_new_plant() { is_crowded_ = plant_.has_crowded_trunk(); }
  /// See Backoff::note_sent().
  void set_lag(Duration lag) { lag_ = lag; }

  /// The next run() looks at that receiver, since something may have become due for it.
  void wake(Uid receiver) { woken_.insert(receiver); }
  /// See EarlyMuteSender::review().
  void review_mutes(Uid receiver) { early_mutes_.review(receiver); }
  /// Makes events of a device's incidents. The polls then ask for news of gaps at a pace that the leader can bear.
  void pass_on(const Mirror& mirror, const std::vector<Incident>& incidents, LocalTime now);

  /// How long it takes to send a scene to these receivers.
  Duration sending_time(const std::vector<Uid>& receivers) const;

  /// Sends only Polls unless it `may_lead`.
  LocalTime run(bool may_lead, LocalTime now);

 private:
  LocalTime due(const Mirror& mirror, LocalTime now) const;
  LocalTime poll_due(const Mirror& mirror, LocalTime now) const;
  void attend(Uid receiver, LocalTime now);
  void schedule(Uid receiver, LocalTime when);
  LocalTime send(LocalTime now);
  std::size_t send_poll(Mirror& mirror, LocalTime now);
  std::size_t send_mail(Mirror& mirror, LocalTime now);
  std::uint64_t secret_of_batch();
  void release_scenes(LocalTime now);

  const Plant& plant_;
  Mirrors& mirrors_;
  const ServedVersion& version_;
  LinkRoom& links_;
  MailboxGate& gate_;
  SceneTimer& timer_;
  KeyServer& sender_;
  std::vector<Event>& events_;
  Life life_;
  std::optional<std::uint64_t> secret_;  ///< that will release the open batch
  bool may_lead_ = false;
  bool is_crowded_ = false;
  Duration lag_{};
  GapPace gap_pace_;
  EarlyMuteSender early_mutes_;

  std::set<Uid> woken_;
  std::set<std::pair<LocalTime, Uid>> agenda_;
  std::map<Uid, LocalTime> scheduled_;
  std::deque<Uid> outbox_;
  std::set<Uid> in_outbox_;
  LocalTime line_free_;
};

}  // namespace corvane::control
