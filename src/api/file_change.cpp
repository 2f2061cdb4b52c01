#include "api/file_change.hpp"

#include "api/views.hpp"
#include "control/limits.hpp"
#include "http/base64.hpp"
#include "patch_files/file_steps.hpp"

namespace corvane::api {
namespace {

using control::Outcome;
using patch_files::FileSteps;
using Clock = std::chrono::steady_clock;

/// Unless the call gives a `wait_ms`. Nothing goes on once it has been answered, so it allows for a change of latency.
constexpr std::uint64_t kUsualWaitForStepsMs = 10'000;
constexpr Duration kLeastWaitForSteps = 300ms;
constexpr Duration kBetweenTries = 10ms;
/// The controller reads a large restore in parts, and begins again whenever the show changes.
constexpr Duration kLongestReading = 120s;

/// What is copied on the controller's thread.
struct Lists {
  std::vector<control::ListedDevice> devices;
  control::SceneSnapshot scenes;
  control::Discoveries announced;
  std::optional<ShowTime> time;
  bool is_show_confirmed = false;
  patch_files::HeardBoxes heard;
  std::string store_trouble;
  patch_files::FeedReports notices;  ///< of the devices that take in a feed
  std::uint64_t last_order = 0;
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
                                               why_none_can_confirm(desk),
                                               feed_notices(desk),
                                               desk.last_order()});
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
      plant.heard.senders = patch_files::senders_of(running, lists->notices);
      plant.last_order = lists->last_order;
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
  std::optional<std::string> bytes = http::from_base64(*encoded);
  if (!bytes) body.reject("base64", "is not base64");
  return std::move(*bytes);
}

struct Planned {
  control::Request request;
  std::string purpose;
  Result<FilePlan> plan;
  bool has_own_id = false;
  std::optional<std::string> if_changes{};
  std::vector<std::string> switched_off{};
  std::uint64_t asked_after = 0;
};

std::string digest_of(const std::vector<show::Difference>& changes) {
  std::string text;
  for (const show::Difference& it : changes)
    text += fmt::format("{} {} {} {}\n", static_cast<int>(it.change), it.kind, it.name, it.detail);
  return fmt::format("{:016x}", control::key_of(text));
}

/// That of the mutes is apart, since it no longer counts once a restore has begun.
std::string digest_of(const FilePlan& plan) { return digest_of(plan.changes) + digest_of(plan.changes_of_mutes); }

/// The other `losses` are among the plan's changes already.
void answer_preview(const Call& call, const FilePlan& plan, const std::vector<control::Loss>& losses = {}) {
  std::vector<std::string> notes = plan.notes;
  for (const control::Loss& it : losses) {
    if (it.armed)
      notes.push_back(fmt::format("An armed change will no longer put {} on output {} of {}.", it.stream, it.output + 1,
                                  it.receiver));
  }
  std::vector<show::Difference> changes = plan.changes;
  std::ranges::copy(plan.changes_of_mutes, std::back_inserter(changes));
  call.answer({{"changes", view_of(changes)}, {"notes", notes}, {"digest", digest_of(plan)}});
}

using Reader = Result<ReadFile> (*)(Object&, const std::string&);

Planned plan(Reader read, const Call& head, std::string_view body, const LivePlant& plant, bool is_preview) {
  Planned planned;
  planned.request = read_request(head, body, [&](Object& object, control::Request&) {
    const std::string name = object.text("file").value_or("the file").substr(0, control::kLongestName);
    const auto in_file = [&](const Error& error) { return Error{name + ": " + error.message}; };
    const Result<ReadFile> file = read(object, bytes_in(object)).map_error(in_file);
    if (!file) throw BadRequest{file.error().message};
    planned.purpose = file->purpose;
    planned.has_own_id = object.text("id").has_value();
    planned.if_changes = object.text("if_changes");
    planned.plan = file->plan(plant, is_preview || planned.if_changes).map_error(in_file);
    planned.switched_off = object.names("switched_off");
    planned.asked_after =
        object.number<std::uint64_t>("asked_after", 0, std::uint64_t{1} << 53U).value_or(plant.last_order);
  });
  return planned;
}

FileSteps steps_of(Planned planned) {
  constexpr char kStale[] = "the plant has changed since the preview; preview the file again";
  FilePlan plan = planned.plan ? std::move(*planned.plan) : FilePlan{};
  plan.patch.purpose = planned.purpose;
  planned.request.action = std::move(plan.patch);
  const std::optional<std::string>& shown = planned.if_changes;
  return {.request = std::move(planned.request),
          .edit = std::move(plan.edit),
          .switched_off = std::move(planned.switched_off),
          .asked_after = planned.asked_after,
          .early = std::move(plan.early),
          .unnamed_delays = std::move(plan.unnamed_delays),
          .mistake = planned.plan ? "" : planned.plan.error().message,
          .why_not_to_apply = shown && !shown->starts_with(digest_of(plan.changes)) ? kStale : "",
          .why_not_to_begin = shown && *shown != digest_of(plan) ? kStale : ""};
}

/// One call, which goes through a file's steps for as long as its client waits.
struct StepRun {
  Call call;
  std::shared_ptr<FileSteps> steps;  ///< for the controller's thread
  Duration wait_for_outcome;
  Duration wait_for_steps;
  Clock::time_point began = Clock::now();

  bool waits_after(const control::Reply& reply) const {
    const Duration waited = Clock::now() - began;
    if (reply.outcome == Outcome::pending) return waited < (reply.order > 0 ? wait_for_outcome : wait_for_steps);
    return reply.outcome == Outcome::unavailable && steps->request.ticket.value_or(reply.ticket) == reply.ticket &&
           waited < (reply.wait == control::Wait::being_read ? kLongestReading : wait_for_steps);
  }
};

void run_steps(Service& service, const StepRun& run) {
  struct Try {
    control::Reply reply;
    std::optional<Json> rest_of_answer{};  ///< empty if it is to be tried again
    Duration took{};
  };
  const auto try_once = [run](control::ControllerApi& desk) {
    const Clock::time_point began = Clock::now();
    patch_files::StepReply standing = go_on(desk, *run.steps);
    if (run.waits_after(standing.reply)) return Try{std::move(standing.reply), {}, Clock::now() - began};
    const std::vector<patch_files::MutedOutputs> muted = mutes_left(desk, *run.steps, standing.reply.outcome);
    Json rest{{"step", patch_files::kStepWords[static_cast<int>(standing.step)]}, {"muted", Json::array()}};
    for (const auto& [receiver, outputs] : muted)
      rest["muted"].push_back({{"receiver", receiver}, {"output", outputs.first + 1}, {"channels", outputs.count}});
    standing.reply.reason = in_words(standing, muted);
    return Try{std::move(standing.reply), std::move(rest)};
  };
  service.ask_leader(run.call, try_once, [&service, run](const Try& made) {
    if (made.rest_of_answer) return service.send_reply(run.call, made.reply, *made.rest_of_answer);
    // A try lists a large plant, and must leave most of the controller's time to others.
    const Duration pause = made.reply.wait == control::Wait::being_read ? 1ms : std::max(kBetweenTries, 4 * made.took);
    service.server->after(pause, [&service, run] { run_steps(service, run); });
  });
}

/// A client sends its whole file again for as long as the request is open, so the last plan is kept for a while.
class FileChange {
 public:
  FileChange(Service& service, Reader read, bool previews_scenes)
      : service_(service), read_(read), previews_scenes_(previews_scenes) {}

  void preview(const Call& call, std::string_view body) {
    with_plant(service_, call, previews_scenes_, Routes::pending, planner(call, body, true),
               [this, call](Planned planned, auto) {
                 if (!planned.plan) return call.refuse(422, planned.plan.error().message);
                 const auto plan = std::make_shared<FilePlan>(std::move(*planned.plan));
                 if (!plan->check) return answer_preview(call, *plan);
                 plan->check->switched_off = std::move(planned.switched_off);
                 service_.ask_leader(
                     call, [plan](control::ControllerApi& desk) { return desk.check(*plan->check); },
                     [call, plan](const Result<std::vector<control::Loss>>& losses) {
                       losses ? answer_preview(call, *plan, *losses) : call.refuse(422, losses.error().message);
                     });
               });
  }

  void carry_out(const Call& call, std::string_view body) {
    const Sent sent{call.caller.name, call.text("may_have_ended"), control::key_of(body)};
    if (last_ && last_sent_ == sent && last_->base == service_.version) return send(call, last_);
    const auto work = [make_plan = planner(call, body, false)](const LivePlant& plant) {
      Planned planned = make_plan(plant);
      // What is judged by the live patch must be judged again at each try.
      const bool may_keep = planned.has_own_id && planned.plan && !planned.if_changes;
      return std::pair(std::make_shared<FileSteps>(steps_of(std::move(planned))), may_keep);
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
  /// The caller, its `may_have_ended`, and a digest of the body.
  using Sent = std::tuple<std::string, std::string, std::uint64_t>;

  std::function<Planned(const LivePlant&)> planner(const Call& call, std::string_view body, bool is_preview) const {
    return [read = read_, head = Call{.parameters = call.parameters, .caller = call.caller},
            text = std::make_shared<std::string>(body),
            is_preview](const LivePlant& plant) { return plan(read, head, *text, plant, is_preview); };
  }

  void send(const Call& call, const std::shared_ptr<FileSteps>& steps) const {
    run_steps(service_,
              {call, steps, wait_of(call), std::max(wait_of(call, kUsualWaitForStepsMs), kLeastWaitForSteps)});
  }

  void keep(const Sent& sent, const std::shared_ptr<FileSteps>& steps) {
    last_sent_ = sent;
    last_ = steps;
    service_.server->after(30s, [this, sent] {
      if (last_sent_ == sent) last_.reset();
    });
  }

  Service& service_;
  Reader read_;
  bool previews_scenes_;
  Sent last_sent_;
  std::shared_ptr<FileSteps> last_;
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
