// A mute is read while the service's second thread is busy, and a read whose client has gone is not served.
#include <gtest/gtest.h>

#include <future>

#include "api/service.hpp"

#include "http/client.hpp"
#include "show/example.hpp"
#include "worlds/scratch.hpp"

namespace corvane::api {
namespace {

class ABusyService : public testing::Test {
 protected:
  ABusyService() {
    service_.router.add({"GET", "/long", Role::viewer, [this](const Call& call, std::string_view) {
                           has_begun_.set_value();
                           may_end_.get_future().wait();
                           call.answer({});
                         }});
    service_.router.add({"GET", "/file", Role::viewer, [this](const Call& call, std::string_view) {
                           while (call.text("abandoned") == "true" && !call.responder->has_gone())
                             std::this_thread::sleep_for(1ms);
                           service_.in_background(
                               call, [this](const show::Show&) { return ++files_made_; },
                               [call](int) { call.answer({}); });
                         }});
    service_.start();
  }

  int status_of(const http::Request& request, Duration patience = 60s) {
    const Result<http::Response> response = http::Client(service_.listener->address()).send(request, patience);
    return response ? response->status : 0;
  }

  const evidence::Scratch folder_;
  const show::Show show_ = show::example("[[controller]]\nname = 'control'\nswitch = 'core'");
  std::promise<void> has_begun_;
  std::promise<void> may_end_;
  std::atomic<int> files_made_ = 0;
  Service service_{show_, find_node(show_, "control").value(),           http::Server::open({}, {}).value(),
                   {},    ShowLog::open(folder_.path() / "log").value(), [] { return assembly::StoreNotice{}; }};
};

TEST_F(ABusyService, ReadsAMuteDuringALongRead) {
  const std::jthread viewer([this] { EXPECT_EQ(status_of({"GET", "/long"}), 200); });
  has_begun_.get_future().wait();
  // No controller would answer a whole one.
  EXPECT_EQ(status_of({"POST", "/api/v1/outputs", {}, R"({"edits": []})"}), 400);
  may_end_.set_value();
}

TEST_F(ABusyService, MakesNoFileForAClientThatHasGone) {
  EXPECT_EQ(status_of({"GET", "/file?abandoned=true"}, 200ms), 0);
  EXPECT_EQ(status_of({"GET", "/file"}), 200);
  EXPECT_EQ(files_made_, 1);
}

TEST_F(ABusyService, RefusesALongPatternAndTooManySettingsAtTheDoor) {
  EXPECT_EQ(status_of({"GET", "/file?receiver=" + std::string(64, '*')}), 200);
  EXPECT_EQ(status_of({"GET", "/file?receiver=" + std::string(65, '*')}), 400);
  const Json edits(control::kMostEdits + 1, Json{{"receiver", "rack"}, {"muted", true}});
  EXPECT_EQ(status_of({"POST", "/api/v1/outputs", {}, text_of({{"edits", edits}})}), 400);
}

}  // namespace
}  // namespace corvane::api
