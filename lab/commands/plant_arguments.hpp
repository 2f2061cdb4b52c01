// The arguments that `rehearse` and `up` share: which show to run, and how.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/controller_arguments.hpp"
#include "commands/machine_arguments.hpp"
#include "rig/settings.hpp"
#include "scenario/load.hpp"
#include "worlds/run.hpp"

namespace corvane::cli {

/// The heading of the options that mean nothing in another world.
inline constexpr char kRigGroup[] = "The rig's own";

/// Makes the option that chooses another `world` refuse those of the rig.
void exclude_rig(CLI::App& options, CLI::Option& world);

struct PlantArguments {
  std::string show;
  std::string out;
  std::uint64_t seed = 1;
  show::LoadOptions reading;
  /// Virtual time in one process: exact, repeatable, and able to run nights that are too long or too big for the rig.
  /// Off, because no real process, socket or disk is tried. Turn it on for those nights, and for sweeps of seeds. See
  /// journal/simulator.md for its speed.
  bool sim = false;
  /// `kernel` shows that the lock does not depend on modelled stamps: the club settled at 92 to 126 ns on real ones.
  /// Not the default, because the result then depends on the host. Choose it to check a change to the clocks against
  /// real noise. See journal/kernel-stamps.md.
  std::string timestamps = "phy";
  std::vector<std::string> listen;
  std::vector<std::string> pcap;
  std::string disks;
  /// With keys, no box can command another, and no guest can command any; that gain has no figure. None by default,
  /// because the crew must make and keep the files. Give one to rehearse what a real show should always use. See
  /// journal/keys.md.
  std::string key_file;
  /// The nodes that a crew installs, on `corvane switch`. See journal/installed-rehearsal.md for what it costs. Off
  /// until it holds a lower latency than the rig. Turn it on to rehearse what the racks will really run.
  bool installed = false;
  ControllerArguments office;
  MachineArguments machine_arguments;
  rig::Settings rig;

  /// Returns the option --out.
  CLI::Option* declare(CLI::App& options);

  /// With this machine's slot, if it has one, which it marks in the show's links. `scenario` is a file's name, or
  /// empty.
  Result<rig::Settings> rig_settings(show::Show& loaded, const std::string& scenario = "") const;

  /// Installed nodes have keys unless --insecure is given. Without --key, new ones are made, and kept with the --disks.
  Result<control::Keyring> load_keys() const;
  show::LoadOptions load_options() const;
  Result<show::Show> load_show() const;
  Result<worlds::RunOptions> run_options(const show::Show& loaded) const;
};

}  // namespace corvane::cli
