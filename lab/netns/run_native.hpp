// `corvane rehearse --native`: plays a scenario on the installed nodes, in network namespaces on kernel bridges.
#pragma once

#include "rig/settings.hpp"
#include "worlds/run.hpp"

namespace corvane::netns {

struct Settings {
  timing::SwitchKind switch_ptp = timing::SwitchKind::unaware;  ///< any other kind is a ptp4l on each bridge
  bool skip_unsupported = false;  ///< events that cannot be made here are left out, and listed in the report
};

/// Fails, naming them, if the scenario has events that cannot be made here and `settings` does not skip them.
Result<> check_scenario(const show::Scenario& scenario, const Settings& settings);

/// The process must have called prepare_for_namespaces(). `crew` has the controllers, and the crew's way to them.
Result<worlds::RunOutcome> run_native(show::Show show, show::Scenario scenario, const worlds::RunOptions& options,
                                      const Settings& settings, const rig::Settings& crew);

}  // namespace corvane::netns
