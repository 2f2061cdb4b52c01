// The options that change a show as it is read, for every command that reads one.
#pragma once

#include "launch/command.hpp"
#include "show/load.hpp"
#include "timing/limits.hpp"

namespace corvane::cli {

inline void declare_show_options(CLI::App& options, show::LoadOptions& how) {
  options
      .add_option_function<double>(
          "--latency-ms", [&how](double ms) { how.latency = from_seconds(ms / 1000); },
          "From capture to playout, instead of the show's")
      ->check(CLI::Range(0.0, 60'000.0));
  options
      .add_option_function<int>(
          "--grace-ms", [&how](int ms) { how.grace = ms * 1ms; }, "How much longer the clocks wait for one another")
      ->check(CLI::Range(0, static_cast<int>(timing::kLongestGrace / 1ms)));
  options
      .add_option_function<std::string>(
          "--voters",
          [&how](const std::string& word) { how.voters = word == "few" ? show::Voters::few : show::Voters::devices; },
          "Who votes in the clocks' election, instead of the show's `voters`")
      ->check(CLI::IsMember({"few", "devices"}))
      ->envname("CORVANE_VOTERS");
  options.add_option("--sites", how.sites, "Only the show's first so many sites")->check(CLI::Range(1, 1000));
  options.add_flag("--narrow", how.narrow, "The same packets a second, with one channel or a strip of picture in each");
}

}  // namespace corvane::cli
