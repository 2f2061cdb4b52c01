// Which requests count as still pending when a night ends.
#include "checker/requests.hpp"

#include <gtest/gtest.h>

namespace corvane::checker {
namespace {

using enum control::Outcome;

struct Word {
  bool is_asked = false;  ///< the controller recorded the request with it
  std::uint64_t order = 0;
  control::Outcome outcome{};
};

/// Of the last try under one id, which had these replies a second apart.
bool ends_pending(const std::vector<Word>& words) {
  std::vector<evidence::Record> records;
  TrueTime at{};
  for (const Word& word : words) {
    at += 1s;
    if (word.is_asked) records.push_back({at, evidence::Requested{.request = 7}});
    records.push_back({at, evidence::Replied{.request = 7, .order = word.order, .outcome = word.outcome}});
  }
  Report report;
  Requests requests(report);
  requests.hear_all(std::move(records));
  return requests.is_pending(requests.all().back());
}

TEST(PendingRequests, OneThatALogHoldsCountsWhateverWasSaidOfItsIdBefore) {
  EXPECT_TRUE(ends_pending({{true, 1, pending}}));
  EXPECT_TRUE(ends_pending({{true, 0, refused}, {true, 1, pending}}));
  EXPECT_TRUE(ends_pending({{true, 0, refused}, {false, 0, refused}, {true, 1, pending}}));
  EXPECT_TRUE(ends_pending({{true, 1, acknowledged}, {true, 2, pending}}));
}

TEST(PendingRequests, ARefusalThatIsNeverSaidCounts) { EXPECT_TRUE(ends_pending({{true, 0, pending}})); }

TEST(PendingRequests, ARefusalEndsTheTriesBeforeIt) {
  EXPECT_FALSE(ends_pending({{true, 0, refused}, {true, 1, pending}, {false, 0, refused}}));
  EXPECT_FALSE(ends_pending({{true, 0, refused}, {true, 0, pending}}));
}

}  // namespace
}  // namespace corvane::checker
