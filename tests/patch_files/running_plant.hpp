// A show file on the model of the control plane, with short ways to change it, back it up and restore it.
#pragma once

#include <gmock/gmock.h>

#include "assembly/routing_settings.hpp"
#include "control/model.hpp"
#include "patch_files/file_steps.hpp"
#include "patch_files/restore.hpp"
#include "patch_files/saved_show.hpp"
#include "show/document.hpp"
#include "show/load.hpp"

namespace corvane::patch_files::test {

template <class T>
T sound(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

inline show::Show parsed(const std::string& text, const std::filesystem::path& folder = "/anna") {
  return sound(show::parse_show(text, folder / "show.toml", {.wavs_may_be_missing = true}));
}

class RunningPlant {
 public:
  /// There is a box for each device of `boxes_file`.
  RunningPlant(const show::Show& controllers_file, const show::Show& boxes_file)
      : model(real_show(controllers_file, boxes_file)) {
    model.run_for(3s);
  }
  explicit RunningPlant(const show::Show& file) : RunningPlant(file, file) {}

  control::ControllerApi& desk() { return model.controller().desk.value(); }
  show::Show show() { return sound(show::from_document(desk().show()->document)); }

  Snapshot tables() { return snapshot_of(desk().devices(), desk().scenes()); }

  control::Reply ask(control::Action action) {
    const control::Request request = request_for(std::move(action));
    return until_final([&] { return desk().submit(request); });
  }

  control::Request request_for(control::Action action) {
    return {.id = next_id(), .who = "crew", .action = std::move(action), .has_new_id = true};
  }

  control::Reply apply(const show::Show& file) {
    return ask(control::ApplyShow{.file = to_document(file), .may_remove = {"*"}});
  }

  Backup back_up(const FeedSenders& senders = {}) {
    const Backup made = backup_of(show(), tables(), senders);
    return sound(read_backup(sound(write_and_read_back(made, show()))));
  }

  FileSteps steps_to_restore(const Backup& backup, const FeedSenders& senders = {}) {
    HeardBoxes heard = boxes_heard_by(desk());
    heard.senders = senders;
    Restore restore = sound(restore_of(backup, show(), heard, tables()));
    restore.patch.purpose = "restore";
    return {.request = {next_id(), "crew", std::move(restore.patch)},
            .edit = restore.needs_edit ? std::optional(std::move(restore.edit)) : std::nullopt,
            .base = desk().show()->version,
            .asked_after = desk().last_order(),
            .early = std::move(restore.early)};
  }

  control::Reply restore(const Backup& backup) {
    FileSteps steps = steps_to_restore(backup);
    return run(steps);
  }

  /// As one call, whose client waits for 10 s.
  control::Reply run(FileSteps& steps) {
    return until_final([&] { return go_on(desk(), steps).reply; });
  }

  control::Reply until_final(const std::function<control::Reply()>& send) {
    for (int tries = 0;; ++tries) {
      control::Reply reply = send();
      if (tries == 500 ||
          (reply.outcome != control::Outcome::pending && reply.outcome != control::Outcome::unavailable))
        return reply;
      model.run_for(20ms);
      model.wiretap.clear();
    }
  }

  control::test::Model model;

 private:
  static control::test::Model::RealShow real_show(const show::Show& controllers_file, const show::Show& boxes_file) {
    const auto controller = std::ranges::find(controllers_file.nodes, show::Role::controller, &show::Node::role);
    const auto position = static_cast<NodeId>(controller - controllers_file.nodes.begin());
    control::test::Model::RealShow real{assembly::controller_config(controllers_file, position).routing};
    for (NodeId node = 0; node < boxes_file.nodes.size(); ++node) {
      if (boxes_file.nodes[node].role == show::Role::device)
        real.boxes.push_back(assembly::node_settings(boxes_file, node));
    }
    return real;
  }

  std::string next_id() { return fmt::format("request-{}", ++requests_); }

  int requests_ = 0;
};

MATCHER(IsAcknowledged, "") {
  *result_listener << name(arg.outcome) << ": " << arg.reason;
  return arg.outcome == control::Outcome::acknowledged || arg.outcome == control::Outcome::unprotected;
}

}  // namespace corvane::patch_files::test
