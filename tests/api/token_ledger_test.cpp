// A revoked token stays revoked, whatever is copied or deleted, and an accident with the file locks nobody out for
// good.
#include "api/token_ledger.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "api/token_lines.hpp"
#include "worlds/scratch.hpp"

namespace corvane::api {
namespace {

class Ledger : public testing::Test {
 protected:
  /// A controller starts on a file with tokens for those `names`. Gives the names that it lets in.
  std::string start_with(const std::string& names, const std::string& more = "") const {
    std::string text;
    std::istringstream words(names);
    for (std::string name; words >> name;) text += fmt::format("operator {0} {0}-0123456789abcdef\r\n", name);
    std::string let_in;
    for (const TokenLine& line : token_lines(TokenLedger(file, copies).screen(text + more))) {
      if (line.holder) let_in += (let_in.empty() ? "" : " ") + line.holder->caller.name;
    }
    return let_in;
  }

  evidence::Scratch folder;
  std::filesystem::path file = "tokens";
  std::vector<std::filesystem::path> copies{folder.path() / "beside", folder.path() / "absent/copy",
                                            folder.path() / "state"};
};

TEST_F(Ledger, NoOlderFileBringsBackARevokedTokenThoughEitherCopyIsDeleted) {
  ASSERT_EQ(start_with("anna ben"), "anna ben");
  ASSERT_EQ(start_with("anna"), "anna");
  for (const std::filesystem::path& copy : copies) {
    std::filesystem::remove(copy);
    EXPECT_EQ(start_with("anna ben cy"), "anna cy");
  }
}

TEST_F(Ledger, AFileThatLetsNobodyInCanBeMended) {
  start_with("anna");
  start_with("ben");
  for (const char* accident : {"", "anna"}) {
    EXPECT_EQ(start_with(accident), "");
    EXPECT_EQ(start_with("anna ben"), "ben");
  }
}

TEST_F(Ledger, TokensThatWentWithTheirFileAreRevokedOnceThereIsANewOne) {
  start_with("anna ben");
  start_with("");
  start_with("cy");
  EXPECT_EQ(start_with("anna ben cy"), "cy");
}

TEST_F(Ledger, AFileWithAMistakeRevokesNothingUntilItIsMended) {
  start_with("anna ben");
  for (const char* slip : {"operator benben-0123456789abcdef", "operator ben ben-0123", "oper"}) {
    start_with("anna", slip);
    EXPECT_EQ(start_with("anna ben"), "anna ben") << slip;
  }
  start_with("anna", "oper");
  start_with("anna");
  EXPECT_EQ(start_with("anna ben"), "anna");
}

TEST_F(Ledger, ATokenThatIsDeletedFromAnOldFileIsRevoked) {
  start_with("anna ben carl");
  start_with("anna carl dora");
  TokenLedger running(file, copies);
  const std::string anna_and_ben = "operator anna anna-0123456789abcdef\noperator ben ben-0123456789abcdef\n";
  running.screen(anna_and_ben + "operator carl carl-0123456789abcdef\n");
  running.screen(anna_and_ben);
  EXPECT_EQ(start_with("anna ben carl dora"), "anna dora");
}

TEST_F(Ledger, AFileThatIsKnownToBeOldRevokesNoLaterToken) {
  start_with("anna ben");
  start_with("anna cy");
  EXPECT_EQ(start_with("anna ben"), "anna");
  EXPECT_EQ(start_with("anna cy"), "anna cy");
}

TEST_F(Ledger, TheLastTokenIsRevokedLikeAnyOther) {
  start_with("anna");
  start_with("", "# The crew's tokens\n");
  EXPECT_EQ(start_with("anna"), "");
}

TEST_F(Ledger, AnotherFileOnTheSameStoreRevokesNothingAndBringsNothingBack) {
  start_with("anna ben");
  start_with("anna");
  file = "other";
  EXPECT_EQ(start_with("cy"), "cy");
  EXPECT_EQ(start_with("ben cy"), "cy");
  file = "tokens";
  EXPECT_EQ(start_with("anna"), "anna");
}

TEST_F(Ledger, ARecordedOneIsRead) {
  std::filesystem::copy_file(CORVANE_SOURCE_DIR "/tests/samples/remembered/tokens.ledger", copies.front());
  EXPECT_EQ(
      TokenLedger(file, copies).screen("viewer a 0123456789abcdef-operator\nviewer b 0123456789abcdef-operator-2"),
      "\nviewer b 0123456789abcdef-operator-2\n");
}

}  // namespace
}  // namespace corvane::api
