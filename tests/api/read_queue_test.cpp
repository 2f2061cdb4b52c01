// However many reads a caller sends, they hold up no change, and no other caller for more than one of them.
#include "api/read_queue.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "api/nmos/node.hpp"
#include "api/service.hpp"
#include "show/example.hpp"
#include "worlds/scratch.hpp"

namespace corvane::api {
namespace {

struct ManualServer final : http::Server {
  http::Address address() const override { return {}; }
  void start(http::Site& served) override { site = &served; }
  void stop() override {}
  void post(std::function<void()> work) override { due.push_back(std::move(work)); }
  void after(Duration, std::function<void()> work) override { due.push_back(std::move(work)); }
  void in_background(std::function<void()> work, std::function<void()> then) override {
    due.insert(due.end(), {work, then});
  }

  void run() {
    for (; !due.empty(); due.pop_front()) due.front()();
  }

  http::Site* site = nullptr;
  std::deque<std::function<void()>> due;
};

struct Client final : http::Responder {
  void respond(http::Response response) override { status = response.status; }
  void begin_stream(http::Response) override {}
  bool append(std::string_view) override { return true; }

  int status = 0;
};

Access anna_and_ben() {
  const evidence::Scratch folder;
  std::ofstream(folder.path() / "tokens") << "operator anna anna-0123456789abcdef\nviewer ben ben-0123456789abcdef\n";
  return Access::load(folder.path() / "tokens").value();
}

struct AFloodOfReads : testing::Test {
  AFloodOfReads() {
    const Handler note = [this](const Call& call, std::string_view) { served.push_back(call.caller.name); };
    router.add({"GET", "/page", Role::viewer, note});
    router.add({"POST", "/routes", Role::operator_, note});
    router.add({"GET", "/log", Role::viewer, [this](const Call& call, std::string_view) {
                  served.push_back(call.caller.name);
                  controller_queue.ask([](control::ControllerApi& desk) { return desk.log(0, 1); }, [](const auto&) {});
                }});
  }

  int send(const std::string& who, const char* method, const char* path) {
    const auto client = std::make_shared<Client>();
    reads.handle({method, path, {{"authorization", "Bearer " + who + "-0123456789abcdef"}}}, client);
    return client->status;
  }

  ManualServer server;
  ControllerQueue controller_queue{server, [](const control::StoredShow&) {}};
  Router router{anna_and_ben()};
  ReadQueue reads{router, server, controller_queue};
  std::vector<std::string> served;
};

TEST_F(AFloodOfReads, PutsOnlyOneQuestionToTheControllerAheadOfAChange) {
  for (int i = 0; i < 100; ++i) send("ben", "GET", "/log");
  server.run();
  send("anna", "POST", "/routes");
  EXPECT_THAT(served, testing::ElementsAre("ben", "anna"));
}

TEST_F(AFloodOfReads, TakesTurnsWithAnotherCallersReads) {
  for (int i = 0; i < 4; ++i) send("ben", "GET", "/page");
  for (int i = 0; i < 2; ++i) send("anna", "GET", "/page");
  server.run();
  EXPECT_THAT(served, testing::ElementsAre("ben", "anna", "ben", "anna", "ben", "ben"));
}

TEST_F(AFloodOfReads, IsRefusedBeyondALimitThatIsOnlyItsCallers) {
  for (std::size_t i = 0; i <= ReadQueue::kMostWaiting; ++i) ASSERT_EQ(send("ben", "GET", "/page"), 0);
  EXPECT_EQ(send("ben", "GET", "/page"), 429);
  EXPECT_EQ(send("anna", "GET", "/page"), 0);
}

TEST(AShowFile, IsNotReadOnTheThreadThatTakesEdits) {
  const evidence::Scratch folder;
  const show::Show show =
      show::parse_show("grandmaster = [{ name = 'gm' }]\ncontroller = [{ name = 'control' }]", "show.toml").value();
  Service service(show, *find_node(show, "control"), std::make_unique<ManualServer>(), {},
                  ShowLog::open(folder.path() / "log").value(), [] { return assembly::StoreNotice{}; });
  for (const auto& [method, path] : {std::pair("POST", "/api/v1/show/diff"), std::pair("PUT", "/api/v1/show")}) {
    const auto client = std::make_shared<Client>();
    service.site().handle({method, path, {}, R"({"text": "no show"})"}, client);
    EXPECT_EQ(client->status, 0);
    static_cast<ManualServer&>(*service.server).run();
    EXPECT_EQ(client->status, 400);
  }
}

TEST(AFloodOfExports, PutsOnlyOneAheadOfAnApply) {
  const evidence::Scratch folder;
  const show::Show show = show::example("[[controller]]\nname = 'control'\nswitch = 'core'");
  Service service(show, *find_node(show, "control"), std::make_unique<ManualServer>(), {},
                  ShowLog::open(folder.path() / "log").value(), [] { return assembly::StoreNotice{}; });
  std::vector<std::string> served;
  for (const char* method : {"GET", "PUT"}) {
    service.router.add({method, "/file", Role::viewer, [&, method](const Call& call, std::string_view) {
                          service.in_background(
                              call, [&, method](const show::Show&) { return served.emplace_back(method); },
                              [](const auto&) {});
                        }});
  }
  for (int i = 0; i < 32; ++i) service.router.handle({"GET", "/file"}, std::make_shared<Client>());
  service.router.handle({"PUT", "/file"}, std::make_shared<Client>());
  static_cast<ManualServer&>(*service.server).run();
  ASSERT_EQ(served.size(), 9);
  EXPECT_EQ(served[1], "PUT");
}

TEST(AFloodOfReadsWithNmos, IsQueuedAndRefusedAllTheSame) {
  const evidence::Scratch folder;
  const show::Show show = show::example("[[controller]]\nname = 'control'\nswitch = 'core'");
  auto listener = std::make_unique<ManualServer>();
  ManualServer& server = *listener;
  Service service(show, show::find_node(show, "control").value(), std::move(listener), anna_and_ben(),
                  ShowLog::open(folder.path() / "log").value(), [] { return assembly::StoreNotice{}; });
  const nmos::Node node(service, {}, {});
  const auto client = std::make_shared<Client>();
  for (std::size_t i = 0; i < ReadQueue::kMostWaiting + 2; ++i)
    server.site->handle({"GET", "/api/v1/log", {{"authorization", "Bearer ben-0123456789abcdef"}}}, client);
  server.run();
  EXPECT_EQ(client->status, 429);
}

}  // namespace
}  // namespace corvane::api
