#include "api/second_steps.hpp"

namespace corvane::api {

SecondSteps::SecondSteps(Service& service) : service_(service) {
  const auto look = [this] {
    service_.hatch.ask([this](control::ControllerApi& desk) { return go_on(desk), true; }, [](bool) {});
  };
  service.hatch.subscribe([look](const control::Event& event) {
    if (std::holds_alternative<control::Leadership>(event)) look();
  });
  look();
}

control::Reply SecondSteps::submit(control::ControllerApi& desk,
                                   const std::shared_ptr<patch_files::ShowThenPatch>& steps) {
  control::Reply reply = waiting_.submit(desk, steps);
  if (!waiting_.empty()) go_on_after(50ms);
  return reply;
}

void SecondSteps::go_on(control::ControllerApi& desk) {
  if (const std::optional<Duration> wait = waiting_.go_on(desk)) go_on_after(*wait);
}

void SecondSteps::go_on_after(Duration wait) {
  if (std::exchange(is_due_, true)) return;
  const auto question = [this](control::ControllerApi& desk) {
    is_due_ = false;
    return go_on(desk), true;
  };
  service_.server->post(
      [=, this] { service_.server->after(wait, [=, this] { service_.hatch.ask(question, [](bool) {}); }); });
}

}  // namespace corvane::api
