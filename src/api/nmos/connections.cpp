#include "api/nmos/connections.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "api/nmos/parameters.hpp"
#include "api/request_reader.hpp"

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
/// Longer, for a receiver in reach to be given the route at all.
constexpr Duration kPatienceForTheTable = 4s;
constexpr Duration kGlance = 10ms;
constexpr Duration kFurthestAhead = 96h;

constexpr char kRequestPrefix[] = "nmos-";
constexpr char kNoTime[] = "no device has told the controller the show time yet; try again";
constexpr char kRemoved[] = "it has been removed from the show";

const media::Route* find_route(const control::ListedDevice* device, std::uint32_t output) {
  if (!device) return nullptr;
  for (const control::ListedRoute& each : device->routes) {
    if (each.route.output <= output && output < 0u + each.route.output + each.route.channels) return &each.route;
  }
  return nullptr;
}

/// Whether `next` has the channels that follow those of `feed`, on the outputs that follow.
bool carries_on(const control::Feed& feed, const control::Feed& next) {
  return next.outputs.first == feed.outputs.end() && next.stream == feed.stream &&
         next.first_channel == feed.first_channel + feed.outputs.count;
}

/// Whether `feed` is `part`, or the beginning of it, whatever its delay.
bool is_same_part(const control::Feed& feed, const control::Feed& part) {
  return feed.outputs.first == part.outputs.first && feed.outputs.count <= part.outputs.count &&
         feed.stream == part.stream && feed.first_channel == part.first_channel;
}

std::string request_for_part(const std::string& request, media::OutputId output) {
  return fmt::format("{}-{}", request, output + 1);
}

std::optional<media::Stream> stream_of(const media::Route* route) {
  return route ? std::optional(route->stream) : std::nullopt;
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

bool is_cancellation(const Json& body) {
  const auto mode = Json::json_pointer("/activation/mode");
  return body.contains(mode) && body[mode].is_null();
}

}  // namespace

Connections::Connections(Service& service, Catalogue& catalogue) : service_(service), catalogue_(catalogue) {
  // The crew may patch an output after an activation has been armed.
  service.hatch.subscribe([this](const control::Event& event) {
    const auto* reply = std::get_if<Reply>(&event);
    if (!reply || reply->id.starts_with(kRequestPrefix)) return;
    const auto is_armed = [](const auto& it) { return it.second.under_way && it.second.under_way->edit; };
    if (std::ranges::none_of(notes_, is_armed)) return;
    refresh([] {});
  });
}

void Connections::refresh(std::function<void()> then) {
  waiting_.push_back(std::move(then));
  if (waiting_.size() > 1) return;
  const bool has_inherited =
      std::ranges::any_of(notes_, [](const auto& it) { return it.second.under_way && it.second.under_way->inherited; });
  // Answers come through the hatch in order, so those who join meanwhile miss nothing that they have been told.
  service_.hatch.ask(
      [known = diary_epoch_, has_inherited](control::ControllerApi& desk) {
        return std::tuple(desk.leadership(), desk.show_time(), StatusPoller::now(), desk.devices(),
                          desk.leadership().epoch == known ? Diary::Entries() : Diary::read(desk),
                          has_inherited ? std::optional(Diary::terminals(desk)) : std::nullopt);
      },
      [this](auto seen) {
        std::vector<control::ListedDevice> devices;
        Diary::Entries scheduled;
        std::optional<std::set<std::string>> kept;
        std::tie(leadership_, time_, refreshed_, devices, scheduled, kept) = std::move(seen);
        if (leadership_.leading) take(std::move(devices));
        if (std::exchange(diary_epoch_, leadership_.epoch) != leadership_.epoch) inherit(scheduled);
        if (leadership_.leading && kept) drop_inherited_but(*kept);
        if (leadership_.leading) keep_crews_patches();
        count_salvos();
        for (const auto& each : std::exchange(waiting_, {})) each();
      });
}

/// Another leader may have cancelled or replaced what this one was waiting for, so the store's word stands.
void Connections::inherit(const Diary::Entries& entries) {
  diary_.set_epoch(diary_epoch_);
  for (auto& [id, notes] : notes_) {
    if (!notes.under_way || !notes.under_way->done) notes = {};
  }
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

void Connections::drop_inherited_but(const std::set<std::string>& kept) {
  for (auto& [id, notes] : notes_) {
    if (!notes.under_way || !notes.under_way->inherited || notes.under_way->handed_over || kept.contains(id)) continue;
    spdlog::warn("the store is old, so the NMOS activation that it had scheduled for {} is dropped", id);
    notes = {};
  }
}

std::vector<std::string> Connections::early_cues_of(const Terminal& terminal) const {
  const control::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  return receiver ? EarlyCues::of(*receiver, terminal.index) : std::vector<std::string>{};
}

std::string Connections::keep_early_cue(const Activation& activation) try {
  const Terminal& terminal = *activation.terminal;
  const control::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  if (!receiver || !receiver->reconciled || until_hand_over(activation) <= 0s) return {};
  return early_cues_.keep(*receiver, terminal.index, activation, edit_of(activation));
} catch (const BadRequest&) {
  early_cues_.withdraw(early_cues_of(*activation.terminal), activation.who);
  return {};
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
    Notes& notes = found->second;
    if (notes.stream != stream_of(route_of(receiver))) {
      notes.active = {};
      notes.channels = 0;
      if (!notes.under_way && !notes.has_staged_since) notes.staged = {};
    }
    if (!notes.under_way && route_feeding(receiver)) notes.disabled.reset();
    if (notes.cut && !notes.under_way) {
      const std::optional<media::Route> route = route_before(receiver);
      if (!route || !notes.cut->has_left(*route)) notes.cut.reset();
    }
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

const control::ListedDevice* Connections::device(NodeId node) const {
  const auto found = std::ranges::find(devices_, node, &control::ListedDevice::node);
  return found == devices_.end() ? nullptr : &*found;
}

const media::Route* Connections::route_feeding(const Terminal& terminal) const {
  return terminal.kind == Kind::receiver ? find_route(device(terminal.node), terminal.index) : nullptr;
}

/// A route belongs to the receiver of its first output, unless it is a part of a lower one's.
const media::Route* Connections::route_of(const Terminal& terminal) const {
  const std::optional<media::Route> whole = whole_route_feeding(terminal);
  return whole && whole->output == terminal.index ? route_feeding(terminal) : nullptr;
}

int Connections::channels_patched(NodeId node, media::OutputId output) const {
  const auto notes = notes_.find(catalogue_.receiver(node, output).id);
  return notes == notes_.end() ? 0 : notes->second.channels;
}

/// With the other parts that one activation made for the sake of their delays, for as long as they carry on.
std::optional<media::Route> Connections::whole_route_feeding(const Terminal& terminal) const {
  const media::Route* first = route_feeding(terminal);
  if (!first) return std::nullopt;
  const control::ListedDevice* receiver = device(terminal.node);
  const int own = first->output;
  for (const media::Route* part = first; part->output > 0;) {
    const media::Route* lower = find_route(receiver, part->output - 1U);
    if (!lower || !carries_on(control::feed_of(*lower), control::feed_of(*part))) break;
    part = lower;
    if (part->output + channels_patched(terminal.node, part->output) > own) first = part;
  }
  media::Route whole = *first;
  while (whole.channels < channels_patched(terminal.node, whole.output)) {
    const media::Route* next = find_route(receiver, whole.output + whole.channels);
    if (!next || !carries_on(control::feed_of(whole), control::feed_of(*next))) break;
    whole.channels += next->channels;
  }
  return whole;
}

/// What its device will play, once all that is armed before it has switched.
control::Feeds Connections::feeds_at_its_time(const Activation& activation) const {
  const control::ListedDevice* receiver = device(activation.terminal->node);
  if (!receiver) return {};
  control::Feeds feeds;
  for (const control::ListedRoute& each : receiver->routes) feeds.push_back(control::feed_of(each.route));
  const std::vector<std::string> own = early_cues_of(*activation.terminal);
  for (const control::ListedCue& cue : receiver->cues) {
    if (cue.at > media::sample_at(activation.at) || cue.request.starts_with(activation.request)) break;
    if (std::ranges::count(own, cue.request) == 0) control::apply(cue.change, feeds);
  }
  return feeds;
}

/// The further parts of its receiver's route, as they will be then.
control::Feeds Connections::parts_at_its_time(const Activation& activation) const {
  const Terminal& terminal = *activation.terminal;
  const media::Route* route = route_of(terminal);
  if (!route) return {};
  const control::Feeds feeds = feeds_at_its_time(activation);
  const int end = route->output + channels_patched(terminal.node, route->output);
  control::Feeds parts;
  const auto first = std::ranges::find(feeds, route->output, [](const auto& it) { return it.outputs.first; });
  for (auto i = static_cast<std::size_t>(first - feeds.begin()) + 1; i < feeds.size(); ++i) {
    if (feeds[i].outputs.first >= end || !carries_on(feeds[i - 1], feeds[i])) break;
    parts.push_back(feeds[i]);
  }
  return parts;
}

/// Keeps what a client switches off, for when it is switched on again.
void Connections::note_disabled(const Activation& activation) {
  const Terminal& terminal = *activation.terminal;
  if (!route_of(terminal)) return;
  const std::optional<media::Route> whole = whole_route_feeding(terminal);
  const bool disables = activation.edit && activation.edit->verb == control::Verb::remove;
  notes_[terminal.id].disabled = disables ? whole : std::nullopt;
  if (disables) notes_[terminal.id].disabled_parts = parts_before(terminal);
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

/// What feeds its output, or else what a client has switched off there.
std::optional<media::Route> Connections::route_before(const Terminal& terminal) const {
  const std::optional<media::Route> whole = whole_route_feeding(terminal);
  const auto notes = notes_.find(terminal.id);
  return whole || notes == notes_.end() ? whole : notes->second.disabled;
}

/// The routes that route_before() is made of, if that is the receiver's own.
std::vector<control::ListedRoute> Connections::parts_before(const Terminal& terminal) const {
  const std::optional<media::Route> whole = route_before(terminal);
  if (!whole || whole->output != terminal.index) return {};
  if (!route_feeding(terminal)) return notes_.at(terminal.id).disabled_parts;
  std::vector<control::ListedRoute> parts;
  for (const control::ListedRoute& each : device(terminal.node)->routes) {
    if (each.route.output >= whole->output && each.route.output < whole->output + whole->channels)
      parts.push_back(each);
  }
  return parts;
}

/// A receiver that is switched on again gets its backup source back. One that was on keeps it.
control::Patch Connections::patch_of(const Terminal& terminal, const control::Edit& edit) const {
  control::Patch patch{{edit}};
  if (route_feeding(terminal)) return patch;
  for (const control::ListedRoute& part : parts_before(terminal)) {
    if (const auto backup = backup_again(service_.show, part, edit)) patch.edits.push_back(*backup);
  }
  return patch;
}

bool Connections::Cut::has_left(const media::Route& route) const {
  return is_same_part(control::feed_of(route), left) && route.channels == left.outputs.count;
}

/// If the route that begins at `output` had more `channels` before an activation.
void Connections::note_cut(NodeId node, media::OutputId output, std::uint16_t channels) {
  const Terminal& owner = catalogue_.receiver(node, output);
  const std::optional<media::Route> left = whole_route_feeding(owner);
  if (left && left->output == output && left->channels < channels)
    notes_[owner.id].cut = Cut{control::feed_of(*left), channels};
}

std::uint16_t Connections::uncut_channels(NodeId node, const media::Route& route) const {
  const auto notes = notes_.find(catalogue_.receiver(node, route.output).id);
  const bool is_cut = notes != notes_.end() && notes->second.cut && notes->second.cut->has_left(route);
  return is_cut ? notes->second.cut->channels : route.channels;
}

/// A route takes back what other activations cut off, but only outputs that are free. One that had all of its stream is
/// no choice of channels, so it grows with a stream that is named again.
std::uint16_t Connections::channels_again(const Activation& activation, const media::Route& route) const {
  int most = uncut_channels(activation.terminal->node, route);
  const auto* had = std::get_if<media::AudioFormat>(&route.stream.format);
  if (activation.names_stream && had && route.first_channel == 0 && most >= had->channels)
    most = service_.show.nodes[activation.terminal->node].outputs - route.output;
  const control::Feeds feeds = feeds_at_its_time(activation);
  std::uint16_t channels = route.channels;
  while (channels < most && control::within(feeds, {static_cast<media::OutputId>(route.output + channels), 1}).empty())
    ++channels;
  return channels;
}

std::optional<control::Edit> Connections::edit_of(const Activation& activation) const {
  const Terminal& terminal = *activation.terminal;
  if (!is_listed(terminal)) throw BadRequest{kRemoved};
  if (terminal.kind == Kind::sender) return std::nullopt;
  const std::optional<media::Route> whole = whole_route_feeding(terminal);
  std::optional<media::Route> before = route_before(terminal);
  if (before && before->output == terminal.index) before->channels = channels_again(activation, *before);
  const Json parameters = resolved(service_.show, terminal, activation.staged);
  const Uid own = activation.stream ? *activation.stream : own_stream_in(service_.show, parameters);
  control::Edit edit = edit_for(service_.show, terminal, parameters, own, before ? &*before : nullptr);
  for (const control::ListedRoute& part : parts_before(terminal)) keep_name(part, edit);
  if (edit.verb != control::Verb::remove || !whole) return edit;
  if (whole->output != terminal.index) return std::nullopt;  // it is a neighbour's
  if (whole->channels > route_feeding(terminal)->channels) edit.channels = whole->channels;
  return edit;
}

/// False once an apply has removed it, whatever has been given its name since.
bool Connections::is_listed(const Terminal& terminal) const {
  return catalogue_.terminal(terminal.kind, terminal.id) != nullptr;
}

bool Connections::knows_table(const Activation& activation) const {
  const control::ListedDevice* receiver = device(activation.terminal->node);
  return !activation.inherited || activation.terminal->kind == Kind::sender || (receiver && receiver->reconciled);
}

/// What plays on the outputs that it would patch.
Json Connections::outputs_of(const Activation& activation) const try {
  Json outputs = Json::array();
  const std::optional<control::Edit> edit = edit_of(activation);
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
  const auto due = static_cast<control::Version>(activation.at.ns / 1000);
  const control::ListedDevice* receiver = device(activation.terminal->node);
  return activation.inherited && receiver && (receiver->version > due || receiver->has_queue) &&
         outputs_of(activation) != activation.found;
}

void Connections::patch(const Terminal& terminal, const Json& body, const std::string& who, const Done& done) {
  Notes& notes = notes_[terminal.id];
  // An earlier leader may have armed it, and an old store would not show that.
  const bool is_inherited = notes.under_way && notes.under_way->inherited;
  if (is_inherited && !time_) return done({503, kNoTime});
  const bool may_be_armed = is_inherited && (notes.under_way->was_submitted || until_hand_over(*notes.under_way) <= 0s);
  if (may_be_armed || (notes.under_way && notes.under_way->handed_over)) {
    return done({423, "an activation is taking effect, and it is too late to cancel it; try again in a second"});
  }
  if ((notes.under_way || !early_cues_of(terminal).empty()) && !is_cancellation(body)) {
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
  // With nothing under way too, since an earlier cancellation may not be saved yet.
  is_cancellation(body) ? cancel(terminal, who, done) : done({200, notes.staged});
}

void Connections::cancel(const Terminal& terminal, const std::string& who, const Done& done) {
  Notes& notes = notes_[terminal.id];
  notes.under_way = nullptr;
  const control::ListedDevice* receiver = terminal.kind == Kind::receiver ? device(terminal.node) : nullptr;
  const auto answer = [done, staged = notes.staged, is_unheard = receiver && receiver->is_in_doubt](bool is_disarmed) {
    done(is_disarmed && !is_unheard
             ? Answer{200, staged}
             : Answer{500, "the receiver has not confirmed the cancellation, and may still switch"});
  };
  diary_.write(terminal.id, nullptr, [=, this, terminal = &terminal](bool saved) {
    if (!saved) return done({500, "the cancellation is not saved, so a restart could still carry the activation out"});
    // A cue may have been armed since the routes were last read.
    refresh([=, this] {
      leadership_.leading ? early_cues_.withdraw(early_cues_of(*terminal), who, answer) : answer(false);
    });
  });
}

void Connections::begin(const Ticket& ticket) {
  if (ticket->terminal->kind == Kind::receiver)
    ticket->stream = own_stream_in(service_.show, resolved(service_.show, *ticket->terminal, ticket->staged));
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
  Notes& notes = notes_[ticket->terminal->id];
  notes.under_way = ticket;
  if (!ticket->scheduled) return hand_over({ticket});
  ++salvos_[ticket->at];
  notes.staged = ticket->staged;
  ticket->found = outputs_of(*ticket);
  ticket->found_at = *time_;
  diary_.write(ticket->terminal->id, ticket.get(), [=, this](bool saved) {
    if (!saved) return abandon(ticket, {503, "the controller cannot save the activation; try again"});
    early_cues_.await(is_under_way(ticket) ? keep_early_cue(*ticket) : "", StatusPoller::now() + kPatience, [=, this] {
      std::exchange(ticket->done, {})({202, ticket->staged});
      wait_for_time(ticket);
    });
  });
}

void Connections::wait_for_time(const Ticket& ticket) {
  if (!is_under_way(ticket) || ticket->handed_over) return;
  if (!leadership_.leading) return let_go(ticket);
  if (!is_listed(*ticket->terminal)) return abandon(ticket, {404, kRemoved});
  const Duration left = until_hand_over(*ticket);
  if (left <= 0s && time_ && knows_table(*ticket)) return hand_over_due(ticket->terminal->node);
  if (left > 0s && knows_table(*ticket) && ticket->found != outputs_of(*ticket)) {
    ticket->found = outputs_of(*ticket);
    ticket->found_at = *time_;
    diary_.write(ticket->terminal->id, ticket.get());
  }
  keep_early_cue(*ticket);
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
  if (!is_under_way(ticket)) return;
  if (!is_listed(*ticket->terminal)) return abandon(ticket, {404, kRemoved});
  if (!std::exchange(ticket->handed_over, true)) {
    ticket->was_overtaken = is_overtaken(*ticket);
    early_cues_.withdraw(early_cues_of(*ticket->terminal), ticket->who);
  }
  // A removal takes whatever route feeds the output at its turn, so it must know whose that is.
  if (awaits_a_neighbour(*ticket)) return service_.server->after(kGlance, [this, ticket] { hand_over({ticket}); });
  try {
    ticket->edit = edit_of(*ticket);
  } catch (const BadRequest& bad) {
    return abandon(ticket, {400, bad.why});
  }
  note_disabled(*ticket);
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
  if (!is_ahead) return desk.submit(it.request);
  it.request.at = it.at;
  // Each part has a request of its own, which can be withdrawn if the crew patches its output meanwhile.
  control::Edit& edit = std::get<control::Patch>(it.request.action).edits.front();
  if (edit.verb == control::Verb::remove) edit.channels.reset();
  Reply reply = desk.submit(it.request);
  if (reply.outcome != Outcome::pending) return reply;
  for (const control::Feed& part : it.parts) {
    edit.output = part.outputs.first;
    it.request.id = request_for_part(reply.id, edit.output);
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
  service_.hatch.ask(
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
      });
}

/// An armed disabling spares a part that the crew has patched since, and notes the rest as it now is.
void Connections::keep_crews_patches() {
  for (const auto& [id, notes] : notes_) {
    const Ticket& ticket = notes.under_way;
    if (!ticket || !ticket->handed_over || !ticket->edit || !is_listed(*ticket->terminal)) continue;
    if (ticket->edit->verb != control::Verb::remove || until(ticket->at) <= 0s) continue;
    note_disabled(*ticket);
    const control::Feeds feeds = feeds_at_its_time(*ticket);
    for (const control::Feed& part : std::exchange(ticket->parts, {})) {
      if (std::ranges::any_of(feeds, [&](const control::Feed& it) { return is_same_part(it, part); })) {
        ticket->parts.push_back(part);
        continue;
      }
      const std::string armed = request_for_part(ticket->request, part.outputs.first);
      const control::Request request{armed + "-withdrawn", ticket->who, control::Withdraw{armed}};
      service_.hatch.ask([request](control::ControllerApi& desk) { return desk.submit(request); }, [](const Reply&) {});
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
    service_.hatch.ask([id = reply.id](control::ControllerApi& desk) { return desk.reply(id); },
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
  const control::ListedDevice* receiver = device(activation.terminal->node);
  const control::Version version = reply.receivers.empty() ? 0 : reply.receivers.front().version;
  return receiver && version > 0 && receiver->held >= version;
}

void Connections::await_table(const Ticket& ticket, const Reply& reply, Duration deadline) {
  const control::ListedDevice* receiver = device(ticket->terminal->node);
  const bool may_come = leadership_.leading && receiver && (receiver->reachable.red || receiver->reachable.blue);
  if (has_reached_receiver(*ticket, reply) || !may_come || StatusPoller::now() >= deadline + kPatienceForTheTable)
    return conclude(ticket, reply);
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

void Connections::conclude(const Ticket& ticket, const Reply& reply) {
  if (!is_under_way(ticket)) return;
  if (ticket->scheduled && !leadership_.leading) return let_go(ticket);
  if (!is_applied(*ticket) || !has_reached_receiver(*ticket, reply)) {
    return abandon(ticket,
                   {500, fmt::format("it is {}, and not active: {}", name(reply.outcome), reply.reason), reply});
  }
  const Terminal& terminal = *ticket->terminal;
  const media::Route* route = route_of(terminal);
  if (route) name_sender(terminal, ticket->staged);
  Notes& notes = notes_[terminal.id];
  const bool is_cut = notes.cut && (!route || notes.cut->has_left(*whole_route_feeding(terminal)));
  notes = {.staged = ticket->staged,
           .active = resolved(service_.show, terminal, ticket->staged),
           .stream = stream_of(route),
           .disabled = route ? std::nullopt : notes.disabled,
           .cut = is_cut ? notes.cut : std::nullopt,
           .disabled_parts = std::move(notes.disabled_parts)};
  notes.staged["activation"] = no_activation();
  if (route && ticket->edit) notes.channels = ticket->edit->channels.value_or(0);
  // A neighbour of the same salvo may have cut it already.
  if (route) note_cut(terminal.node, route->output, notes.channels);
  if (route && ticket->cuts && ticket->cuts->output < terminal.index)
    note_cut(terminal.node, ticket->cuts->output, ticket->cuts->channels);
  const bool has_moved = route && ticket->stream && own_stream_in(service_.show, notes.active) != *ticket->stream;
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
