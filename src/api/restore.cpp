// The endpoints that back up the plant, and restore it.
#include "patch_files/restore.hpp"

#include "api/file_change.hpp"
#include "api/time_of_day.hpp"
#include "patch_files/saved_show.hpp"

namespace corvane::api {
namespace {

using patch_files::Backup;

http::Response backup_file(const LivePlant& plant) {
  constexpr std::size_t kToTheSecond = 19;
  Backup backup = backup_of(plant.show, plant.tables);
  backup.made = plant.time ? plant.time_zone.format(*plant.time).substr(0, kToTheSecond) : "an unknown time";
  backup.unheard = plant.unheard;
  if (!plant.is_show_confirmed && backup.unheard.empty()) backup.unheard = {"A keeper of the show"};
  Result<std::string> file = write_and_read_back(backup, plant.show);
  if (!file) return error_response(422, file.error().message);
  return {200, {{"content-type", "application/json"}}, std::move(*file)};
}

Result<FilePlan> plan_restore(const Backup& backup, const LivePlant& plant, bool is_preview) {
  return restore_of(backup, plant.show, plant.heard).and_then([&](patch_files::Restore restore) -> Result<FilePlan> {
    std::vector<show::Difference> of_tables;
    if (is_preview || !plant.armed_scenes.empty())
      of_tables = differences(renamed(plant.tables, restore), backup.tables);
    // The patch would be refused for this, but only after the show had gone back.
    for (const show::Difference& it : of_tables) {
      if (restore.edit && it.kind == "scene" && plant.armed_scenes.contains(it.name))
        return fail("scene \"{}\" is armed by request {}: withdraw that first, or wait until it has switched", it.name,
                    plant.armed_scenes.at(it.name));
    }
    std::vector<control::OutputEdit> falls = falls_before_edit(plant.tables, backup.tables, restore);
    FilePlan plan{std::move(restore.edit),
                  std::move(restore.patch),
                  std::move(restore.changes_of_show),
                  {fmt::format("It was made at {:.40}.", backup.made)},
                  std::move(falls)};
    std::ranges::move(of_tables, std::back_inserter(plan.changes));
    std::ranges::move(restore.notes, std::back_inserter(plan.notes));
    for (const std::string& name : backup.unheard)
      plan.notes.push_back(name + " had not been heard then, so it may have held more.");
    for (const std::string& name : plant.unheard)
      plan.notes.push_back(name + " has not been heard, so more may change there.");
    return plan;
  });
}

Result<ReadFile> read_restore(Object& /*body*/, const std::string& bytes) {
  return patch_files::read_backup(bytes).map([](Backup backup) {
    std::string purpose = fmt::format("restore the backup of {:.40} ({:.16})", backup.made, backup.checksum);
    return ReadFile{std::move(purpose), std::bind_front(plan_restore, std::move(backup))};
  });
}

}  // namespace

void serve_backups(Service& service) {
  service.router.add({"GET", "/api/v1/backup", Role::viewer, [&service](const Call& call, std::string_view) {
                        answer_with_file(service, call, true, backup_file);
                      }});
  serve_file_change(service, "/api/v1/restore", read_restore, /*previews_scenes=*/true);
}

}  // namespace corvane::api
