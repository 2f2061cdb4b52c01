#include "installed/run_installed.hpp"

#include "installed/launcher.hpp"
#include "installed/show_text.hpp"
#include "installed/switch_groups.hpp"
#include "installed/switched_plant.hpp"
#include "physics/sources.hpp"

namespace corvane::installed {

Result<worlds::RunOutcome> run_installed(show::Show show, const std::filesystem::path& source, show::Scenario scenario,
                                         const worlds::RunOptions& options, const rig::Settings& crew) {
  const TrueTime began = native::machine_now();
  os::raise_descriptor_limit();
  describe_for_racks(show);
  for (show::Inventory::File& file : scenario.inventory.files) {
    describe_for_racks(file.show);
    file.show.start = show.start;
  }
  // A bad WAV file is reported once from here, rather than by every node.
  if (const auto sources = physics::Sources::load(show); !sources) return tl::unexpected(sources.error());
  const auto recorder = options.out.empty() ? nullptr : worlds::Recorder::open("installed", show, scenario, options);
  if (!recorder) return tl::unexpected(recorder.error());

  const std::set<NodeId> alone =
      crew.rehearsal ? switches_stopped_by(show, scenario, options.seed) : switches_to_stop_by_hand(show);
  const std::vector<SwitchGroup> groups = group_switches(show, alone);
  const CorePlan cores = plan_cores(show, groups, os::allowed_cores(), os::may_run_in_real_time());
  SwitchedPlant plant({show, scenario, options, crew, cores, source}, merge_groups(groups, alone, cores));
  Result<worlds::RunOutcome> measured = plant.prepare().and_then([&] { return play(plant, recorder->get()); });
  if (!measured || !*recorder) return measured;
  measured->wall = native::machine_now() - began;
  return (*recorder)->finish(*measured).map([&] { return *measured; });
}

}  // namespace corvane::installed
