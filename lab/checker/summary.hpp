// A report in sentences, shared by the terminal's table and the web page.
#pragma once

#include <string>
#include <vector>

#include "checker/report.hpp"

namespace corvane::checker {

/// "club with bad-night: 90 s in the sim, ...".
std::string headline(const Report& report);

/// What the promise says, in a few words.
std::string_view meaning(Promise promise);

/// The figure behind a verdict, or why there is none.
std::string measure(const Report& report, Promise promise);

/// What could not be judged on a real show, and why. Empty if there is nothing to say.
std::string unjudged(const Report& report, Promise promise);

/// A line for each of the first violations, and one for the rest.
std::vector<std::string> details(const Finding& finding);

/// Figures that belong to no one promise, each with its name.
std::vector<std::pair<std::string, std::string>> other_figures(const Report& report);

std::string conclusion(const Report& report);

/// For each exemption that excused anything: its promise, its name, how much it excused, and why.
std::vector<std::array<std::string, 4>> exemptions_used(const Report& report);

}  // namespace corvane::checker
