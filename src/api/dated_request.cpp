#include "api/dated_request.hpp"

#include "control/table/settings.hpp"

namespace corvane::api {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLongestUnread = 1s;
/// The kernel dates a request only to a few milliseconds, so those that come promptly keep their order of arrival.
constexpr Duration kLeastAge = 50ms;
constexpr std::uint64_t kOldestMs = Duration{1000h} / 1ms;

}  // namespace

DatedRequest::DatedRequest(const Call& call, control::Request request, bool is_in_lockstep)
    : request_(std::move(request)),
      given_(Clock::now() - call.unread - 1ms * static_cast<std::int64_t>(call.number("age_ms", 0, kOldestMs))),
      is_stale_(call.unread > kLongestUnread),
      is_in_lockstep_(is_in_lockstep) {
  request_.age_is_exact = request_.has_new_id || !call.text("age_ms").empty();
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
  return is_of_mutes(request_) ? desk.submit(as_of_now()) : desk.submit(request_);
}

}  // namespace corvane::api
