#include "api/file_change.hpp"

#include "api/base64.hpp"
#include "api/second_steps.hpp"
#include "api/views.hpp"
#include "patch_files/show_then_patch.hpp"

namespace corvane::api {
namespace {

using patch_files::ShowThenPatch;

/// What is copied on the controller's thread.
struct Lists {
  std::vector<control::ListedDevice> devices;
  control::SceneSnapshot scenes;
  control::Discoveries announced;
  std::optional<ShowTime> time;
  bool is_show_confirmed = false;
  patch_files::HeardBoxes heard;
  std::string store_trouble;
};

std::map<std::string, std::string> armed_scenes(const std::vector<control::ListedDevice>& devices) {
  std::map<std::string, std::string> armed;
  for (const control::ListedDevice& device : devices) {
    for (const control::ListedCue& cue : device.cues) {
      if (!cue.scene.empty()) armed[cue.scene] = cue.request;
    }
  }
  return armed;
}

/// Which the plant is given with, where one plays on under another that is pending.
enum class Routes : std::uint8_t { pending, playing };

/// Calls `work` with the plant on another thread, and then `use` with its result and the show's version.
template <class Work, class Use>
void with_plant(Service& service, const Call& call, bool needs_scenes, Routes routes, Work work, Use use) {
  const auto copy = [needs_scenes](control::ControllerApi& desk) {
    auto lists = std::make_shared<Lists>(Lists{desk.devices(),
                                               {},
                                               desk.discoveries(),
                                               desk.show_time(),
                                               has_confirmed_show(desk),
                                               patch_files::boxes_heard_by(desk),
                                               why_none_can_confirm(desk)});
    if (lists->store_trouble.empty() && !desk.forks().empty())
      lists->store_trouble = "the show has forked; run `corvane show keep`, or ask for an unconfirmed file";
    if (needs_scenes || !armed_scenes(lists->devices).empty()) lists->scenes = desk.scene_snapshot();
    return lists;
  };
  const auto go_on = [&service, call, routes, work, use](const std::shared_ptr<Lists>& lists) {
    const auto work_on = [lists, routes, work](const show::Show& running) {
      if (routes == Routes::playing) lists->devices = patch_files::as_playing(std::move(lists->devices));
      LivePlant plant{running, patch_files::snapshot_of(lists->devices, lists->scenes.list()),
                      std::move(lists->announced), lists->time, lists->is_show_confirmed};
      plant.heard = std::move(lists->heard);
      plant.store_trouble = lists->store_trouble;
      plant.armed_scenes = armed_scenes(lists->devices);
      for (const control::ListedDevice& device : lists->devices) {
        if (device.may_have_more || (!device.reconciled && !device.outputs.empty()))
          plant.unheard.push_back(device.name);
      }
      plant.time_zone = TimeZone::of(running.timing.time_zone_minutes, lists->devices);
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
  bool has_own_id = false;
  std::optional<std::string> if_changes{};
};

std::string digest_of(const std::vector<show::Difference>& changes) {
  std::string text;
  for (const show::Difference& it : changes)
    text += fmt::format("{} {} {} {}\n", static_cast<int>(it.change), it.kind, it.name, it.detail);
  return fmt::format("{:016x}", control::key_of(text));
}

using Reader = Result<ReadFile> (*)(Object&, const std::string&);

Planned plan(Reader read, const Caller& caller, std::string_view body, const LivePlant& plant, bool is_preview) {
  Planned planned;
  planned.request = read_request({.caller = caller}, body, [&](Object& object, control::Request&) {
    const std::string name = object.text("file").value_or("the file").substr(0, control::kLongestName);
    const auto in_file = [&](const Error& error) { return Error{name + ": " + error.message}; };
    const Result<ReadFile> file = read(object, bytes_in(object)).map_error(in_file);
    if (!file) throw BadRequest{file.error().message};
    planned.purpose = file->purpose;
    planned.has_own_id = object.text("id").has_value();
    planned.if_changes = object.text("if_changes");
    planned.plan = file->plan(plant, is_preview || planned.if_changes).map_error(in_file);
    std::vector<std::string> switched_off = object.names("switched_off");
    if (planned.plan && planned.plan->edit) planned.plan->edit->switched_off = std::move(switched_off);
  });
  return planned;
}

ShowThenPatch steps_of(Planned planned) {
  FilePlan plan = planned.plan ? std::move(*planned.plan) : FilePlan{};
  plan.patch.purpose = planned.purpose;
  planned.request.action = std::move(plan.patch);
  const bool is_stale = planned.if_changes && *planned.if_changes != digest_of(plan.changes);
  ShowThenPatch steps{std::move(planned.request), std::move(plan.edit), 0,
                      planned.plan ? "" : planned.plan.error().message,
                      is_stale ? "the plant has changed since the preview; preview the file again" : ""};
  steps.falls = std::move(plan.falls);
  if (steps.edit) steps.encoded = patch_files::encoded(steps.request);
  return steps;
}

/// A client sends its whole file again for as long as the request is open, so the last plan is kept for a while.
class FileChange {
 public:
  FileChange(Service& service, Reader read, bool previews_scenes)
      : service_(service), read_(read), previews_scenes_(previews_scenes) {}

  void preview(const Call& call, std::string_view body) {
    with_plant(service_, call, previews_scenes_, Routes::pending, planner(call, body, true),
               [call](const Planned& planned, auto) {
                 if (!planned.plan) return call.refuse(422, planned.plan.error().message);
                 call.answer({{"changes", view_of(planned.plan->changes)},
                              {"notes", planned.plan->notes},
                              {"digest", digest_of(planned.plan->changes)}});
               });
  }

  void carry_out(const Call& call, std::string_view body) {
    const std::pair sent{call.caller.name, control::key_of(body)};
    if (last_ && last_sent_ == sent && last_->base == service_.version) return send(call, last_);
    const auto work = [make_plan = planner(call, body, false)](const LivePlant& plant) {
      Planned planned = make_plan(plant);
      // What is judged by the live patch must be judged again at each try.
      const bool may_keep = planned.has_own_id && planned.plan && !planned.if_changes;
      return std::pair(std::make_shared<ShowThenPatch>(steps_of(std::move(planned))), may_keep);
    };
    with_plant(service_, call, previews_scenes_, Routes::pending, work,
               [this, call, sent](const auto& made, control::ShowVersion version) {
                 const auto& [steps, may_keep] = made;
                 steps->base = version;
                 if (may_keep) keep(sent, steps);
                 send(call, steps);
               });
  }

 private:
  using Sent = std::pair<std::string, std::uint64_t>;  ///< the caller, and a digest of the body

  std::function<Planned(const LivePlant&)> planner(const Call& call, std::string_view body, bool is_preview) const {
    return [read = read_, caller = call.caller, text = std::make_shared<std::string>(body),
            is_preview](const LivePlant& plant) { return plan(read, caller, *text, plant, is_preview); };
  }

  void send(const Call& call, const std::shared_ptr<ShowThenPatch>& steps) const {
    service_.submit(
        call, [steps, finisher = finisher_](control::ControllerApi& desk) { return finisher->submit(desk, steps); });
  }

  void keep(const Sent& sent, const std::shared_ptr<ShowThenPatch>& steps) {
    last_sent_ = sent;
    last_ = steps;
    service_.server->after(30s, [this, sent] {
      if (last_sent_ == sent) last_.reset();
    });
  }

  Service& service_;
  Reader read_;
  bool previews_scenes_;
  std::shared_ptr<SecondSteps> finisher_ = std::make_shared<SecondSteps>(service_);
  Sent last_sent_;
  std::shared_ptr<ShowThenPatch> last_;
};

}  // namespace

void answer_with_file(Service& service, const Call& call, bool needs_scenes,
                      const std::function<http::Response(const LivePlant&)>& write) {
  const auto work = [write, may_be_old = call.text("unconfirmed") == "true"](const LivePlant& plant) {
    if (may_be_old || (plant.unheard.empty() && plant.is_show_confirmed)) return write(plant);
    if (!plant.store_trouble.empty()) return error_response(503, plant.store_trouble);
    if (plant.unheard.empty()) return error_response(503, kShowUnconfirmed);
    return error_response(
        503,
        plant.unheard.front() +
            " has not been heard, and may hold more than the store has; switch it on, or ask for an unconfirmed file");
  };
  with_plant(service, call, needs_scenes, Routes::playing, work,
             [call](http::Response response, auto) { call.responder->respond(std::move(response)); });
}

void serve_file_change(Service& service, const std::string& path, Reader read, bool previews_scenes) {
  const auto change = std::make_shared<FileChange>(service, read, previews_scenes);
  service.router.add(
      {"POST", path, Role::operator_, std::bind_front(&FileChange::carry_out, change), kLongestShowBody});
  service.router.add(
      {"POST", path + "/preview", Role::operator_, std::bind_front(&FileChange::preview, change), kLongestShowBody});
}

}  // namespace corvane::api
