// The part of Connections that carries an activation from its PATCH to its outcome.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "api/nmos/connections.hpp"
#include "api/nmos/parameters.hpp"

namespace corvane::api::nmos {
namespace {

using control::Outcome;
using control::Reply;

/// An activation's edit depends on the patch at its time, so it is held here until this long before.
constexpr Duration kHandOver = 1s;
/// Or this long for each of a salvo, which is four times what a busy machine has needed.
constexpr Duration kHandOverForEach = 2ms;
/// For the proof of both networks. Clients commonly give up after a second.
constexpr Duration kPatience = 700ms;
/// Longer, for a receiver in reach to be given the route, or for one that is on both networks to prove it.
constexpr Duration kFurtherPatience = 4s;
constexpr Duration kGlance = 10ms;
constexpr Duration kFurthestAhead = 96h;

std::string request_for_part(const std::string& request, media::OutputId output) {
  return fmt::format("{}-{}", request, output + 1);
}

bool patches(const control::LogEntry& entry, const control::ReceiverOutputs& outputs) {
  return std::ranges::any_of(entry.patched, [&](const control::ReceiverOutputs& it) {
    return it.receiver == outputs.receiver && it.outputs.overlaps(outputs.outputs);
  });
}

using Log = std::vector<control::LogEntry>;

/// Whether the log has a patch of these outputs that took its turn between `due` and `now`, other than the
/// `activations`. It may have left them as they were before. A new leader's time may be behind the log that it
/// `inherited`.
bool is_patched_since(const Log& log, const control::ReceiverOutputs& outputs, ShowTime due,
                      std::optional<ShowTime> now, const std::vector<std::string>& activations, bool inherited) {
  return std::ranges::any_of(log, [&](const control::LogEntry& it) {
    const bool has_failed = it.outcome == Outcome::refused || it.outcome == Outcome::superseded;
    const bool has_come = (inherited && (it.patched_at == it.time || !it.time)) || it.patched_at <= now;
    return it.patched_at > due && has_come && !has_failed && patches(it, outputs) &&
           std::ranges::count(activations, it.id) == 0;
  });
}

/// Whether the log has a patch of these outputs that took its turn from `first` to `last`.
bool is_patched_between(const Log& log, const control::ReceiverOutputs& outputs, ShowTime first, ShowTime last) {
  return std::ranges::any_of(log, [&](const control::LogEntry& it) {
    return it.patched_at >= first && it.patched_at <= last && it.outcome != Outcome::refused && patches(it, outputs);
  });
}

}  // namespace

Duration Connections::until_hand_over(const Activation& activation) const {
  const auto salvo = salvos_.find(activation.at);
  return until(activation.at) - std::max(kHandOver, kHandOverForEach * (salvo == salvos_.end() ? 0 : salvo->second));
}

void Connections::count_salvos() {
  salvos_.clear();
  for (const auto& [id, notes] : notes_) {
    if (notes.under_way && notes.under_way->scheduled) ++salvos_[notes.under_way->at];
  }
}

void Connections::begin(const Ticket& ticket) {
  if (ticket->staged["activation"]["mode"] == kImmediate && !knows_table(*ticket))
    return ticket->done({503, "the controller has not heard this receiver yet, and may lack its routes; try again"});
  if (ticket->terminal->kind == Kind::receiver)
    ticket->stream = own_stream_in(service_.show, service_.plant_id, devices_,
                                   resolved(service_.show, *ticket->terminal, ticket->staged));
  ticket->birth = service_.show.nodes[ticket->terminal->node].birth;
  edit_of(*ticket);  // so that a mistake is refused now, and not when its time comes
  if (!time_) return ticket->done({503, kNoTime});
  Json& activation = ticket->staged["activation"];
  const Duration asked{parse_tai(activation["requested_time"]).value_or(0)};
  ticket->scheduled = activation["mode"] != kImmediate;
  ticket->at = std::max(*time_, (activation["mode"] == kAbsolute ? ShowTime{} : *time_) + asked);
  if (ticket->at > *time_ + kFurthestAhead) {
    throw BadRequest{fmt::format("that is more than four days ahead of show time, which is {}", tai_text(time_->ns))};
  }
  activation["activation_time"] = tai_text(ticket->at.ns);
  State& notes = notes_[ticket->terminal->id];
  notes.under_way = ticket;
  if (!ticket->scheduled) return hand_over({ticket});
  ++salvos_[ticket->at];
  notes.staged = ticket->staged;
  notes.failure.reset();
  keep_notes(ticket->terminal->id);
  ticket->found = outputs_of(*ticket);
  ticket->found_at = *time_;
  diary_.write(ticket->terminal->id, ticket.get(), [=, this](bool saved) {
    if (!saved) return abandon(ticket, {503, "the controller cannot save the activation; try again"});
    std::exchange(ticket->done, {})({202, ticket->staged});
    wait_for_time(ticket);
  });
}

/// A terminal keeps its id when its device is born again, but all that was armed there ends.
bool Connections::abandon_if_void(const Ticket& ticket) {
  const std::uint32_t birth = service_.show.nodes[ticket->terminal->node].birth;
  if (!is_listed(*ticket->terminal)) {
    abandon(ticket, {404, kRemoved});
  } else if (ticket->birth.value_or(birth) != birth) {
    abandon(ticket, {409, "the show was begun afresh"});
  } else {
    return false;
  }
  return true;
}

void Connections::wait_for_time(const Ticket& ticket) {
  if (!is_under_way(ticket) || ticket->handed_over) return;
  if (!leadership_.leading) return let_go(ticket);
  if (abandon_if_void(ticket)) return;
  const Duration left = until_hand_over(*ticket);
  if (left <= 0s && time_ && knows_table(*ticket)) return hand_over_due(ticket->terminal->node);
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
void Connections::hand_over_due(NodeId node) {
  std::vector<Ticket> due;
  for (const auto& [id, notes] : notes_) {
    const Ticket& ticket = notes.under_way;
    // One that has not had its 202 is not saved yet.
    if (!ticket || ticket->done || ticket->terminal->node != node) continue;
    if (knows_table(*ticket) && until_hand_over(*ticket) <= 0s) due.push_back(ticket);
  }
  std::ranges::sort(due, {}, [](const Ticket& ticket) { return std::pair(ticket->at, ticket->terminal->index); });
  for (const Ticket& ticket : due) {
    if (ticket->handed_over) continue;
    for (const Ticket& other : due) {
      if (other->at <= ticket->at && std::ranges::count(ticket->earlier, other->request) == 0)
        ticket->earlier.push_back(other->request);
    }
  }
  std::erase_if(due, [](const Ticket& ticket) { return ticket->handed_over; });
  hand_over(due);
}

/// Whether another receiver's change, which has been asked for no later, may alter what this disabling removes.
bool Connections::awaits_a_neighbour(const Activation& activation) const {
  const Terminal& terminal = *activation.terminal;
  if (terminal.kind != Kind::receiver || activation.staged["master_enable"] != false) return false;
  const std::optional<media::Route> route = whole_route_feeding(terminal);
  const std::uint32_t first = route ? route->output : terminal.index;
  // An immediate one removes a split route by its outputs, so a patch of any of them counts too.
  const bool by_outputs =
      !activation.scheduled && route && first == terminal.index && route->channels > route_feeding(terminal)->channels;
  const std::uint32_t end = by_outputs ? first + route->channels : terminal.index;
  for (media::OutputId output = 0; output < end; ++output) {
    if (output == terminal.index) continue;
    const auto notes = notes_.find(catalogue_.receiver(terminal.node, output).id);
    const Activation* other = notes == notes_.end() ? nullptr : notes->second.under_way.get();
    if (!other || !other->handed_over || other->at > activation.at || !other->edit) continue;
    if (0U + output + other->edit->channels.value_or(1) > first) return true;
  }
  return false;
}

/// Adds it to `tickets` and its request to `submissions`, if it has one to make now.
void Connections::prepare(const Ticket& ticket, std::vector<Ticket>& tickets, std::vector<Submission>& submissions) {
  if (!is_under_way(ticket) || abandon_if_void(ticket)) return;
  if (!std::exchange(ticket->handed_over, true)) ticket->was_overtaken = is_overtaken(*ticket);
  // A removal takes whatever route feeds the output at its turn, so it must know whose that is.
  if (awaits_a_neighbour(*ticket)) return service_.server->after(kGlance, [this, ticket] { hand_over({ticket}); });
  try {
    ticket->edit = edit_of(*ticket);
  } catch (const BadRequest& bad) {
    return abandon(ticket, {400, bad.why});
  }
  note_disabled(*ticket);
  ticket->parts = left_over(*ticket, ticket->edit.value_or(control::Edit{control::Verb::remove}));
  note_tag(*ticket);
  ticket->cuts = whole_route_feeding(*ticket->terminal);
  if (ticket->cuts) ticket->cuts->channels = uncut_channels(ticket->terminal->node, *ticket->cuts);
  const Duration left = std::max<Duration>(until(ticket->at), 0s);
  if (!ticket->edit) return service_.server->after(left, [this, ticket] { conclude(ticket, {}); });
  const control::ReceiverOutputs outputs{service_.show.nodes[ticket->terminal->node].uid,
                                         {ticket->edit->output, ticket->edit->channels.value_or(1)}};
  if (ticket->scheduled && ticket->edit->verb == control::Verb::remove) ticket->parts = parts_at_its_time(*ticket);
  submissions.push_back({{ticket->request, ticket->who, patch_of(*ticket->terminal, *ticket->edit)},
                         outputs,
                         ticket->at,
                         ticket->found_at,
                         ticket->scheduled,
                         ticket->inherited,
                         ticket->was_overtaken,
                         ticket->earlier,
                         ticket->parts});
  tickets.push_back(ticket);
}

/// On the controller's thread. `log` is read when it is first needed.
Reply Connections::submit(control::ControllerApi& desk, Submission it, std::optional<Log>& log) {
  if (const std::optional<Reply> taken = desk.reply(it.request.id); taken && taken->outcome != Outcome::unavailable)
    return *taken;
  it.request.ticket = desk.ticket();
  const std::optional<ShowTime> now = desk.show_time();
  const bool is_ahead = it.scheduled && it.at > now;
  if (it.scheduled && (it.inherited || !is_ahead)) {
    if (!log) log = desk.log(0, std::numeric_limits<std::size_t>::max());
    // A change that took its turn before the activation was due, such as a cue, may be why the outputs differ.
    if ((it.overtaken && !is_patched_between(*log, it.outputs, it.found_at, it.at)) ||
        is_patched_since(*log, it.outputs, it.at, now, it.earlier, it.inherited))
      return {{}, Outcome::refused, {}, "its outputs have been patched since it fell due"};
  }
  auto& patch = std::get<control::Patch>(it.request.action);
  if (!is_ahead) {
    if (patch.edits.front().verb == control::Verb::add) patch = with_removals(patch, it.parts);
    return desk.submit(it.request);
  }
  it.request.at = it.at;
  // Each part has a request of its own, which can be withdrawn if the crew patches its output meanwhile.
  if (control::Edit& edit = patch.edits.front(); edit.verb == control::Verb::remove) edit.channels.reset();
  Reply reply = desk.submit(it.request);
  if (reply.outcome != Outcome::pending) return reply;
  for (const control::Feed& part : it.parts) {
    patch.edits = {{control::Verb::remove, patch.edits.front().receiver, part.outputs.first}};
    it.request.id = request_for_part(reply.id, part.outputs.first);
    desk.submit(it.request);
  }
  return reply;
}

/// In one question, since the controller makes and saves a table after each.
void Connections::hand_over(const std::vector<Ticket>& due) {
  std::vector<Ticket> tickets;
  std::vector<Submission> submissions;
  for (const Ticket& ticket : due) prepare(ticket, tickets, submissions);
  if (tickets.empty()) return;
  service_.controller_queue.ask(
      [submissions = std::move(submissions), version = service_.version](control::ControllerApi& desk) {
        // Its names may have gone to others.
        const Reply stale{{}, Outcome::unavailable, {}, "the show has just changed; try again"};
        std::optional<Log> log;
        std::vector<Reply> replies;
        replies.reserve(submissions.size());
        for (const Submission& each : submissions)
          replies.push_back(desk.show()->version == version ? submit(desk, each, log) : stale);
        return replies;
      },
      [this, tickets](const std::vector<Reply>& replies) {
        for (std::size_t i = 0; i < tickets.size(); ++i)
          follow(tickets[i], replies[i],
                 StatusPoller::now() + std::max<Duration>(until(tickets[i]->at), 0s) + kPatience);
      },
      Urgency::follow_up);
}

/// An armed activation spares a part that the crew has patched since. A disabling notes the rest as it now is.
void Connections::keep_crews_patches() {
  for (const auto& [id, notes] : notes_) {
    const Ticket& ticket = notes.under_way;
    if (!ticket || !ticket->handed_over || !ticket->edit || !is_listed(*ticket->terminal)) continue;
    const bool disables = ticket->edit->verb == control::Verb::remove;
    if (until(ticket->at) <= 0s || (!disables && ticket->parts.empty())) continue;
    if (disables) note_disabled(*ticket);
    const control::Feeds feeds = feeds_at_its_time(*ticket);
    for (const control::Feed& part : std::exchange(ticket->parts, {})) {
      const control::Feeds there = disables ? feeds : control::within(feeds, part.outputs);
      if (std::ranges::any_of(there, [&](const control::Feed& it) { return is_same_part(it, part); }) &&
          (disables || has_patched(*ticket->terminal, *device(ticket->terminal->node), part.outputs.first))) {
        ticket->parts.push_back(part);
        continue;
      }
      const std::string armed = request_for_part(ticket->request, part.outputs.first);
      const control::Request request{
          .id = armed + "-withdrawn", .who = ticket->who, .action = control::Withdraw{armed}, .has_new_id = true};
      service_.controller_queue.ask([request](control::ControllerApi& desk) { return desk.submit(request); },
                                    [](const Reply&) {});
    }
  }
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
  if (reply.outcome != Outcome::pending || StatusPoller::now() >= deadline) {
    return service_.server->after(std::max<Duration>(until(ticket->at), 0s),
                                  [=, this] { refresh([=, this] { await_table(ticket, reply, deadline); }); });
  }
  // Nothing is proved before its time, and a salvo's questions would hold up the rest of it.
  ask_again(ticket, reply, deadline, std::max(kGlance, until(ticket->at)));
}

void Connections::ask_again(const Ticket& ticket, const Reply& reply, Duration deadline, Duration pause) {
  service_.server->after(pause, [=, this] {
    service_.controller_queue.ask([id = reply.id](control::ControllerApi& desk) { return desk.reply(id); },
                                  [=, this](const std::optional<Reply>& now) {
                                    // The request was lost unsaved, with the lead.
                                    const Reply lost{reply.id, Outcome::unavailable};
                                    follow(ticket, now.value_or(ticket->scheduled ? lost : reply), deadline);
                                  },
                                  Urgency::follow_up);
  });
}

/// The listed routes include what has been neither saved nor sent, so only the receiver's version shows that it has
/// one.
bool Connections::has_reached_receiver(const Activation& activation, const Reply& reply) const {
  if (!activation.edit || reply.outcome != Outcome::pending) return true;
  const control::ListedDevice* receiver = device(activation.terminal->node);
  const control::Version version = reply.receivers.empty() ? 0 : reply.receivers.front().version;
  return receiver && version > 0 && receiver->held >= version;
}

/// Whether it waits only for a foreign sender that is off. IS-05's clients connect a receiver before they enable that.
bool Connections::lacks_only_its_sender(const Activation& activation) const {
  const control::ListedDevice* receiver = device(activation.terminal->node);
  const media::Route* route = route_of(*activation.terminal);
  if (!route || !route->stream.dialect || !receiver->reachable.red || !receiver->reachable.blue) return false;
  return std::ranges::none_of(receiver->routes, [&](const control::ListedRoute& it) {
    return it.route.output == route->output && it.is_arriving;
  });
}

bool Connections::is_unproved(const Activation& activation, const Reply& reply) const {
  return activation.edit && reply.outcome == Outcome::pending && !lacks_only_its_sender(activation);
}

void Connections::await_table(const Ticket& ticket, const Reply& reply, Duration deadline) {
  const control::ListedDevice* receiver = device(ticket->terminal->node);
  const bool may_come = leadership_.leading && receiver && (receiver->reachable.red || receiver->reachable.blue);
  const bool may_be_proved =
      may_come && ticket->done && is_unproved(*ticket, reply) && receiver->reachable.red && receiver->reachable.blue;
  const bool is_awaited = may_be_proved || (may_come && !has_reached_receiver(*ticket, reply));
  if (!is_awaited || StatusPoller::now() >= deadline + kFurtherPatience) return conclude(ticket, reply);
  ask_again(ticket, reply, deadline, 10 * kGlance);
}

bool Connections::is_applied(const Activation& activation) const {
  if (!activation.edit) return true;
  const control::Edit& edit = *activation.edit;
  const media::Route* route = route_of(*activation.terminal);
  if (!leadership_.leading) return false;
  if (edit.verb == control::Verb::remove) return !route;
  if (!route || edit.foreign) return route && route->stream.flows == edit.foreign->flows;
  return !route->stream.dialect && (activation.stream ? route->stream.uid == *activation.stream
                                                      : service_.show.streams[route->stream.id].name == edit.stream);
}

/// A client need not give `sender_id`, so the staged one may be that of whatever played before.
void Connections::name_sender(const Terminal& terminal, Json& parameters) const {
  const Json own = parameters_of(service_.show, catalogue_, terminal, route_of(terminal))["sender_id"];
  Json& named = parameters["sender_id"];
  if (!own.is_null() || (named.is_string() && catalogue_.terminal(Kind::sender, named.get<std::string>()))) named = own;
}

void Connections::note_active(const Ticket& ticket) {
  const Terminal& terminal = *ticket->terminal;
  const media::Route* route = route_of(terminal);
  if (route) name_sender(terminal, ticket->staged);
  State& notes = notes_[terminal.id];
  const bool is_cut = notes.cut && (!route || notes.cut->has_left(*whole_route_feeding(terminal)));
  notes = {{.staged = ticket->staged,
            .active = resolved(service_.show, terminal, ticket->staged),
            .stream = stream_of(route),
            .disabled = route ? std::nullopt : notes.disabled,
            .cut = is_cut ? notes.cut : std::nullopt,
            .disabled_parts = std::move(notes.disabled_parts),
            .tags = std::move(notes.tags)}};
  notes.staged["activation"] = no_activation();
  if (route && ticket->edit) notes.channels = ticket->edit->channels.value_or(0);
  // A neighbour of the same salvo may have cut it already.
  if (route) note_cut(terminal.node, route->output, notes.channels);
  if (route && ticket->cuts && ticket->cuts->output < terminal.index)
    note_cut(terminal.node, ticket->cuts->output, ticket->cuts->channels);
  const bool has_moved = route && ticket->stream &&
                         own_stream_in(service_.show, service_.plant_id, devices_, notes.active) != *ticket->stream;
  // One of the show's own streams is taken on both legs, however few were asked for.
  if (route)
    notes.active["transport_params"] = parameters_of(service_.show, catalogue_, terminal, route)["transport_params"];
  if (has_moved) notes.staged["transport_params"] = notes.active["transport_params"];
  announce(terminal, true);
  // Only now is it known whose its further parts are.
  const int end =
      std::min<int>(static_cast<int>(terminal.index) + notes.channels, service_.show.nodes[terminal.node].outputs);
  for (int output = static_cast<int>(terminal.index) + 1; output < end; ++output)
    follow_route(catalogue_.receiver(terminal.node, output));
}

void Connections::conclude(const Ticket& ticket, const Reply& reply) {
  if (!is_under_way(ticket)) return;
  if (ticket->scheduled && !leadership_.leading) return let_go(ticket);
  if (!is_applied(*ticket) || !has_reached_receiver(*ticket, reply)) {
    return abandon(ticket,
                   {500, fmt::format("it is {}, and not active: {}", name(reply.outcome), reply.reason), reply});
  }
  note_active(ticket);
  // It is active, even if the store cannot save the notes. But success means both networks.
  const Diary::Then answer = [ticket, reply, is_proved = !is_unproved(*ticket, reply)](bool) {
    if (is_proved) return ticket->done({200, ticket->staged, reply});
    ticket->done({500, "the receiver has the change, but it is not proved on both networks: " + reply.reason, reply});
  };
  keep_notes(ticket->terminal->id, ticket->done ? answer : nullptr);
  if (ticket->scheduled) diary_.write(ticket->terminal->id, nullptr);
}

void Connections::let_go(const Ticket& ticket) {
  State& notes = notes_[ticket->terminal->id];
  if (notes.under_way != ticket) return;
  notes.under_way = nullptr;
  if (ticket->scheduled) notes.staged["activation"] = no_activation();
}

void Connections::abandon(const Ticket& ticket, const Answer& answer) {
  const bool is_pending = !answer.reply.id.empty() && answer.reply.outcome == Outcome::pending;
  if (!ticket->done && !is_pending && is_under_way(ticket) && is_listed(*ticket->terminal)) {
    State& notes = notes_[ticket->terminal->id];
    notes.failure = Failure{time_.value_or(ticket->at), answer.body.get<std::string>()};
    notes.stream = stream_of(route_of(*ticket->terminal));
    keep_notes(ticket->terminal->id);
    announce(*ticket->terminal, true);
  }
  if (ticket->scheduled && is_under_way(ticket)) diary_.write(ticket->terminal->id, nullptr);
  let_go(ticket);
  if (ticket->done) return ticket->done(answer);
  spdlog::warn("the NMOS activation scheduled for {} failed: {}", ticket->terminal->id, text_of(answer.body));
}

}  // namespace corvane::api::nmos
