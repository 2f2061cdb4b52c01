#include "checker/history.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/overloaded.hpp"
#include "checker/limits.hpp"
#include "checker/lineage.hpp"
#include "checker/show_versions.hpp"

namespace corvane::checker {

bool LinkEpisode::drops_carrier() const {
  return std::visit(
      Overloaded{[](const show::Cut& cut) { return cut.carrier_down; },
                 [](const show::Flap& flap) { return flap.carrier_down; }, [](const auto&) { return false; }},
      fault.impairment);
}

bool LinkEpisode::touches(show::Direction direction, wire::Traffic traffic) const {
  if (std::holds_alternative<show::Flood>(fault.impairment)) {
    // A flood holds up its own class and those below it. One that names no class is in the lowest.
    const bool outranks = fault.traffic != show::TrafficSet{} && std::countr_zero(fault.traffic.bits) <= int(traffic);
    return outranks && fault.direction.value_or(direction) == direction;
  }
  return drops_carrier() || (fault.direction.value_or(direction) == direction && fault.traffic.has(traffic));
}

bool LinkEpisode::troubles_timing() const {
  const bool copies = std::holds_alternative<show::Duplicate>(fault.impairment) ||
                      std::holds_alternative<show::Replay>(fault.impairment);
  return !copies &&
         (touches(show::Direction::up, wire::Traffic::timing) || touches(show::Direction::down, wire::Traffic::timing));
}

double LinkEpisode::loss() const {
  return std::visit(Overloaded{[](const show::Cut&) { return 1.0; }, [](const show::Flap&) { return 1.0; },
                               [](const show::RandomLoss& random) { return random.share; },
                               [](const show::Corrupt& corrupt) { return corrupt.share; },
                               [](const show::PatternLoss& pattern) {
                                 return std::popcount(pattern.bits) / std::max<double>(pattern.length, 1);
                               },
                               [](const auto&) { return 0.0; }},
                    fault.impairment);
}

bool LinkEpisode::is_light_loss() const {
  const auto* random = std::get_if<show::RandomLoss>(&fault.impairment);
  return loss() > 0 && loss() * (random != nullptr ? random->burst : 1) <= kLightLoss;
}

Spans LinkEpisode::bites() const {
  const auto* flap = std::get_if<show::Flap>(&fault.impairment);
  if (flap == nullptr || flap->down <= 0ns || flap->up <= 0ns) return Spans(span);
  Spans downs;
  for (TrueTime at = start_of(span); at < end_of(span); at += flap->down + flap->up) {
    downs += between(at, std::min(at + flap->down, end_of(span)));
  }
  return downs;
}

bool outruns_drift(const show::Show& show, const show::Heat& heat) {
  return std::abs(heat.ppm) * 1000 > show.timing.drift_ppb * seconds(heat.ramp);
}

std::optional<std::size_t> NodeHistory::life_at(TrueTime at) const {
  const auto later = std::ranges::upper_bound(lives, at, {}, start_of);
  if (later == lives.begin()) return std::nullopt;
  return later - lives.begin() - 1;
}

TrueTime NodeHistory::witnessed_until(std::size_t life) const {
  const Spans lost = unwitnessed & lives[life];
  return lost.empty() ? end_of(lives[life]) : start_of(*lost.begin());
}

bool NodeHistory::ever_runs() const {
  return std::ranges::any_of(lives, [](Span life) { return !is_empty(life); });
}

Spans NodeHistory::off() const {
  Spans off(Span{-kForever, kForever});
  for (const Span life : lives) off -= life;
  return off;
}

bool History::add(const evidence::Record& record) {
  if (std::holds_alternative<evidence::End>(record.fact) || ShowVersions::concerns(record) || Lineage::concerns(record))
    return true;
  events_.insert(record.at);
  return std::visit(Overloaded{[&](const evidence::LinkFaultBegan& began) {
                                 return began.link < links_.size() && open_.emplace(began.id, record).second;
                               },
                               [&](const evidence::NodeFaultBegan& began) { return begin(record.at, began); },
                               [&](const evidence::FaultEnded& ended) {
                                 const auto began = open_.extract(ended.id);
                                 if (began) finish(began.mapped(), record.at);
                                 return !began.empty();
                               },
                               [](const auto&) { return true; }},
                    record.fact);
}

bool History::begin(TrueTime at, const evidence::NodeFaultBegan& began) {
  if (began.node >= nodes_.size()) return false;
  std::vector<Span>& lives = nodes_[began.node].lives;
  const bool has_power = !lives.empty() && lives.back().upper() == kForever;
  if (const auto* how = std::get_if<show::PowerOn>(&began.fault)) {
    note_disk(began.node, *how, at);
    if (!has_power) lives.emplace_back(at.ns, kForever);
    return !has_power;
  }
  if (std::holds_alternative<show::PowerOff>(began.fault)) {
    if (has_power) lives.back() = {lives.back().lower(), at.ns};
    return has_power;
  }
  if (const auto* press = std::get_if<show::Press>(&began.fault)) add_order(at, {began.node, press->button});
  if (const auto* order = std::get_if<show::AcceptCable>(&began.fault))
    add_order(at, {began.node, platform::Button::accept_cable, order->port});
  return open_.emplace(began.id, evidence::Record{at, began}).second;
}

void History::add_order(TrueTime at, const evidence::Ordered& order) {
  using platform::Button;
  if (order.node >= nodes_.size()) return;
  events_.insert(at);
  if (order.button == Button::accept_cable) {
    acceptances_.insert(std::ranges::upper_bound(acceptances_, at, {}, &Acceptance::at),
                        {at, order.node, {order.port}});
    return;
  }
  if (order.button != Button::accept_reference) orders_.emplace(at, order.node);
  if (order.button == Button::declare_off) declarations_.emplace(at, order.node);
  if (order.button == Button::set_clock) nodes_[order.node].clock_orders.push_back(at);
}

void History::finish(const evidence::Record& began, TrueTime at) {
  if (const auto* on_link = std::get_if<evidence::LinkFaultBegan>(&began.fact)) {
    links_[on_link->link].push_back({on_link->fault, between(began.at, at)});
    return;
  }
  const auto& on_node = std::get<evidence::NodeFaultBegan>(began.fact);
  if (std::holds_alternative<show::Freeze>(on_node.fault)) nodes_[on_node.node].frozen += between(began.at, at);
  if (const auto* heat = std::get_if<show::Heat>(&on_node.fault))
    heats_.push_back({on_node.node, *heat, between(began.at, at)});
  if (const auto* bad = std::get_if<show::BadStamps>(&on_node.fault))
    bad_stamps_.push_back({on_node.node, *bad, between(began.at, at)});
}

void History::close(TrueTime at) {
  for (const auto& [id, began] : open_) finish(began, at);
  open_.clear();
}

void History::add_outside(LinkId link, const show::LinkFault& fault, Span span) {
  links_[link].push_back({fault, span & between({}, end_), true});
  note(span);
}

void History::add_outside(NodeId node, const show::NodeFault& fault, Span span) {
  NodeHistory& history = nodes_[node];
  if (std::holds_alternative<show::Freeze>(fault)) history.frozen += span;
  if (std::holds_alternative<show::PowerOn>(fault) && contains(history.off(), span)) {
    history.lives.insert(std::ranges::upper_bound(history.lives, start_of(span), {}, start_of), span);
  }
  if (std::holds_alternative<show::PowerOff>(fault)) {
    for (const Span life : std::exchange(history.lives, {})) {
      for (const Span part : Spans(life) - span) history.lives.push_back(part);
    }
  }
  note(span);
}

// The records of which packets were harmed as they left it are gone too. Those that came to it are its neighbours'.
void History::note_unwitnessed(NodeId node, Span span, const show::Show& show) {
  nodes_[node].unwitnessed += span;
  for (const LinkId link : show.nodes[node].ports) {
    const show::Direction out = show.links[link].upper.node == node ? show::Direction::down : show::Direction::up;
    for (const LinkEpisode& episode : std::vector(links_[link])) {
      for (const wire::Traffic media : {wire::Traffic::audio, wire::Traffic::video}) {
        if (episode.drops_carrier() || !episode.touches(out, media)) continue;
        for (const Span bite : episode.bites() & span)
          links_[link].push_back({{episode.fault.impairment, out, show::TrafficSet::only(media)}, bite, true});
      }
    }
  }
}

void History::note(Span span) { events_.insert({start_of(span), end_of(span)}); }

}  // namespace corvane::checker
