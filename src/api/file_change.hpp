// What importing a sheet and restoring a backup share: a preview, and one call that runs their steps.
#pragma once

#include "api/request_body.hpp"
#include "api/service.hpp"
#include "api/time_of_day.hpp"
#include "patch_files/early_patch.hpp"
#include "patch_files/feed_senders.hpp"
#include "patch_files/sheet_patch.hpp"

namespace corvane::api {

/// A store cannot tell that it is an old one, so a file waits until most keepers have said that the show is the latest.
inline bool has_confirmed_show(const control::ControllerApi& desk) {
  return desk.show_backing() == control::ControllerApi::Backing::confirmed;
}
inline constexpr char kShowUnconfirmed[] =
    "most keepers have not been heard, and may have a later show; switch them on, or ask for an unconfirmed file";

/// Receivers and keepers confirm only what the store has saved. Empty unless that is why they have not.
inline std::string why_none_can_confirm(const control::ControllerApi& desk) {
  const std::string trouble = desk.leadership().trouble;
  if (trouble.empty()) return {};
  const std::vector<control::ListedDevice> devices = desk.devices();
  const auto is_near = [](const control::ListedDevice& it) { return it.reachable.red || it.reachable.blue; };
  if (std::ranges::any_of(devices, &control::ListedDevice::reconciled) || std::ranges::none_of(devices, is_near))
    return {};
  return control::kCannotSave + trouble +
         ", so it cannot confirm that its copy is current; mend that, or ask for an unconfirmed file";
}

/// For patch_files::senders_of().
inline patch_files::FeedReports feed_notices(const control::ControllerApi& desk) {
  std::vector<control::Notice> notices = desk.notices(std::nullopt);
  std::erase_if(notices, [](const control::Notice& it) { return it.report.feeds.empty(); });
  return {std::move(notices), desk.show()->feed_senders};
}

/// The plant as the leader knew it at one moment.
struct LivePlant {
  const show::Show& show;
  patch_files::Snapshot tables;
  control::Discoveries announced;
  std::optional<ShowTime> time;
  bool is_show_confirmed = false;
  std::vector<std::string> unheard;  ///< receivers that may hold more than the store has
  patch_files::HeardBoxes heard;
  std::map<std::string, std::string> armed_scenes;  ///< each with the id of a request that has armed it
  TimeZone time_zone{};
  std::string store_trouble{};   ///< see why_none_can_confirm()
  std::uint64_t last_order = 0;  ///< of the log
};

/// Answers with what `write` makes of the plant, on another thread. It may throw BadRequest.
void answer_with_file(Service& service, const Call& call, bool needs_scenes,
                      const std::function<http::Response(const LivePlant&)>& write);

struct FilePlan {
  std::optional<control::ApplyShow> edit;  ///< of the show, which goes first
  control::Patch patch;
  std::vector<show::Difference> changes;  ///< complete only for a preview
  std::vector<std::string> notes{};
  std::vector<show::Difference> changes_of_mutes{};  ///< which are not among `changes`
  patch_files::UnnamedDelays unnamed_delays{};       ///< as in patch_files::FileSteps
  std::optional<patch_files::EarlyPatch> early{};
  std::optional<control::ApplyShow> check{};  ///< a preview fails if this would be refused
};

/// A file that has been read, and not yet compared with the plant.
struct ReadFile {
  std::string purpose;  ///< for the log. It tells this file's contents from any other's
  std::function<Result<FilePlan>(const LivePlant&, bool is_preview)> plan;
};

/// Adds `path`, and its preview. `read` is called on another thread, with the request's body and the file's bytes.
void serve_file_change(Service& service, const std::string& path,
                       Result<ReadFile> (*read)(Object& body, const std::string& bytes), bool previews_scenes);

}  // namespace corvane::api
