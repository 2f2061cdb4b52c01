#include "api/controller_queue.hpp"

namespace corvane::api {
namespace {

/// However many clients ask, the protocol gets its turn.
constexpr Duration kShareOfATurn = 500us;

}  // namespace

ControllerQueue::Errand ControllerQueue::take(const std::function<bool()>& must_wait) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || waiting_.empty() || must_wait()) return nullptr;
  Errand errand = std::move(waiting_.front());
  waiting_.pop_front();
  return errand;
}

void ControllerQueue::pass_on_show(const control::ControllerApi& desk) {
  const std::shared_ptr<const control::StoredShow> show = desk.show();
  if (std::exchange(show_, show) != show) server_.post([this, show] { on_show_(*show); });
}

void ControllerQueue::attend(control::ControllerApi& desk, const std::function<bool()>& must_wait) {
  if (!std::exchange(subscribed_, true)) {
    desk.subscribe([this, &desk](const control::Event& event) {
      pass_on_show(desk);
      server_.post([this, event] {
        for (const auto& listener : listeners_) listener(event);
      });
    });
  }
  const auto until = std::chrono::steady_clock::now() + kShareOfATurn;
  while (const Errand errand = take(must_wait)) {
    errand(desk);
    if (std::chrono::steady_clock::now() >= until) break;
  }
}

}  // namespace corvane::api
