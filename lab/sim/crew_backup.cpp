#include "sim/crew_backup.hpp"

#include "patch_files/file_steps.hpp"
#include "patch_files/restore.hpp"
#include "patch_files/saved_show.hpp"
#include "show/document.hpp"

namespace corvane::worlds::sim {

using namespace patch_files;

std::shared_ptr<const Backup> back_up(const control::ControllerApi& desk) {
  if (!desk.leadership().leading || desk.may_have_old_show()) return nullptr;
  const std::vector<control::ListedDevice> devices = desk.devices();
  if (std::ranges::any_of(devices, &control::ListedDevice::may_have_more)) return nullptr;
  const show::Show running = show::from_document(desk.show()->document).value();
  auto backup = std::make_shared<Backup>(backup_of(running, snapshot_of(devices, desk.scenes())));
  if (desk.show_backing() != control::ControllerApi::Backing::confirmed) backup->unheard = {"A keeper of the show"};
  return backup;
}

control::Reply restore(control::ControllerApi& desk, control::Request request, const Backup& backup) {
  if (!desk.leadership().leading || desk.may_have_old_show()) return {.outcome = control::Outcome::unavailable};
  const Result<Restore> planned = restore_of(backup, show::from_document(desk.show()->document).value(),
                                             boxes_heard_by(desk), snapshot_of(desk.devices(), desk.scenes()));
  Restore plan = planned.value_or(Restore{});
  plan.patch.purpose = std::get<control::Patch>(request.action).purpose;
  request.action = std::move(plan.patch);
  FileSteps steps{.request = std::move(request),
                  .edit = plan.needs_edit ? std::optional(std::move(plan.edit)) : std::nullopt,
                  .base = desk.show()->version,
                  .early = std::move(plan.early),
                  .mistake = planned ? "" : planned.error().message};
  return go_on(desk, steps).reply;
}

}  // namespace corvane::worlds::sim
