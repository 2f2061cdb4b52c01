// Feeds each fuzz target its seeds, and all that ever broke it, in the ordinary build.
#include <gtest/gtest.h>

#include "fuzz/target.hpp"

namespace corvane::fuzz {
namespace {

std::vector<std::string> target_names() {
  std::vector<std::string> names;
  for (const auto& each : targets()) names.push_back(each.first);
  return names;
}

class Replay : public testing::TestWithParam<std::string> {};

TEST_P(Replay, SurvivesRealInputAndItsCorpus) {
  const Target& target = targets().at(GetParam());
  const Inputs seeds = target.seeds();
  ASSERT_FALSE(seeds.empty());
  for (const Blob& input : seeds) target.feed(input);
  for (const Blob& input : corpus_of(GetParam())) target.feed(input);
}

INSTANTIATE_TEST_SUITE_P(Fuzz, Replay, testing::ValuesIn(target_names()), [](const auto& it) { return it.param; });

}  // namespace
}  // namespace corvane::fuzz
