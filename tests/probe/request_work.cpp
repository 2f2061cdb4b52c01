// A controller with its API and no boxes, on one thread and a clock of its own, for callgrind to count.
// Each line of input is a request in JSON, and gets a line with its answer. The counts are named by where the work
// would be done: `front` and `controller` are what a mute waits for, and all else is `apart`.
#include <valgrind/callgrind.h>

#include <deque>
#include <iostream>

#include "api/nmos/node.hpp"
#include "api/service.hpp"
#include "assembly/routing_settings.hpp"
#include "control/leader/controller.hpp"
#include "show/load.hpp"

namespace corvane {
namespace {

using Work = std::function<void()>;

class Counter {
 public:
  void begin(std::string request) { request_ = std::move(request); }

  void count_as(const char* place, const Work& work) {
    dump();
    const char* outer = std::exchange(place_, place);
    work();
    dump();
    place_ = outer;
  }

 private:
  void dump() const {
    const std::string name = fmt::format("{} {}", place_ != nullptr ? place_ : "nowhere", request_);
    if (place_ != nullptr) CALLGRIND_DUMP_STATS_AT(name.c_str());
    CALLGRIND_ZERO_STATS;
  }

  std::string request_ = "start";
  const char* place_ = nullptr;
};

/// Both of the server's threads, and their background.
class Threads final : public http::Server {
 public:
  struct Thread final : http::Executor {
    void post(Work work) override { posted.push_back(std::move(work)); }
    /// Only what is periodic has a round delay of 100 ms or more.
    void after(Duration delay, Work work) override {
      (delay >= 100ms && delay % 1ms == 0ns ? periodic : posted).push_back(std::move(work));
    }
    void in_background(Work work, Work then) override {
      background.emplace_back([this, work = std::move(work), then = std::move(then)]() mutable {
        work();
        post(std::move(then));
      });
    }

    std::deque<Work> posted, periodic, background;
  };

  http::Address address() const override { return {}; }
  void start(http::Site& served) override { site = &served; }
  void stop() override {}
  http::Executor& second_thread() override { return second; }
  void post(Work work) override { front.post(std::move(work)); }
  void after(Duration delay, Work work) override { front.after(delay, std::move(work)); }
  void in_background(Work work, Work then) override { front.in_background(std::move(work), std::move(then)); }

  http::Site* site = nullptr;
  Thread front, second;
};

struct Client final : http::Responder {
  void respond(http::Response given) override {
    if (!response) response = std::move(given);
  }
  void begin_stream(http::Response given) override { respond(std::move(given)); }
  bool append(std::string_view /*more*/) override { return false; }

  std::optional<http::Response> response;
};

class LoneController final : control::Outlet {
 public:
  LoneController(const show::Show& show, const std::string& tokens, const std::string& log)
      : node_(static_cast<NodeId>(std::ranges::find(show.nodes, show::Role::controller, &show::Node::role) -
                                  show.nodes.begin())),
        controller_(assembly::controller_config(show, node_).routing, 1, *this, [this] { return now_; }),
        service_(show, node_, std::make_unique<Threads>(), api::Access::load(tokens).value(),
                 api::ShowLog::open(log).value(), [] { return assembly::StoreNotice{}; }),
        threads_(static_cast<Threads&>(*service_.listener)),
        nmos_(service_, {.port = 8480}, {}) {
    controller_.run_long_work_with([this](const Work& work) { counter_.count_as("apart", work); });
    service_.wake_with([this] { is_woken_ = true; });
    controller_.on_opened({});
    settle();
    hear_a_spare(show.uid, show.nodes[node_].uid);
    for (int second = 0; second < 6; ++second, now_ += 1s) settle();
  }

  /// With no target it only lets the periodic work come round, such as a survey.
  http::Response ask(const api::Json& asked) {
    counter_.begin(asked.at("name"));
    if (!asked.contains("target")) {
      run_all("apart", threads_.second.periodic);
      settle();
      return {};
    }
    http::Request request{asked.at("method"),
                          asked.at("target"),
                          {{"authorization", "Bearer " + asked.at("token").get<std::string>()}},
                          asked.at("body")};
    const auto client = std::make_shared<Client>();
    counter_.count_as("front", [&] { threads_.site->handle(std::move(request), client); });
    settle();
    return client->response.value_or(http::Response{.status = 0});
  }

 private:
  /// A show is founded only once some box has been heard.
  void hear_a_spare(Uid show, Uid controller) {
    control::proto::ShowReport report;
    report.set_box("spare");
    report.set_life(1);
    report.set_file_show(show);
    const control::Holder spare = control::holder_of(report.box());
    for (int each = 1; each < 30; ++each, now_ += 100ms) {
      report.set_sequence(each);
      control::ControlTransport(spare, *this).send(controller, report, {spare});
      settle();
    }
  }

  void send(Leg leg, Uid /*to*/, Bytes datagram) override {
    if (control::ControlTransport::sender_of(datagram) == control::holder_of("spare"))
      controller_.on_datagram(leg, datagram, now_);
  }
  void commit(Transaction /*transaction*/) override { is_committing_ = true; }
  control::KeyStore& keys() override { return keys_; }

  bool run_all(const char* place, std::deque<Work>& due) {
    if (due.empty()) return false;
    counter_.count_as(place, [&] {
      for (const Work& work : std::exchange(due, {})) work();
    });
    return true;
  }

  void settle() {
    for (bool is_busy = true; is_busy;) {
      is_woken_ = false;
      counter_.count_as("controller", [&] {
        if (std::exchange(is_committing_, false)) controller_.on_committed();
        service_.attend(controller_);
        controller_.run();
      });
      is_busy = run_all("front", threads_.front.posted);
      for (auto* due : {&threads_.second.posted, &threads_.second.background, &threads_.front.background})
        is_busy |= run_all("apart", *due);
      is_busy |= is_woken_ || is_committing_;
    }
  }

  Counter counter_;
  control::KeyStore keys_;
  LocalTime now_ = LocalTime{} + 1h;
  bool is_committing_ = false;
  bool is_woken_ = false;
  NodeId node_;
  control::Controller controller_;
  api::Service service_;
  Threads& threads_;
  api::nmos::Node nmos_;
};

}  // namespace
}  // namespace corvane

/// SHOW TOKENS LOG
int main(int count, char** words) try {
  using namespace corvane;
  CORVANE_ASSERT(count == 4);
  LoneController controller(show::load_show(words[1]).value(), words[2], words[3]);
  for (std::string line; std::getline(std::cin, line);) {
    const http::Response response = controller.ask(api::Json::parse(line));
    std::cout << api::text_of({{"status", response.status}, {"body", response.body}}) << '\n' << std::flush;
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
