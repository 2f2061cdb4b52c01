// The endpoints that back up the plant, and restore it.
#include "patch_files/restore.hpp"

#include <spdlog/spdlog.h>

#include "api/file_change.hpp"
#include "api/time_of_day.hpp"
#include "control/codec.hpp"
#include "patch_files/saved_show.hpp"

namespace corvane::api {
namespace {

using patch_files::Backup;

http::Response backup_file(const LivePlant& plant) {
  constexpr std::size_t kToTheSecond = 19;
  Backup backup = backup_of(plant.show, plant.tables, plant.heard.senders);
  backup.made = plant.time ? plant.time_zone.format(*plant.time).substr(0, kToTheSecond) : "an unknown time";
  backup.unheard = plant.unheard;
  if (!plant.is_show_confirmed && backup.unheard.empty()) backup.unheard = {"A keeper of the show"};
  Result<std::string> file = write_and_read_back(backup, plant.show);
  if (!file) return error_response(422, file.error().message);
  return {200, {{"content-type", "application/json"}}, std::move(*file)};
}

Result<FilePlan> plan_restore(const Backup& backup, const LivePlant& plant, bool is_preview) {
  return restore_of(backup, plant.show, plant.heard, plant.tables)
      .and_then([&](patch_files::Restore restore) -> Result<FilePlan> {
        std::vector<show::Difference> of_tables;
        std::vector<show::Difference> of_mutes;
        if (is_preview || !plant.armed_scenes.empty()) {
          const patch_files::Snapshot live = renamed(plant.tables, restore);
          of_tables = differences_but_mutes(live, backup.tables);
          of_mutes = differences_of_mutes(live, backup.tables);
        }
        // The patch would be refused for this, perhaps after the show had gone back.
        for (const show::Difference& it : of_tables) {
          if (it.kind == "scene" && plant.armed_scenes.contains(it.name))
            return fail("scene \"{}\" is armed by request {}: withdraw that first, or wait until it has switched",
                        it.name, plant.armed_scenes.at(it.name));
        }
        FilePlan plan{restore.needs_edit ? std::optional(restore.edit) : std::nullopt,
                      std::move(restore.patch),
                      std::move(restore.changes_of_show),
                      {fmt::format("It was made at {:.40}.", backup.made)},
                      std::move(of_mutes)};
        plan.early = std::move(restore.early);
        if (restore.needs_edit || std::ranges::count(of_tables, "route", &show::Difference::kind) > 0)
          plan.check = after(plan.early, std::move(restore.edit));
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

/// Earlier builds stored the patch of a restore or a sheet until its apply was in force. No client was told that it
/// had been taken.
void drop_waiting_patches(Service& service) {
  const auto drop = [](control::ControllerApi& desk) {
    std::vector<control::Request> dropped;
    for (const auto& [name, text] : desk.memos()) {
      if (!name.starts_with("waiting-patch/")) continue;
      dropped.push_back(control::decode<control::Request>(Blob(text.begin(), text.end())).value_or(control::Request{}));
      desk.keep_memo(name, std::nullopt);
    }
    return dropped;
  };
  service.controller_queue.ask(drop, [](const std::vector<control::Request>& dropped) {
    for (const control::Request& it : dropped)
      spdlog::warn("an earlier build left request {} half done ({}); its patch is dropped, so send the file again",
                   it.id, describe(it));
  });
}

}  // namespace

void serve_backups(Service& service) {
  drop_waiting_patches(service);
  service.controller_queue.subscribe([&service](const control::Event& event) {
    if (std::holds_alternative<control::Leadership>(event)) drop_waiting_patches(service);
  });
  service.router.add({"GET", "/api/v1/backup", Role::viewer, [&service](const Call& call, std::string_view) {
                        answer_with_file(service, call, true, backup_file);
                      }});
  serve_file_change(service, "/api/v1/restore", read_restore, /*previews_scenes=*/true);
}

}  // namespace corvane::api
