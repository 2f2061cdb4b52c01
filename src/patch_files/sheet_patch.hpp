// Between the rows of a sheet and the live patch.
#pragma once

#include "patch_files/sheet.hpp"
#include "patch_files/snapshot.hpp"

namespace corvane::patch_files {

/// In the show's order: the outputs that have a route or a label, or else `every_output`.
std::vector<SheetRow> rows_of(const show::Show& show, const Snapshot& live, bool every_output);

/// By the position of its edit in the patch, each delay that is left out because its outputs have it from their device.
using UnnamedDelays = std::map<std::size_t, std::int32_t>;

struct Import {
  control::Patch patch;
  std::vector<control::Label> labels;  ///< that differ from the show's
  std::vector<show::Difference> changes{};
  std::vector<std::string> notes{};  ///< for people
  UnnamedDelays unnamed_delays{};
};

/// `announced` has the foreign streams that a row may name, besides those that are routed.
/// Outputs with no row stay as they are, unless the sheet `replaces` the patch. An error names the row.
Result<Import> import_of(const Sheet& sheet, const show::Show& show, const Snapshot& live,
                         const control::Discoveries& announced, bool replaces);

/// In the turn that takes `patch`: names each of those delays that its outputs may no longer have by then.
void name_changed_delays(control::Patch& patch, const UnnamedDelays& delays,
                         const std::vector<control::ListedDevice>& devices);

}  // namespace corvane::patch_files
