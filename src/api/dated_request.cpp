#include "api/dated_request.hpp"

#include <algorithm>

namespace corvane::api {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLongestUnread = 1s;
/// The kernel dates a request only to a few milliseconds, so those that come promptly keep their order of arrival.
constexpr Duration kLeastAge = 50ms;
constexpr std::uint64_t kOldestMs = Duration{1000h} / 1ms;

bool sets_any(const control::Request& request, const auto& is_chosen) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  return patch && std::ranges::any_of(patch->settings, is_chosen);
}

bool mutes(const control::OutputEdit& edit) { return edit.setting == control::Setting::mute && edit.value != 0; }

bool needs_age(const control::OutputEdit& edit) {
  return edit.setting == control::Setting::mute || edit.setting == control::Setting::tone;
}

}  // namespace

DatedRequest::DatedRequest(const Call& call, control::Request request, bool is_in_lockstep)
    : request_(std::move(request)),
      given_(Clock::now() - call.unread - 1ms * static_cast<std::int64_t>(call.number("age_ms", 0, kOldestMs))),
      is_stale_(call.unread + call.connecting > kLongestUnread),
      is_in_lockstep_(is_in_lockstep) {
  request_.age_is_exact = request_.has_new_id || !call.text("age_ms").empty();
  // A browser may have begun to connect before the crew acted, and a mute must never look older than it is.
  if (!sets_any(request_, mutes)) given_ -= call.connecting;
}

control::Request DatedRequest::as_of_now() const {
  control::Request request = request_;
  if (const Duration age = Clock::now() - given_; age >= kLeastAge) {
    request.age = is_in_lockstep_ ? Duration{} : age;
    request.age_is_exact &= !is_in_lockstep_;
  }
  return request;
}

control::Reply DatedRequest::submit_to(control::ControllerApi& desk) const {
  return sets_any(request_, needs_age) ? desk.submit(as_of_now()) : desk.submit(request_);
}

}  // namespace corvane::api
