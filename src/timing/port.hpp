// One PTP port: two-step, with end-to-end delay. It serves unless a neighbour has a better claim (IEEE 1588 9.3.3).
//
// Both ends of a link know each other's claim and oscillator whichever of them serves, so a port's state decides only
// which messages it sends, and can change without a pause.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "timing/message_writer.hpp"
#include "timing/neighbour.hpp"
#include "timing/port_fault.hpp"
#include "timing/port_state.hpp"
#include "timing/requester.hpp"

namespace corvane::timing {

/// The top bits of our clocks' identities give their roles.
constexpr bool have_one_role(ClockIdentity one, ClockIdentity other) { return one >> 48 == other >> 48; }
constexpr bool is_a_device(ClockIdentity clock) { return clock >> 48 == 0x02'03; }

/// What a message or a stamp changed.
struct News {
  Neighbour* from = nullptr;
  bool claim = false;     ///< and ballot
  bool exchange = false;  ///< one of ours was completed, or a Sync stood in for one
  bool sync = false;      ///< request_delay() should follow
  bool course = false;
};

class Port {
 public:
  Port(const Settings& settings, PortId id, MessageWriter& voice);

  /// To be called when the settings have changed.
  void reconfigure();

  News receive(const wire::ptp::Message& message, const Extensions& said, wire::Ipv4 from, LocalTime arrived);
  News departed(Ticket ticket, LocalTime at);
  void set_carrier(bool up);

  /// To be called before any stamp of the new kind is used.
  void set_stamp_quality(const StampQuality& quality);

  /// Notes an Announce of another domain.
  void overhear(const wire::ptp::Message& announce, LocalTime arrived) {
    fault_watch_.note_ignored({PortFaultKind::other_domain, announce.domain}, announce.log_interval, arrived);
  }
  void review_fault(bool needs_a_leader, bool has_grandmaster, LocalTime now);
  const PortFault& fault() const { return fault_watch_.fault(); }

  /// Whether this clock leads, or follows `source` with a time that is good enough to relay.
  void set_good_time(bool good, const Neighbour* source) {
    has_good_time_ = good && (!source || source != relay_.neighbour);
  }

  /// The state decision. True when the state or the master changed.
  bool decide_state(LocalTime now);
  PortState state() const { return state_; }
  bool has_carrier() const { return state_ != PortState::disabled; }
  bool is_crowded() const { return crowded_; }
  bool serving() const { return state_ == PortState::master || state_ == PortState::relaying; }

  /// True while stock clocks, too, can take this port for their master.
  bool is_announcing() const { return announced_leader_.has_value(); }

  /// True while a clock beyond this port is heard, and hears this one.
  bool is_answered(LocalTime now) const;

  /// When decide_state() is next needed, to leave PRE_MASTER.
  LocalTime qualifies_at() const { return qualifies_at_; }

  /// This port's part in a pulse.
  void pulse(LocalTime now);

  /// Passes on a changed claim or ballot at once.
  void speak(LocalTime now);
  void request_delay(LocalTime now);

  /// Sends a course for the sample clocks. In a crowd a follower passes none on, and sends its own only if that is
  /// poor.
  void tell(const Course& course, LocalTime now) {
    const bool sets_it = course.rank.clock == settings_.identity && course.rank.is_poor();
    if (!crowded_ || serving() || sets_it) writer_.course(id_, signals_++, course, now);
  }

  /// For the disk, and from it.
  void list_round_trips(std::vector<RememberedLink>& into) const;
  void recall(const RememberedLink& remembered);

  /// The crew's word that the way to the master, or else to each follower, is sound, and the growth that is waiting for
  /// it.
  void accept_cable(LocalTime now);
  void change_venue(LocalTime now);
  Duration untrusted_growth(LocalTime now) const;

  std::span<const std::unique_ptr<Neighbour>> neighbours() const { return neighbours_; }

  /// Whether it has lately heard of a leader with a quorum of other voters, even from a clock that cannot hear it.
  bool hears_rival_of(const LeaderTerm& own, LocalTime now) const;

 private:
  /// A neighbour that this port measures, if any.
  struct Upstream {
    Requester requester;
    wire::Ipv4 address{};  ///< from which its last Follow_Up came
    Neighbour* neighbour = nullptr;
    Life life = 0;
    LocalTime since;
    std::optional<Echo> echo;
    LocalTime request_due;  ///< this and the rest are for a stock master
    LocalTime early_request_due;
    LocalTime check_due;
    std::optional<LocalTime> checked_sync;  ///< the arrival of the Sync whose exchange goes to Link::check()
    LocalTime sync_due;

    void follow(Neighbour* other, LocalTime now = {});
    News finish(const std::optional<Exchange>& exchange);
  };

  Neighbour* find(PortIdentity identity) const;
  Neighbour& admit(PortIdentity identity);
  bool yields_to(const Neighbour& neighbour) const;
  bool precedes(const AnnounceData& one, ClockIdentity one_clock, const AnnounceData& other,
                ClockIdentity other_clock) const;
  PortIdentity own_identity() const { return {settings_.identity, static_cast<std::uint16_t>(id_ + 1)}; }
  bool believe(Neighbour& from, const wire::ptp::Message& message, const Extensions& said, LocalTime arrived);
  std::optional<LocalTime> answers_ours(const Extensions& said, LocalTime arrived) const;
  void answer(Neighbour* from, bool believed, const wire::ptp::Message& request, const Extensions& said,
              wire::Ipv4 address, LocalTime arrived);
  News measure(Upstream& upstream, const wire::ptp::Message& message, const Extensions& said, LocalTime arrived);
  News take_stock_sync(LocalTime now);
  std::optional<CablingQuery> cabling_query(const Neighbour& master) const;
  std::optional<CablingAnswer> cabling_answer(ClockIdentity follower, const CablingQuery& query, LocalTime now) const;
  void take_cabling_answer(Link& link, const CablingAnswer& answer, LocalTime now) const;
  std::optional<Surplus> surplus_to(ClockIdentity clock, LocalTime now) const;
  bool master_fails(LocalTime now) const;
  bool is_better_relay(const Neighbour& one, const Neighbour& other, LocalTime now) const;
  bool prepares_for_takeover() const;
  bool is_backup(const Neighbour& neighbour) const;
  bool decide_backup(LocalTime now);
  bool decide_relay(LocalTime now);
  void follow_relay(Neighbour* relay, LocalTime now);
  void dispatch(PortEvent event);
  void announce(LocalTime now);
  bool may_accept(const Neighbour& neighbour, LocalTime now) const;
  bool hears_one_of_ours(LocalTime now) const;
  bool may_sync(LocalTime now) const;
  bool may_be_followed(LocalTime now) const;
  bool may_signal(LocalTime now) const;
  wire::Ipv4 request_address(const Upstream& upstream, LocalTime now) const;

  const Settings& settings_;
  PortId id_;
  MessageWriter& writer_;
  bool crowded_ = false;  ///< many clocks hear each message that this port sends
  bool may_relay_ = false;
  Duration qualification_{};  ///< how long the port stays in PRE_MASTER
  PortState state_ = PortState::disabled;
  LocalTime qualifies_at_ = LocalTime::never();
  std::vector<std::unique_ptr<Neighbour>> neighbours_;  ///< one, unless the port leads to a switch that forwards PTP
  std::map<ClockIdentity, RememberedLink> unheard_;  ///< from the disk, of clocks that have not spoken since power-up

  Upstream master_;  ///< the best clock, in SLAVE and RELAYING and only then
  Upstream relay_;   ///< another that serves, while the master fails
  PortFaultWatch fault_watch_;
  bool has_good_time_ = false;
  std::optional<LocalTime> spoke_at_;
  std::optional<LocalTime> announced_at_;
  std::optional<LocalTime> stock_request_at_;  ///< when a stock follower's Delay_Req was last answered

  std::optional<AnnouncedLeader> announced_leader_;  ///< what stock clocks have been told since the port began to serve
  LocalTime next_announce_;
  std::uint16_t announces_ = 0;
  std::uint64_t syncs_ = 0;
  std::uint16_t requests_ = 0;
  std::uint16_t signals_ = 0;

  struct Rival {
    std::uint32_t voter_list = 0;
    LocalTime heard_at;
  };
  std::optional<Rival> rival_;
};

}  // namespace corvane::timing
