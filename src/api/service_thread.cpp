#include "api/service_thread.hpp"

#include <spdlog/spdlog.h>

#include "show/document.hpp"

namespace corvane::api {

Result<std::shared_ptr<const show::Show>> model_of(const control::StoredShow& stored) {
  if (stored.model) return stored.model;
  return show::from_document(stored.document).map([](show::Show&& show) {
    return std::make_shared<const show::Show>(std::move(show));
  });
}

ServiceThread::ServiceThread(std::shared_ptr<http::Executor> thread, std::shared_ptr<const show::Show> file,
                             NodeId node, std::function<assembly::StoreNotice()> notice,
                             std::function<void()> on_new_show)
    : model(std::move(file)),
      server(std::move(thread)),
      controller_queue(*server, [this](const control::StoredShow& stored) { follow(stored); }),
      name_(model->nodes[node].name),
      notice_(std::move(notice)),
      home_(node),
      uid_(model->nodes[node].uid),
      on_new_show_(std::move(on_new_show)) {}

void ServiceThread::follow(const control::StoredShow& stored) {
  Result<std::shared_ptr<const show::Show>> next = model_of(stored);
  if (!next)
    return spdlog::error("the API cannot read version {} of the show: {}", stored.version, next.error().message);
  // To free a large show takes milliseconds.
  server->in_background([last = std::exchange(model, std::move(*next))] {}, [] {});
  version = stored.version;
  // A file that has lost its `was` gives this controller another uid, but the right name.
  const auto has_its_name = [&](const show::Node& it) {
    return it.role == show::Role::controller && it.name == name_ && !it.removed;
  };
  auto self = std::ranges::find(model->nodes, uid_, &show::Node::uid);
  if (self == model->nodes.end()) self = std::ranges::find_if(model->nodes, has_its_name);
  if (self != model->nodes.end()) {
    home_ = static_cast<NodeId>(self - model->nodes.begin());
    uid_ = self->uid;
    name_ = self->name;
  }
  if (on_new_show_) on_new_show_();
}

void ServiceThread::send_to_leader(const Call& call, const control::Leadership& leadership) const {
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

}  // namespace corvane::api
