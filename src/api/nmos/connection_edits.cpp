// The part of Connections that finds a receiver's routes, and the edit that an activation comes to.
#include <algorithm>

#include "api/nmos/connections.hpp"
#include "api/nmos/parameters.hpp"
#include "control/plant.hpp"
#include "control/table/edit.hpp"

namespace corvane::api::nmos {
namespace {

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

}  // namespace

const control::ListedDevice* Connections::device(NodeId node) const {
  const auto found = std::ranges::lower_bound(devices_, node, {}, &control::ListedDevice::node);
  return found == devices_.end() || found->node != node ? nullptr : &*found;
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
  for (const control::ListedCue& cue : receiver->cues) {
    if (cue.at > media::sample_at(activation.at) || cue.request.starts_with(activation.request)) break;
    control::apply(cue.change, feeds);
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

/// Whether one of its activations was the last request to set that output's source.
bool Connections::has_patched(const Terminal& terminal, const control::ListedDevice& receiver,
                              media::OutputId output) const {
  const auto notes = notes_.find(terminal.id);
  return notes != notes_.end() && output < receiver.outputs.size() &&
         std::ranges::count(notes->second.tags, receiver.outputs[output].patched_by) > 0;
}

/// What would play on of the receiver's own activations, beyond the outputs of a narrower stream.
control::Feeds Connections::left_over(const Activation& activation, const control::Edit& edit) const {
  const Terminal& terminal = *activation.terminal;
  const control::ListedDevice* receiver = device(terminal.node);
  if (edit.verb != control::Verb::add || !receiver) return {};
  const auto end = static_cast<media::OutputId>(receiver->outputs.size());
  control::Feeds feeds = feeds_at_its_time(activation);
  const StreamId foreign = edit.foreign ? control::foreign_source(edit.stream, *edit.foreign).stream.id : 0;
  const auto is_left_over = [&](const control::ListedRoute& now, media::OutputId output) {
    if (output < edit.output + edit.channels.value_or(1) || !has_patched(terminal, *receiver, output) ||
        (edit.foreign ? now.route.stream.id == foreign : now.stream == edit.stream))
      return false;
    const control::Feeds then = control::within(feeds, {output, 1});
    return !then.empty() && is_same_part(then[0], control::within({control::feed_of(now.route)}, {output, 1})[0]);
  };
  std::vector<bool> stays(end, true);
  for (const control::ListedRoute& now : receiver->routes) {
    for (media::OutputId output = now.route.output; output < now.route.output + now.route.channels; ++output)
      stays[output] = !is_left_over(now, output);
  }
  control::apply({.cleared = control::spans_of(stays)}, feeds);
  if (feeds.empty()) return {};
  // The other activations of its salvo are not in the listing yet.
  for (media::OutputId output = 0; output < end; ++output) {
    const auto notes = notes_.find(catalogue_.receiver(terminal.node, output).id);
    const Activation* other =
        notes == notes_.end() || output == terminal.index ? nullptr : notes->second.under_way.get();
    if (other && other->at <= activation.at && other->edit && other->edit->verb == control::Verb::add)
      control::apply({.cleared = {{output, other->edit->channels.value_or(1)}}}, feeds);
  }
  return feeds;
}

/// Before it is submitted, since it may take effect after its client has been answered.
void Connections::note_tag(const Activation& activation) {
  const control::ListedDevice* receiver = device(activation.terminal->node);
  if (!receiver || !activation.edit || activation.edit->verb != control::Verb::add) return;
  std::vector<std::uint32_t>& tags = notes_[activation.terminal->id].tags;
  std::erase_if(tags, [&](std::uint32_t tag) {
    return std::ranges::count(receiver->outputs, tag, &control::ListedOutput::patched_by) == 0;
  });
  tags.push_back(control::tag_of(control::key_of(activation.request)));
}

control::Patch Connections::with_removals(control::Patch patch, const control::Feeds& feeds) {
  for (const control::Feed& feed : feeds) {
    control::Edit removal{control::Verb::remove, patch.edits.front().receiver, feed.outputs.first};
    removal.channels = feed.outputs.count;
    patch.edits.push_back(std::move(removal));
  }
  return patch;
}

/// Keeps what a client switches off, for when it is switched on again.
void Connections::note_disabled(const Activation& activation) {
  const Terminal& terminal = *activation.terminal;
  if (!route_of(terminal)) return;
  const std::optional<media::Route> whole = whole_route_feeding(terminal);
  const bool disables = activation.edit && activation.edit->verb == control::Verb::remove;
  notes_[terminal.id].disabled = disables ? whole : std::nullopt;
  if (disables) notes_[terminal.id].disabled_parts = parts_before(terminal);
  keep_notes(terminal.id);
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

/// If the route that begins at `output` had more `channels` before an activation.
void Connections::note_cut(NodeId node, media::OutputId output, std::uint16_t channels) {
  const Terminal& owner = catalogue_.receiver(node, output);
  const std::optional<media::Route> left = whole_route_feeding(owner);
  if (!left || left->output != output || left->channels >= channels) return;
  notes_[owner.id].cut = Cut{control::feed_of(*left), channels};
  keep_notes(owner.id);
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
  const Uid own =
      activation.stream ? *activation.stream : own_stream_in(service_.show, service_.plant_id, devices_, parameters);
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

/// An activation's edit is made from its receiver's routes, which an old store has wrong.
bool Connections::knows_table(const Activation& activation) const {
  if (activation.terminal->kind == Kind::sender) return true;
  const control::ListedDevice* receiver = device(activation.terminal->node);
  return activation.inherited ? receiver && receiver->reconciled : !(receiver && receiver->may_have_more);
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

}  // namespace corvane::api::nmos
