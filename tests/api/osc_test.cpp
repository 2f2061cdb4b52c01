#include <gmock/gmock.h>

#include "api/osc/commands.hpp"

namespace corvane::api::osc {
namespace {

using namespace std::string_view_literals;

Result<std::vector<Message>> parsed(std::string_view packet) { return parse(Blob(packet.begin(), packet.end())); }

std::string asked(const Message& message) {
  const auto request = request_for(message);
  return !request ? "refused" : *request ? (*request)->target + (*request)->body : "nothing";
}

TEST(Osc, ABundleGivesItsMessagesInOrderUnlessItIsCutShortOrTimedForLater) {
  std::string bundle("#bundle\0\0\0\0\0\0\0\0\1\0\0\0\x0c/a\0\0,sT\0hi\0\0\0\0\0\x0c/b\0\0,f\0\0\x3f\x80\0\0"sv);
  EXPECT_THAT(parsed(bundle).value(), testing::ElementsAre(Message{"/a", {"hi", 1.0}}, Message{"/b", {1.0}}));
  EXPECT_FALSE(parsed(bundle.substr(0, bundle.size() - 1)));
  bundle[8] = '\xff';
  EXPECT_THAT(parsed(bundle).error().message, testing::HasSubstr("timed for later"));
}

TEST(Osc, TheReleaseOfAButtonRecallsNothing) {
  EXPECT_EQ(asked({"/corvane/scene/recall", {"a/b c", 1.0}}), "/api/v1/scenes/a%2Fb%20c/recall");
  EXPECT_EQ(asked({"/corvane/scene/recall", {"encore", 0.0}}), "nothing");
  EXPECT_EQ(asked({"/corvane/unmute", {"*", 0.0}}), "nothing");
}

TEST(Osc, AMuteIsASwitchAndTakesTheOutputsOfTheCommandLine) {
  EXPECT_EQ(asked({"/corvane/mute", {"*"}}), R"(/api/v1/outputs{"edits":[{"receiver":"*","muted":true}]})");
  EXPECT_EQ(asked({"/corvane/mute", {"amp:3-4", 0.0}}),
            R"(/api/v1/outputs{"edits":[{"receiver":"amp","muted":false,"output":3,"channels":2}]})");
  EXPECT_EQ(asked({"/corvane/mute", {"amp", 0.5}}), "refused");
  EXPECT_EQ(asked({"/corvane/mute", {}}), "refused");
}

}  // namespace
}  // namespace corvane::api::osc
