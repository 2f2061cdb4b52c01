#include "api/controller_queue.hpp"

namespace corvane::api {
namespace {

/// However many clients ask, the protocol gets its turn.
constexpr Duration kShareOfATurn = 500us;

/// An errand cannot be cut short. So a controller that is behind is then left to read, for a turn for each so much of
/// it. Such a turn takes one to five times that.
constexpr Duration kWorthATurn = 8ms;
constexpr std::int64_t kMostTurnsYielded = 64;

/// More than there can be connections, so only a flood of OSC reaches it. Mutes have as much room again.
constexpr std::size_t kMostWaiting = 2048;

}  // namespace

bool ControllerQueue::has_room_for(Urgency urgency) {
  const std::scoped_lock lock(mutex_);
  return waiting_.size() - follow_ups_ < kMostWaiting * (urgency == Urgency::mute ? 2 : 1);
}

void ControllerQueue::wake_with(const std::function<void()>& wake) {
  const std::scoped_lock lock(mutex_);
  wake_ = wake;
}

void ControllerQueue::add(Errand errand) {
  std::unique_lock lock(mutex_);
  ++asked_;
  if (errand.urgency == Urgency::follow_up) ++follow_ups_;
  auto place = waiting_.end();
  while (errand.urgency == Urgency::mute && place != waiting_.begin() && std::prev(place)->urgency <= Urgency::usual)
    --place;
  waiting_.insert(place, std::move(errand));
  const std::function<void()> wake = wake_;
  lock.unlock();
  wake();
}

std::optional<ControllerQueue::Errand> ControllerQueue::take(const std::function<bool()>& must_wait, Urgency least) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || waiting_.empty() || must_wait()) return std::nullopt;
  if (waiting_.front().urgency < least) {
    was_held_back_ = true;
    return std::nullopt;
  }
  Errand errand = std::move(waiting_.front());
  waiting_.pop_front();
  if (errand.urgency == Urgency::follow_up) --follow_ups_;
  return errand;
}

void ControllerQueue::send_mutes_ahead(control::ControllerApi& desk) {
  std::vector<MuteAhead> mutes;
  std::unique_lock lock(mutex_);
  for (Errand& errand : waiting_) {
    if (errand.ahead) mutes.push_back(std::exchange(errand.ahead, {}));
  }
  lock.unlock();
  for (const MuteAhead& send : mutes) send(desk);
}

void ControllerQueue::pass_on_show(const control::ControllerApi& desk) {
  const std::shared_ptr<const control::StoredShow> show = desk.show();
  if (std::exchange(show_, show) != show) server_.post([this, show] { on_show_(*show); });
}

/// An unmute passes nothing, and a mute does not pass an unmute. So nothing may be held back ahead of one.
bool ControllerQueue::has_unmute() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(waiting_, Urgency::unmute, &Errand::urgency) > 0;
}

void ControllerQueue::listen_to(control::ControllerApi& desk) {
  if (std::exchange(subscribed_, true)) return;
  desk.subscribe([this, &desk](const control::Event& event) {
    pass_on_show(desk);
    pass_on(event);
  });
}

void ControllerQueue::pass_on(const control::Event& event) {
  const auto* news = std::get_if<control::DeviceIncident>(&event);
  if (news != nullptr && !incidents_.admit(*news)) return;
  server_.post([this, event] {
    if (std::holds_alternative<control::DeviceIncident>(event)) incidents_.note_served();
    for (const auto& listener : listeners_) listener(event);
  });
}

bool ControllerQueue::attend(control::ControllerApi& desk, const std::function<bool()>& must_wait, bool has_muted) {
  listen_to(desk);
  for (const control::DeviceIncident& loss : incidents_.take_losses()) pass_on(loss);
  const auto began = std::chrono::steady_clock::now();
  const bool lets_it_read = turns_to_yield_ > 0 && desk.is_behind();
  turns_to_yield_ = lets_it_read ? turns_to_yield_ - 1 : 0;
  const bool yields = desk.has_deadline() || lets_it_read;
  const Urgency least = yields && !has_unmute() ? Urgency::mute : Urgency::follow_up;
  while (const std::optional<Errand> errand = take(must_wait, has_muted ? Urgency::mute : least)) {
    errand->run(desk);
    has_muted = errand->urgency == Urgency::mute;
    const Duration spent = std::chrono::steady_clock::now() - began;
    if (spent < kShareOfATurn) continue;
    if (!yields) turns_to_yield_ = std::min(spent / kWorthATurn, kMostTurnsYielded);
    wake_();
    break;
  }
  if (std::exchange(was_held_back_, false) && has_muted) wake_();
  return has_muted;
}

}  // namespace corvane::api
