// /metrics, for Prometheus: what the status poller last saw. docs/manual/monitoring.md lists them.
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>

#include "api/service.hpp"

namespace corvane::api {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

/// Built afresh for each scrape, so that a route which has gone leaves no stale series behind.
class Sheet {
 public:
  void gauge(std::string_view name, std::string_view help, Labels labels, double value) {
    add(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
  }
  void counter(std::string_view name, std::string_view help, Labels labels, std::uint64_t value) {
    add(name, help, MetricType::Counter, std::move(labels)).counter.value = static_cast<double>(value);
  }
  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add(std::string_view name, std::string_view help, MetricType type, Labels labels) {
    const auto [place, fresh] = places_.try_emplace(name, families_.size());
    if (fresh) families_.push_back({fmt::format("corvane_{}", name), std::string(help), type});
    return families_[place->second].metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string_view, std::size_t> places_;
};

Labels with(Labels labels, const char* key, std::string_view value) {
  labels.push_back({key, std::string(value)});
  return labels;
}

void add_verdict(Sheet& sheet, const alarms::Assessment& assessment) {
  using enum alarms::Verdict;
  for (const alarms::Verdict verdict : {unknown, protected_, unprotected, failing}) {
    sheet.gauge("show_verdict", "1 for the word that says whether the show is safe.",
                with({}, "verdict", name(verdict)), assessment.verdict == verdict);
  }
  const alarms::RouteCensus& routes = assessment.routes;
  for (const auto& [state, count] : {std::pair{"protected", routes.protected_},
                                     {"unprotected", routes.unprotected},
                                     {"failing", routes.failing},
                                     {"pending", routes.pending}}) {
    sheet.gauge("routes", "Routes, by how they stand.", {{"state", state}}, count);
  }
  for (const alarms::Alarm& alarm : assessment.alarms) {
    sheet.gauge("alarm", "1 for each alarm that stands.",
                with(with({{"key", alarm.key}}, "cause", name(alarm.cause)), "severity", name(alarm.severity)), 1);
  }
}

void add_nodes(Sheet& sheet, const show::Show& show, const alarms::Hearsay& hearsay) {
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (!show::keeps_time(show.nodes[id].role) || show.nodes[id].removed || show.is_foreign_switch(id)) continue;
    const Labels node{{"node", show.nodes[id].name}};
    const control::StatusReport* report = hearsay.from(id);
    sheet.gauge("node_up", "1 while the controller hears the node.", node, report != nullptr);
    if (report == nullptr) continue;
    const timing::ClockStatus& clock = report->clock;
    sheet.gauge("clock_locked", "1 while the node says locked.", node, clock.state == timing::LockState::locked);
    if (clock.bound == Duration::max()) continue;
    sheet.gauge("clock_bound_seconds", "The most by which the node says that it may be wrong.", node,
                seconds(clock.bound));
  }
}

void add_links(Sheet& sheet, const show::Show& show, const alarms::Hearsay& hearsay) {
  for (const show::Link& link : show.links) {
    const control::PortReport* port = hearsay.on(link.upper.node, link.upper.port);
    if (port == nullptr || link.removed) continue;
    const Labels labels = with({{"link", link.name}}, "network", name(link.network));
    sheet.gauge("link_carrier", "1 while the switch at the link's upper end has carrier.", labels, port->carrier);
    for (const auto& [direction, bits] : {std::pair{"down", port->bits_out}, {"up", port->bits_in}}) {
      sheet.gauge("link_load_ratio", "The share of the line rate that is in use.", with(labels, "direction", direction),
                  static_cast<double>(bits) / static_cast<double>(link.bits_per_second));
    }
  }
}

void add_route(Sheet& sheet, const Labels& route, const media::RouteStats& stats) {
  sheet.counter("route_played_packets_total", "Packets played.", route, stats.played);
  sheet.counter("route_gap_packets_total", "Packets that were not played.", route, stats.gaps);
  sheet.gauge("route_skew_seconds", "How much later blue came than red, at worst.", route, seconds(stats.skew));
  sheet.gauge("route_margin_seconds", "The least time to spare before a deadline.", route, seconds(stats.margin));
  for (const Leg leg : kLegs) {
    const Labels labels = with(route, "network", name(leg));
    sheet.counter("route_lost_packets_total", "Packets that never came on one network.", labels, stats.legs[leg].lost);
    sheet.counter("route_late_packets_total", "Packets that came too late on one network.", labels,
                  stats.legs[leg].late);
  }
}

std::string scrape(const show::Show& show, const StatusPoller& poller, bool leading) {
  const alarms::Survey& survey = poller.survey();
  Sheet sheet;
  sheet.gauge("controller_leading", "1 on the controller that leads. Only it has the other metrics.", {}, leading);
  sheet.gauge("survey_age_seconds", "How old the other metrics are.", {},
              seconds(StatusPoller::now() - poller.monitor().assessment().at));
  if (!leading) return sheet.text();

  const alarms::Hearsay hearsay(survey, show.nodes.size());
  add_verdict(sheet, poller.monitor().assessment());
  add_nodes(sheet, show, hearsay);
  add_links(sheet, show, hearsay);
  for (const control::ListedDevice& device : survey.devices) {
    if (!device.health || hearsay.is_silent(device.node)) continue;
    for (const media::RouteStats& stats : device.health->routes) {
      if (stats.stream >= show.streams.size() && !media::is_foreign(stats.stream)) continue;
      const std::string output = std::to_string(stats.output + 1);
      add_route(sheet, {{"receiver", device.name}, {"output", output}, {"stream", show.name_of(stats.stream)}}, stats);
    }
  }
  return sheet.text();
}

}  // namespace

void serve_metrics(Service& service) {
  service.router.add({"GET", "/metrics", Role::viewer, [&service](const Call& call, std::string_view) {
                        call.responder->respond({200,
                                                 {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
                                                 scrape(service.show, service.poller, service.leadership().leading)});
                      }});
}

}  // namespace corvane::api
