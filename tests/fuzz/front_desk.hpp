// The controller's whole web service, NMOS included, before a controller on a stand: no socket, and no second thread.
#pragma once

#include <deque>

#include "api/nmos/node.hpp"
#include "fuzz/stand.hpp"

namespace corvane::fuzz {

class FrontDesk {
 public:
  explicit FrontDesk(Stand& controller);

  /// Asserts that any answer is one that HTTP can carry, and is what it says it is. Empty if it still waits.
  std::optional<http::Response> ask(http::Request request);

  /// Runs the service's timers once, so that it surveys the plant.
  void tick();

  /// Every GET of the API, and of NMOS too if `everything`.
  std::vector<std::string> pages(bool everything);

 private:
  struct Loop final : http::Server {
    http::Address address() const override { return {}; }
    void start(http::Site&) override {}
    void stop() override {}
    void in_background(std::function<void()> work, std::function<void()> then) override {
      work();
      post(std::move(then));
    }
    void post(std::function<void()> work) override { posted.push_back(std::move(work)); }
    void after(Duration, std::function<void()> work) override { timers.push_back(std::move(work)); }

    std::deque<std::function<void()>> posted, timers;
  };

  void settle();

  Stand& controller_;
  api::Service service_;
  Loop& loop_;
  api::nmos::Node nmos_;
};

}  // namespace corvane::fuzz
