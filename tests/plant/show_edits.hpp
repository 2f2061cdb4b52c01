// A small plant, and edits of its show file. Its keepers are gm, amp and wedge.
#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "plant/rehearsal.hpp"
#include "scenario/load.hpp"

namespace corvane::test {

using checker::Promise;
using testing::HasSubstr;
using Replacements = std::vector<std::pair<std::string_view, std::string_view>>;

constexpr std::string_view kShow = R"(
name = "Gig"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = ["amp", "wedge"], kind = "amplifier", switch = "stage", outputs = 4 }]
stream = [{ name = "mix", from = "desk" }, { name = "talkback", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
)";

inline const Replacements kClickFirst{{"stream = [", R"(stream = [{ name = "click", from = "desk" }, )"}};
inline const Replacements kGuest{
    {"device = [", R"(device = [{ name = "guest", kind = "console", switch = "stage" }, )"},
    {"stream = [", R"(stream = [{ name = "dj", from = "guest" }, )"},
    {"route = [", R"(route = [{ stream = "dj", to = "wedge" }, { stream = "mix", to = "guest" }, )"}};
inline const Replacements kNoTalkback{{R"(, { name = "talkback", from = "desk" })", ""}};

class ShowEdits : public testing::Test {
 protected:
  void write(const std::string& name, const Replacements& replacements) {
    std::string text(kShow);
    for (const auto& [old, with] : replacements) text.replace(text.find(old), old.size(), with);
    std::ofstream(files_.path() / name) << text;
  }

  Result<show::Scenario> scenario(std::string_view events) const {
    return show::parse_scenario(fmt::format("duration = '12s'\nevent = [{}]", events), show_,
                                files_.path() / "night.toml");
  }

  Rehearsal play(std::string_view events, worlds::RunOptions options = {}) const {
    const Result<show::Scenario> night = scenario(events);
    if (!night) throw std::runtime_error(night.error().message);
    return {show_, *night, std::move(options)};
  }

  /// The plant starts from that file.
  void start_with(const std::string& name, const Replacements& replacements) {
    write(name, replacements);
    show_ = show::load_show(files_.path() / name).value();
  }

  show::Show show_ = show::parse_show(kShow).value();
  const evidence::Scratch files_;
};

inline std::vector<control::Outcome> outcomes(const Rehearsal& run) {
  std::vector<control::Outcome> all;
  for (const auto& told : run.facts<evidence::Told>("")) all.push_back(told.outcome);
  return all;
}

/// The names of the streams that the device was playing in the run's last second.
inline std::set<std::string> ends_playing(const Rehearsal& run, const std::string& device) {
  const media::SampleTime late = media::sample_at(run.show().start + 11500ms);
  std::set<std::string> streams;
  for (const auto& played : run.facts<evidence::Played>(device)) {
    if (played.stamp + played.samples > late) streams.insert(run.show().streams[played.stream].name);
  }
  return streams;
}

inline bool played_throughout(const Rehearsal& run, const std::string& device) {
  return run.gaps_after_first_route(device).empty() && run.facts<evidence::RouteStopped>(device).empty();
}

using Names = std::set<std::string>;
constexpr auto kAcknowledged = control::Outcome::acknowledged;

}  // namespace corvane::test
