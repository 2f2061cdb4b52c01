// The asking end of IGMP on one link: a host, or a switch on behalf of everyone behind it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "fabric/igmp_link.hpp"

namespace corvane::fabric {

/// Says each change at once and a few times more, and all that it wants four times a second, asked or not.
class Subscriber {
 public:
  static constexpr Duration kRefresh = 250ms;

  Subscriber(PortId port, IgmpPorts& out);

  void set(wire::Membership membership, bool wanted);
  void on_query(const wire::IgmpMessage& query);
  void on_carrier(bool up);

  LocalTime due() const { return carrier_ ? std::min(changes_due_, refresh_due_) : LocalTime::never(); }
  void run(LocalTime now);

 private:
  void repeat_changes(LocalTime now);
  void refresh(LocalTime now);
  void say(wire::ReportBuilder& report, wire::Membership membership, wire::ReportBuilder::Says says,
           wire::Challenge answering = wire::kNoChallenge);
  void send(wire::ReportBuilder& report, wire::Challenge answering = wire::kNoChallenge);

  PortId port_;
  IgmpPorts& out_;
  bool carrier_ = false;
  boost::container::flat_set<wire::Membership> wanted_;
  boost::container::flat_map<wire::Membership, Backoff> changes_;
  LocalTime changes_due_ = LocalTime::never();
  LocalTime refresh_due_ = LocalTime::never();
};

}  // namespace corvane::fabric
