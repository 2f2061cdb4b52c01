#include "assembly/routing_settings.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>

#include "assembly/forwarding.hpp"
#include "assembly/named_sample.hpp"
#include "assembly/timing_settings.hpp"
#include "base/random.hpp"
#include "control/stored.hpp"
#include "control/table/admission.hpp"
#include "show/addresses.hpp"
#include "show/backups.hpp"
#include "show/box_names.hpp"
#include "show/boxes.hpp"
#include "show/budget.hpp"
#include "show/card_inputs.hpp"
#include "show/document.hpp"
#include "show/feeds.hpp"
#include "show/guest_clocks.hpp"
#include "show/identity.hpp"
#include "show/latency.hpp"
#include "show/revise.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"
#include "timing/settings.hpp"

namespace corvane::assembly {
namespace {

using Role = control::Member::Role;

std::vector<control::Member> members_of(const show::Show& show) {
  std::vector<control::Member> members;
  const auto boxes = show::box_names_of(show);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.role == show::Role::wall_socket) continue;
    control::Member& member = members.emplace_back(control::Member{
        node.uid, id, Role::device, node.name, boxes[id], node.removed, show::every_name_of(node), node.keeper});
    if (node.role == show::Role::grandmaster) member.role = Role::grandmaster;
    if (node.role == show::Role::controller) member.role = Role::controller;
    if (node.role == show::Role::network_switch) member.role = Role::network_switch;
    member.may_never_speak = node.undescribed || (member.role == Role::network_switch && node.forwards_ptp());
    member.ptp = node.ptp;
    member.differs_from_its_file = std::ranges::any_of(node.ports, [&](LinkId link) {
      return show::inherits_its_clock(show, show.nodes[show.links[link].lower.node]);
    });
    // A switch speaks under its first uid, though it may have been removed and added again.
    if (member.role == Role::network_switch) member.boxes = member.former_names;
  }
  return members;
}

control::Plant::Device device_of(const show::Show& show, NodeId node) {
  const show::Node& facts = show.nodes[node];
  control::Plant::Device device{.node = node,
                                .name = facts.name,
                                .uid = facts.uid,
                                .removed = facts.removed,
                                .birth = facts.birth,
                                .placed = facts.placed};
  for (const Leg leg : kLegs) device.to_root[leg] = show::links_to_root(show, node, leg);
  if (facts.removed) return device;
  device.outputs = facts.outputs;
  device.delay_samples = facts.delay_samples;
  device.latency = show::own_latency_of(show, facts);
  device.skew_window = facts.skew_window;
  device.displays = {facts.first_display, facts.displays};
  if (facts.restored == show::Restored::kept) device.file_patching = control::FilePatching::blank_table_only;
  if (facts.restored == show::Restored::added) device.file_patching = control::FilePatching::never;
  return device;
}

control::Plant plant_of(const show::Show& show) {
  control::Plant plant;
  std::vector<std::size_t> positions(show.nodes.size());
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller && !show.nodes[node].removed) {
      const PerLeg<std::vector<LinkId>> way = device_of(show, node).to_root;
      for (const Leg leg : kLegs)
        plant.controllers_trunks.insert(plant.controllers_trunks.end(), way[leg].begin() + 1, way[leg].end());
    }
    if (show.nodes[node].role != show::Role::device) continue;
    positions[node] = plant.devices.size();
    plant.devices.push_back(device_of(show, node));
  }
  for (const show::Route& route : show.all_routes()) {
    control::Plant::Device& device = plant.devices[positions[route.receiver]];
    device.feeds.push_back(control::feed_of(route.media));
    if (route.pins_delay) device.pinned_delays.push_back(route.media.output);
  }
  for (const show::Stream& stream : show.streams) {
    plant.streams.push_back(
        {{stream.name, stream.media}, positions[stream.sender], show::load_of(stream.media).reserved, stream.removed});
    plant.streams.back().audio_bytes = static_cast<double>(show::load_of(stream.media).audio_bytes);
    plant.streams.back().weight = show::weight_on_trunks(stream.media);
    if (stream.feed && !stream.removed) {
      const control::Source feed = show::foreign_source_of(stream);
      plant.learn({feed});
      plant.devices[positions[stream.sender]].taken_in.push_back(feed.stream.id);
    }
    const auto* video = std::get_if<media::VideoFormat>(&stream.media.format);
    if (video && video->pacing == media::Pacing::burst)
      plant.streams.back().burst_bytes = static_cast<double>(show::load_of(stream.media).video_bytes);
  }
  for (const auto& [name, route] : show.foreign_routes) plant.learn({{name, route.media.stream}});
  for (const show::Route& route : backup_routes(show, true)) plant.learn({{route.foreign_backup, route.media.stream}});
  for (const show::Link& link : show.links) {
    plant.links.push_back({link.name, show::kMostLinkShare * static_cast<double>(link.bits_per_second),
                           static_cast<double>(link.buffer_bytes), static_cast<double>(link.bits_per_second),
                           show::cable_time(link)});
  }
  plant.latency = show.latency;
  plant.skew_window = show.skew_window;
  plant.packet_time = show::packet_time(show);
  plant.has_own_time = show::has_own_time(show);
  return plant;
}

/// For each node that was removed and added again, the uids that it had before.
std::map<Uid, std::vector<Uid>> former_uids_of(const show::Show& show) {
  std::map<std::pair<show::Role, std::string_view>, Uid> present;
  for (const show::Node& node : show.nodes) {
    if (node.removed) continue;
    present.try_emplace({node.role, node.name}, node.uid);
    if (!node.was.empty()) present.try_emplace({node.role, node.was}, node.uid);
  }
  std::map<Uid, std::vector<Uid>> former;
  for (const show::Node& gone : show.nodes) {
    const auto same = gone.removed ? present.find({gone.role, gone.name}) : present.end();
    if (same != present.end()) former[same->second].push_back(gone.uid);
  }
  return former;
}

/// Gathers each node's streams and routes once, so that the settings of all the nodes cost one pass over them.
class SettingsSource {
 public:
  explicit SettingsSource(const show::Show& show) : show_(show), sent_(show.nodes.size()), routes_(show.nodes.size()) {
    for (const show::Stream& stream : show.streams) {
      if (!stream.removed) sent_[stream.sender].push_back(stream.media.id);
    }
    for (const show::Route& route : show.routes)
      routes_[route.receiver].push_back({show.name_of(route.media.stream.id), route.media, backup_name(show, route)});
    for (const auto& [name, route] : show.foreign_routes)
      routes_[route.receiver].push_back({name, route.media, backup_name(show, route)});
  }

  control::NodeSettings of(NodeId id) const {
    const show::Node& node = show_.nodes[id];
    control::NodeSettings settings{.show = {show_.uid},
                                   .show_name = show_.name,
                                   .uid = node.uid,
                                   .name = node.name,
                                   .has_controller = has_controller_,
                                   .timing = timing_.of(id),
                                   .dscp = show_.dscp,
                                   .latency = show_.latency,
                                   .mute_when_unlocked = node.mute_when_unlocked,
                                   .outputs = node.removed ? std::uint16_t{0} : node.outputs,
                                   .retired = node.removed && node.is_grandmaster()};
    for (const StreamId sent : sent_[id]) {
      const show::Stream& stream = show_.streams[sent];
      settings.inputs.push_back({{stream.name, stream.media},
                                 stream.wav,
                                 stream.wav_name,
                                 card_inputs_[sent],
                                 stream.labels.texts,
                                 stream.feed,
                                 stream.feed ? show::skew_window_of(show_, id) : 0ns});
    }
    if (std::ranges::any_of(settings.inputs, [](const auto& it) { return !it.wav.empty(); }))
      settings.start = show_.start;
    settings.output_labels = node.labels.texts;
    settings.file_routes = routes_[id];
    if (node.role == show::Role::device) settings.transport = show_.transport;
    settings.latency_change = show_.latency_change;
    settings.own_latency = {show::own_latency_of(show_, node), node.own_latency.change};
    if (!settings.inputs.empty()) settings.own_latencies = own_latencies_;
    return settings;
  }

  control::SwitchSettings of_switch(std::optional<NodeId> node) const {
    control::SwitchSettings settings{.timing = {.stamp_noise = show_.stamp_noise, .profile = timing_.profile()},
                                     .latency = forwarding_.latency.longest,
                                     .forwarding = node ? forwarding_of(show_, *node, forwarding_) : forwarding_,
                                     .show = show_.uid};
    if (!node) return settings;
    settings.forwarding->refused_clocks = with_former_uids(settings.forwarding->refused_clocks);
    settings.refused_with_keys = with_former_uids(refused_with_keys(*node));
    if (show_.nodes[*node].forwards_ptp()) return settings;
    std::vector<timing::PortSettings>& ports = settings.timing.ports = timing_.of(*node).ports;
    std::vector<Uid>& neighbours = settings.neighbours = neighbours_of(show_, *node);
    for (std::size_t port = 0; port < show_.nodes[*node].ports.size(); ++port) {
      if (!former_uids_.contains(neighbours[port])) continue;
      for (const Uid former : former_uids_.at(neighbours[port])) {
        neighbours.push_back(former);
        ports.push_back(ports[port]);
      }
    }
    return settings;
  }

 private:
  /// A neighbour that was removed and added again has a new uid, and the switch knows it by its first.
  std::vector<Uid> with_former_uids(const std::vector<Uid>& uids) const {
    std::vector<Uid> all;
    for (const Uid uid : uids) {
      all.push_back(uid);
      if (former_uids_.contains(uid)) std::ranges::copy(former_uids_.at(uid), std::back_inserter(all));
    }
    return all;
  }

  std::vector<Uid> refused_with_keys(NodeId at) const {
    std::vector<Uid> refused;
    for (const LinkId link : show_.nodes[at].ports) {
      const show::Node& below = show_.nodes[show_.links[link].lower.node];
      if (!below.removed && show::refuses_clock_with_keys(show_, below)) refused.push_back(below.uid);
    }
    return refused;
  }

  const show::Show& show_;
  TimingSource timing_{show_};
  control::Forwarding forwarding_ = common_forwarding(show_);
  std::map<Uid, std::vector<Uid>> former_uids_ = former_uids_of(show_);
  bool has_controller_ = std::ranges::count(show_.nodes, show::Role::controller, &show::Node::role) > 0;
  std::vector<show::CardInputs> card_inputs_ = show::unusual_card_inputs(show_);
  media::LatencyRange own_latencies_ = show::own_latencies(show_);
  std::vector<std::vector<StreamId>> sent_;
  std::vector<std::vector<control::FileRoute>> routes_;
};

std::vector<control::ResampledFeed> resampled_feeds_of(const show::Show& show) {
  std::vector<control::ResampledFeed> feeds;
  for (const show::Stream& stream : show.streams) {
    if (stream.feed && !stream.removed)
      feeds.push_back({control::feed_key(stream.media), show.nodes[stream.sender].uid, stream.feed->named_sender(),
                       show::source_text(stream, {})});
  }
  return feeds;
}

/// These hold until a controller's Poll gives those of the routes in force.
std::map<Uid, media::CatchUpLimits> catch_up_limits_for_any_patch(const control::Plant& plant) {
  double all = 1;
  for (const control::Plant::Stream& stream : plant.streams) all += stream.removed ? 0 : stream.bits_per_second;
  for (const auto& [id, stream] : plant.foreign) all += stream.bits_per_second;
  auto limits = control::admission_of_file(plant).catch_up_limits();
  if (limits.empty()) return limits;
  const double slowest = std::ranges::min_element(plant.links, {}, &control::Plant::Link::line_rate)->line_rate;
  for (auto& [sender, its] : limits) its.safe_percent = media::CatchUpLimits::on_link(slowest, all, all).safe_percent;
  return limits;
}

control::CompiledShow compile_with(const std::shared_ptr<const show::Show>& show, Blob document) {
  const auto source = std::make_shared<const SettingsSource>(*show);
  control::Plant plant = plant_of(*show);
  auto limits = catch_up_limits_for_any_patch(plant);
  return {show->uid,
          show->name,
          std::move(document),
          std::move(plant),
          members_of(*show),
          [show, source, catch_up = std::move(limits)](NodeId node) {
            control::NodeSettings settings = source->of(node);
            if (catch_up.contains(settings.uid)) settings.catch_up = catch_up.at(settings.uid);
            return settings;
          },
          show->latency_change,
          show->marks(),
          [show, source](std::optional<NodeId> node) { return source->of_switch(node); },
          [show] { return cables_of(*show); },
          resampled_feeds_of(*show)};
}

/// The show's `latency_change` marks a change of any latency, so that senders tell of it. See
/// LatencyTracker::is_in_doubt().
void mark_latency_changes(const show::Show& earlier, const control::Revision& revision, show::Show& next) {
  const auto change_from = [&](Duration before) {
    return media::LatencyChange{revision.number, revision.latency_from, before};
  };
  if (next.latency != earlier.latency) next.latency_change = change_from(earlier.latency);
  std::map<Uid, const show::Node*> nodes;
  for (const show::Node& node : earlier.nodes) nodes[node.uid] = &node;
  for (show::Node& node : next.nodes) {
    const show::Node* old = nodes[node.uid];
    if (!old || node.removed) continue;
    media::LatencyChange& change = node.own_latency.change;
    if (old->own_latency.change.version > change.version) change = old->own_latency.change;
    if (show::own_latency_of(earlier, *old) == show::own_latency_of(next, node)) continue;
    change = change_from(show::latency_of(earlier, *old));
    if (next.latency_change.version != revision.number) next.latency_change = change_from(next.latency);
  }
}

/// What a controller's file owes to the kind of run that it was read for.
class KindOfRun {
 public:
  explicit KindOfRun(const show::Show& file)
      : any_address_(file.any_address),
        has_our_switches_(file.has_our_switches),
        is_wall_clock_rehearsal_(file.is_wall_clock_rehearsal),
        has_kernel_stamps_(file.has_kernel_stamps),
        has_rehearsal_latency_(file.is_wall_clock_rehearsal && file.written_latency.has_value()),
        latency_(file.latency),
        stamp_noise_(file.stamp_noise),
        timing_(file.timing) {}

  Result<control::CompiledShow> compile_document(Bytes document) const {
    return show::from_document(document).map([&](show::Show&& show) {
      const bool is_from_elsewhere =
          (any_address_ && (!show.any_address || (show.has_our_switches && !has_our_switches_))) ||
          show.is_wall_clock_rehearsal != is_wall_clock_rehearsal_ || show.has_kernel_stamps != has_kernel_stamps_ ||
          is_unmarked_rehearsal(show);
      const auto model = std::make_shared<const show::Show>(std::move(show));
      control::CompiledShow compiled = compile_with(model, {document.begin(), document.end()});
      compiled.model = model;
      compiled.is_from_elsewhere = is_from_elsewhere;
      return compiled;
    });
  }

  Result<control::CompiledShow> settle(Bytes document, const control::Revision& revision) const {
    return show::from_document(document).map([&](show::Show&& show) {
      const show::Show before = show;
      if (std::exchange(show.is_wall_clock_rehearsal, is_wall_clock_rehearsal_) != is_wall_clock_rehearsal_ ||
          is_unmarked_rehearsal(show))
        settle_latency(show);
      mark_latency_changes(before, revision, show);
      // allowing_for() cannot be undone, so these come from the file.
      if (std::exchange(show.has_kernel_stamps, has_kernel_stamps_) != has_kernel_stamps_) {
        show.stamp_noise = stamp_noise_;
        show.timing.wander_ppb = timing_.wander_ppb;
        show.timing.uncalibrated = timing_.uncalibrated;
        show.timing.filter = timing_.filter;
      }
      show.any_address |= any_address_;
      show.has_our_switches = has_our_switches_;
      show::assign_identities(show);
      return compile(std::move(show));
    });
  }

 private:
  /// An earlier build did not say that it was on the wall clock, nor what the file's latency was.
  bool is_unmarked_rehearsal(const show::Show& show) const {
    return !is_wall_clock_rehearsal_ && !show.any_address && !show.written_latency &&
           show.latency == show.rehearsal_latency && show.latency != latency_;
  }

  void settle_latency(show::Show& show) const {
    if (has_rehearsal_latency_ && show.rehearsal_latency) {
      show.written_latency = std::exchange(show.latency, *show.rehearsal_latency);
    } else if (!is_wall_clock_rehearsal_ && show.latency == show.rehearsal_latency) {
      // An earlier build did not keep the written one.
      show.latency = show.written_latency.value_or(latency_);
      if (show.latency != show.rehearsal_latency) show.written_latency.reset();
    }
  }

  bool any_address_;
  bool has_our_switches_;
  bool is_wall_clock_rehearsal_;
  bool has_kernel_stamps_;
  bool has_rehearsal_latency_;
  Duration latency_;
  Duration stamp_noise_;
  timing::Profile timing_;
};

/// The box that a spare replaces may still be voting beyond a cut, so the spare must know that it is one.
/// A new name may mean new hardware too.
void mark_replaced_voters(const show::Show& current, const control::Revision& revision, show::Show& next) {
  for (NodeId id = 0; id < std::min(current.nodes.size(), next.nodes.size()); ++id) {
    show::Node& node = next.nodes[id];
    if (node.uid != current.nodes[id].uid) continue;
    const bool to_spare = show::gives_vote_to_spare(current.nodes[id], node);
    if (!to_spare && (!node.voter || node.name == current.nodes[id].name)) continue;
    const std::uint64_t number = timing::spare_number(node.replacement);
    const std::uint64_t apply = Random(revision.number).fork(revision.random).fork(node.uid).next() | 1;
    node.replacement = apply << 2 | (to_spare ? number % 3 + 1 : number);
  }
}

/// Notes what `next` changes for the nodes that run `earlier`: the latency, and which box has a place.
void mark_changes(const show::Show& earlier, const control::Revision& revision, show::Show& next) {
  mark_latency_changes(earlier, revision, next);
  const auto before = show::box_names_of(earlier);
  const auto after = show::box_names_of(next);
  std::map<Uid, NodeId> positions;
  for (NodeId id = 0; id < earlier.nodes.size(); ++id) positions[earlier.nodes[id].uid] = id;
  for (NodeId id = 0; id < next.nodes.size(); ++id) {
    show::Node& node = next.nodes[id];
    const auto old = positions.find(node.uid);
    if (old == positions.end() || node.removed) continue;
    const auto stays = [&](const std::string& box) { return std::ranges::count(after[id], box) > 0; };
    const bool has_new_box = !after[id].empty() && std::ranges::none_of(before[old->second], stays);
    node.placed = has_new_box ? revision.number : std::max(node.placed, earlier.nodes[old->second].placed);
  }
}

Result<control::CompiledShow> compile_revision(bool is_reset, Bytes current_document, Bytes file_document,
                                               const control::Revision& revision) {
  const Result<show::Show> current = show::from_document(current_document);
  const Result<show::Show> file = show::from_document(file_document);
  if (!current || !file) return tl::unexpected(current ? file.error() : current.error());
  if (std::ranges::count(file->nodes, show::Role::controller, &show::Node::role) == 0) {
    return fail("the file has no [[controller]], so nothing could ever change the show again");
  }
  Result<show::Show> next = (is_reset ? show::reset : show::revise)(*current, *file, show::birth_from(revision.random));
  if (!next) return tl::unexpected(next.error());
  mark_replaced_voters(*current, revision, *next);
  mark_changes(*current, revision, *next);
  const bool reuses_a_name = show::reuses_a_name(*current, *next);
  std::optional<control::NamedSample> sample = named_sample(*current, *next, revision.number);
  control::CompiledShow compiled = compile(std::move(*next));
  compiled.named_sample = std::move(sample);
  compiled.reuses_a_name = reuses_a_name;
  return compiled;
}

Result<control::CompiledShow> compile_kept(Bytes kept, const std::vector<Bytes>& sides,
                                           const control::Revision& revision) {
  return show::from_document(kept).map([&](show::Show&& next) {
    std::vector<show::Show> shows;
    for (const Bytes side : sides) {
      if (Result<show::Show> show = show::from_document(side)) shows.push_back(std::move(*show));
    }
    for (const show::Show& side : shows) show::keep_running_spares(side, revision.boxes_in_reach, next);
    // The sides have no one latency to keep until a sample. The kept side plays on, and the others join it at once.
    control::Revision at_once = revision;
    at_once.latency_from = {};
    for (const show::Show& side : shows) mark_changes(side, at_once, next);
    return compile(std::move(next));
  });
}

/// Protocol Buffers leave out what is zero, so a field that a later build adds does not change this.
std::uint64_t digest_of_first_file(Bytes document) {
  show::Show file = show::from_document(document).value();
  for (show::Stream& stream : file.streams) stream.wav.clear();
  for (show::Node& node : file.nodes) node.guest_clock = {};
  file.knows_named_delays = false;
  return control::digest_of(control::encode(file));
}

PerLeg<wire::Ipv4> addresses_of(NodeId node) {
  return {show::address_of(node, Leg::red), show::address_of(node, Leg::blue)};
}

}  // namespace

control::CompiledShow compile(show::Show show) {
  Blob document = show::to_document(show);
  return compile_with(std::make_shared<const show::Show>(std::move(show)), std::move(document));
}

control::NodeSettings node_settings(const show::Show& show, NodeId node) {
  control::NodeSettings settings = SettingsSource(show).of(node);
  // These cost a pass over every route, so each node leaves that to a controller if there is one.
  if (!settings.has_controller && !settings.inputs.empty())
    settings.catch_up = control::admission_of_file(plant_of(show)).catch_up_limits()[settings.uid];
  return settings;
}

nodes::Peers controllers_of(const show::Show& show) {
  nodes::Peers peers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) peers[show.nodes[node].uid] = addresses_of(node);
  }
  return peers;
}

Result<show::Show> settled_for(const show::Show& file, Bytes document) {
  return KindOfRun(file).settle(document, {}).and_then([](const auto& it) { return show::from_document(it.document); });
}

nodes::ControllerConfig controller_config(const show::Show& show, NodeId node) {
  const KindOfRun here(show);
  nodes::ControllerConfig config{{show.nodes[node].uid,
                                  compile(show),
                                  {std::bind_front(&KindOfRun::compile_document, here),
                                   std::bind_front(compile_revision, false), std::bind_front(compile_revision, true),
                                   compile_kept, std::bind_front(&KindOfRun::settle, here), digest_of_first_file},
                                  show.any_address}};
  const auto is_controller = [](const show::Node& it) { return it.role == show::Role::controller && !it.removed; };
  config.routing.is_first = std::none_of(show.nodes.begin(), show.nodes.begin() + node, is_controller);
  for (NodeId peer = 0; peer < show.nodes.size() && !show.any_address; ++peer) {
    config.peers[show.nodes[peer].uid] = addresses_of(peer);
  }
  return config;
}

Result<> admit(const show::Show& file) { return control::admit_file(plant_of(file)); }

}  // namespace corvane::assembly
