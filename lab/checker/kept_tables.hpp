// What the devices' disks held as a run began, if it was started on the disks of an earlier one.
#pragma once

#include <map>

#include "checker/allowed_routes.hpp"
#include "checker/report.hpp"
#include "evidence/text_file.hpp"

namespace corvane::checker {

/// Of the outputs that have any which is not zero.
using SettingsByOutput = std::map<std::int64_t, control::OutputSettings>;

struct KeptTable {
  Feeds live;
  std::map<std::int64_t, Feeds> armed;  ///< what it comes to at the stamp of each armed change
  bool from_store = false;              ///< the device begins without it
  std::map<evidence::NameKey, Feeds> scenes;
  std::map<media::OutputId, std::int32_t> delays;  ///< of the silent outputs that have their own
  Feeds outdated;  ///< what it may play until it has caught up, from a disk that is older than the store
  SettingsByOutput settings{};
};

/// `file` is a conductor's, which begins with these records. Its damage is reported when it is read for the others.
void read_kept_tables(evidence::FileReader& file, std::map<NodeId, KeptTable>& into, Report& report);

}  // namespace corvane::checker
