#include "fuzz/front_desk.hpp"

namespace corvane::fuzz {
namespace {

struct Client final : http::Responder {
  void respond(http::Response given) override {
    CORVANE_ASSERT(given.status >= 200 && given.status < 600 && given.status != 500);
    for (const auto& [name, value] : given.headers) CORVANE_ASSERT(value.find_first_of("\r\n") == value.npos);
    const bool json = http::field(given.headers, "content-type") == "application/json";
    CORVANE_ASSERT(json ? api::Json::accept(given.body) : given.status < 400);
    if (!response) response = std::move(given);
  }
  void begin_stream(http::Response given) override { respond(std::move(given)); }
  bool append(std::string_view) override { return true; }

  std::optional<http::Response> response;
};

/// An empty one, so that no input depends on those before it.
api::ShowLog show_log() {
  const std::filesystem::path file = recording().folder / "show-log.jsonl";
  std::filesystem::remove(file);
  return api::ShowLog::open(file).value();
}

}  // namespace

FrontDesk::FrontDesk(Stand& controller)
    : controller_(controller),
      service_(recording().show, recording().node("controller"), std::make_unique<Loop>(), {}, show_log(),
               [] { return assembly::StoreNotice{}; }),
      loop_(static_cast<Loop&>(*service_.server)),
      nmos_(service_, {.port = 8480}, {}) {
  settle();
}

// An errand that is slow ends the queue's share of a turn, so it may take several to empty it.
void FrontDesk::settle() {
  for (int round = 0; round < 100; ++round) {
    service_.attend(controller_.desk());
    controller_.run();
    if (loop_.posted.empty()) return;
    for (const auto& work : std::exchange(loop_.posted, {})) work();
  }
}

void FrontDesk::tick() {
  for (const auto& work : std::exchange(loop_.timers, {})) work();
  settle();
}

std::optional<http::Response> FrontDesk::ask(http::Request request) {
  const auto client = std::make_shared<Client>();
  if (std::optional<http::Response> refusal = service_.router.screen(request)) {
    client->respond(std::move(*refusal));
  } else {
    service_.router.handle(std::move(request), client);
    settle();
  }
  return client->response;
}

std::vector<std::string> FrontDesk::pages(bool everything) {
  std::vector<std::string> paths;
  for (const api::Endpoint& endpoint : service_.router.endpoints()) {
    const bool ours = endpoint.path.starts_with("/api/v1/") || endpoint.path == "/metrics";
    if (endpoint.method != "GET" || !(ours || (everything && endpoint.path.starts_with("/x-")))) continue;
    std::string path = endpoint.path;
    if (const std::size_t at = path.find("{name}"); at != path.npos) {
      path.replace(at, 6,
                   path.find("devices") != path.npos ? "amp"
                   : path.find("sdp") != path.npos   ? "drums"
                                                     : "encore");
    }
    paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace corvane::fuzz
