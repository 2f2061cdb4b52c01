#include "alarms/traces.hpp"

#include <algorithm>
#include <utility>

#include "media/cadence.hpp"

namespace corvane::alarms {
namespace {

/// A receiver that sends status reports has answered the controller by then, unless the controller's messages are lost.
constexpr Duration kLongestHandshake = 3s;

std::uint64_t due(const media::RouteStats& stats) { return stats.played + stats.gaps; }
std::uint64_t missed(const media::RouteStats& stats, Leg leg) { return stats.legs[leg].lost + stats.legs[leg].late; }

bool is_young(const media::RouteStats& stats, const media::Route& route) {
  return static_cast<double>(due(stats)) / media::Cadence(route.selected().format).packets_per_second() <=
         seconds(kSymptomLasts);
}

const media::RouteStats* stats_of(const control::ListedDevice& device, const media::Route& route) {
  if (!device.health) return nullptr;
  for (const media::RouteStats& stats : device.health->routes) {
    if (stats.output == route.output && stats.stream == route.selected().id) return &stats;
  }
  return nullptr;
}

/// A foreign stream with one leg may be joined on both networks, and then only its packets tell which it is on.
bool comes_on(Leg leg, const control::ListedDevice& device, const media::Route& route) {
  if (route.selected().flows.red != route.selected().flows.blue) return route.selected().flows[leg].exists();
  const media::RouteStats* stats = stats_of(device, route);
  return stats && stats->legs[leg].received > 0;
}

/// With those that play on while a request is pending.
std::vector<const control::ListedRoute*> routes_of(const control::ListedDevice& device) {
  std::vector<const control::ListedRoute*> routes;
  routes.reserve(device.routes.size());
  for (const control::ListedRoute& listed : device.routes) routes.push_back(&listed);
  for (const control::ListedRoute& playing : device.outgoing) routes.push_back(&playing);
  return routes;
}

}  // namespace

bool Trace::has_gaps() const {
  return unseen || (blocked.red && blocked.blue) || gaps > 0 || standing == control::Standing::silent;
}

bool Trace::is_unprotected() const {
  return blocked.red || blocked.blue || has_unprotected_feed || std::max(loss.red, loss.blue) > kMostLoss ||
         standing == control::Standing::unprotected;
}

void fold(const Beat& beat, Beat& worst) {
  for (const Leg leg : kLegs) worst.loss[leg] = std::max(worst.loss[leg], beat.loss[leg]);
  worst.gaps += beat.gaps;
  if (beat.skew && (!worst.skew || abs(*beat.skew) > abs(*worst.skew))) worst.skew = beat.skew;
  if (beat.margin && (!worst.margin || beat.margin < worst.margin)) worst.margin = beat.margin;
}

void Tracer::follow_show() {
  beats_.resize(show_.nodes.size());
  for (auto& [route, memory] : memories_) memory.path = {};
}

void Tracer::listen(const Survey& survey) {
  for (const control::ListedDevice& device : survey.devices) {
    for (const control::ListedRoute* listed : routes_of(device)) {
      const media::RouteStats* stats = stats_of(device, listed->route);
      if (!stats || is_young(*stats, listed->route)) continue;
      Memory& memory = memories_[{device.node, listed->route.output, listed->route.selected().id}];
      if (!memory.stats) memory.stats = *stats;
    }
  }
}

std::vector<Trace> Tracer::trace(const Survey& survey, const Hearsay& hearsay, Duration now) {
  using enum control::Standing;
  auto earlier = std::exchange(memories_, {});
  std::vector<Trace> traces;
  for (const control::ListedDevice& device : survey.devices) {
    beats_[device.node] = {};
    for (const control::ListedRoute* each : routes_of(device)) {
      const control::ListedRoute& listed = *each;
      const bool foreign = media::is_foreign(listed.route.selected().id);
      const NodeId sender = foreign ? device.node : show_.streams[listed.route.selected().id].sender;
      const std::tuple key{device.node, listed.route.output, listed.route.selected().id};
      if (auto known = earlier.extract(key)) memories_.insert(std::move(known));
      Memory& memory = memories_[key];
      for (const Leg leg : kLegs) {
        if (!memory.path[leg].empty() || (foreign && !comes_on(leg, device, listed.route))) continue;
        memory.path[leg] = show::path_between(show_, sender, device.node, leg);
        // Of the cables that a foreign stream crosses, only its receiver's own is known.
        if (foreign)
          std::erase_if(memory.path[leg], [](show::Hop hop) { return hop.direction == show::Direction::up; });
      }
      if (const media::RouteStats* stats = stats_of(device, listed.route)) remember(memory, listed.route, *stats, now);
      // A leg that a stream does not have has lost nothing.
      if (foreign && !listed.route.selected().has_two_legs()) {
        memory.seconds[0].beat.loss = {};
        memory.seconds[0].missed_alone = {};
      }
      if (now - memory.seconds[0].reported < kSymptomLasts) fold(memory.seconds[0].beat, beats_[device.node]);

      Trace& trace = traces.emplace_back(Trace{device.node, listed.route.output, sender, memory.path, listed.standing});
      trace.is_foreign = foreign;
      trace.stream = listed.route.selected().id;
      if (const auto* clock = device.health ? device.health->wrong_clock_of(trace.stream) : nullptr)
        trace.wrong_clock = *clock;
      trace.is_outgoing = std::ranges::any_of(device.outgoing, [&](const auto& it) { return &it == each; });
      const bool is_deaf = !hearsay.is_silent(device.node) && !device.reachable.red && !device.reachable.blue;
      memory.deaf_since = is_deaf ? std::optional(memory.deaf_since.value_or(now)) : std::nullopt;
      trace.unseen = hearsay.is_silent(device.node) || now - memory.deaf_since.value_or(now) > kLongestHandshake;
      const bool is_proved = memory.stats && is_young(*memory.stats, listed.route) && listed.standing == acknowledged;
      trace.is_unmeasured = (memory.stats || listed.standing == unconfirmed) && !is_proved &&
                            now - memory.seconds[0].reported >= kSymptomLasts;
      summarise(memory, now, trace);
    }
  }
  return traces;
}

void Tracer::remember(Memory& memory, const media::Route& route, const media::RouteStats& stats, Duration now) {
  const std::optional<media::RouteStats> before = std::exchange(memory.stats, stats);
  // Counters that went backwards belong to a new life of the route. Its gaps are news if that life is young.
  if (!before || due(stats) < due(*before) || stats.gaps < before->gaps) {
    if (stats.gaps == 0 || !is_young(stats, route)) return;
    std::shift_right(memory.seconds.begin(), memory.seconds.end(), 1);
    memory.seconds[0] = {now, {.gaps = stats.gaps}};
    return;
  }
  if (due(stats) == due(*before)) return;

  Beat beat{.gaps = stats.gaps - before->gaps};
  const auto packets = static_cast<double>(due(stats) - due(*before));
  PerLeg<std::uint64_t> more;
  for (const Leg leg : kLegs) {
    more[leg] = missed(stats, leg) - std::min(missed(stats, leg), missed(*before, leg));
    beat.loss[leg] = std::min(static_cast<double>(more[leg]) / packets, 1.0);
  }
  const std::uint64_t on_both = std::min({beat.gaps, more.red, more.blue});
  if (beat.loss.red < 1 && beat.loss.blue < 1) beat.skew = stats.mean_skew;
  if (stats.played > before->played) beat.margin = stats.margin;
  std::shift_right(memory.seconds.begin(), memory.seconds.end(), 1);
  memory.seconds[0] = {now, beat, {more.red - on_both, more.blue - on_both}};
}

void Tracer::summarise(const Memory& memory, Duration now, Trace& trace) {
  if (now - memory.seconds[0].reported >= kSymptomLasts) return;
  trace.out_of_place = memory.stats->out_of_place;
  trace.skew = memory.seconds[0].beat.skew;
  trace.margin = memory.seconds[0].beat.margin;
  for (const auto& [reported, beat, missed_alone] : memory.seconds) {
    trace.skew = trace.skew && beat.skew ? abs(*beat.skew) < abs(*trace.skew) ? beat.skew : trace.skew : std::nullopt;
    trace.margin = trace.margin && beat.margin ? std::max(trace.margin, beat.margin) : std::nullopt;
    if (now - reported >= kSymptomLasts) continue;
    trace.gaps += beat.gaps;
    for (const Leg leg : kLegs) {
      trace.loss[leg] = std::max(trace.loss[leg], beat.loss[leg]);
      trace.missed_alone[leg] += missed_alone[leg];
    }
  }
}

}  // namespace corvane::alarms
