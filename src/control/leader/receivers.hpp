// All the receivers of one leader: it attaches them, feeds them their mailboxes, and keeps count of the links' room.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "control/leader/early_mutes.hpp"
#include "control/leader/gap_pace.hpp"
#include "control/leader/receiver_list.hpp"
#include "control/leader/request_index.hpp"
#include "control/leader/scene_timer.hpp"
#include "control/leader/show_time_estimator.hpp"
#include "control/show/key_server.hpp"
#include "control/table/admission.hpp"

namespace corvane::control {

inline constexpr char kUnreachable[] = "it cannot be reached on either network";

inline proto::Op::End ending_of(proto::Receipt::Result result, std::string reason = {}) {
  proto::Op::End end;
  end.set_result(result);
  end.set_reason(std::move(reason));
  return end;
}

inline proto::Op::End refusal_of(Refusal refusal, std::string reason) {
  proto::Op::End end = ending_of(proto::Receipt::REFUSED, std::move(reason));
  end.set_refusal(static_cast<std::uint32_t>(refusal));
  return end;
}

class Receivers {
 public:
  /// What the requests' side hears of.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_receipt(const Mirror& mirror, const proto::Receipt& receipt) = 0;
    /// The receiver has reported for the first time in a session.
    virtual void on_live(const Mirror& mirror) = 0;
    virtual void on_forgotten() = 0;
    virtual void on_moved(RequestKey request, std::uint64_t digest, media::SampleTime at) = 0;
    /// True while a new leader expects to read the outcomes that the keepers hold.
    virtual bool is_asking_keepers(LocalTime now) const = 0;
    /// Another store may have refused the request of `op`, and left that with the keepers.
    virtual std::optional<proto::Op::End> recorded_refusal(const proto::Op& op, LocalTime now) const = 0;
  };

  Receivers(const Plant& plant, KeyServer& sender, std::vector<Event>& events, Listener& listener, Life life);

  /// Returns how many records were damaged. Call follow() next.
  Result<std::size_t> load(const Contents& store, LocalTime now);

  /// The plant is now that of this version. If that `is_from_nodes`, every mailbox is emptied.
  void follow(const StoredShow& show, bool is_founded, bool is_from_nodes, LocalTime now);

  const Plant& plant() const { return plant_; }
  std::uint32_t plant_id() const { return sender_.plant_id(); }
  const Mirrors& mirrors() const { return mirrors_; }
  const Mirror& at(Uid receiver) const { return mirrors_.at(receiver); }
  const ShowTimeEstimator& time() const { return time_; }
  SceneTimer& timer() { return timer_; }
  const SceneTimer& timer() const { return timer_; }

  /// The receivers of a receipt's request. Empty if they are not known.
  std::vector<Uid> listed_by(const Table& table, const proto::Receipt& receipt) const {
    return unpack_receivers(receipt.receivers(), table.receivers(receipt), plant_);
  }

  /// Those that have a receipt or an entry of that request, and perhaps a few others.
  std::set<Uid> may_know(RequestKey request, std::uint64_t digest) const { return requests_.find(request, digest); }

  /// In the order of their uids, all with outputs that have not been live under this leader or are in doubt.
  const std::vector<const Mirror*>& unsettled() const;

  /// A receiver that has not been live under this leader. Null if there is none.
  const Mirror* unheard() const;

  /// This leader is cut off while it does not hear most keepers, in a plant that another controller could lead.
  void note_cut_off(bool is_cut_off, LocalTime now);
  /// It is cut off too from then until it hears the receivers that are silent meanwhile.
  void note_lost_rival(LocalTime now);
  bool is_cut_off() const { return is_cut_off_; }
  /// Whether a controller with another store is running, or has just fallen silent.
  void note_rival(bool has_rival) { has_rival_ = has_rival; }
  bool may_be_with_a_rival(const Mirror& mirror, LocalTime now) const {
    return !mirror.device().removed &&
           ((has_rival_ && mirror.link().reachable(now) && mirror.link().status()->disk_trouble.empty()) ||
            (is_cut_off_ && mirror.may_have_changed_leader()));
  }
  /// Whether that receiver may hold more than its mirror.
  bool may_have_more(const Mirror& mirror) const {
    return mirror.may_have_more() || (is_cut_off_ && mirror.may_have_changed_leader());
  }
  std::vector<const Mirror*> those_that_may_have_more() const;

  /// Whether the links have room for these streams. If they may not, because of unheard receivers, `unheard` says so.
  struct Room {
    Result<> known;
    Result<> unheard;
  };
  Room room_for(const std::map<Uid, Streams>& more) const;

  /// How long it takes to send a scene to these receivers.
  Duration sending_time(const std::vector<Uid>& receivers) const;

  /// Puts `op` into the mailbox. Unless it is `admitted`, the links' room is checked when its turn comes.
  void enqueue(Uid receiver, proto::Op op, bool admitted, LocalTime now, Version first_tried = 0);

  /// Makes an entry leave only a receipt, unless it may have been sent.
  void cancel(Uid receiver, RequestKey request, std::uint64_t digest, const proto::Op::End& end);

  /// Makes room in a mailbox, if later entries have made any needless.
  bool forget_needless(Uid receiver);

  /// Why that receiver has not taken its entries, for people.
  std::string mailbox_waits_for(const Mirror& mirror, LocalTime now) const;

  /// Removed receivers that may still be playing keep their room on the links.
  void keep_room_of(const std::function<std::map<Uid, Streams>()>& leaving);

  /// `receiver` must have a mirror.
  void hear(Leg leg, Uid receiver, Message&& message, std::uint64_t digest, LocalTime arrived, LocalTime now);
  /// Whether its latest status has that digest. The other leg's copy then need not be decoded.
  bool has_status(Uid receiver, std::uint64_t digest) const;
  void hear_status_again(Leg leg, Uid receiver, LocalTime arrived);
  void note_missing_pieces(Uid receiver);

  /// See ShowLeader::is_first_night().
  void note_first_night(bool is_first_night) { is_first_night_ = is_first_night; }

  /// See Backoff::note_sent().
  void set_lag(Duration lag) { lag_ = lag; }

  /// It sends only from here, and only Polls unless it `may_lead`.
  LocalTime run(bool may_lead, LocalTime now);

  /// For people: the last fork of a table under this leader, and the tables that it found lost. Usually empty.
  std::string trouble() const;

  /// Whether a receiver has shown, under this leader, that the store lacks some of its history.
  bool knows_store_is_old() const { return knows_store_is_old_; }
  /// The same, or the nodes have had a later version of the show.
  bool store_has_gone_back() const { return knows_store_is_old_ || has_fetched_show_; }

  bool has_unsaved() const;
  void begin_save(Transaction& transaction);
  void end_save();

  /// Says whether the names of a sender's streams are known to be current. An edit that uses one waits until they are.
  void set_name_check(std::function<bool(Uid sender)> check) { vouches_for_names_ = std::move(check); }
  /// Says whether an apply that has yet to commit changes a receiver. Its fired cues stay open, and so on top of that.
  void set_apply_check(std::function<bool(Uid receiver)> check) { awaits_apply_ = std::move(check); }

  /// See Applies::add_precedences().
  using AddPrecedences = std::function<void(Uid receiver, std::uint64_t after, proto::Op& version)>;
  void set_precedences(AddPrecedences add) { add_precedences_ = std::move(add); }
  /// What `op` waits for on account of its names, if anything.
  std::string doubt_of_names(const proto::Op& op) const;

 private:
  void hear(Leg leg, Mirror& mirror, Status&& status, std::uint64_t digest, LocalTime arrived, LocalTime now);
  void hear(Leg leg, Mirror& mirror, const proto::TableReport& report, LocalTime arrived, LocalTime now);
  void tell(const Mirror& mirror, const std::vector<Incident>& incidents, LocalTime now);
  void note_old_store();
  std::set<Uid> doubt_the_silent(LocalTime now);
  void touch(Uid receiver);
  void unsettle_all();
  void learn_sources(const Mirror& mirror) const;
  void claim(const Mirror& mirror);
  LocalTime update_catch_up(LocalTime now);
  media::CatchUpLimits catch_up_of(const Mirror& mirror) const;
  void queue_version(Mirror& mirror, LocalTime now);
  void queue_closings(Mirror& mirror, LocalTime now);
  bool runs_the_show(const Mirror& mirror) const;
  bool may_attach(const Mirror& mirror) const;
  void clear_entries(Mirror& mirror, LocalTime now);
  std::optional<Result<>> admit(const Mirror& mirror, const Mailbox::Entry& entry, LocalTime now) const;
  LocalTime due(const Mirror& mirror, LocalTime now) const;
  LocalTime poll_due(const Mirror& mirror, LocalTime now) const;
  void attend(Uid receiver, LocalTime now);
  void schedule(Uid receiver, LocalTime when);
  LocalTime send(LocalTime now);

  const Plant& plant_;
  KeyServer& sender_;
  std::vector<Event>& events_;
  Listener& listener_;
  Life life_;
  Random random_;
  std::function<bool(Uid)> vouches_for_names_;
  std::function<bool(Uid)> awaits_apply_;
  AddPrecedences add_precedences_;
  std::optional<media::SampleTime> show_accepted_;
  ShowId show_;
  std::set<std::uint64_t> ancestors_;
  std::map<StreamKey, Source> sources_;  ///< of that version
  std::uint64_t file_ = 0;               ///< see proto::Op
  bool is_founded_ = false;
  bool is_first_night_ = false;
  bool is_cut_off_ = false;
  bool has_rival_ = false;
  bool has_lost_contact_ = false;  ///< with a receiver, while cut off, since the store last proved old
  LocalTime contact_review_at_;
  std::set<Uid> beyond_a_split_;         ///< these may be with a controller that has another store
  std::set<Uid> awaited_while_cut_off_;  ///< changes waited for these while another leader may have had them
  bool may_lead_ = false;
  bool is_crowded_ = false;
  GapPace gap_pace_;
  Mirrors mirrors_;
  RequestIndex requests_;
  mutable std::vector<const Mirror*> unsettled_;
  Contents unclaimed_;  ///< the store's records of receivers that the show lacks, until a version brings them
  std::map<Uid, Streams> leaving_;
  Admission admission_;
  std::map<Uid, media::CatchUpLimits> catch_up_;  ///< of the heavy senders
  std::uint64_t catch_up_revision_ = 0;
  LocalTime catch_up_due_;
  SceneTimer timer_{mirrors_};
  EarlyMuteSender early_mutes_;
  ShowTimeEstimator time_;
  LocalTime opened_;
  LocalTime asked_time_;  ///< when a device last answered, or was last asked to for the time's sake
  std::string fork_;
  std::set<std::string> found_blank_;  ///< the receivers that had no table in either place, as on a first night
  std::set<std::string> lost_;         ///< the same, with a store that has proved old
  std::set<Uid> forked_;               ///< from their mirrors, while no device has borne the store out
  bool knows_store_is_old_ = false;
  bool has_fetched_show_ = false;

  std::set<Uid> stirred_;
  std::set<std::pair<LocalTime, Uid>> agenda_;
  std::map<Uid, LocalTime> scheduled_;
  std::deque<Uid> outbox_;
  std::set<Uid> in_outbox_;
  LocalTime line_free_;
  Duration lag_{};
  mutable std::set<Uid> touched_;  ///< those that may have something to save
  std::set<Uid> saving_;
};

}  // namespace corvane::control
