// The endpoints that export the patch as a sheet, and import one.
#include "api/file_change.hpp"
#include "patch_files/sheet_patch.hpp"
#include "show/document.hpp"
#include "show/labels.hpp"

namespace corvane::api {
namespace {

Result<FilePlan> plan_import(const patch_files::Sheet& sheet, bool replaces, const LivePlant& plant,
                             bool /*is_preview*/) {
  Result<patch_files::Import> made = import_of(sheet, plant.show, plant.tables, plant.announced, replaces);
  if (!made) return tl::unexpected(made.error());
  FilePlan plan{{}, std::move(made->patch), std::move(made->changes), std::move(made->notes)};
  plan.unnamed_delays = std::move(made->unnamed_delays);
  for (const std::string& column : sheet.ignored_columns)
    plan.notes.push_back(fmt::format("The column \"{}\" is not read.", column));
  if (made->labels.empty()) return plan;
  return with_labels(plant.show, made->labels).map([&](const show::Show& file) {
    plan.edit = control::ApplyShow{.file = to_document(file)};
    return std::move(plan);
  });
}

Result<ReadFile> read_import(Object& body, const std::string& bytes) {
  const bool replaces = body.flag("replace");
  return patch_files::read_sheet(bytes).map([&](patch_files::Sheet sheet) {
    return ReadFile{
        fmt::format("import a sheet{} ({:016x})", replaces ? " as the whole patch" : "", control::key_of(bytes)),
        std::bind_front(plan_import, std::move(sheet), replaces)};
  });
}

void get_sheet(Service& service, const Call& call) {
  const std::map<std::string, char> separators{{"", ','}, {"comma", ','}, {"semicolon", ';'}, {"tab", '\t'}};
  const auto found = separators.find(call.text("separator"));
  if (found == separators.end()) throw BadRequest{"`separator` must be comma, semicolon or tab"};
  answer_with_file(service, call, false,
                   [separator = found->second, all = call.text("all") == "true"](const LivePlant& plant) {
                     return http::Response{200,
                                           {{"content-type", "text/csv; charset=utf-8"}},
                                           write_sheet(rows_of(plant.show, plant.tables, all), separator)};
                   });
}

}  // namespace

void serve_sheets(Service& service) {
  service.router.add({"GET", "/api/v1/sheet", Role::viewer,
                      [&service](const Call& call, std::string_view) { get_sheet(service, call); }});
  serve_file_change(service, "/api/v1/sheet", read_import, /*previews_scenes=*/false);
}

}  // namespace corvane::api
