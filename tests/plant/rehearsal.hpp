// Plays a whole plant in the simulator and judges it: a show, a scenario and a seed in, a report out.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "checker/report.hpp"
#include "evidence/records.hpp"
#include "scenario/scenario.hpp"
#include "show/voters.hpp"
#include "worlds/run.hpp"
#include "worlds/scratch.hpp"

namespace corvane::test {

/// These take the text of a file, or its path in the repository, such as "shows/club.toml". They throw on bad input.
/// Every device votes unless a test asks otherwise: most tests choose their faults for that quorum.
show::Show load_show(const std::string& text_or_path, std::optional<Duration> latency = 3500us,
                     show::Voters voters = show::Voters::devices);
show::Scenario load_scenario(const std::string& text_or_path, const show::Show& show);

/// The evidence lasts as long as this does.
class Rehearsal {
 public:
  Rehearsal(const std::string& show, const std::string& scenario, std::uint64_t seed = 1);

  /// `options.out` is filled in here.
  Rehearsal(show::Show show, const std::string& scenario, worlds::RunOptions options = {});
  Rehearsal(show::Show show, const show::Scenario& scenario, worlds::RunOptions options = {});

  const show::Show& show() const { return show_; }
  const checker::Report& report() const { return report_; }
  const std::filesystem::path& folder() const { return folder_.path(); }

  /// Fails, with the verdict table, if any promise broke or if one of `exercised` went untested.
  testing::AssertionResult holds(const std::vector<checker::Promise>& exercised = {}) const;

  /// All that a node wrote down, or the conductor if `node` is empty.
  std::vector<evidence::Record> records(const std::string& node) const;

  template <class Fact>
  struct Dated : Fact {
    TrueTime when;
  };

  template <class Fact>
  std::vector<Dated<Fact>> facts(const std::string& node) const {
    std::vector<Dated<Fact>> found;
    for (const evidence::Record& record : records(node)) {
      if (const Fact* fact = std::get_if<Fact>(&record.fact)) found.push_back({*fact, record.at});
    }
    return found;
  }

  /// All of a device's gaps but the wait before the first route that it began.
  std::vector<Dated<media::Gap>> gaps_after_first_route(const std::string& device) const;

 private:
  void play(const show::Scenario& scenario, worlds::RunOptions options);

  show::Show show_;
  evidence::Scratch folder_;
  checker::Report report_;
};

}  // namespace corvane::test
