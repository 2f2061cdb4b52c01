#include "api/service.hpp"

#include <spdlog/spdlog.h>

#include "api/embedded.hpp"
#include "api/request_body.hpp"
#include "api/transport.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"

namespace corvane::api {
namespace {

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

/// A stored show may have shorter lists than the controller's file, and old alarms still hold positions in those.
template <class Thing>
void keep_length(const std::vector<Thing>& before, std::vector<Thing>& after) {
  while (after.size() < before.size()) after.emplace_back(before[after.size()]).removed = true;
}

/// Where `next` has the controller of that `name`. `before` is the node at its last position, which is another one if
/// the last version lacked it. A file that has lost its `was` gives it another uid, but the right name.
std::optional<NodeId> home_in(const show::Show& next, const show::Node& before, const std::string& name) {
  auto self = before.name == name ? std::ranges::find(next.nodes, before.uid, &show::Node::uid) : next.nodes.end();
  if (self == next.nodes.end()) {
    self = std::ranges::find_if(next.nodes, [&](const show::Node& it) {
      return it.role == show::Role::controller && it.name == name && !it.removed;
    });
  }
  return self == next.nodes.end() ? std::nullopt : std::optional(static_cast<NodeId>(self - next.nodes.begin()));
}

void serve_index(Service& service) {
  service.router.add(
      {"GET", "/api/v1", Role::stranger, [&service](const Call& call, std::string_view) {
         Json endpoints = Json::array();
         for (const Endpoint& each : service.router.endpoints()) {
           if (!each.path.starts_with("/api/v1")) continue;
           endpoints.push_back({{"method", each.method}, {"path", each.path}, {"needs", name(each.needs)}});
         }
         Json you{{"role", name(call.caller.role)}, {"name", text_or_null(call.caller.name)}};
         if (call.caller.role == Role::guest) you["zones"] = call.caller.zones;
         call.answer({{"you", std::move(you)}, {"endpoints", std::move(endpoints)}});
       }});
}

void serve_lead(Service& service) {
  const auto lead = [&service](const Call& call, std::string_view body) {
    Object(parse_body(body), "the body").finish();
    service.controller_queue.ask(
        [](control::ControllerApi& desk) {
          const bool has_taken_over = desk.lead();
          return std::pair(has_taken_over, desk.leadership());
        },
        [&service, call](const std::pair<bool, control::Leadership>& answer) {
          const auto& [has_taken_over, leadership] = answer;
          if (has_taken_over) return call.answer(service.describe(leadership));
          if (!leadership.leading) return service.send_to_leader(call, leadership);
          call.refuse(503, "the controller is to lead, but has yet to hear the plant; try again");
        });
  };
  service.router.add({"POST", "/api/v1/controller/lead", Role::operator_, lead});
}

}  // namespace

Service::Service(const show::Show& file, NodeId node, std::unique_ptr<http::Server> listener, Access access,
                 ShowLog log, std::function<assembly::StoreNotice()> notice)
    : show(file),
      listed(file),
      server(std::move(listener)),
      controller_queue(*server, [this](const control::StoredShow& stored) { follow(stored); }),
      router(std::move(access)),
      poller(show, node, *server, controller_queue),
      home_(node),
      name_(file.nodes[node].name),
      notice_(std::move(notice)) {
  serve_index(*this);
  serve_lead(*this);
  serve_changes(*this);
  serve_show_diff(*this);
  serve_listings(*this);
  serve_outputs(*this);
  serve_streams(*this);
  serve_events(*this);
  serve_labels(*this);
  serve_stream_edits(*this);
  serve_sheets(*this);
  serve_backups(*this);
  serve_health(*this);
  serve_what_if(*this);
  serve_shelf(*this);
  serve_active_scene(*this);
  serve_metrics(*this);
  serve_show_log(*this, std::move(log));
  serve_rehearsal(*this);
  serve_transport(*this);
  serve_orders(*this);
  for (const EmbeddedFile& each : embedded_files()) router.add_file(each.path, each.name, each.content);
}

void Service::follow(const control::StoredShow& stored) {
  Result<show::Show> next = show::from_document(stored.document);
  if (!next)
    return spdlog::error("the API cannot read version {} of the show: {}", stored.version, next.error().message);
  listed = without_removed(*next);
  version = stored.version;
  if (const std::optional<NodeId> home = home_in(*next, show.nodes[home_], name_)) {
    home_ = *home;
    name_ = next->nodes[home_].name;
  }
  keep_length(show.nodes, next->nodes);
  keep_length(show.links, next->links);
  keep_length(show.streams, next->streams);
  show = std::move(*next);
  poller.follow_show(home_);
  for (const auto& listener : show_listeners_) listener();
}

void Service::send_to_leader(const Call& call, const control::Leadership& leadership) const {
  const std::string leader = notice_().leader;
  http::Response response;
  if (!leader.empty()) {
    response = json_response(
        307, {{"error", fmt::format("{} is standing by; the leader is at {}", name_, leader)}, {"leader", leader}});
    response.headers["location"] = leader + call.target;
  } else {
    const char* how =
        leadership.standby == control::Leadership::Standby::none ? "cannot use its store" : "is standing by";
    response = error_response(503, leadership.trouble.empty()
                                       ? name_ + " does not lead just now, and knows of nobody who does; try again"
                                       : fmt::format("{} {}: {}", name_, how, leadership.trouble));
    response.headers.emplace("retry-after", "1");
  }
  call.responder->respond(std::move(response));
}

control::Leadership Service::leadership() const {
  control::Leadership leadership = poller.survey().leadership;
  leadership.leading = leadership.leading && notice_().may_lead;
  return leadership;
}

Json Service::describe(const control::Leadership& leadership) const {
  const assembly::StoreNotice notice = notice_();
  return {{"name", name_},
          {"leading", leadership.leading},
          {"awaits_command", leadership.standby == control::Leadership::Standby::awaits_command},
          {"epoch", leadership.epoch},
          {"leader", leadership.leading ? Json() : text_or_null(notice.leader)},
          {"trouble", text_or_null(leadership.trouble)},
          {"warning", text_or_null(notice.warning)}};
}

}  // namespace corvane::api
