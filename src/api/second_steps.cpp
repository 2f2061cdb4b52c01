#include "api/second_steps.hpp"

namespace corvane::api {

control::Reply SecondSteps::submit(control::ControllerApi& desk,
                                   const std::shared_ptr<patch_files::ShowThenPatch>& steps) {
  control::Reply reply = patch_files::submit(desk, *steps);
  const bool waits = reply.outcome == control::Outcome::unavailable && steps->edit_order != 0;
  if (!waits || (waiting_ && waiting_->edit_order > steps->edit_order)) return reply;
  if (!std::exchange(waiting_, steps)) service_.server->post([this] { try_again_soon(); });
  return reply;
}

void SecondSteps::try_again_soon() {
  const auto go_on = [this](control::ControllerApi& desk) {
    if (!go_on_unasked(desk, *waiting_)) waiting_.reset();
    return waiting_ != nullptr;
  };
  service_.server->after(50ms, [this, go_on] {
    service_.hatch.ask(go_on, [this](bool still_waits) {
      if (still_waits) try_again_soon();
    });
  });
}

}  // namespace corvane::api
