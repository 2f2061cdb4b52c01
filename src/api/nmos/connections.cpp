#include "api/nmos/connections.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "api/nmos/parameters.hpp"
#include "api/request_reader.hpp"

namespace corvane::api::nmos {
namespace {

using routing::Outcome;
using routing::Reply;

/// A request for a given time cannot be withdrawn and an activation can, so it is held here until this long before.
constexpr Duration kHandOver = 1s;
/// For the proof of both networks. Clients commonly give up after a second.
constexpr Duration kPatience = 700ms;
/// Longer, for a receiver in reach to be given the route at all.
constexpr Duration kPatienceForTheTable = 4s;
constexpr Duration kGlance = 10ms;
constexpr Duration kFurthestAhead = 96h;

const media::Route* find_route(const routing::ListedDevice* device, std::uint32_t output) {
  if (!device) return nullptr;
  for (const routing::ListedRoute& each : device->routes) {
    if (each.route.output <= output && output < 0u + each.route.output + each.route.channels) return &each.route;
  }
  return nullptr;
}

std::optional<media::Stream> stream_of(const media::Route* route) {
  return route ? std::optional(route->stream) : std::nullopt;
}

bool patches(const routing::LogEntry& entry, const routing::ReceiverOutputs& outputs) {
  return std::ranges::any_of(entry.patched, [&](const routing::ReceiverOutputs& it) {
    return it.receiver == outputs.receiver && it.outputs.overlaps(outputs.outputs);
  });
}

/// Whether the log has a patch of these outputs that took its turn between `due` and now, other than the `activations`.
/// It may have left them as they were before.
bool is_patched_since(const routing::Desk& desk, const routing::ReceiverOutputs& outputs, ShowTime due,
                      const std::vector<std::string>& activations) {
  return std::ranges::any_of(desk.log(0, std::numeric_limits<std::size_t>::max()), [&](const routing::LogEntry& it) {
    const bool has_failed = it.outcome == Outcome::refused || it.outcome == Outcome::superseded;
    const bool has_come = it.patched_at == it.time || !it.time || it.patched_at <= desk.show_time();
    return it.patched_at > due && has_come && !has_failed && std::ranges::count(activations, it.id) == 0 &&
           patches(it, outputs);
  });
}

/// Whether the log has a patch of these outputs that took its turn from `first` to `last`.
bool is_patched_between(const routing::Desk& desk, const routing::ReceiverOutputs& outputs, ShowTime first,
                        ShowTime last) {
  return std::ranges::any_of(desk.log(0, std::numeric_limits<std::size_t>::max()), [&](const routing::LogEntry& it) {
    return it.patched_at >= first && it.patched_at <= last && it.outcome != Outcome::refused && patches(it, outputs);
  });
}

bool is_cancellation(const Json& body) {
  const auto mode = Json::json_pointer("/activation/mode");
  return body.contains(mode) && body[mode].is_null();
}

}  // namespace

Connections::Connections(Service& service, Catalogue& catalogue) : service_(service), catalogue_(catalogue) {}

void Connections::refresh(std::function<void()> then) {
  waiting_.push_back(std::move(then));
  if (waiting_.size() > 1) return;
  // Answers come through the hatch in order, so those who join meanwhile miss nothing that they have been told.
  service_.hatch.ask(
      [known = diary_epoch_](routing::Desk& desk) {
        return std::tuple(desk.leadership(), desk.show_time(), Lookout::now(), desk.devices(),
                          desk.leadership().epoch == known ? Diary::Entries() : Diary::read(desk));
      },
      [this](auto seen) {
        std::vector<routing::ListedDevice> devices;
        Diary::Entries scheduled;
        std::tie(leadership_, time_, refreshed_, devices, scheduled) = std::move(seen);
        if (leadership_.leading) take(std::move(devices));
        if (std::exchange(diary_epoch_, leadership_.epoch) != leadership_.epoch) inherit(scheduled);
        for (const auto& each : std::exchange(waiting_, {})) each();
      });
}

/// Another leader may have cancelled or replaced what this one was waiting for, so the store's word stands.
void Connections::inherit(const Diary::Entries& entries) {
  diary_.set_epoch(diary_epoch_);
  for (auto& [id, notes] : notes_) {
    if (!notes.under_way || !notes.under_way->done) notes = {};
  }
  inherited_.clear();
  std::vector<Ticket> tickets;
  for (const auto& [id, entry] : entries) {
    const Terminal* terminal = catalogue_.terminal(Kind::receiver, id);
    if (!terminal) terminal = catalogue_.terminal(Kind::sender, id);
    if (!terminal || notes_[id].under_way) continue;
    notes_[id].staged = entry.staged;
    notes_[id].under_way = tickets.emplace_back(std::make_shared<Activation>(Activation{entry, terminal, true, true}));
  }
  // Only now, since those that are overdue must all be known to be put in order.
  for (const Ticket& ticket : tickets) wait_for_time(ticket);
}

/// False for a scheduled activation of an earlier spell of leadership. The store still has it, for the next.
bool Connections::is_under_way(const Ticket& ticket) { return notes_[ticket->terminal->id].under_way == ticket; }

void Connections::take(std::vector<routing::ListedDevice> devices) {
  const std::vector<routing::ListedDevice> before = std::exchange(devices_, std::move(devices));
  catalogue_.follow_clocks(devices_);
  for (std::size_t i = 0; i < devices_.size(); ++i) {
    const routing::ListedDevice& now = devices_[i];
    const auto route = &routing::ListedRoute::route;
    if (i < before.size() && std::ranges::equal(now.routes, before[i].routes, {}, route, route) &&
        now.plays_instead == before[i].plays_instead)
      continue;
    for (media::OutputId output = 0; output < service_.show.nodes[now.node].outputs; ++output) {
      const Terminal& receiver = catalogue_.receiver(now.node, output);
      const auto notes = notes_.find(receiver.id);
      if (notes != notes_.end() && notes->second.stream != stream_of(route_of(receiver))) {
        notes->second.active = {};
        if (!notes->second.under_way && !notes->second.has_staged_since) notes->second.staged = {};
      }
      if (notes != notes_.end() && !notes->second.under_way && route_feeding(receiver)) notes->second.disabled.reset();
      announce(receiver, false);
    }
  }
}

void Connections::announce(const Terminal& terminal, bool activated) {
  const Json now = active(terminal);
  const char* peer = peer_key(terminal);
  // A multicast sender has no one receiver.
  const bool has_peer = terminal.kind == Kind::receiver && now["master_enable"] == true;
  catalogue_.subscribe(terminal, {{peer, has_peer ? now[peer] : Json()}, {"active", now["master_enable"]}}, activated);
}

const routing::ListedDevice* Connections::device(NodeId node) const {
  const auto found = std::ranges::find(devices_, node, &routing::ListedDevice::node);
  return found == devices_.end() ? nullptr : &*found;
}

const media::Route* Connections::route_feeding(const Terminal& terminal) const {
  return terminal.kind == Kind::receiver ? find_route(device(terminal.node), terminal.index) : nullptr;
}

/// A route belongs to the receiver of its first output.
const media::Route* Connections::route_of(const Terminal& terminal) const {
  const media::Route* route = route_feeding(terminal);
  return route && route->output == terminal.index ? route : nullptr;
}

Json Connections::active(const Terminal& terminal) const {
  const auto notes = notes_.find(terminal.id);
  if (notes != notes_.end() && !notes->second.active.is_null()) return notes->second.active;
  const routing::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  if (!receiver || !receiver->plays_instead)
    return parameters_of(service_.show, catalogue_, terminal, route_of(terminal));
  const auto route = std::ranges::find(*receiver->plays_instead, terminal.index, &media::Route::output);
  return parameters_of(service_.show, catalogue_, terminal,
                       route == receiver->plays_instead->end() ? nullptr : &*route);
}

bool Connections::knows_active(const Terminal& terminal) const {
  const routing::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  return !receiver || !(receiver->may_lack_edits || receiver->is_in_doubt);
}

Json Connections::staged(const Terminal& terminal) const {
  const auto notes = notes_.find(terminal.id);
  return notes == notes_.end() || notes->second.staged.is_null() ? active(terminal) : notes->second.staged;
}

Duration Connections::until(ShowTime time) const { return time_ ? time - *time_ - (Lookout::now() - refreshed_) : 0s; }

std::optional<routing::Edit> Connections::edit_of(const Activation& activation) const {
  const Terminal& terminal = *activation.terminal;
  if (terminal.kind == Kind::sender) return std::nullopt;
  const media::Route* before = route_feeding(terminal);
  const auto notes = notes_.find(terminal.id);
  if (!before && notes != notes_.end() && notes->second.disabled) before = &*notes->second.disabled;
  const routing::Edit edit =
      edit_for(service_.show, terminal, resolved(service_.show, terminal, activation.staged), before);
  const bool a_neighbours = route_feeding(terminal) != route_of(terminal);
  return edit.verb == routing::Verb::remove && a_neighbours ? std::nullopt : std::optional(edit);
}

bool Connections::knows_table(const Activation& activation) const {
  const routing::ListedDevice* receiver = device(activation.terminal->node);
  return !activation.inherited || activation.terminal->kind == Kind::sender || (receiver && receiver->reconciled);
}

/// What plays on the outputs that it would patch.
Json Connections::outputs_of(const Activation& activation) const try {
  Json outputs = Json::array();
  const std::optional<routing::Edit> edit = edit_of(activation);
  for (int output = edit ? edit->output : 0; edit && output < edit->output + edit->channels.value_or(1); ++output) {
    const media::Route* route = find_route(device(activation.terminal->node), output);
    if (route) outputs.push_back({output, route->stream.id, route->first_channel + output - route->output});
  }
  return outputs;
} catch (const BadRequest&) {
  return {};  // it is refused when its time comes
}

/// One that fell due while no controller led must not undo a later patch. A version is the microsecond of its table.
bool Connections::is_overtaken(const Activation& activation) const {
  const auto due = static_cast<routing::Version>(activation.at.ns / 1000);
  const routing::ListedDevice* receiver = device(activation.terminal->node);
  return activation.inherited && receiver && (receiver->version > due || receiver->has_queue) &&
         outputs_of(activation) != activation.found;
}

void Connections::patch(const Terminal& terminal, const Json& body, const std::string& who, const Done& done) {
  Notes& notes = notes_[terminal.id];
  if (notes.under_way && notes.under_way->handed_over) {
    return done({423, "an activation is taking effect, and it is too late to cancel it; try again in a second"});
  }
  if (notes.under_way && !is_cancellation(body)) {
    return done({423, "an activation is scheduled; cancel it first, with an activation whose mode is null"});
  }
  const auto ticket =
      std::make_shared<Activation>(Activation{{.who = who, .request = "nmos-" + fresh_request_id()}, &terminal});
  ticket->done = done;
  try {
    ticket->staged = patched(service_.show, terminal, staged(terminal), body);
    if (!ticket->staged["activation"]["mode"].is_null()) return begin(ticket);
  } catch (const BadRequest& bad) {
    return done({400, bad.why});
  }
  notes.staged = ticket->staged;
  notes.has_staged_since = true;
  // With nothing under way too, since an earlier cancellation may not be saved yet.
  is_cancellation(body) ? cancel(terminal, done) : done({200, notes.staged});
}

void Connections::cancel(const Terminal& terminal, const Done& done) {
  Notes& notes = notes_[terminal.id];
  notes.under_way = nullptr;
  diary_.write(terminal.id, nullptr, [done, staged = notes.staged](bool saved) {
    done(saved ? Answer{200, staged}
               : Answer{500, "the cancellation is not saved, so a restart could still carry the activation out"});
  });
}

void Connections::begin(const Ticket& ticket) {
  edit_of(*ticket);  // so that a mistake is refused now, and not when its time comes
  if (!time_) return ticket->done({503, "no device has told the controller the show time yet; try again"});
  Json& activation = ticket->staged["activation"];
  const Duration asked{parse_tai(activation["requested_time"]).value_or(0)};
  ticket->scheduled = activation["mode"] != kImmediate;
  ticket->at = std::max(*time_, (activation["mode"] == kAbsolute ? ShowTime{} : *time_) + asked);
  if (ticket->at > *time_ + kFurthestAhead) {
    throw BadRequest{fmt::format("that is more than four days ahead of show time, which is {}", tai_text(time_->ns))};
  }
  activation["activation_time"] = tai_text(ticket->at.ns);
  Notes& notes = notes_[ticket->terminal->id];
  notes.under_way = ticket;
  if (!ticket->scheduled) return hand_over(ticket);
  notes.staged = ticket->staged;
  ticket->found = outputs_of(*ticket);
  ticket->found_at = *time_;
  diary_.write(ticket->terminal->id, ticket.get(), [=, this](bool saved) {
    if (!saved) return abandon(ticket, {503, "the controller cannot save the activation; try again"});
    std::exchange(ticket->done, {})({202, ticket->staged});
    wait_for_time(ticket);
  });
}

void Connections::wait_for_time(const Ticket& ticket) {
  if (!is_under_way(ticket) || ticket->handed_over) return;
  if (!leadership_.leading) return let_go(ticket);
  const Duration left = until(ticket->at) - kHandOver;
  if (left <= 0s && time_ && knows_table(*ticket))
    return ticket->inherited ? hand_over_inherited(ticket->terminal->node) : hand_over(ticket);
  if (left > 0s && knows_table(*ticket) && ticket->found != outputs_of(*ticket)) {
    ticket->found = outputs_of(*ticket);
    ticket->found_at = *time_;
    diary_.write(ticket->terminal->id, ticket.get());
  }
  // In steps, because this machine's clock drifts from show time.
  service_.server->after(left > 0s ? std::min<Duration>(left, 1s) : 10 * kGlance,
                         [this, ticket] { refresh([=, this] { wait_for_time(ticket); }); });
}

/// All that are due at one device go at once, in order, so that none takes another for a later patch.
void Connections::hand_over_inherited(NodeId node) {
  std::vector<Ticket> due;
  for (const auto& [id, notes] : notes_) {
    const Ticket& ticket = notes.under_way;
    if (!ticket || !ticket->inherited || ticket->handed_over || ticket->terminal->node != node) continue;
    if (knows_table(*ticket) && until(ticket->at) <= kHandOver) due.push_back(ticket);
  }
  std::ranges::sort(due, {}, [](const Ticket& ticket) { return ticket->at; });
  for (const Ticket& ticket : due) {
    if (std::ranges::count(inherited_, ticket->request) == 0) inherited_.push_back(ticket->request);
  }
  for (const Ticket& ticket : due) hand_over(ticket);
}

/// Whether a lower receiver's change, which has been asked for no later, may alter whose route feeds its output.
bool Connections::awaits_a_neighbour(const Activation& activation) const {
  const Terminal& terminal = *activation.terminal;
  if (terminal.kind != Kind::receiver || activation.staged["master_enable"] != false) return false;
  const media::Route* route = route_feeding(terminal);
  const std::uint32_t first = route ? route->output : terminal.index;
  for (media::OutputId output = 0; output < terminal.index; ++output) {
    const auto notes = notes_.find(catalogue_.receiver(terminal.node, output).id);
    const Activation* other = notes == notes_.end() ? nullptr : notes->second.under_way.get();
    if (!other || !other->handed_over || other->at > activation.at || !other->edit) continue;
    if (0U + output + other->edit->channels.value_or(1) > first) return true;
  }
  return false;
}

void Connections::hand_over(const Ticket& ticket) {
  if (!is_under_way(ticket)) return;
  if (!std::exchange(ticket->handed_over, true)) ticket->was_overtaken = is_overtaken(*ticket);
  // A removal takes whatever route feeds the output at its turn, so it must know whose that is.
  if (awaits_a_neighbour(*ticket)) return service_.server->after(kGlance, [this, ticket] { hand_over(ticket); });
  try {
    ticket->edit = edit_of(*ticket);
  } catch (const BadRequest& bad) {
    return abandon(ticket, {400, bad.why});
  }
  if (const media::Route* route = route_of(*ticket->terminal)) {
    const bool disables = ticket->edit && ticket->edit->verb == routing::Verb::remove;
    notes_[ticket->terminal->id].disabled = disables ? std::optional(*route) : std::nullopt;
  }
  const Duration left = std::max<Duration>(until(ticket->at), 0s);
  if (!ticket->edit) return service_.server->after(left, [this, ticket] { conclude(ticket, {}); });
  routing::Request request{ticket->request, ticket->who, routing::Patch{{*ticket->edit}}};
  const bool overtaken = ticket->was_overtaken;
  const routing::ReceiverOutputs outputs{service_.show.nodes[ticket->terminal->node].uid,
                                         {ticket->edit->output, ticket->edit->channels.value_or(1)}};
  const std::vector<std::string> overdue = ticket->inherited ? inherited_ : std::vector<std::string>();
  service_.hatch.ask(
      [=, at = ticket->at, found_at = ticket->found_at, scheduled = ticket->scheduled,
       inherited = ticket->inherited](routing::Desk& desk) mutable {
        if (const std::optional<Reply> taken = desk.reply(request.id)) return *taken;
        // A change that took its turn before the activation was due, such as a cue, may be why the outputs differ.
        if ((overtaken && !is_patched_between(desk, outputs, found_at, at)) ||
            (inherited && is_patched_since(desk, outputs, at, overdue)))
          return Reply{{}, Outcome::refused, {}, "its outputs have been patched since it fell due"};
        if (scheduled && at > desk.show_time()) request.at = at;
        return desk.submit(request);
      },
      [=, this](const Reply& reply) { follow(ticket, reply, Lookout::now() + left + kPatience); });
}

void Connections::follow(const Ticket& ticket, const Reply& reply, Duration deadline) {
  if (!is_under_way(ticket)) return;
  if (reply.outcome == Outcome::refused) return abandon(ticket, {400, reply.reason, reply});
  if (reply.outcome == Outcome::unavailable && ticket->scheduled) {
    ticket->handed_over = false;
    ticket->inherited = true;
    return service_.server->after(10 * kGlance, [=, this] { refresh([=, this] { wait_for_time(ticket); }); });
  }
  if (reply.outcome == Outcome::unavailable) return abandon(ticket, {503, reply.reason, reply});
  if (reply.outcome != Outcome::pending || Lookout::now() >= deadline) {
    return service_.server->after(std::max<Duration>(until(ticket->at), 0s),
                                  [=, this] { refresh([=, this] { await_table(ticket, reply, deadline); }); });
  }
  ask_again(ticket, reply, deadline, kGlance);
}

void Connections::ask_again(const Ticket& ticket, const Reply& reply, Duration deadline, Duration pause) {
  service_.server->after(pause, [=, this] {
    service_.hatch.ask([id = reply.id](routing::Desk& desk) { return desk.reply(id); },
                       [=, this](const std::optional<Reply>& now) {
                         // The request was lost unsaved, with the lead.
                         const Reply lost{reply.id, Outcome::unavailable};
                         follow(ticket, now.value_or(ticket->scheduled ? lost : reply), deadline);
                       });
  });
}

/// The listed routes include what has been neither saved nor sent, so only the receiver's version shows that it has
/// one.
bool Connections::has_reached_receiver(const Activation& activation, const Reply& reply) const {
  if (!activation.edit || reply.outcome != Outcome::pending) return true;
  const routing::ListedDevice* receiver = device(activation.terminal->node);
  const routing::Version version = reply.receivers.empty() ? 0 : reply.receivers.front().version;
  return receiver && version > 0 && receiver->held >= version;
}

void Connections::await_table(const Ticket& ticket, const Reply& reply, Duration deadline) {
  const routing::ListedDevice* receiver = device(ticket->terminal->node);
  const bool may_come = leadership_.leading && receiver && (receiver->reachable.red || receiver->reachable.blue);
  if (has_reached_receiver(*ticket, reply) || !may_come || Lookout::now() >= deadline + kPatienceForTheTable)
    return conclude(ticket, reply);
  ask_again(ticket, reply, deadline, 10 * kGlance);
}

bool Connections::is_applied(const Activation& activation) const {
  if (!activation.edit) return true;
  const routing::Edit& edit = *activation.edit;
  const media::Route* route = route_of(*activation.terminal);
  if (!leadership_.leading) return false;
  if (edit.verb == routing::Verb::remove) return !route;
  if (!route || edit.foreign) return route && route->stream.flows == edit.foreign->flows;
  return !route->stream.dialect && service_.show.streams[route->stream.id].name == edit.stream;
}

void Connections::conclude(const Ticket& ticket, const Reply& reply) {
  if (!is_under_way(ticket)) return;
  if (ticket->scheduled && !leadership_.leading) return let_go(ticket);
  if (!is_applied(*ticket) || !has_reached_receiver(*ticket, reply)) {
    return abandon(ticket,
                   {500, fmt::format("it is {}, and not active: {}", name(reply.outcome), reply.reason), reply});
  }
  const Terminal& terminal = *ticket->terminal;
  const media::Route* route = route_of(terminal);
  Notes& notes = notes_[terminal.id];
  notes = {ticket->staged, resolved(service_.show, terminal, ticket->staged), stream_of(route), nullptr,
           route ? std::nullopt : notes.disabled};
  notes.staged["activation"] = no_activation();
  // One of the show's own streams is taken on both legs, however few were asked for.
  if (route)
    notes.active["transport_params"] = parameters_of(service_.show, catalogue_, terminal, route)["transport_params"];
  announce(terminal, true);
  if (ticket->scheduled) diary_.write(terminal.id, nullptr);
  if (ticket->done) ticket->done({200, ticket->staged, reply});
}

void Connections::let_go(const Ticket& ticket) {
  Notes& notes = notes_[ticket->terminal->id];
  if (notes.under_way != ticket) return;
  notes.under_way = nullptr;
  if (ticket->scheduled) notes.staged["activation"] = no_activation();
}

void Connections::abandon(const Ticket& ticket, const Answer& answer) {
  if (ticket->scheduled && is_under_way(ticket)) diary_.write(ticket->terminal->id, nullptr);
  let_go(ticket);
  if (ticket->done) return ticket->done(answer);
  spdlog::warn("the NMOS activation scheduled for {} failed: {}", ticket->terminal->id, text_of(answer.body));
}

}  // namespace corvane::api::nmos
