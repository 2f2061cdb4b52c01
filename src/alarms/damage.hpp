// What some faults would do to the traffic on each link, and the two forecasts that follow from that.
#pragma once

#include "alarms/what_if.hpp"
#include "show/fault.hpp"

namespace corvane::alarms {

/// How much of some traffic gets through, from worst to best.
enum class Delivery : std::uint8_t { none, part, whole };

class Damage {
 public:
  explicit Damage(const show::Show& show) : show_(show), faults_(show.links.size()), stopped_(show.nodes.size()) {}

  void add(LinkId link, const show::LinkFault& fault);
  void add(NodeId node, const show::NodeFault& fault);

  bool stops(NodeId node) const { return stopped_[node]; }

  /// Of media that has `margin` to spare.
  Delivery delivery(std::span<const show::Hop> path, wire::Traffic traffic, Duration margin) const;

  /// PTP needs both directions, and any delay may spoil it.
  Delivery timing(LinkId link) const;

 private:
  const show::Show& show_;
  std::vector<std::vector<show::LinkFault>> faults_;
  std::vector<bool> stopped_;
};

/// The plant as the controller knows it, and what is to be done to it.
struct Premise {
  const show::Show& show;
  const Monitor& monitor;
  const Survey& survey;
  const Hearsay& hearsay;
  const Damage& damage;
};

std::vector<ClockForecast> forecast_clocks(const Premise& premise);

/// It needs the clocks for the receivers that mute when they are unlocked.
std::vector<RouteForecast> forecast_routes(const Premise& premise, std::span<const ClockForecast> clocks);

}  // namespace corvane::alarms
