#include "alarms/damage.hpp"

#include <bit>

#include "base/overloaded.hpp"

namespace corvane::alarms {
namespace {

/// What one impairment does to the frames that it applies to.
struct Effect {
  Delivery delivery = Delivery::whole;
  Duration delay{};
  Duration jitter{};
};

Effect losing(double share) { return {share >= 1 ? Delivery::none : share > 0 ? Delivery::part : Delivery::whole}; }

Effect effect_of(const show::LinkFault& fault, show::Direction direction, wire::Traffic traffic) {
  if (fault.direction.value_or(direction) != direction) return {};
  if (const auto* flood = std::get_if<show::Flood>(&fault.impairment)) {
    // Priority is strict, so junk displaces only its own class and those below. Without a class it has the lowest.
    const bool outranks =
        fault.traffic != show::TrafficSet{} && std::countr_zero(fault.traffic.bits) <= static_cast<int>(traffic);
    return {outranks && flood->load >= 1 ? Delivery::part : Delivery::whole};
  }
  if (!fault.traffic.has(traffic)) return {};
  return std::visit(
      Overloaded{[](const show::Cut&) { return Effect{Delivery::none}; },
                 [](const show::Flap&) { return Effect{Delivery::part}; },
                 [](const show::RandomLoss& loss) { return losing(loss.share); },
                 [](const show::PatternLoss& loss) { return losing(1.0 * std::popcount(loss.bits) / loss.length); },
                 [](const show::Corrupt& corrupt) { return losing(corrupt.share); },
                 [](const show::Delay& delay) {
                   return Effect{.delay = delay.to, .jitter = std::max(0ns, delay.from - delay.to)};
                 },
                 [](const show::Jitter& jitter) { return Effect{.jitter = jitter.most}; },
                 [](const auto&) { return Effect{}; }},
      fault.impairment);
}

/// The device that a controller runs on, or the controller that runs on a device.
std::optional<NodeId> other_in_box(const show::Show& show, NodeId node) {
  if (!show.nodes[node].runs_on.empty()) return show::find_node(show, show.nodes[node].runs_on);
  for (NodeId other = 0; other < show.nodes.size(); ++other) {
    if (!show.nodes[other].removed && show.nodes[other].runs_on == show.nodes[node].name) return other;
  }
  return std::nullopt;
}

}  // namespace

void Damage::add(LinkId link, const show::LinkFault& fault) {
  faults_[link].push_back(fault);
  const std::optional<NodeId> other = other_in_box(show_, show_.links[link].lower.node);
  if (const auto same = other ? show::uplink_of(show_, *other, show_.links[link].network) : std::nullopt)
    faults_[*same].push_back(fault);
}

void Damage::add(NodeId node, const show::NodeFault& fault) {
  const bool is_stop = std::holds_alternative<show::PowerOff>(fault) || std::holds_alternative<show::Freeze>(fault);
  const bool spoils_time = std::holds_alternative<show::Heat>(fault) || std::holds_alternative<show::BadStamps>(fault);
  if (is_stop) stopped_[node] = stopped_[other_in_box(show_, node).value_or(node)] = true;
  for (const LinkId link : show_.nodes[node].ports) {
    if (is_stop) add(link, show::LinkFault{show::Cut{}});
    if (spoils_time) add(link, show::LinkFault{show::Jitter{1us}, {}, show::TrafficSet::only(wire::Traffic::timing)});
  }
}

Delivery Damage::delivery(std::span<const show::Hop> path, wire::Traffic traffic, Duration margin) const {
  Effect sum;
  for (const show::Hop& hop : path) {
    for (const show::LinkFault& fault : faults_[hop.link]) {
      const Effect effect = effect_of(fault, hop.direction, traffic);
      sum = {std::min(sum.delivery, effect.delivery), sum.delay + effect.delay, sum.jitter + effect.jitter};
    }
  }
  if (sum.delay > margin) return Delivery::none;
  return std::min(sum.delivery, sum.delay + sum.jitter > margin ? Delivery::part : Delivery::whole);
}

Delivery Damage::timing(LinkId link) const {
  const show::Hop both_ways[] = {{link, show::Direction::down}, {link, show::Direction::up}};
  if (delivery(both_ways, wire::Traffic::timing, Duration::max()) == Delivery::none) return Delivery::none;
  return std::max(delivery(both_ways, wire::Traffic::timing, 0ns), Delivery::part);
}

}  // namespace corvane::alarms
