// Who gets past the router: guessers, the holders of revoked tokens, and the other users of the machine.
#include <gtest/gtest.h>

#include "api/router.hpp"

namespace corvane::api {
namespace {

constexpr char kShort[] = "sixteen-letters!";
constexpr char kLong[] = "6f1c0d0e5b7a49d2a3c1e8f47b90d215";
constexpr uid_t kSomebodyElse = 54321;

class TokenAccess : public testing::Test {
 protected:
  TokenAccess() {
    router.add({"POST", "/mute", Role::operator_});
    router.add({"GET", "/routes", Role::viewer});
    router.add({"GET", "/who", Role::stranger});
  }

  void give_tokens() {
    ASSERT_TRUE(router.replace_tokens(fmt::format("operator anna {}\noperator ben {}\n", kShort, kLong), "tokens"));
  }

  int status(const std::string& token, const http::Source& source = {"10.0.0.1"}, const std::string& path = "/mute") {
    const http::Request head{
        path == "/mute" ? "POST" : "GET", path, {{"authorization", "Bearer " + token}}, "", source};
    return router.screen(head).value_or(http::Response{}).status;
  }

  /// Gives how many were answered.
  int guess(const http::Source& source, const std::string& path = "/mute") {
    int answered = 0;
    for (int n = 0; n < 1000; ++n) answered += status(fmt::format("guess-{}", n), source, path) == 429 ? 0 : 1;
    return answered;
  }

  Router router{Access()};
};

TEST_F(TokenAccess, AGuesserIsNotToldOfARightGuessEither) {
  give_tokens();
  EXPECT_LT(guess({"10.0.0.2"}, "/who"), 100);
  EXPECT_LT(guess({"10.0.0.1"}), 100);
  EXPECT_EQ(status(kShort), 429);
}

TEST_F(TokenAccess, AGuesserDoesNotLockOutTheCrew) {
  give_tokens();
  const http::Source own_user{"", geteuid()};
  ASSERT_EQ(status(kShort), 200);
  for (const http::Source& source : {http::Source{"10.0.0.1"}, {"", kSomebodyElse}, own_user}) guess(source);
  EXPECT_EQ(status(kShort), 200);
  EXPECT_EQ(status(kLong), 200);
  EXPECT_EQ(status(kShort, {"10.0.0.2"}), 200);
  EXPECT_EQ(status(kShort, {"", kSomebodyElse + 1}), 200);
  EXPECT_EQ(status(kShort, own_user), 200);
}

TEST_F(TokenAccess, RepeatingOneWrongTokenIsNotGuessing) {
  give_tokens();
  for (int n = 0; n < 100; ++n) ASSERT_EQ(status("last night's token"), 401);
  EXPECT_EQ(status(kShort), 200);
}

TEST_F(TokenAccess, AFileWithAMistakeStillRevokesAndGrantsNothing) {
  give_tokens();
  const std::string text = fmt::format("# operator anna {}\noperater ben {}\noperator cy {}x", kShort, kLong, kLong);
  EXPECT_FALSE(router.replace_tokens(text, "tokens"));
  EXPECT_EQ(status(kShort), 401);
  EXPECT_EQ(status(kLong), 200);
  EXPECT_EQ(status(kLong + std::string("x")), 401);
}

TEST(TokenFile, WithAMistakeLeavesEachHolderTheLesserOfItsOldAndNewRights) {
  const auto after = [](const std::string& before, const std::string& edited) {
    const auto with_token = [](const std::string& text) { return fmt::format(fmt::runtime(text), kLong); };
    Access access;
    EXPECT_TRUE(access.replace_tokens(with_token(before), "tokens"));
    EXPECT_FALSE(access.replace_tokens(with_token(edited), "tokens"));
    const Caller caller = access.identify(http::Fields{{"authorization", std::string("Bearer ") + kLong}});
    return std::pair(caller.role, caller.zones);
  };
  const std::pair<Role, std::vector<std::string>> viewer{Role::viewer, {}};
  const std::pair<Role, std::vector<std::string>> on_stage{Role::guest, {"stage"}};
  EXPECT_EQ(after("operator ben {}", "oops\nviewer ben {}"), viewer);
  EXPECT_EQ(after("operator ben {}", "operator ben {} zone=stage\noops"), on_stage);
  EXPECT_EQ(after("operator ben {} zone=stage,pa", "operator ben {} zone=foh,stage\noops"), on_stage);
  EXPECT_EQ(after("operator ben {} zone=stage", "operator ben {} zone=pa\noops"), viewer);
  EXPECT_EQ(after("operator ben {} zone=stage", "operator ben {}\noops"), on_stage);
  EXPECT_EQ(after("operator ben {} zone=stage,pa", "operator ben {} zone=stage #,pa"), viewer);
  for (const char* line :
       {"operator ben {} zone=stage\t#,pa", "operator ben {} zone=stage#,pa", "operator ben {} zone=stage,#foh,pa"})
    EXPECT_EQ(after("operator ben {} zone=stage,foh,pa", line), viewer) << line;
  EXPECT_EQ(after("viewer ben {}", "operator ben {}\noops"), viewer);
  EXPECT_EQ(after("operator ben {}", "veiwer ben {}"), viewer);
  EXPECT_EQ(after("operator ben {}", "operator ben {} zones=stage"), viewer);
}

TEST_F(TokenAccess, RevokingTheLastTokenLetsNobodyIn) {
  give_tokens();
  EXPECT_FALSE(router.replace_tokens("", "tokens"));
  EXPECT_EQ(status(kLong), 401);
  EXPECT_EQ(status("", {"", geteuid()}), 401);
}

TEST_F(TokenAccess, AFileFromNotepadIsRead) {
  EXPECT_TRUE(router.replace_tokens(fmt::format("\xEF\xBB\xBFoperator anna {}\r\n", kShort), "tokens"));
  EXPECT_EQ(status(kShort), 200);
}

TEST_F(TokenAccess, WithoutTokensOtherUsersOnlyLook) {
  EXPECT_EQ(status("", {"", geteuid()}), 200);
  EXPECT_EQ(status("", {"", 0}), 200);
  EXPECT_EQ(status("", {"", kSomebodyElse}), 403);
  EXPECT_EQ(status("", {"", std::nullopt}), 403);
  EXPECT_EQ(status("", {"", kSomebodyElse}, "/routes"), 200);
}

TEST(GuessLimit, AnswersTenAtOnceAndThenTenAMinute) {
  GuessLimit limit;
  int answered = 0;
  for (int n = 0; n <= 6000; ++n) {
    const GuessLimit::Clock::time_point now(1h + n * 100ms);
    answered += limit.admit({"10.0.0.1"}, Access::digest_of(std::to_string(n)), false, now) ? 1 : 0;
  }
  EXPECT_EQ(answered, 110);
}

}  // namespace
}  // namespace corvane::api
