// What a rig's controllers and disks need for as long as it runs: a folder, an address each, and perhaps an etcd.
#pragma once

#include <optional>

#include "commands/api_intercom.hpp"
#include "commands/plant_arguments.hpp"
#include "rig/held_port.hpp"
#include "rig/local_etcd.hpp"

namespace corvane::cli {

class ControlRoom {
 public:
  /// Fills in the disks' folder in `options`, and the controllers in `settings`.
  static Result<std::unique_ptr<ControlRoom>> open(const PlantArguments& arguments, const show::Show& show,
                                                   worlds::RunOptions& options, rig::Settings& settings);
  ~ControlRoom();

 private:
  Result<> claim_disks(const PlantArguments& arguments, worlds::RunOptions& options);
  Result<> seat_controllers(ControllerArguments office, const show::Show& show, const std::filesystem::path& disks,
                            rig::Settings& settings);

  std::filesystem::path scratch_;  ///< goes when the run ends
  Descriptor claim_;
  std::vector<rig::HeldPort> ports_;
  std::optional<store::LocalEtcd> etcd_;
  std::optional<ApiIntercom> intercom_;
};

}  // namespace corvane::cli
