// The endpoints that compare the running show with a file, and list its forks. changes.cpp has those that change it.
#include <set>
#include "api/fork_export.hpp"

#include "api/request_reader.hpp"
#include "api/service.hpp"
#include "api/views.hpp"
#include "control/show/losses.hpp"
#include "patch_files/snapshot.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"

namespace corvane::api {
namespace {

struct File {
  std::shared_ptr<const show::Show> show;
  Blob document;
};

using Devices = std::vector<control::ListedDevice>;

/// The routes that an apply would remove are listed by themselves.
Devices without(const std::vector<control::Loss>& losses, Devices devices) {
  std::set<std::pair<std::string_view, media::OutputId>> lost;
  for (const control::Loss& loss : losses) {
    if (loss.scene.empty() && !loss.armed) lost.emplace(loss.receiver, loss.output);
  }
  for (control::ListedDevice& device : devices)
    std::erase_if(device.routes, [&](const auto& it) { return lost.contains({device.name, it.route.output}); });
  return devices;
}

Result<Json> changes_to(const show::Show& running, const show::Show& file, const Devices& devices) {
  return revise(running, file).map([&](const show::Show& next) {
    const patch_files::LiveDifferences live = patch_files::live_differences(running, next, devices);
    std::vector<show::Difference> changes = differences(running, next);
    std::ranges::copy(live.delayed, std::back_inserter(changes));
    return Json{{"changes", view_of(changes)}, {"live_differences", view_of(live.left)}};
  });
}

void answer(Service& service, const Call& call, const File& file, const std::vector<control::Loss>& losses,
            const Devices& devices) {
  service.in_background(
      call,
      [file, devices, losses](const show::Show& running) {
        return changes_to(running, *file.show, without(losses, devices));
      },
      [call, losses, version = service.version](Result<Json> changes) {
        if (!changes) return call.refuse(422, changes.error().message);
        changes->update(
            {{"version", version}, {"removals", view_of(losses)}, {"removals_digest", control::digest_of(losses)}});
        call.answer(*changes);
      });
}

void compare(Service& service, const Call& call, const File& file) {
  service.ask_about_show(
      call,
      [apply = control::ApplyShow{.file = file.document}](control::ControllerApi& desk) {
        return std::pair(desk.losses(apply), desk.devices());
      },
      [&service, call, file](const auto& known) {
        const auto& [losses, devices] = known;
        losses ? answer(service, call, file, *losses, devices) : call.refuse(422, losses.error().message);
      },
      call.text("unconfirmed") == "true");
}

void get_forks(Service& service, const Call& call) {
  service.ask_leader(
      call, [](control::ControllerApi& desk) { return std::pair(desk.forks(), digest_of_sides(desk)); },
      [call](const auto& known) {
        const auto& [forks, digest] = known;
        Json views = Json::array();
        for (const control::Fork& fork : forks) {
          const Result<std::string> text = export_of(fork);
          views.push_back({{"version", fork.show.version},
                           {"boxes", fork.boxes},
                           {"sides", fork.sides},
                           {"preferred", fork.is_preferred},
                           {"text", text ? Json(*text) : Json()}});
        }
        call.answer({{"forks", std::move(views)}, {"sides_digest", digest}});
      });
}

void post_diff(Service& service, const Call& call, std::string_view body) {
  service.in_background(
      call,
      [text = std::string(body)](const show::Show& running) {
        const auto show = std::make_shared<const show::Show>(read_show_file(text, running));
        return File{show, to_document(*show)};
      },
      [&service, call](const File& file) { compare(service, call, file); });
}

}  // namespace

void serve_show_diff(Service& service) {
  service.router.add({"GET", "/api/v1/show/forks", Role::viewer,
                      [&service](const Call& call, std::string_view) { get_forks(service, call); }});
  service.router.add({"POST", "/api/v1/show/diff", Role::operator_,
                      [&service](const Call& call, std::string_view body) { post_diff(service, call, body); },
                      kLongestShowBody});
}

}  // namespace corvane::api
