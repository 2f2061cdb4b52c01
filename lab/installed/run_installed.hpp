// `corvane rehearse --installed` and `up --installed`: the installed nodes, on `corvane switch`.
#pragma once

#include "rig/settings.hpp"
#include "worlds/run.hpp"

namespace corvane::installed {

/// `show` was read from `source`. `crew` has the controllers, and the crew's way to them. Without `options.out` no
/// evidence is kept.
Result<worlds::RunOutcome> run_installed(show::Show show, const std::filesystem::path& source, show::Scenario scenario,
                                         const worlds::RunOptions& options, const rig::Settings& crew);

}  // namespace corvane::installed
