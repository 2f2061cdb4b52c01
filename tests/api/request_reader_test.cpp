// Bodies that are made to waste the server's one thread.
#include "api/request_reader.hpp"

#include <gmock/gmock.h>

namespace corvane::api {
namespace {

using testing::HasSubstr;

std::string refusal_of(const std::string& body) {
  try {
    read_patch({}, body);
  } catch (const BadRequest& bad) {
    return bad.why;
  }
  return {};
}

// In quadratic time, this does not end within any test's patience.
TEST(RequestReader, AMillionEmptyEditsAreRefused) {
  std::string edits = "{}";
  for (int count = 1; count < 1'000'000; ++count) edits += ",{}";
  EXPECT_THAT(refusal_of(R"({"edits": [)" + edits + "]}"), HasSubstr("holds at most"));
}

TEST(RequestReader, NoNameThatIsListedMayHaveAControlCharacter) {
  const auto naming = [](const char* stream) {
    return fmt::format(
        R"({{"edits": [{{"action": "add", "receiver": "a", "output": 1, "sap": true, "stream": "{}"}}]}})", stream);
  };
  EXPECT_EQ(refusal_of(naming("dj \\u00e9")), "");
  EXPECT_THAT(refusal_of(naming("dj\\u009b2J")), HasSubstr("no control characters"));
  EXPECT_THAT(refusal_of(R"({"id": "a\u0085", "edits": []})"), HasSubstr("no control characters"));
}

TEST(RequestReader, OnlyBracketsOutsideStringsCountAsNesting) {
  EXPECT_THAT(refusal_of(std::string(100, '[')), HasSubstr("nested too deeply"));
  EXPECT_EQ(refusal_of(R"({"who": "\"[[[[[[[[[[[[\\", "id": "[[[[[[[[[[[[", "edits": []})"), "");
}

}  // namespace
}  // namespace corvane::api
