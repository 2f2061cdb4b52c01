// Serves GET requests one at a time, so that no number of them can delay a change, or another caller's reads.
#pragma once

#include <deque>
#include <map>

#include "api/controller_queue.hpp"
#include "api/router.hpp"

namespace corvane::api {

/// Every other method goes straight to the router. A change therefore waits behind one read at most, both on the
/// server's thread and on the controller's. Callers take turns, and reads get half of the server's time at most.
class ReadQueue {
 public:
  /// For each caller. One more is refused with 429.
  static constexpr std::size_t kMostWaiting = 128;

  ReadQueue(Router& router, http::Executor& server, ControllerQueue& controller_queue)
      : router_(router), server_(server), controller_queue_(controller_queue) {}

  void handle(http::Request request, std::shared_ptr<http::Responder> responder);

 private:
  struct Read {
    http::Request request;
    std::shared_ptr<http::Responder> responder;
  };

  void serve_next();

  Router& router_;
  http::Executor& server_;
  ControllerQueue& controller_queue_;
  std::map<std::string, std::deque<Read>> waiting_;  ///< by the caller's name
  std::string last_served_;
  bool serving_ = false;
};

}  // namespace corvane::api
