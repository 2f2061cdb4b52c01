#include "api/service.hpp"

#include "api/embedded.hpp"
#include "api/request_body.hpp"
#include "api/transport.hpp"
#include "http/response_relay.hpp"
#include "show/revise.hpp"

namespace corvane::api {
namespace {

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

/// A stored show may have shorter lists than the controller's file, and old alarms still hold positions in those.
template <class Thing>
void keep_length(const std::vector<Thing>& before, std::vector<Thing>& after) {
  while (after.size() < before.size()) after.emplace_back(before[after.size()]).removed = true;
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
    Object(parse_body(body), "the request").finish();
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

Service::Service(const show::Show& file, NodeId node, std::unique_ptr<http::Server> opened, Access access, ShowLog log,
                 const std::function<assembly::StoreNotice()>& notice)
    : Service(std::make_shared<const show::Show>(file), node, std::move(opened), std::move(access), std::move(log),
              notice) {}

Service::Service(const std::shared_ptr<const show::Show>& file, NodeId node, std::shared_ptr<http::Server> opened,
                 Access access, ShowLog log, const std::function<assembly::StoreNotice()>& notice)
    : ServiceThread({opened, &opened->second_thread()}, file, node, notice, [this] { follow_show(); }),
      show(*file),
      listed(*file),
      listener(std::move(opened)),
      front(listener, file, node, notice),
      router(std::move(access)),
      poller(show, node, *server, controller_queue) {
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

void Service::follow_show() {
  listed = without_removed(*model);
  show::Show next = *model;
  keep_length(show.nodes, next.nodes);
  keep_length(show.links, next.links);
  keep_length(show.streams, next.streams);
  show = std::move(next);
  poller.follow_show(home());
  for (const auto& follow : show_listeners_) follow();
}

void Service::handle(http::Request request, std::shared_ptr<http::Responder> responder) {
  if (router.is_quick(request)) return router.handle(std::move(request), std::move(responder));
  server->post([this, request = std::move(request),
                relay = std::make_shared<http::ResponseRelay>(std::move(responder), *listener)]() mutable {
    reads_.handle(std::move(request), std::move(relay));
  });
}

void Service::attend(control::ControllerApi& desk) {
  // First, so that this thread has an event before the front's client can ask about it.
  controller_queue.listen_to(desk);
  const auto must_wait = [&] { return !notice_().may_lead && desk.leadership().leading; };
  if (const std::optional<control::Request> held = desk.take_held_mutes(); held && !must_wait()) desk.submit(*held);
  const bool has_muted = front.controller_queue.attend(desk, must_wait);
  controller_queue.attend(desk, must_wait, has_muted);
}

void Service::wake_with(const std::function<void()>& wake) {
  front.controller_queue.wake_with(wake);
  controller_queue.wake_with(wake);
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
