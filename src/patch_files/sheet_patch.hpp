// Between the rows of a sheet and the live patch.
#pragma once

#include "patch_files/sheet.hpp"
#include "patch_files/snapshot.hpp"

namespace corvane::patch_files {

/// In the show's order: the outputs that have a route or a label, or else `every_output`.
std::vector<SheetRow> rows_of(const show::Show& show, const Snapshot& live, bool every_output);

struct Import {
  control::Patch patch;
  std::vector<control::Label> labels;  ///< that differ from the show's
  std::vector<show::Difference> changes{};
  std::vector<std::string> notes{};  ///< for people
};

/// `announced` has the foreign streams that a row may name, besides those that are routed.
/// Outputs with no row stay as they are, unless the sheet `replaces` the patch. An error names the row.
Result<Import> import_of(const Sheet& sheet, const show::Show& show, const Snapshot& live,
                         const control::Discoveries& announced, bool replaces);

}  // namespace corvane::patch_files
