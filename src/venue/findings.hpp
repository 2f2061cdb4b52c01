// Turns what a network test saw into a verdict for each check, with what to ask of the network's engineer.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "venue/observations.hpp"

namespace corvane::venue {

enum class Verdict : std::uint8_t {
  pass,
  untested,
  warning,  ///< a show can run, with less than it might have
  fail,     ///< a show would not run, or would not survive one fault
};

constexpr std::string_view name(Verdict verdict) {
  constexpr std::string_view kNames[] = {"pass", "untested", "warning", "fail"};
  return kNames[static_cast<int>(verdict)];
}

struct Finding {
  Verdict verdict = Verdict::untested;
  std::string found;
  std::string advice{};
  nlohmann::ordered_json details = nlohmann::ordered_json::object();
  std::string check{};
  std::optional<Leg> network{};  ///< empty for a check of both
};

std::vector<Finding> judge(const PerLeg<Observations>& seen, const Settings& settings);

/// Says why a check that needs a responder could not be made.
Finding without_responder(const Observations& seen);

Finding judge_ptp(const Observations& seen, const Settings& settings);
Finding judge_grandmasters(const Observations& seen, const Settings& settings);

}  // namespace corvane::venue
