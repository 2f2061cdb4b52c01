#include "api/hatch.hpp"

namespace corvane::api {
namespace {

/// However many clients ask, the protocol gets its turn.
constexpr Duration kShareOfATurn = 500us;

}  // namespace

Hatch::Errand Hatch::take() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || waiting_.empty()) return nullptr;
  Errand errand = std::move(waiting_.front());
  waiting_.pop_front();
  return errand;
}

void Hatch::attend(routing::Desk& desk) {
  if (!std::exchange(subscribed_, true)) {
    desk.subscribe([this](const routing::Event& event) {
      server_.post([this, event] {
        for (const auto& listener : listeners_) listener(event);
      });
    });
  }
  const auto until = std::chrono::steady_clock::now() + kShareOfATurn;
  while (const Errand errand = take()) {
    errand(desk);
    if (std::chrono::steady_clock::now() >= until) break;
  }
}

}  // namespace corvane::api
