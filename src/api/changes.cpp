// The endpoints that change something: each submits a request, and holds its answer a while for the outcome.
#include <algorithm>
#include <map>

#include "api/dated_request.hpp"
#include "api/request_reader.hpp"
#include "api/service.hpp"
#include "api/sides.hpp"
#include "api/transport.hpp"
#include "api/views.hpp"
#include "api/zone_limit.hpp"
#include "control/table/settings.hpp"
#include "control/unknown_name.hpp"
#include "show/names.hpp"

namespace corvane::api {
namespace {

using control::Outcome;
using control::Reply;

/// A client that does not wait for outcomes is still to be told of its mistake, which takes three commits to save.
constexpr Duration kLeastWaitForRefusal = 300ms;

/// Likewise, `pending` is to mean that the store has the request. If a commit takes longer, the answer says so.
constexpr Duration kLeastWaitForStore = 300ms;
constexpr Duration kBetweenLooksAtStore = 2ms;

/// The refusal of a reused id is told only to a retry.
constexpr Duration kBetweenRetries = 20ms;

/// Fewer than the server has connections. One more, and the oldest is answered at once: its client may well have gone.
constexpr std::size_t kMostHeld = 384;
/// Besides those. One more is told at once that the store does not have its request yet.
constexpr std::size_t kMostAwaitingStore = 384;

/// A longer body is read on another thread.
constexpr std::size_t kLongestQuickBody = 256 << 10;
/// Likewise, an answer about more is written there.
constexpr std::size_t kFewReceivers = 64;

/// A client that looks only at the status cannot take anything else for an acknowledgement.
int status_of(const Reply& reply) {
  constexpr int kByOutcome[] = {202, 200, 207, 409, 409, 503};
  if (reply.outcome != Outcome::refused) return kByOutcome[static_cast<int>(reply.outcome)];
  if (reply.refusal == control::Refusal::unknown_name) return 404;
  return reply.refusal == control::Refusal::invalid ? 422 : kByOutcome[static_cast<int>(reply.outcome)];
}

/// The controller knows only that a name is not its own.
std::string with_suggestion(const show::Show& show, const std::string& reason) {
  const std::optional<control::UnknownName> unknown = control::UnknownName::in(reason);
  if (!unknown) return reason;
  const bool is_of_stream = unknown->kind == control::UnknownName::Kind::stream;
  std::vector<std::string_view> names;
  for (const show::Stream& stream : show.streams) {
    if (is_of_stream && !stream.removed) names.push_back(stream.name);
  }
  for (const show::Node& node : show.nodes) {
    if (!is_of_stream && !node.removed && node.outputs > 0) names.push_back(node.name);
  }
  return reason + "; " + show::suggestion(unknown->name, names);
}

http::Response response_of(Reply reply, const Json& rest, const show::Show& show) {
  if (reply.refusal == control::Refusal::unknown_name) reply.reason = with_suggestion(show, reply.reason);
  Json view = view_of(reply);
  view.update(rest);
  if (reply.wait == control::Wait::sides_changed) view["code"] = kSidesChangedCode;
  if (reply.wait == control::Wait::unheard_routes) view["code"] = "unheard-routes";
  if (reply.wait == control::Wait::lost_outcome) view["code"] = "outcome-unknown";
  const int status = status_of(reply);
  if (status >= 400) view["error"] = reply.reason;
  return json_response(status, view);
}

Urgency urgency_of(const control::Request& request) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  const auto unmutes = [](const control::OutputEdit& it) {
    return it.setting == control::Setting::mute && it.value == 0;
  };
  if (patch && std::ranges::any_of(patch->settings, unmutes)) return Urgency::unmute;
  return is_of_mutes(request) ? Urgency::mute : Urgency::usual;
}

class Changes {
 public:
  Changes(ServiceThread& service, const std::optional<pid_t>& launcher) : service_(service), launcher_(launcher) {}

  void submit(const Call& call, control::Request request) {
    const auto dated = std::make_shared<const DatedRequest>(call, std::move(request), is_in_lockstep());
    if (call.caller.role >= Role::operator_ || is_quick_to_check(dated->request())) return submit_checked(call, dated);
    service_.in_background(
        call,
        [caller = call.caller, dated](const show::Show& show) { return check_zones(caller, dated->request(), show); },
        [this, checked = call, dated, version = service_.version](const Result<>& allowed) {
          Call with_check = checked;
          with_check.zones_checked = {version, allowed};
          submit_checked(with_check, dated);
        });
  }

  void submit_checked(const Call& call, const std::shared_ptr<const DatedRequest>& dated) {
    const Urgency urgency = urgency_of(dated->request());
    if (is_of_mutes(dated->request()) && !dated->is_stale()) send_ahead(call, dated, urgency);
    if (call.caller.role < Role::operator_) return submit_for_guest(call, dated);
    submit_with(
        call, [dated](control::ControllerApi& desk) { return dated->submit_to(desk); }, urgency);
  }

  template <class Edit>
  void submit(const Call& call, Edit request) {
    submit_with(call,
                [request = std::move(request)](control::ControllerApi& desk) { return api::submit(desk, request); });
  }

  void submit_with(const Call& call, const std::function<Reply(control::ControllerApi&)>& submission,
                   Urgency urgency = Urgency::usual, Duration waited = {}) {
    const auto use = [=, this, wait = wait_of(call)](const Reply& reply) {
      const Duration patience = reply.order == 0 ? std::max(wait, kLeastWaitForRefusal) : wait;
      const bool needs_retry = reply.refusal == control::Refusal::id_reused;
      if (reply.outcome != Outcome::unavailable || !needs_retry || waited >= patience)
        return answer_or_hold(call, reply, patience);
      service_.server->after(kBetweenRetries,
                             [=, this] { submit_with(call, submission, urgency, waited + kBetweenRetries); });
    };
    service_.ask_leader(call, submission, use, urgency);
  }

  /// `unknown` is the status for a request that the leader does not have.
  void look_up(const Call& call, const std::string& id, Duration wait, int unknown, Duration waited = {}) {
    service_.ask_leader(
        call, [id](control::ControllerApi& desk) { return desk.reply(id); },
        [=, this](const std::optional<Reply>& reply) {
          if (reply) return answer_or_hold(call, *reply, wait, waited);
          call.refuse(unknown, fmt::format("the log has no request \"{:.64}\"; it is safe to send it again", id));
        });
  }

  void answer_now(const Call& call, const Reply& reply, const Json& rest) {
    reply.outcome == Outcome::pending&& reply.order > 0 ? answer_once_stored(call, reply, {}, rest)
                                                        : answer(call, reply, rest);
  }

  void hear(const control::Event& event) {
    if (const auto* reply = std::get_if<Reply>(&event); reply && reply->outcome != Outcome::pending) {
      for (auto each = held_.lower_bound({reply->id, 0}); each != held_.end() && each->first.first == reply->id;) {
        answer(each->second, *reply);
        each = held_.erase(each);
      }
    } else if (const auto* leadership = std::get_if<control::Leadership>(&event); leadership && !leadership->leading) {
      for (const auto& [key, call] : std::exchange(held_, {})) service_.send_to_leader(call, *leadership);
    }
  }

 private:
  using Key = std::pair<std::string, std::uint64_t>;

  bool is_in_lockstep() const { return launcher_ && !service_.model->is_wall_clock_rehearsal; }

  /// Whether the caller may send these mutes unsaved. For a guest that holds only up to the version that is `checked`.
  bool may_send_unsaved(const Call& call, const control::Request& request,
                        std::optional<control::ShowVersion>& checked) const {
    if (call.caller.role >= Role::operator_) return true;
    const auto [version, allowed] = zones_of(call, request);
    checked = version;
    return version != 0 && allowed;
  }

  /// Whether a guest keeps to her zones, and by which version of the show.
  std::pair<control::ShowVersion, Result<>> zones_of(const Call& call, const control::Request& request) const {
    if (call.zones_checked) return *call.zones_checked;
    return {service_.version, check_zones(call.caller, request, *service_.model)};
  }

  /// Does nothing at a leader that is free to take the request.
  void send_ahead(const Call& call, const std::shared_ptr<const DatedRequest>& dated, Urgency urgency) {
    std::optional<control::ShowVersion> checked;
    if (!may_send_unsaved(call, dated->request(), checked) || !service_.controller_queue.has_room_for(urgency)) return;
    const auto send = [dated, checked](control::ControllerApi& desk) {
      return desk.mute_ahead(dated->as_of_now(), checked);
    };
    const auto use = [this, call, urgency](std::size_t receivers) {
      // Only the first answer to a call is sent, and the next sends the client to the leader, if one is known.
      if (receivers == 0 || service_.knows_a_leader()) return;
      const std::string effect =
          urgency == Urgency::mute
              ? fmt::format("it is being sent to {} receiver{}, but is not saved", receivers, receivers == 1 ? "" : "s")
              : "it takes back only mutes that are not saved";
      // It has no outcome, since a leader that this controller cannot see may give the same client one.
      call.answer({{"error", "no controller is known to lead: " + effect}, {"code", "sent-without-leader"}}, 503);
    };
    service_.controller_queue.ask(send, use, urgency,
                                  urgency == Urgency::mute ? ControllerQueue::MuteAhead(send) : nullptr);
  }

  /// The zones are checked here, so the controller must not have gone on to another version of the show.
  void submit_for_guest(const Call& call, const std::shared_ptr<const DatedRequest>& dated) {
    wait_of(call, 0);  // It may throw only while the router is calling.
    const auto check_and_submit = [this, call, dated](bool has_acted) {
      const auto [version, allowed] = zones_of(call, dated->request());
      if (!allowed && !has_acted && version == service_.version) return call.refuse(403, allowed.error().message);
      const std::string forbidden = allowed ? "" : allowed.error().message;
      submit_with(call, [dated, forbidden, checked = version](control::ControllerApi& desk) {
        if (desk.show()->version != checked || desk.may_have_old_show())
          return Reply{dated->request().id, Outcome::unavailable, {}, "the show is changing; try again"};
        control::Request request = dated->as_of_now();
        request.forbidden = forbidden;
        return desk.submit(request);
      });
    };
    const auto has_acted = [dated](control::ControllerApi& desk) {
      return is_of_mutes(dated->request()) && desk.has_muted_ahead(dated->request());
    };
    service_.ask_leader(call, has_acted, check_and_submit);
  }

  void answer(const Call& call, Reply reply, const Json& rest = Json::object()) const {
    if (reply.refusal != control::Refusal::unknown_name && reply.receivers.size() <= kFewReceivers)
      return call.responder->respond(response_of(std::move(reply), rest, *service_.model));
    const auto response = std::make_shared<http::Response>();
    service_.server->in_background([response, reply = std::move(reply), rest,
                                    show = service_.model] { *response = response_of(reply, rest, *show); },
                                   [response, call] { call.responder->respond(std::move(*response)); });
  }

  void answer_once_stored(const Call& call, const Reply& pending, Duration waited, const Json& rest = Json::object()) {
    look_at_store(call, std::make_shared<const Reply>(pending), waited, rest, false);
  }

  /// The reply is shared, since it may list thousands of receivers and the controller's thread would copy it each time.
  void look_at_store(const Call& call, const std::shared_ptr<const Reply>& pending, Duration waited, const Json& rest,
                     bool was_counted) {
    const auto use = [=, this](bool is_stored) {
      awaiting_store_ -= was_counted ? 1 : 0;
      if (is_stored) return answer(call, *pending, rest);
      if (waited < kLeastWaitForStore && awaiting_store_ < kMostAwaitingStore) {
        ++awaiting_store_;
        return service_.server->after(kBetweenLooksAtStore, [=, this] {
          look_at_store(call, pending, waited + kBetweenLooksAtStore, rest, true);
        });
      }
      Reply unsaved = *pending;
      unsaved.reason += "; the store does not have it yet, so it would be lost with the controller";
      answer(call, unsaved, rest);
    };
    service_.controller_queue.ask([id = pending->id](control::ControllerApi& desk) { return desk.has_stored(id); }, use,
                                  Urgency::follow_up);
  }

  void answer_or_hold(const Call& call, const Reply& reply, Duration wait, Duration waited = {}) {
    if (reply.outcome != Outcome::pending || (wait == 0s && reply.order == 0)) return answer(call, reply);
    if (wait == 0s) return answer_once_stored(call, reply, waited);
    const Key key{reply.id, ++calls_};
    held_.emplace(key, call);
    service_.server->after(wait, [this, key, wait] { release(key, wait); });
    const auto standing = [](const auto& held) { return std::pair(held.second.caller.role, held.first.second); };
    if (held_.size() > kMostHeld) release(std::ranges::min_element(held_, {}, standing)->first, kLeastWaitForStore);
  }

  void release(const Key& key, Duration waited) {
    if (const auto held = held_.extract(key)) look_up(held.mapped(), held.key().first, 0s, 503, waited);
  }

  ServiceThread& service_;
  const std::optional<pid_t>& launcher_;  ///< see Service
  std::map<Key, Call> held_;
  std::uint64_t calls_ = 0;
  std::size_t awaiting_store_ = 0;
};

}  // namespace

Duration wait_of(const Call& call, std::uint64_t usual_ms) {
  constexpr std::uint64_t kLongestWaitMs = 60'000;
  return static_cast<std::int64_t>(call.number("wait_ms", usual_ms, kLongestWaitMs)) * 1ms;
}

void serve_changes(Service& service) {
  const auto changes = std::make_shared<Changes>(service, service.launcher);
  service.submit = [changes](const Call& call, const auto& submission) { changes->submit_with(call, submission); };
  service.send_reply = std::bind_front(&Changes::answer_now, changes);
  const auto quick = std::make_shared<Changes>(service.front, service.launcher);
  service.front.controller_queue.subscribe([quick](const control::Event& event) { quick->hear(event); });
  const auto add = [&](const char* method, const char* path, auto* read, Role needs = Role::operator_) {
    const auto serve = [&front = service.front, quick, read](const Call& call, std::string_view body) {
      if (body.size() <= kLongestQuickBody) return quick->submit(call, read(call, body));
      front.in_background(
          call,
          [read, head = Call{.parameters = call.parameters, .caller = call.caller},
           text = std::string(body)](const show::Show&) { return read(head, text); },
          [quick, call](auto request) { quick->submit(call, std::move(request)); });
    };
    service.router.add({.method = method, .path = path, .needs = needs, .handler = serve, .is_quick = true});
  };
  add("POST", "/api/v1/routes", read_patch, Role::guest);
  add("PUT", "/api/v1/scenes/{name}", read_save);
  add("DELETE", "/api/v1/scenes/{name}", read_deletion);
  add("POST", "/api/v1/scenes/{name}/recall", read_recall);
  add("DELETE", "/api/v1/armed/{request}", read_withdrawal);
  add("POST", "/api/v1/outputs", read_settings, Role::guest);
  add("POST", "/api/v1/outputs/tone", read_tone, Role::guest);
  add("POST", "/api/v1/transport", read_transport);
  add("POST", "/api/v1/boxes/{name}/adopt", read_adoption);
  add("POST", "/api/v1/boxes/{name}/replace", read_replacement);
  add("POST", "/api/v1/show/keep", read_keep);
  const auto add_with_file = [&](const char* method, const char* path, control::ApplyShow::Kind kind) {
    const auto serve = [&service, changes, kind](const Call& call, std::string_view body) {
      service.in_background(
          call,
          [head = Call{.parameters = call.parameters, .caller = call.caller}, text = std::string(body),
           kind](const show::Show& running) {
            ShowRequest asked = read_apply(head, text, running);
            std::get<control::ApplyShow>(asked.request.action).kind = kind;
            return asked;
          },
          [changes, call](auto request) { changes->submit(call, std::move(request)); });
    };
    service.router.add({method, path, Role::operator_, serve, kLongestShowBody});
  };
  add_with_file("PUT", "/api/v1/show", control::ApplyShow::Kind::apply);
  add_with_file("POST", "/api/v1/show/reset", control::ApplyShow::Kind::reset);
  service.router.add({"GET", "/api/v1/requests/{id}", Role::viewer, [changes](const Call& call, std::string_view) {
                        changes->look_up(call, call.text("id"), wait_of(call, 0), 404);
                      }});
  service.controller_queue.subscribe([changes](const control::Event& event) { changes->hear(event); });
}

}  // namespace corvane::api
