#include "api/service.hpp"

#include "api/embedded.hpp"

namespace corvane::api {
namespace {

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

void serve_index(Service& service) {
  service.router.add(
      {"GET", "/api/v1", Role::stranger, [&service](const Call& call, std::string_view) {
         Json endpoints = Json::array();
         for (const Endpoint& each : service.router.endpoints()) {
           if (!each.path.starts_with("/api/v1")) continue;
           endpoints.push_back({{"method", each.method}, {"path", each.path}, {"needs", name(each.needs)}});
         }
         call.answer({{"you", {{"role", name(call.caller.role)}, {"name", text_or_null(call.caller.name)}}},
                      {"endpoints", std::move(endpoints)}});
       }});
}

}  // namespace

Service::Service(const show::Show& plant, NodeId node, std::unique_ptr<http::Server> listener, Access access,
                 ShowLog log, std::function<worlds::StoreNotice()> notice)
    : show(plant),
      server(std::move(listener)),
      hatch(*server),
      router(std::move(access)),
      lookout(plant, node, *server, hatch),
      name_(plant.nodes[node].name),
      notice_(std::move(notice)) {
  serve_index(*this);
  serve_changes(*this);
  serve_listings(*this);
  serve_streams(*this);
  serve_events(*this);
  serve_health(*this);
  serve_metrics(*this);
  serve_show_log(*this, std::move(log));
  serve_rehearsal(*this);
  serve_orders(*this);
  for (const EmbeddedFile& file : embedded_files()) router.add_file(file.path, file.name, file.content);
}

void Service::send_to_leader(const Call& call, const routing::Leadership& leadership) const {
  const std::string leader = notice_().leader;
  http::Response response;
  if (!leader.empty()) {
    response = json_response(
        307, {{"error", fmt::format("{} is standing by; the leader is at {}", name_, leader)}, {"leader", leader}});
    response.headers["location"] = leader + call.target;
  } else {
    response = error_response(503, leadership.trouble.empty()
                                       ? name_ + " does not lead just now, and knows of nobody who does; try again"
                                       : fmt::format("{} cannot use its store: {}", name_, leadership.trouble));
    response.headers.emplace("retry-after", "1");
  }
  call.responder->respond(std::move(response));
}

Json Service::describe(const routing::Leadership& leadership) const {
  const worlds::StoreNotice notice = notice_();
  return {{"name", name_},
          {"leading", leadership.leading},
          {"epoch", leadership.epoch},
          {"leader", leadership.leading ? Json() : text_or_null(notice.leader)},
          {"trouble", text_or_null(leadership.trouble)},
          {"warning", text_or_null(notice.warning)}};
}

}  // namespace corvane::api
