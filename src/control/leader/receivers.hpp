// All the receivers of one leader: it keeps their mirrors and mailboxes, hears them, and saves what changes.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "control/leader/dispatcher.hpp"
#include "control/leader/ending.hpp"
#include "control/leader/receiver_list.hpp"
#include "control/leader/request_index.hpp"

namespace corvane::control {

class Receivers {
 public:
  /// What the requests' side hears of.
  class Listener : public RecordedRefusals {
   public:
    virtual void on_receipt(const Mirror& mirror, const proto::Receipt& receipt) = 0;
    /// The receiver has reported for the first time in a session.
    virtual void on_live(const Mirror& mirror) = 0;
    virtual void on_forgotten() = 0;
    virtual void on_moved(RequestKey request, std::uint64_t digest, media::SampleTime at) = 0;
  };

  Receivers(const Plant& plant, KeyServer& sender, std::vector<Event>& events, Listener& listener, Life life);

  /// Returns how many records were damaged. Call follow() next.
  Result<std::size_t> load(const Contents& store, LocalTime now);

  /// The plant is now that of this version. If that `is_from_nodes`, every mailbox is emptied.
  void follow(const StoredShow& show, bool is_founded, bool is_from_nodes, LocalTime now);

  /// Says whether an apply that has yet to commit changes a receiver. Its fired cues stay open, and so on top of that.
  void set_apply_check(std::function<bool(Uid receiver)> check) { awaits_apply_ = std::move(check); }

  const Plant& plant() const { return plant_; }
  std::uint32_t plant_id() const { return sender_.plant_id(); }
  const Mirrors& mirrors() const { return mirrors_; }
  const Mirror& at(Uid receiver) const { return mirrors_.at(receiver); }

  const ShowTimeEstimator& time() const { return time_; }
  SceneTimer& timer() { return timer_; }
  const SceneTimer& timer() const { return timer_; }
  ServedVersion& version() { return version_; }
  Freshness& freshness() { return freshness_; }
  const Freshness& freshness() const { return freshness_; }
  LinkRoom& links() { return links_; }
  const LinkRoom& links() const { return links_; }
  MailboxGate& gate() { return gate_; }
  const MailboxGate& gate() const { return gate_; }
  Dispatcher& dispatcher() { return dispatcher_; }
  const Dispatcher& dispatcher() const { return dispatcher_; }

  /// The receivers of a receipt's request. Empty if they are not known.
  std::vector<Uid> listed_by(const Table& table, const proto::Receipt& receipt) const {
    return unpack_receivers(receipt.receivers(), table.receivers(receipt), plant_);
  }

  /// Those that have a receipt or an entry of that request, and perhaps a few others.
  std::set<Uid> may_know(RequestKey request, std::uint64_t digest) const { return requests_.find(request, digest); }

  /// The receipt of a `removed` receiver, if its box has handed that on to the next node of its name. Else null.
  const proto::Receipt* inherited_receipt(const Mirror& removed, RequestKey request, std::uint64_t digest) const;

  /// Puts `op` into the mailbox. Unless it is `admitted`, the links' room is checked when its turn comes.
  void enqueue(Uid receiver, proto::Op op, bool admitted, LocalTime now, Version first_tried = 0,
               std::optional<Given> given = {});

  /// Makes an entry leave only a receipt, unless it may have been sent.
  void cancel(Uid receiver, RequestKey request, std::uint64_t digest, const proto::Op::End& ending);

  /// Makes room in a mailbox, if later entries have made any needless.
  bool forget_needless(Uid receiver);

  /// `receiver` must have a mirror.
  void hear(Leg leg, Uid receiver, Message&& message, std::uint64_t digest, LocalTime arrived, LocalTime now);
  /// Whether its latest status has that digest. The other leg's copy then need not be decoded.
  bool has_status(Uid receiver, std::uint64_t digest) const;
  void hear_status_again(Leg leg, Uid receiver, LocalTime arrived);
  void note_missing_pieces(Uid receiver);

  /// Those that have reported a held mute since the last call, or the end of one.
  std::set<Uid> take_holders_of_mutes() { return std::exchange(holders_of_mutes_, {}); }

  /// It sends only from here, and only Polls unless it `may_lead`.
  LocalTime run(bool may_lead, LocalTime now);

  bool has_unsaved() const;
  void begin_save(Transaction& transaction);
  void end_save();

 private:
  void hear(Mirror& mirror, const proto::Hello& hello, LocalTime now);
  void hear(Leg leg, Mirror& mirror, Status&& status, std::uint64_t digest, LocalTime arrived, LocalTime now);
  void hear(Leg leg, Mirror& mirror, const proto::TableReport& report, LocalTime arrived, LocalTime now);
  void note_old_store();
  void touch(Uid receiver);
  void learn_sources(const Mirror& mirror) const;
  void queue_version(const Mirror& mirror, LocalTime now);
  void queue_closings(Mirror& mirror, LocalTime now);

  const Plant& plant_;
  KeyServer& sender_;
  std::vector<Event>& events_;
  Listener& listener_;
  Life life_;
  Random random_;
  std::function<bool(Uid)> awaits_apply_;
  Mirrors mirrors_;
  RequestIndex requests_;
  Contents unclaimed_;  ///< the store's records of receivers that the show lacks, until a version brings them
  mutable std::set<Uid> touched_;  ///< those that may have something to save
  std::set<Uid> saving_;
  LocalTime version_sent_by_;
  std::set<Uid> holders_of_mutes_;
  LocalTime asked_time_;  ///< when a device last answered, or was last asked to for the time's sake

  ShowTimeEstimator time_;
  SceneTimer timer_{mirrors_};
  ServedVersion version_{plant_};
  Freshness freshness_{mirrors_};
  LinkRoom links_{plant_, mirrors_, version_, freshness_};
  MailboxGate gate_{plant_, mirrors_, version_, freshness_, time_, links_, listener_};
  Dispatcher dispatcher_{{plant_, mirrors_, version_, links_, gate_, timer_, sender_, events_}, life_};
};

}  // namespace corvane::control
