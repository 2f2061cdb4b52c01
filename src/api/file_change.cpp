#include "api/file_change.hpp"

#include "api/base64.hpp"
#include "api/views.hpp"
#include "patch_files/show_then_patch.hpp"

namespace corvane::api {
namespace {

using patch_files::ShowThenPatch;

/// What is copied on the controller's thread.
struct Lists {
  std::vector<control::ListedDevice> devices;
  std::vector<control::ListedScene> scenes;
  control::Discoveries announced;
  std::optional<ShowTime> time;
};

/// Calls `work` with the plant on another thread, and then `use` with its result and the show's version.
template <class Work, class Use>
void with_plant(Service& service, const Call& call, bool needs_scenes, Work work, Use use) {
  const auto copy = [needs_scenes](control::ControllerApi& desk) {
    return std::make_shared<Lists>(Lists{desk.devices(),
                                         needs_scenes ? desk.scenes() : std::vector<control::ListedScene>{},
                                         desk.discoveries(), desk.show_time()});
  };
  const auto go_on = [&service, call, work, use](const std::shared_ptr<Lists>& lists) {
    const auto work_on = [lists, work](const show::Show& running) {
      LivePlant plant{running, patch_files::snapshot_of(lists->devices, std::move(lists->scenes)),
                      std::move(lists->announced), lists->time};
      for (const control::ListedDevice& device : lists->devices) {
        if (device.may_have_more) plant.unheard.push_back(device.name);
      }
      return work(plant);
    };
    service.in_background(call, work_on,
                          [use, version = service.version](auto result) { use(std::move(result), version); });
  };
  service.ask_about_show(call, copy, go_on, call.text("unconfirmed") == "true");
}

std::string bytes_in(Object& body) {
  const std::optional<std::string> encoded = body.text("base64");
  if (!encoded) return body.need("text", body.text("text"));
  std::optional<std::string> bytes = from_base64(*encoded);
  if (!bytes) body.reject("base64", "is not base64");
  return std::move(*bytes);
}

struct Planned {
  control::Request request;
  std::string purpose;
  Result<FilePlan> plan;
};

using Reader = Result<ReadFile> (*)(Object&, const std::string&);

Planned plan(Reader read, const Caller& caller, std::string_view body, const LivePlant& plant) {
  Planned planned;
  planned.request = read_request({.caller = caller}, body, [&](Object& object, control::Request&) {
    const std::string name = object.text("file").value_or("the file").substr(0, control::kLongestName);
    const auto in_file = [&](const Error& error) { return Error{name + ": " + error.message}; };
    const Result<ReadFile> file = read(object, bytes_in(object)).map_error(in_file);
    if (!file) throw BadRequest{file.error().message};
    planned.purpose = file->purpose;
    planned.plan = file->plan(plant).map_error(in_file);
  });
  return planned;
}

void preview(const Call& call, const Result<FilePlan>& plan) {
  if (!plan) return call.refuse(422, plan.error().message);
  call.answer({{"changes", view_of(plan->changes)}, {"notes", plan->notes}});
}

void carry_out(Service& service, const Call& call, Planned planned, control::ShowVersion version) {
  FilePlan plan = planned.plan ? std::move(*planned.plan) : FilePlan{};
  plan.patch.purpose = planned.purpose;
  planned.request.action = std::move(plan.patch);
  const auto steps = std::make_shared<ShowThenPatch>(ShowThenPatch{
      std::move(planned.request), std::move(plan.edit), version, planned.plan ? "" : planned.plan.error().message});
  service.submit(call, [steps](control::ControllerApi& desk) { return submit(desk, *steps); });
}

}  // namespace

void answer_with_file(Service& service, const Call& call, bool needs_scenes,
                      const std::function<http::Response(const LivePlant&)>& write) {
  const auto work = [write, may_be_old = call.text("unconfirmed") == "true"](const LivePlant& plant) {
    if (plant.unheard.empty() || may_be_old) return write(plant);
    return error_response(
        503,
        plant.unheard.front() +
            " has not been heard, and may hold more than the store has; switch it on, or ask for an unconfirmed file");
  };
  with_plant(service, call, needs_scenes, work,
             [call](http::Response response, auto) { call.responder->respond(std::move(response)); });
}

void serve_file_change(Service& service, const std::string& path, Reader read) {
  for (const bool is_preview : {false, true}) {
    const auto serve = [&service, read, is_preview](const Call& call, std::string_view body) {
      with_plant(
          service, call, true,
          [read, caller = call.caller, text = std::make_shared<std::string>(body)](const LivePlant& plant) {
            return plan(read, caller, *text, plant);
          },
          [&service, call, is_preview](Planned planned, control::ShowVersion version) {
            is_preview ? preview(call, planned.plan) : carry_out(service, call, std::move(planned), version);
          });
    };
    service.router.add({"POST", path + (is_preview ? "/preview" : ""), Role::operator_, serve, kLongestShowBody});
  }
}

}  // namespace corvane::api
