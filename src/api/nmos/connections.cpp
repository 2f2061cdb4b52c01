#include "api/nmos/connections.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/nmos/parameters.hpp"
#include "api/request_reader.hpp"

namespace corvane::api::nmos {
namespace {

using control::Reply;

constexpr Duration kAlarmOfAFailure = 10min;
constexpr char kRequestPrefix[] = "nmos-";

bool is_cancellation(const Json& body) {
  const auto mode = Json::json_pointer("/activation/mode");
  return body.contains(mode) && body[mode].is_null();
}

}  // namespace

Connections::Connections(Service& service, Catalogue& catalogue) : service_(service), catalogue_(catalogue) {
  // The crew may patch an output after an activation has been armed.
  service.controller_queue.subscribe([this](const control::Event& event) {
    if (const auto* now = std::get_if<control::Leadership>(&event)) {
      has_new_leadership_ = true;
      has_stood_by_ |= now->standby != control::Leadership::Standby::none;
      if (now->leading && std::exchange(has_stood_by_, false)) lost_plans_ = StatusPoller::now();
    }
    const auto* reply = std::get_if<Reply>(&event);
    if (!reply || reply->id.starts_with(kRequestPrefix)) return;
    const auto is_armed = [](const auto& it) { return it.second.under_way && it.second.under_way->edit; };
    if (std::ranges::none_of(notes_, is_armed)) return;
    refresh([] {});
  });
}

void Connections::refresh(std::function<void()> then) {
  waiting_.push_back(std::move(then));
  if (waiting_.size() == 1) ask_controller();
}

void Connections::ask_controller() {
  // Answers come through the queue in order, so those who join meanwhile miss nothing that they have been told.
  service_.controller_queue.ask(
      [known = diary_epoch_, must_read = std::exchange(has_new_leadership_, false)](control::ControllerApi& desk) {
        return std::tuple(
            desk.leadership(), desk.show_time(), StatusPoller::now(), desk.devices(),
            must_read || desk.leadership().epoch != known ? std::optional(Diary::read(desk)) : std::nullopt);
      },
      [this](auto seen) {
        if (has_new_leadership_) return ask_controller();
        std::vector<control::ListedDevice> devices;
        std::optional<Diary::Contents> stored;
        std::tie(leadership_, time_, refreshed_, devices, stored) = std::move(seen);
        if (leadership_.leading) take(std::move(devices));
        if (stored && std::exchange(diary_epoch_, leadership_.epoch) != leadership_.epoch) inherit(*stored);
        if (stored && leadership_.leading) drop_inherited_but(*stored);
        if (leadership_.leading) keep_crews_patches();
        count_salvos();
        for (const auto& each : std::exchange(waiting_, {})) each();
      });
}

/// Another leader may have cancelled or replaced what this one was waiting for, so the store's word stands.
void Connections::inherit(const Diary::Contents& stored) {
  diary_.begin(diary_epoch_, stored);
  for (auto& [id, notes] : notes_) {
    if (!notes.under_way || !notes.under_way->done) notes = {};
  }
  for (const auto& [id, text] : stored.notes) {
    if (!catalogue_.terminal(Kind::receiver, id) && !catalogue_.terminal(Kind::sender, id)) {
      diary_.write_notes(id, {});
    } else if (!notes_[id].under_way) {
      notes_[id] = {read_notes(text), nullptr, true};
    }
  }
  std::vector<Ticket> tickets;
  for (const auto& [id, entry] : stored.scheduled) {
    const Terminal* terminal = catalogue_.terminal(Kind::receiver, id);
    if (!terminal) terminal = catalogue_.terminal(Kind::sender, id);
    if (!terminal || notes_[id].under_way) continue;
    notes_[id].staged = entry.staged;
    notes_[id].under_way = tickets.emplace_back(std::make_shared<Activation>(Activation{entry, terminal, true, true}));
    tickets.back()->birth = entry.birth.value_or(service_.show.nodes[terminal->node].birth);
  }
  for (const auto& [id, text] : stored.notes) {
    const Terminal* receiver = catalogue_.terminal(Kind::receiver, id);
    if (receiver && leadership_.leading) follow_route(*receiver);
  }
  // Only now, since those that are overdue must all be known to be put in order.
  for (const Ticket& ticket : tickets) wait_for_time(ticket);
}

void Connections::drop_inherited_but(const Diary::Contents& kept) {
  for (auto& [id, notes] : notes_) {
    if (notes.is_inherited && !notes.under_way && !kept.notes.contains(id)) {
      notes = {};
      keep_notes(id);
      if (const Terminal* receiver = catalogue_.terminal(Kind::receiver, id)) announce(*receiver, false);
    }
    if (!notes.under_way || !notes.under_way->inherited || notes.under_way->handed_over || kept.scheduled.contains(id))
      continue;
    spdlog::warn("the store is old, so the NMOS activation that it had scheduled for {} is dropped", id);
    lost_plans_ = StatusPoller::now();
    notes = {};
    keep_notes(id);
  }
}

void Connections::keep_notes(const std::string& terminal, const Diary::Then& then) {
  diary_.write_notes(terminal, notes_[terminal], then);
}

Json Connections::failure(const Terminal& terminal) const {
  const auto notes = notes_.find(terminal.id);
  if (notes == notes_.end() || !notes->second.failure) return {};
  return {{"time", tai_text(notes->second.failure->at.ns)}, {"error", notes->second.failure->reason}};
}

std::vector<alarms::FailedActivation> Connections::recent_failures() const {
  std::vector<alarms::FailedActivation> failures;
  for (const auto& [id, notes] : notes_) {
    if (!notes.failure || !time_ || abs(*time_ - notes.failure->at) > kAlarmOfAFailure) continue;
    if (const Terminal* receiver = catalogue_.terminal(Kind::receiver, id))
      failures.push_back({receiver->node, receiver->index, notes.failure->reason});
  }
  return failures;
}

bool Connections::has_just_lost_plans() const {
  return lost_plans_ && StatusPoller::now() - *lost_plans_ <= kAlarmOfAFailure;
}

/// False for a scheduled activation of an earlier spell of leadership. The store still has it, for the next.
bool Connections::is_under_way(const Ticket& ticket) { return notes_[ticket->terminal->id].under_way == ticket; }

void Connections::take(std::vector<control::ListedDevice> devices) {
  const std::vector<control::ListedDevice> before = std::exchange(devices_, std::move(devices));
  catalogue_.follow_clocks(devices_);
  catalogue_.follow_addresses(devices_);
  for (std::size_t i = 0; i < devices_.size(); ++i) {
    const control::ListedDevice& now = devices_[i];
    const auto route = &control::ListedRoute::route;
    if (i < before.size() && std::ranges::equal(now.routes, before[i].routes, {}, route, route) &&
        now.plays_instead == before[i].plays_instead)
      continue;
    for (media::OutputId output = 0; output < service_.show.nodes[now.node].outputs; ++output)
      follow_route(catalogue_.receiver(now.node, output));
  }
}

void Connections::follow_route(const Terminal& receiver) {
  if (const auto found = notes_.find(receiver.id); found != notes_.end()) {
    State& notes = found->second;
    if (const std::optional<media::Stream> stream = stream_of(route_of(receiver)); notes.stream != stream) {
      notes.active = {};
      // An apply may only have changed its description.
      if (!stream || !notes.stream || control::stream_key(*stream) != control::stream_key(*notes.stream))
        notes.channels = 0;
      notes.failure.reset();
      if (!notes.under_way && !notes.has_staged_since) notes.staged = {};
    }
    if (!notes.under_way && route_feeding(receiver)) notes.disabled.reset();
    if (notes.cut && !notes.under_way) {
      const std::optional<media::Route> route = route_before(receiver);
      if (!route || !notes.cut->has_left(*route)) notes.cut.reset();
    }
    // A write would save them from being dropped with a store that proves old.
    const control::ListedDevice* listed = device(receiver.node);
    if (!notes.is_inherited || (listed && listed->reconciled)) keep_notes(receiver.id);
  }
  announce(receiver, false);
}

void Connections::announce(const Terminal& terminal, bool activated) {
  const Json now = active(terminal);
  const char* peer = peer_key(terminal);
  // A multicast sender has no one receiver.
  const bool has_peer = terminal.kind == Kind::receiver && now["master_enable"] == true;
  catalogue_.subscribe(terminal, {{peer, has_peer ? now[peer] : Json()}, {"active", now["master_enable"]}}, activated);
}

const media::Route* Connections::active_route(const Terminal& terminal) const {
  const control::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  if (!receiver || !receiver->plays_instead) return route_of(terminal);
  const auto route = std::ranges::find(*receiver->plays_instead, terminal.index, &media::Route::output);
  return route == receiver->plays_instead->end() ? nullptr : &*route;
}

/// The parameters of the route's first source, whether that plays or its backup does.
Json Connections::connected(const Terminal& terminal) const {
  const auto notes = notes_.find(terminal.id);
  if (notes != notes_.end() && !notes->second.active.is_null())
    return with_present_port(service_.show, terminal, notes->second.active);
  return parameters_of(service_.show, catalogue_, terminal, active_route(terminal));
}

Json Connections::active(const Terminal& terminal) const {
  const media::Route* route = active_route(terminal);
  if (!route || !route->is_on_backup()) return connected(terminal);
  const media::Route playing{route->selected()};
  Json parameters = parameters_of(service_.show, catalogue_, terminal, &playing);
  parameters["activation"] = connected(terminal)["activation"];
  return parameters;
}

bool Connections::knows_active(const Terminal& terminal) const {
  const control::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  return !receiver || !(receiver->may_lack_edits || receiver->is_in_doubt);
}

Json Connections::staged(const Terminal& terminal) const {
  const auto notes = notes_.find(terminal.id);
  if (notes == notes_.end() || notes->second.staged.is_null()) return connected(terminal);
  return with_present_port(service_.show, terminal, notes->second.staged);
}

Duration Connections::until(ShowTime time) const {
  return time_ ? time - *time_ - (StatusPoller::now() - refreshed_) : 0s;
}

void Connections::patch(const Terminal& terminal, const Json& body, const std::string& who, const Done& done) {
  State& notes = notes_[terminal.id];
  // An earlier leader may have armed it, and an old store would not show that.
  const bool is_inherited = notes.under_way && notes.under_way->inherited;
  if (is_inherited && !time_) return done({503, kNoTime});
  const bool may_be_armed = is_inherited && (notes.under_way->was_submitted || until_hand_over(*notes.under_way) <= 0s);
  if (may_be_armed || (notes.under_way && notes.under_way->handed_over)) {
    return done({423, "an activation is taking effect, and it is too late to cancel it; try again in a second"});
  }
  if (notes.under_way && !is_cancellation(body)) {
    return done({423, "an activation is scheduled; cancel it first, with an activation whose mode is null"});
  }
  const auto ticket =
      std::make_shared<Activation>(Activation{{.who = who, .request = kRequestPrefix + fresh_request_id()}, &terminal});
  ticket->done = done;
  if (notes.disabled && !notes.under_way) follow_move(service_.show, notes.disabled->stream, notes.staged);
  try {
    ticket->staged = patched(service_.show, terminal, staged(terminal), body);
    const bool has_file = body.contains("transport_file");
    ticket->names_stream = has_file || body.contains("transport_params");
    if (terminal.kind == Kind::receiver && ticket->names_stream && !has_file)
      drop_old_file(connected(terminal), ticket->staged);
    ticket->names_stream |= notes.has_staged_since;
    if (!ticket->staged["activation"]["mode"].is_null()) return begin(ticket);
  } catch (const BadRequest& bad) {
    return done({400, bad.why});
  }
  notes.staged = ticket->staged;
  notes.has_staged_since = true;
  notes.is_inherited = false;
  keep_notes(terminal.id);
  // With nothing under way too, since an earlier cancellation may not be saved yet.
  if (is_cancellation(body)) return cancel(terminal, done);
  keep_notes(terminal.id, [done, staged = notes.staged](bool saved) {
    done(saved ? Answer{200, staged} : Answer{500, "it is staged, but not saved, so a restart would forget it"});
  });
}

void Connections::cancel(const Terminal& terminal, const Done& done) {
  State& notes = notes_[terminal.id];
  notes.under_way = nullptr;
  diary_.write(terminal.id, nullptr, [done, staged = notes.staged](bool saved) {
    done(saved ? Answer{200, staged}
               : Answer{500, "the cancellation is not saved, so a restart could still carry the activation out"});
  });
}

}  // namespace corvane::api::nmos
