#include "api/read_queue.hpp"

#include <ctime>

namespace corvane::api {
namespace {

Duration processor_time_of_thread() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

}  // namespace

void ReadQueue::handle(http::Request request, std::shared_ptr<http::Responder> responder) {
  if (request.method != "GET" && request.method != "HEAD")
    return router_.handle(std::move(request), std::move(responder));
  std::deque<Read>& reads = waiting_[router_.access().identify(request.headers).name];
  if (reads.size() >= kMostWaiting) {
    return responder->respond(
        error_response(429, fmt::format("{} of your requests are waiting already", kMostWaiting)));
  }
  reads.push_back({std::move(request), std::move(responder)});
  if (!serving_) serve_next();
}

void ReadQueue::serve_next() {
  serving_ = !waiting_.empty();
  if (!serving_) return;
  auto caller = waiting_.upper_bound(last_served_);
  if (caller == waiting_.end()) caller = waiting_.begin();
  last_served_ = caller->first;
  Read read = std::move(caller->second.front());
  caller->second.pop_front();
  if (caller->second.empty()) waiting_.erase(caller);

  const auto rest = [this, began = processor_time_of_thread()](bool /*answered*/ = true) {
    server_.after(processor_time_of_thread() - began, [this] { serve_next(); });
  };
  const std::uint64_t asked = controller_queue_.questions_asked();
  if (read.responder->has_gone()) {
    read.responder->respond(error_response(503, kClientHasGone));
  } else {
    router_.handle(std::move(read.request), std::move(read.responder));
  }
  if (controller_queue_.questions_asked() == asked) return rest();
  // Answers come in order, so this one comes after the read's own has been used.
  controller_queue_.ask([](control::ControllerApi&) { return true; }, rest);
}

}  // namespace corvane::api
