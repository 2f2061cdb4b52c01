// Which routes would lose some of the ways by which their packets come, or all of them.
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "alarms/damage.hpp"
#include "alarms/resampled_feeds.hpp"

namespace corvane::alarms {
namespace {

/// A receiver's counters show a break within this time.
constexpr Duration kCountersLag = 2500ms;

/// One source on one network.
struct Way {
  NodeId sender = 0;
  Leg leg = Leg::red;
  bool is_selected = true;
  bool is_foreign = false;
  Delivery now = Delivery::none;
  Delivery then = Delivery::none;
  bool may_lose_feed = false;
};

struct Finding {
  RouteOutcome outcome;
  std::string why;
};

bool is_dark(const Premise& premise, LinkId link) {
  return std::ranges::any_of(std::array{premise.show.links[link].upper, premise.show.links[link].lower},
                             [&](show::LinkEnd end) {
                               const control::PortReport* port = premise.hearsay.on(end.node, end.port);
                               return port && !port->carrier;
                             });
}

/// The receiver's own counters are the best witness: a cable may be cut only one way, or only for other traffic.
Delivery present_delivery(const Premise& premise, const Trace& trace, Leg leg) {
  const std::vector<show::Hop>& path = trace.path[leg];
  if (path.empty() || std::ranges::any_of(path, [&](show::Hop hop) { return is_dark(premise, hop.link); }))
    return Delivery::none;
  if (trace.unseen) return Delivery::whole;
  const auto is_new = [&](show::Hop hop) { return premise.monitor.broken_for(hop.link).value_or(1h) < kCountersLag; };
  if (trace.blocked[leg] && (!trace.margin || std::ranges::any_of(path, is_new))) return Delivery::none;
  if (trace.standing == control::Standing::silent) return Delivery::none;
  if (trace.loss[leg] >= 1 - kMostLoss && trace.standing != control::Standing::acknowledged) return Delivery::none;
  return trace.loss[leg] > kMostLoss ? Delivery::part : Delivery::whole;
}

Duration margin_on(const Premise& premise, const Trace& trace, Leg leg) {
  const Duration lag = trace.skew.value_or(0ns) * (leg == Leg::blue ? 1 : -1);
  return std::max(0ns, trace.margin.value_or(premise.show.skew_window) - std::max(0ns, lag));
}

wire::Traffic traffic_of(const media::Stream& stream) {
  return std::holds_alternative<media::VideoFormat>(stream.format) ? wire::Traffic::video : wire::Traffic::audio;
}

Delivery feed_left_on(Leg leg, const Premise& premise, NodeId device, const media::FeedStatus& status) {
  const show::Hop last[] = {{premise.show.nodes[device].ports[port_of(leg)], show::Direction::down}};
  return premise.damage.delivery(last, wire::Traffic::audio, status.buffer / 2);
}

/// What would be left of a feed from another clock at the device that takes it in. Only its last cables are known.
Delivery feed_left(const Premise& premise, NodeId device, const media::FeedStatus& status) {
  Delivery left = Delivery::none;
  for (const Leg leg : kLegs) {
    const bool is_unheard = status.senders[leg] == wire::Ipv4{} && status.senders[other(leg)] != wire::Ipv4{};
    if (!status.is_whole[leg] && (status.is_whole[other(leg)] || is_unheard)) continue;
    left = std::max(left, feed_left_on(leg, premise, device, status));
  }
  return left;
}

/// Where a feed is whole on neither network, its device does not say whether one of them brings nothing at all.
bool may_lose_feed(const Premise& premise, NodeId device, const media::FeedStatus& status) {
  const auto is_lost = [&](Leg leg) {
    return status.senders[leg] != wire::Ipv4{} && feed_left_on(leg, premise, device, status) == Delivery::none;
  };
  return !status.is_whole.red && !status.is_whole.blue && std::ranges::any_of(kLegs, is_lost);
}

void add_ways(const Premise& premise, const Trace& trace, wire::Traffic traffic, std::vector<Way>& ways) {
  const bool is_selected = ways.empty();
  const media::FeedStatus* feed = status_of_feed(premise.show, premise.hearsay, trace.stream);
  const Delivery of_source = feed ? feed_left(premise, trace.sender, *feed) : Delivery::whole;
  for (const Leg leg : kLegs) {
    const Delivery now = present_delivery(premise, trace, leg);
    const Delivery left = premise.damage.delivery(trace.path[leg], traffic, margin_on(premise, trace, leg));
    ways.push_back({trace.sender, leg, is_selected, trace.is_foreign || feed != nullptr, now,
                    std::min({now, left, of_source}), feed && may_lose_feed(premise, trace.sender, *feed)});
  }
}

/// The monitor traces only the sources that sound.
Trace trace_of(const Premise& premise, StreamId stream, NodeId receiver, bool unseen) {
  Trace trace{.receiver = receiver, .is_foreign = media::is_foreign(stream), .stream = stream, .unseen = unseen};
  trace.sender = trace.is_foreign ? trace.receiver : premise.show.streams[stream].sender;
  for (const Leg leg : kLegs) {
    trace.path[leg] = show::path_between(premise.show, trace.sender, trace.receiver, leg);
    if (trace.is_foreign) trace.path[leg] = {trace.path[leg].back()};
    trace.blocked[leg] = std::ranges::any_of(
        trace.path[leg], [&](show::Hop hop) { return premise.monitor.broken_for(hop.link).has_value(); });
  }
  return trace;
}

/// The receiver says on which networks it arrives.
Trace trace_of_unselected(const Premise& premise, const Trace& selected, const control::ListedRoute& listed) {
  Trace trace = trace_of(premise, listed.route.unselected().id, selected.receiver, selected.unseen);
  for (const Leg leg : kLegs)
    trace.loss[leg] = listed.unselected_arriving && !(*listed.unselected_arriving)[leg] ? 1 : 0;
  if (listed.unselected_arriving) trace.margin = selected.margin;
  return trace;
}

Delivery best(std::span<const Way> ways, Delivery Way::*when, const std::function<bool(const Way&)>& counts = {}) {
  Delivery found = Delivery::none;
  for (const Way& way : ways) found = !counts || counts(way) ? std::max(found, way.*when) : found;
  return found;
}

bool is_whole_on(Leg leg, std::span<const Way> ways, Delivery Way::*when) {
  return best(ways, when, [leg](const Way& way) { return way.leg == leg; }) == Delivery::whole;
}

std::string why_silent(const Premise& premise, const Trace& trace, std::span<const Way> ways) {
  if (premise.damage.stops(trace.receiver)) return "the receiver stops";
  if (best(ways, &Way::now, [&](const Way& way) { return !premise.damage.stops(way.sender); }) == Delivery::none)
    return "the sender stops";
  const media::FeedStatus* feed = status_of_feed(premise.show, premise.hearsay, trace.stream);
  if (feed && feed_left(premise, trace.sender, *feed) == Delivery::none) return "the sender loses its feed";
  for (const Leg leg : kLegs) {
    if (best(ways, &Way::now, [leg](const Way& way) { return way.leg == leg; }) == Delivery::none)
      return fmt::format("it loses {}, and {} is down already", name(other(leg)), name(leg));
  }
  return "it loses both networks";
}

/// Of the cables that a foreign stream crosses only the last is known, so it may cross any trunk or wall socket.
bool may_harm_foreign_streams(const Premise& premise) {
  for (LinkId link = 0; link < premise.show.links.size(); ++link) {
    const show::Role role = premise.show.nodes[premise.show.links[link].lower.node].role;
    if (role != show::Role::network_switch && role != show::Role::wall_socket) continue;
    const show::Hop both_ways[] = {{link, show::Direction::down}, {link, show::Direction::up}};
    for (const wire::Traffic traffic : {wire::Traffic::audio, wire::Traffic::video}) {
      if (premise.damage.delivery(both_ways, traffic, 0ns) != Delivery::whole) return true;
    }
  }
  return false;
}

/// Of a route that plays now, at a receiver that is heard and will not mute.
std::vector<Finding> findings_on(const Premise& premise, const Trace& trace, std::span<const Way> ways) {
  const Delivery then = best(ways, &Way::then);
  if (then == Delivery::none) return {{RouteOutcome::silent, why_silent(premise, trace, ways)}};
  if (then == Delivery::part) return {{RouteOutcome::gaps, "no network is left that brings every packet"}};
  std::vector<Finding> found;
  if (best(ways, &Way::then, &Way::is_selected) == Delivery::none)
    found.push_back({RouteOutcome::on_backup, "it plays on from its other source"});
  for (const Leg leg : kLegs) {
    if (is_whole_on(leg, ways, &Way::now) && !is_whole_on(leg, ways, &Way::then))
      found.push_back({RouteOutcome::unprotected, fmt::format("only {} is left", name(other(leg)))});
  }
  return found;
}

class RouteForecaster {
 public:
  RouteForecaster(const Premise& premise, std::span<const ClockForecast> clocks)
      : premise_(premise), clocks_(premise.show.nodes.size()), harms_foreign_(may_harm_foreign_streams(premise)) {
    for (const ClockForecast& clock : clocks) clocks_[clock.node] = clock.outcome;
  }

  std::vector<Finding> findings(const Trace& trace, const control::ListedRoute& listed) const {
    std::vector<Way> ways;
    add_ways(premise_, trace, traffic_of(listed.route.stream), ways);
    const bool other_is_worse = listed.unselected_lacks_input && best(ways, &Way::now) != Delivery::none;
    if (!listed.route.backup) return findings_by(trace, ways);
    std::vector<Way> with_other = ways;
    add_ways(premise_, trace_of_unselected(premise_, trace, listed), wire::Traffic::audio, with_other);
    if (!other_is_worse) return findings_by(trace, with_other);
    // The receiver does not say which of the route's inputs the other source lacks.
    std::vector<Finding> found = findings_by(trace, ways);
    if (listed.route.channels > 1 && is_silent(found) && !is_silent(findings_by(trace, with_other)))
      return {
          {RouteOutcome::uncertain, "its other source lacks at least one of its inputs, and would play only the rest"}};
    return found;
  }

 private:
  static bool is_silent(const std::vector<Finding>& found) {
    return std::ranges::count(found, RouteOutcome::silent, &Finding::outcome) > 0;
  }

  std::vector<Finding> findings_by(const Trace& trace, std::span<const Way> ways) const {
    if (best(ways, &Way::now) == Delivery::none) return {};
    const bool is_harmed = std::ranges::any_of(ways, [](const Way& way) { return way.then < way.now; });
    const bool mutes = premise_.show.nodes[trace.receiver].mute_when_unlocked;
    const control::StatusReport* report = premise_.hearsay.from(trace.receiver);
    if (trace.unseen || !report) {
      if (!is_harmed && !mutes) return {};
      return {{RouteOutcome::uncertain, "the receiver is not heard, and may be playing"}};
    }
    if (mutes && report->clock.state == timing::LockState::unlocked) return {};
    if (best(ways, &Way::then) != Delivery::none) {
      if (mutes && clocks_[trace.receiver] == ClockOutcome::unlocked)
        return {{RouteOutcome::silent, "the receiver unlocks, and is set to mute"}};
      if (mutes && clocks_[trace.receiver] == ClockOutcome::uncertain)
        return {{RouteOutcome::uncertain, "the receiver may unlock, and is set to mute"}};
      if (best(ways, &Way::then, std::not_fn(&Way::may_lose_feed)) == Delivery::none)
        return {{RouteOutcome::uncertain, "its feed loses packets already, and may not come on the other network"}};
      if (harms_foreign_ && best(ways, &Way::then, std::not_fn(&Way::is_foreign)) == Delivery::none)
        return {{RouteOutcome::uncertain, "the show does not say where its sender is plugged in"}};
    }
    return is_harmed ? findings_on(premise_, trace, ways) : std::vector<Finding>{};
  }

  const Premise& premise_;
  std::vector<std::optional<ClockOutcome>> clocks_;
  bool harms_foreign_;
};

const control::ListedRoute* listing_of(const Survey& survey, const Trace& trace) {
  const auto device = std::ranges::lower_bound(survey.devices, trace.receiver, {}, &control::ListedDevice::node);
  if (device == survey.devices.end() || device->node != trace.receiver) return nullptr;
  for (const control::ListedRoute& listed : trace.is_outgoing ? device->outgoing : device->routes) {
    if (listed.route.output == trace.output) return &listed;
  }
  return nullptr;
}

control::ListedRoute listing_of(const show::Show& show, const control::Feed& feed) {
  const auto is_own = [&](StreamId id) { return id < show.streams.size(); };
  const auto stream_of = [&](StreamId id) { return is_own(id) ? show.streams[id].media : media::Stream{.id = id}; };
  control::ListedRoute listed{route_of(feed, stream_of(feed.stream)),
                              is_own(feed.stream) ? show.streams[feed.stream].name : "a foreign stream"};
  if (feed.backup)
    listed.route.backup = {stream_of(feed.backup->stream), feed.backup->first_channel, feed.backup->is_selected};
  return listed;
}

/// Such a route is not playing yet, and its change may be withdrawn, so no harm to it is certain.
void add_armed_routes(const Premise& premise, const RouteForecaster& forecaster, const control::ListedDevice& device,
                      std::vector<RouteForecast>& routes) {
  const auto is_known = [&](StreamId id) { return media::is_foreign(id) || id < premise.show.streams.size(); };
  std::set<std::tuple<media::OutputId, StreamId, StreamId>> seen;
  const auto is_new = [&](const control::Feed& feed) {
    const StreamId backup = feed.backup ? feed.backup->stream : feed.stream;
    return is_known(feed.stream) && is_known(backup) && seen.emplace(feed.outputs.first, feed.stream, backup).second;
  };
  for (const control::ListedRoute& listed : device.routes) is_new(control::feed_of(listed.route));
  for (const control::ListedCue& cue : device.cues) {
    for (const control::Feed& feed : cue.change.added) {
      if (!is_new(feed)) continue;
      const control::ListedRoute listed = listing_of(premise.show, feed);
      for (const Finding& finding :
           forecaster.findings(trace_of(premise, feed.selected(), device.node, false), listed)) {
        const bool is_loss = finding.outcome == RouteOutcome::silent || finding.outcome == RouteOutcome::gaps;
        routes.push_back({is_loss ? RouteOutcome::uncertain : finding.outcome, device.node, listed,
                          "after an armed change, " + finding.why});
      }
    }
  }
}

}  // namespace

std::vector<RouteForecast> forecast_routes(const Premise& premise, std::span<const ClockForecast> clocks) {
  const RouteForecaster forecaster(premise, clocks);
  std::vector<RouteForecast> routes;
  for (const Trace& trace : premise.monitor.traces()) {
    const control::ListedRoute* listed = listing_of(premise.survey, trace);
    if (!listed) continue;
    for (Finding& finding : forecaster.findings(trace, *listed))
      routes.push_back({finding.outcome, trace.receiver, *listed, std::move(finding.why)});
  }
  for (const control::ListedDevice& device : premise.survey.devices) {
    if (!device.cues.empty() && device.node < premise.show.nodes.size())
      add_armed_routes(premise, forecaster, device, routes);
  }
  return routes;
}

}  // namespace corvane::alarms
