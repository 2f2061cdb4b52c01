// What the devices' disks held as a run began, if it was started on the disks of an earlier one.
#pragma once

#include <map>

#include "audit/patchwork.hpp"
#include "audit/report.hpp"
#include "evidence/text_file.hpp"

namespace corvane::audit {

struct KeptTable {
  std::vector<Feeds> patches;  ///< the live one, and what each of its armed changes makes of it
  std::map<evidence::NameKey, Feeds> scenes;
};

/// `file` is a conductor's, which begins with these records. Its damage is reported when it is read for the others.
void read_kept_tables(evidence::FileReader& file, std::map<NodeId, KeptTable>& into, Report& report);

}  // namespace corvane::audit
