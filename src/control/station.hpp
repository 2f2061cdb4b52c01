// One device as the leading controller sees it: reconciles the two copies of its table, and judges its requests.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "control/controller_api.hpp"
#include "control/ledger.hpp"
#include "control/session.hpp"
#include "control/show_server.hpp"

namespace corvane::control {

class Station {
 public:
  Station(const Plant& plant, const Plant::Device& device, const ShowServer& show, const std::vector<Station>& all,
          Life controller)
      : ledger(plant, device), session(controller), plant_(plant), show_(show), all_(all), controller_(controller) {}

  Ledger ledger;
  Session session;

  Session::News hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now);

  /// Whether the ledger took any of it. `last_leader` is whom the plant obeyed before this leader.
  bool hear(Handover&& handover, const Ledger::LastLeader& last_leader);

  /// Status::confirmed_under, as it was when this leader first heard the device.
  std::optional<Life> first_confirmed_under() const { return first_confirmed_under_; }

  /// The ledger is at least as new as the device's table and archive, by a status that is fresh for both their lives.
  bool reconciled() const { return session.status() && !awaits_show() && !has_unknown_table() && !lacks_pages(); }

  /// It has not been reconciled, and may have routes, cues and scenes that the store is known to have lost.
  bool is_in_doubt() const { return ledger.may_be_old() && ledger.device().outputs > 0 && !reconciled(); }

  bool is_new = false;  ///< this leader's own apply added the device, so no store has lost anything of it

  std::optional<Removal> removal;  ///< while the device has been removed, and may not have heard of it

  Session::Wish wish(Leader leader) const;

  /// What it takes from the network now, and all that it is going to.
  Streams streams(LocalTime now) const;

  /// Whether streams() may have changed since the last call, other than by a change of the queue.
  bool take_news() { return std::exchange(news_, false); }

  /// How an operation stands: the one place that says "acknowledged".
  Progress judge(const Awaited& awaited, LocalTime now) const;

  /// Keeps a second copy of the old routes that play until their successors come. True if a commit is needed.
  bool note_outgoing();

  /// Tells them to a device that has restarted.
  void add_outgoing(Directive& directive) const;

  /// Gives a receipt to each request that has been proved. True if it did, and then a commit is needed.
  bool note_proofs(LocalTime now);

  /// Supersedes what a later change has overwritten. True if it did, and then a commit is needed.
  bool give_up_overtaken(LocalTime now);

  /// Empty if it has no part of `request`.
  std::optional<Progress> judge(RequestKey request, LocalTime now) const;

  /// Whether the device's disk holds a table that has taken `request` in.
  bool has_saved(RequestKey request) const;

  /// Whether a new version of its table can be expected on its disk in a moment.
  bool can_save(LocalTime now) const;

  /// Whether the device has saved the ledger's table, and has proved each of its routes on both networks.
  bool has_proved_table() const;

  ListedDevice list(LocalTime now) const;

 private:
  struct Missing {
    LocalTime since;
    LocalTime until;
  };

  bool has_unknown_table() const { return !ledger.descends_from(session.status()->table); }
  PageNumber next_page() const { return fetched_.empty() ? 0 : fetched_.back().number + 1; }
  /// Its table may name streams that the store has not heard of, so nothing is done with that until the show is
  /// fetched.
  bool has_later_show() const { return show_.is_ahead(session.status()->show); }
  /// Nor is a table given to a device that would have to take a doubtful show with it.
  bool awaits_show() const {
    const ShowId& theirs = session.status()->show;
    return theirs != show_.id() && (has_later_show() || show_.is_in_doubt() || show_.stored()->lacks(theirs));
  }
  bool lacks_pages() const { return session.status()->pages > ledger.archive().end(); }
  bool has_saved_receipt(const Awaited& awaited) const;
  bool may_still_fire(const Awaited& awaited) const;
  const char* queue_waits_for(LocalTime now) const;
  const Source* one_legged_in(const Feeds& feeds) const;
  std::string lacks(const Awaited& awaited, Progress& progress) const;
  std::string spare_lacks(const Ticket& ticket, LocalTime now) const;
  bool is_off(const Plant::Stream& stream, LocalTime now) const;
  void note_missing(LocalTime arrived);
  std::string lacks_switch(const Awaited& awaited) const;
  std::string lacks_proof(const Awaited& awaited, const Switch& made) const;
  ListedRoute list(const Feed& feed, LocalTime now) const;
  void list_live(const Feeds& outlook, ListedDevice& listed, LocalTime now) const;

  const Plant& plant_;
  const ShowServer& show_;
  const std::vector<Station>& all_;
  Life controller_;
  std::optional<Life> first_confirmed_under_;
  bool news_ = true;
  Serial last_switch_ = 0;
  TableId last_table_;
  bool plays_confirmed_ = false;  ///< in this life, its outputs have reached a table that was confirmed
  std::vector<Page> fetched_;     ///< of the device's archive. All are, since the store's may be of another history
  std::map<StreamId, Missing> missing_;  ///< the foreign streams that it has joined, and gets on neither network
  Revision confirming_ = 0;  ///< its commit shows that this controller still led after the device powered up
};

/// The positions of those for which Station::is_in_doubt() holds.
std::vector<std::size_t> receivers_in_doubt(const std::vector<Station>& stations);

/// Whether any device has had a later table than the store, which may then be out of date for the others too.
bool is_store_old(const std::vector<Station>& stations);

}  // namespace corvane::control
