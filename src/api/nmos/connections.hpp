// IS-05's /staged and /active. An activation is a request like any other, and /active is read from the routes.
#pragma once

#include "api/nmos/catalogue.hpp"
#include "api/nmos/diary.hpp"

namespace corvane::api::nmos {

struct Answer {
  int status = 200;
  Json body;             ///< the staged parameters, or the words of an error
  routing::Reply reply;  ///< has an id if a request was made
};

class Connections {
 public:
  using Done = std::function<void(const Answer&)>;

  Connections(Service& service, Catalogue& catalogue);

  /// Reads the routes and the time afresh.
  void refresh(std::function<void()> then);

  /// After a new show, whose devices may be others.
  void forget_devices() { devices_.clear(); }

  const routing::Leadership& leadership() const { return leadership_; }
  const std::vector<routing::ListedDevice>& devices() const { return devices_; }

  Json staged(const Terminal& terminal) const;
  Json active(const Terminal& terminal) const;

  /// False for a receiver that this leader has not heard, if it has edits pending or the store is old.
  bool knows_active(const Terminal& terminal) const;

  /// Just after refresh(). Relative times count from that, so those of one bulk request fall on one sample.
  void patch(const Terminal& terminal, const Json& body, const std::string& who, const Done& done);

 private:
  struct Activation : Diary::Entry {
    const Terminal* terminal = nullptr;
    bool scheduled = false;
    bool inherited = false;      ///< it was found in the store
    bool handed_over = false;    ///< from then on it cannot be withdrawn
    bool was_overtaken = false;  ///< as it was handed over
    std::optional<routing::Edit> edit;
    Done done;
  };
  using Ticket = std::shared_ptr<Activation>;

  /// What the routes do not hold. It is in memory only.
  struct Notes {
    Json staged;
    Json active;                          ///< as last activated here
    std::optional<media::Stream> stream;  ///< what that played. With any other, the crew has patched since
    Ticket under_way;
    std::optional<media::Route> disabled;  ///< what a client switched off, whose delay and channels come back with it
    bool has_staged_since = false;         ///< the last activation. If not, `staged` follows the crew's patches
  };

  const routing::ListedDevice* device(NodeId node) const;
  const media::Route* route_feeding(const Terminal& terminal) const;
  const media::Route* route_of(const Terminal& terminal) const;
  std::optional<routing::Edit> edit_of(const Activation& activation) const;
  bool knows_table(const Activation& activation) const;
  Json outputs_of(const Activation& activation) const;
  bool is_overtaken(const Activation& activation) const;
  bool awaits_a_neighbour(const Activation& activation) const;
  bool has_reached_receiver(const Activation& activation, const routing::Reply& reply) const;
  bool is_applied(const Activation& activation) const;
  Duration until(ShowTime time) const;

  void take(std::vector<routing::ListedDevice> devices);
  void announce(const Terminal& terminal, bool activated);
  void inherit(const Diary::Entries& entries);
  bool is_under_way(const Ticket& ticket);
  void cancel(const Terminal& terminal, const Done& done);
  void begin(const Ticket& ticket);
  void wait_for_time(const Ticket& ticket);
  void hand_over_inherited(NodeId node);
  void hand_over(const Ticket& ticket);
  void follow(const Ticket& ticket, const routing::Reply& reply, Duration deadline);
  void ask_again(const Ticket& ticket, const routing::Reply& reply, Duration deadline, Duration pause);
  void await_table(const Ticket& ticket, const routing::Reply& reply, Duration deadline);
  void conclude(const Ticket& ticket, const routing::Reply& reply);
  void let_go(const Ticket& ticket);
  void abandon(const Ticket& ticket, const Answer& answer);

  Service& service_;
  Catalogue& catalogue_;
  Diary diary_{service_};
  std::uint64_t diary_epoch_ = 0;  ///< of the spell of leadership in which it was last read
  routing::Leadership leadership_;
  std::optional<ShowTime> time_;
  Duration refreshed_{};
  std::vector<routing::ListedDevice> devices_;
  std::vector<std::function<void()>> waiting_;
  std::map<std::string, Notes> notes_;
  std::vector<std::string> inherited_;  ///< the requests of overdue activations, which are no later patches
};

}  // namespace corvane::api::nmos
