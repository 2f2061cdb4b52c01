#include "worlds/crew.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "show/document.hpp"
#include "show/revise.hpp"

namespace corvane::worlds {
namespace {

using control::Feed;
using control::Verb;

constexpr std::int32_t kLongestDrawnDelay = media::samples_in(50ms);

std::map<NodeId, control::Feeds> routes_in_file(const show::Show& show) {
  std::map<NodeId, control::Feeds> patches;
  for (const show::Route& route : show.routes) apply({{}, {control::feed_of(route.media)}}, patches[route.receiver]);
  return patches;
}

}  // namespace

Crew::Crew(const show::Show& hardware, const show::Inventory& inventory, Random random, std::string call_sign)
    : hardware_(hardware),
      inventory_(inventory),
      show_(inventory.files.empty() ? hardware : inventory.files.front().show),
      random_(random),
      call_sign_(std::move(call_sign)),
      written_(routes_in_file(show_)),
      live_(written_) {}

std::vector<control::Request> Crew::requests_for(const show::CrewEvent& event, const std::vector<NodeId>& targets) {
  std::vector<NodeId> nodes = in_show(targets);
  std::vector<control::Request> requests;
  if (!holds_alternative<show::ApplyFile>(event.job) && !holds_alternative<show::ReplaceWithSpare>(event.job) &&
      !holds_alternative<show::KeepShow>(event.job)) {
    std::erase_if(nodes, [&](NodeId node) { return show_.nodes[node].outputs == 0; });
    if (nodes.empty()) return requests;
  }
  for (control::Action& action : std::visit([&](const auto& job) { return act(job, nodes); }, event.job)) {
    requests.push_back({next_id(), "crew", std::move(action), {}, event.emergency});
    if (event.ahead) armed_.push_back(requests.back().id);
    const auto* replace = std::get_if<show::ReplaceWithSpare>(&event.job);
    if (replace && replace->insist) insisted_.insert(requests.back().id);
  }
  return requests;
}

control::Request Crew::repeat() { return {*insisted_.insert(next_id()).first, "crew", all_spares()}; }

control::ApplyShow Crew::all_spares() const {
  return {.file = to_document(without_removed(show_)), .may_remove = {"*"}, .purpose = "replace with spares"};
}

std::string Crew::next_id() { return fmt::format("{}-{}", call_sign_, ++requests_); }

std::vector<NodeId> Crew::in_show(const std::vector<NodeId>& targets) const {
  if (inventory_.files.empty()) return targets;
  std::vector<NodeId> nodes;
  for (const NodeId target : targets) {
    const show::Node* node = inventory_.node_in(show_, target, hardware_);
    if (node) nodes.push_back(static_cast<NodeId>(node - show_.nodes.data()));
  }
  return nodes;
}

// ---- The show

Crew::Actions Crew::act(const show::ApplyFile& job, const std::vector<NodeId>&) {
  const show::Show& file = inventory_.files[inventory_.find(job.file).value()].show;
  revise(show_, file).map([this](show::Show next) { follow(std::move(next)); });
  control::ApplyShow request{.file = to_document(file)};
  if (job.switched_off) request.switched_off = {"*"};
  if (job.remove_routes) request.may_remove = {"*"};
  if (!job.resets) return {request};
  request.kind = control::ApplyShow::Kind::reset;
  live_ = written_;
  scenes_.clear();
  return {request};
}

Crew::Actions Crew::act(const show::KeepShow& job, const std::vector<NodeId>&) {
  return {control::ApplyShow{.may_remove = {"*"}, .kind = control::ApplyShow::Kind::keep, .side = job.side}};
}

Crew::Actions Crew::act(const show::ReplaceWithSpare& job, const std::vector<NodeId>& devices) {
  Actions actions;
  for (const NodeId device : devices) {
    const auto spare = spares_.extract(device);
    if (!spare && (!job.insist || show_.nodes[device].box.empty())) continue;
    if (spare) show_.nodes[device].box = spare.mapped();
    actions = {job.insist ? all_spares() : control::ApplyShow{.file = to_document(without_removed(show_))}};
  }
  return actions;
}

void Crew::follow(show::Show next) {
  show_ = std::move(next);
  Patches before = std::exchange(written_, routes_in_file(show_));
  for (const auto& [receiver, feeds] : written_) {
    for (const Feed& feed : feeds) {
      if (std::ranges::count(before[receiver], feed) == 0) apply({{feed.outputs}, {feed}}, live_[receiver]);
    }
  }
  const auto drop_misfits = [this](Patches& patches) {
    for (auto& [receiver, feeds] : patches) {
      std::erase_if(feeds, [&, outputs = show_.nodes[receiver].outputs](const Feed& feed) {
        return show_.streams[feed.stream].removed || feed.outputs.end() > outputs ||
               feed.first_channel + feed.outputs.count > width_of(feed.stream);
      });
    }
  };
  drop_misfits(live_);
  for (auto& [name, scene] : scenes_) drop_misfits(scene);
}

// ---- Routes and scenes

Crew::Actions Crew::act(show::EditRoutes job, const std::vector<NodeId>& receivers) {
  Actions actions;
  if (job.stream) {
    const auto uid_of = [](const show::Stream& stream) { return stream.media.uid; };
    const auto named = std::ranges::find(show_.streams, uid_of(hardware_.streams[*job.stream]), uid_of);
    if (named == show_.streams.end()) return actions;
    job.stream = named->media.id;
  }
  for (std::size_t n = 0; n < job.edits.value_or(receivers.size()); ++n) {
    const std::optional<control::Edit> made = edit(job, job.edits ? draw(receivers) : receivers[n]);
    if (!made) continue;
    if (actions.empty() || !job.together) actions.emplace_back(control::Patch{{}, job.together});
    std::get<control::Patch>(actions.back()).edits.push_back(*made);
  }
  return actions;
}

Crew::Actions Crew::act(const show::SaveScene& job, const std::vector<NodeId>& receivers) {
  control::SaveScene save{job.name};
  if (job.changes) save.routes.emplace();
  Patches& scene = scenes_[job.name] = {};
  for (const NodeId receiver : receivers) {
    save.receivers.push_back(show_.nodes[receiver].name);
    scene[receiver] = job.changes ? written_[receiver] : live_[receiver];
    if (!job.changes) continue;
    for (Feed& feed : scene[receiver]) {
      if (random_.chance(*job.changes)) feed = with_source(feed, receiver).value_or(feed);
      save.routes->push_back(edit_of(Verb::add, receiver, feed));
    }
  }
  return {save};
}

Crew::Actions Crew::act(const show::RecallScene& job, const std::vector<NodeId>&) {
  for (const auto& [receiver, feeds] : scenes_[job.name]) live_[receiver] = feeds;
  return {control::RecallScene{job.name, job.keeps_delays}};
}

Crew::Actions Crew::act(const show::DeleteScene& job, const std::vector<NodeId>&) {
  scenes_.erase(job.name);
  return {control::DeleteScene{job.name}};
}

Crew::Actions Crew::act(const show::Withdraw&, const std::vector<NodeId>&) {
  if (armed_.empty()) return {};
  const control::Withdraw withdraw{armed_.back()};
  armed_.pop_back();
  return {withdraw};
}

std::optional<control::Edit> Crew::edit(const show::EditRoutes& job, NodeId receiver) {
  if (job.verb >= Verb::backup) return backup_edit(job, receiver);
  control::Feeds& feeds = live_[receiver];
  const Verb verb = job.verb ? *job.verb : draw_verb(receiver);
  std::optional<Feed> feed;
  if (verb == Verb::add) {
    feed = new_feed(job, receiver);
  } else if (job.output) {
    const auto there = std::ranges::find_if(feeds, [&](const Feed& it) {
      return it.outputs.overlaps({*job.output, 1});
    });
    feed = there == feeds.end() ? Feed{{*job.output, 1}} : *there;
  } else if (!feeds.empty()) {
    feed = draw(feeds);
  }
  if (feed && verb != Verb::add && job.channels)
    feed->outputs = {job.output.value_or(feed->outputs.first), *job.channels};
  if (feed && verb == Verb::swap) feed = with_source(*feed, receiver, job);
  if (!feed) return std::nullopt;

  if (verb == Verb::delay) feed->delay_samples = job.delay_samples.value_or(random_.below(kLongestDrawnDelay));
  apply({{feed->outputs}, verb == Verb::remove ? control::Feeds{} : control::Feeds{*feed}}, feeds);
  control::Edit made = edit_of(verb, receiver, *feed);
  if (verb != Verb::add) made.channels = job.channels;
  if (verb == Verb::add) made.delay_samples = job.delay_samples;
  return made;
}

/// With no `output` it is for all the receiver's, unless the crew is to choose a backup, and so a route too.
std::optional<control::Edit> Crew::backup_edit(const show::EditRoutes& job, NodeId receiver) {
  control::Edit made{*job.verb, show_.nodes[receiver].name, job.output.value_or(0)};
  made.channels = job.output ? job.channels : control::kAllOutputs.count;
  if (job.verb != Verb::backup) return made;
  if (job.stream) {
    made.stream = show_.streams[*job.stream].name;
    made.first_channel = job.first_channel.value_or(control::kSameChannels);
    return made;
  }
  const control::Feeds feeds = within(live_[receiver], {made.output, made.channels.value_or(1)});
  const std::optional<Feed> backup = feeds.empty() ? std::nullopt : with_source(draw(feeds), receiver);
  if (!backup) return std::nullopt;
  return control::Edit{Verb::backup,          made.receiver,
                       backup->outputs.first, show_.streams[backup->stream].name,
                       backup->first_channel, backup->outputs.count};
}

// A receiver keeps about as many routes as the show gave it, so that a long night ends with the load that it began
// with.
Verb Crew::draw_verb(NodeId receiver) {
  const std::size_t routes = live_[receiver].size();
  if (routes == 0) return Verb::add;
  const Verb resize = routes > written_[receiver].size() ? Verb::remove : Verb::add;
  return draw<Verb>({Verb::swap, Verb::swap, Verb::delay, Verb::add, Verb::remove, resize});
}

std::optional<Feed> Crew::new_feed(const show::EditRoutes& job, NodeId receiver) {
  const show::Node& node = show_.nodes[receiver];
  Feed feed{{job.output.value_or(random_.below(node.outputs)), job.channels.value_or(1)}};
  feed.delay_samples = job.delay_samples.value_or(node.delay_samples);
  if (!job.channels && job.stream) {
    feed.outputs.count = static_cast<std::uint16_t>(std::max(1, width_of(*job.stream) - job.first_channel.value_or(0)));
    if (!job.output) feed.outputs.first = random_.below(std::max(1, node.outputs - feed.outputs.count + 1));
  } else if (!job.channels && feed.outputs.end() < node.outputs && random_.chance(0.5)) {
    if (const auto pair = with_source({{feed.outputs.first, 2}, 0, 0, feed.delay_samples}, receiver)) return pair;
  }
  return with_source(feed, receiver, job);
}

/// Pictures for a screen and sound for the rest, from a stream that is wide enough and is not the receiver's own.
std::optional<Feed> Crew::with_source(Feed feed, NodeId receiver, const show::EditRoutes& job) {
  if (job.stream) return Feed{feed.outputs, *job.stream, job.first_channel.value_or(0), feed.delay_samples};
  const bool screen = show_.nodes[receiver].is_display(feed.outputs.first);
  std::vector<StreamId> fit;
  for (const show::Stream& stream : show_.streams) {
    const bool pictures = std::holds_alternative<media::VideoFormat>(stream.media.format);
    if (stream.removed || pictures != screen || stream.sender == receiver) continue;
    if (width_of(stream.media.id) < feed.outputs.count) continue;
    fit.push_back(stream.media.id);
  }
  if (fit.empty()) return std::nullopt;
  feed.stream = draw(fit);
  feed.first_channel = static_cast<std::uint16_t>(random_.below(width_of(feed.stream) - feed.outputs.count + 1));
  return feed;
}

control::Edit Crew::edit_of(Verb verb, NodeId receiver, const Feed& feed) const {
  control::Edit made{verb, show_.nodes[receiver].name, feed.outputs.first};
  if (verb == Verb::add || verb == Verb::swap) {
    made.stream = show_.streams[feed.stream].name;
    made.first_channel = feed.first_channel;
  }
  if (verb == Verb::add) made.channels = feed.outputs.count;
  if (verb == Verb::add || verb == Verb::delay) made.delay_samples = feed.delay_samples;
  return made;
}

int Crew::width_of(StreamId stream) const {
  const auto* audio = std::get_if<media::AudioFormat>(&show_.streams[stream].media.format);
  return audio ? audio->channels : 1;
}

}  // namespace corvane::worlds
