#include "assembly/routing_settings.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>

#include "assembly/timing_settings.hpp"
#include "base/random.hpp"
#include "show/addresses.hpp"
#include "show/card_inputs.hpp"
#include "show/document.hpp"
#include "show/identity.hpp"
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
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.role == show::Role::wall_socket) continue;
    control::Member& member =
        members.emplace_back(control::Member{node.uid, id, Role::device, {node.name}, node.removed});
    if (node.role == show::Role::grandmaster) member.role = Role::grandmaster;
    if (node.role == show::Role::controller) member.role = Role::controller;
    if (node.role == show::Role::network_switch) member.role = Role::network_switch;
    member.may_never_speak = node.undescribed || (member.role == Role::network_switch && node.forwards_ptp());
    if (!node.was.empty()) member.names.push_back(node.was);
    member.names.insert(member.names.end(), node.earlier_names.begin(), node.earlier_names.end());
    if (node.box.empty()) continue;
    member.replaced = std::exchange(member.names, {node.box});
    std::erase(member.replaced, node.box);
  }
  return members;
}

control::Plant::Device device_of(const show::Show& show, NodeId node) {
  const show::Node& facts = show.nodes[node];
  control::Plant::Device device{.node = node, .name = facts.name, .uid = facts.uid, .removed = facts.removed};
  for (const Leg leg : kLegs) device.to_root[leg] = show::links_to_root(show, node, leg);
  if (facts.removed) return device;
  device.outputs = facts.outputs;
  device.delay_samples = facts.delay_samples;
  device.was = facts.was;
  device.displays = {facts.first_display, facts.displays};
  return device;
}

control::Plant plant_of(const show::Show& show) {
  control::Plant plant;
  std::vector<std::size_t> positions(show.nodes.size());
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role != show::Role::device) continue;
    positions[node] = plant.devices.size();
    plant.devices.push_back(device_of(show, node));
  }
  for (const show::Route& route : show.all_routes()) {
    plant.devices[positions[route.receiver]].feeds.push_back(control::feed_of(route.media));
  }
  for (const show::Stream& stream : show.streams) {
    plant.streams.push_back({{stream.name, stream.media},
                             positions[stream.sender],
                             show::load_of(stream.media).reserved,
                             stream.removed,
                             stream.was});
    const auto* video = std::get_if<media::VideoFormat>(&stream.media.format);
    if (video && video->pacing == media::Pacing::burst)
      plant.streams.back().burst_bytes = static_cast<double>(show::load_of(stream.media).video_bytes);
  }
  for (const auto& [name, route] : show.foreign_routes) plant.learn({{name, route.media.stream}});
  for (const show::Link& link : show.links) {
    plant.links.push_back({link.name, show::kMostLinkShare * static_cast<double>(link.bits_per_second),
                           static_cast<double>(link.buffer_bytes)});
  }
  return plant;
}

/// Gathers each node's streams and routes once, so that the settings of all the nodes cost one pass over them.
class SettingsSource {
 public:
  explicit SettingsSource(const show::Show& show)
      : show_(show), namings_(show::namings_of(show)), sent_(show.nodes.size()), feeds_(show.nodes.size()) {
    std::ranges::copy_if(namings_, std::back_inserter(renamed_), [&](const media::Naming& it) {
      return it.is_renamed() && !show.streams[static_cast<std::size_t>(&it - namings_.data())].removed;
    });
    for (const show::Stream& stream : show.streams) {
      if (!stream.removed) sent_[stream.sender].push_back(stream.media.id);
    }
    // Where addresses follow from positions, every node has the same file.
    fingerprints_.resize(show.streams.size());
    if (show.any_address && has_controller_) fingerprints_ = show::fingerprints_of(show);
    for (const auto& each : fingerprints_) all_fingerprints_.insert(each.begin(), each.end());
    for (const show::Stream& stream : show.streams) {
      if (!stream.removed) wrong_inputs_.insert(stream.wrong_inputs.begin(), stream.wrong_inputs.end());
    }
    for (const show::Route& route : show.routes) feeds_[route.receiver].push_back(control::feed_of(route.media));
    for (const auto& [name, route] : show.foreign_routes)
      feeds_[route.receiver].push_back(control::feed_of(route.media));
  }

  control::NodeSettings of(NodeId id) const {
    const show::Node& node = show_.nodes[id];
    control::NodeSettings settings{.show = {show_.uid},
                                   .show_name = show_.name,
                                   .uid = node.uid,
                                   .name = node.name,
                                   .has_controller = has_controller_,
                                   .timing = timing_settings(show_, id),
                                   .dscp = show_.dscp,
                                   .latency = show_.latency,
                                   .mute_when_unlocked = node.mute_when_unlocked,
                                   .outputs = node.removed ? std::uint16_t{0} : node.outputs,
                                   .retired = node.removed && node.role == show::Role::grandmaster};
    for (const StreamId stream : sent_[id])
      settings.inputs.push_back({source_of(stream), show_.streams[stream].wav, show_.streams[stream].wav_name,
                                 fingerprints_[stream], card_inputs_[stream]});
    if (std::ranges::any_of(settings.inputs, [](const auto& it) { return !it.wav.empty(); }))
      settings.start = show_.start;
    settings.first_table = control::first_table(node.uid, feeds_[id], [this](StreamId it) { return source_of(it); });
    settings.latency_change = show_.latency_change;
    if (node.role == show::Role::device) settings.namings = renamed_;
    if (settings.outputs > 0) settings.fingerprints.assign(all_fingerprints_.begin(), all_fingerprints_.end());
    if (settings.outputs > 0) settings.wrong_inputs.assign(wrong_inputs_.begin(), wrong_inputs_.end());
    return settings;
  }

  /// For a node that reads the show from a file, and so cannot be sure of any stream's uid.
  control::NodeSettings from_file(NodeId id) const {
    control::NodeSettings settings = of(id);
    settings.timing = timing_settings_from_file(show_, id);
    std::vector<StreamId> streams = sent_[id];
    for (const control::Feed& feed : feeds_[id]) streams.push_back(feed.stream);
    std::erase_if(streams, media::is_foreign);
    settings.namings.clear();
    settings.fingerprints.clear();
    for (const StreamId stream : streams) {
      media::NameFilter& siblings = settings.namings.emplace_back(namings_[stream]).siblings.emplace();
      settings.namings.back().fingerprints = fingerprints_[stream];
      settings.namings.back().is_displaced =
          show_.streams[stream].was.empty() &&
          std::ranges::count(show_.streams, show_.streams[stream].name, &show::Stream::was) > 0;
      for (const StreamId sibling : sent_[show_.streams[stream].sender]) {
        if (sibling != stream) siblings.add(namings_[sibling].name);
      }
    }
    return settings;
  }

 private:
  control::Source source_of(StreamId stream) const {
    if (!media::is_foreign(stream)) return {show_.streams[stream].name, show_.streams[stream].media};
    const auto foreign =
        std::ranges::find(show_.foreign_routes, stream, [](auto& it) { return it.route.media.stream.id; });
    return {foreign->name, foreign->route.media.stream};
  }

  const show::Show& show_;
  bool has_controller_ = std::ranges::count(show_.nodes, show::Role::controller, &show::Node::role) > 0;
  std::vector<std::vector<media::Fingerprint>> fingerprints_;  ///< by StreamId
  std::vector<show::CardInputs> card_inputs_ = show::unusual_card_inputs(show_);
  std::set<media::Fingerprint> all_fingerprints_;
  std::set<media::Fingerprint> wrong_inputs_;
  std::vector<media::Naming> namings_;  ///< by StreamId
  std::vector<media::Naming> renamed_;
  std::vector<std::vector<StreamId>> sent_;
  std::vector<control::Feeds> feeds_;
};

control::SwitchSettings switch_settings(const show::Show& show, NodeId node) {
  if (show.nodes[node].forwards_ptp()) return {};
  timing::Settings all = timing_settings(show, node);
  std::vector<Uid> neighbours = neighbours_of(show, node);
  // A neighbour that was removed and added again has a new uid, and the switch knows it by its first.
  std::map<Uid, std::size_t> ports;
  for (std::size_t port = 0; port < neighbours.size(); ++port) ports[neighbours[port]] = port;
  for (const show::Node& gone : show.nodes) {
    if (!gone.removed) continue;
    const auto same = std::ranges::find_if(show.nodes, [&](const show::Node& it) {
      return !it.removed && it.role == gone.role && (it.name == gone.name || it.was == gone.name);
    });
    if (same == show.nodes.end() || !ports.contains(same->uid)) continue;
    neighbours.push_back(gone.uid);
    all.ports.push_back(all.ports[ports[same->uid]]);
  }
  return {.timing = {.ports = std::move(all.ports), .stamp_noise = all.stamp_noise, .profile = all.profile},
          .neighbours = std::move(neighbours),
          .latency = show.latency};
}

control::CompiledShow compile_with(show::Show given, Blob document) {
  const auto show = std::make_shared<const show::Show>(std::move(given));
  const auto source = std::make_shared<const SettingsSource>(*show);
  return {show->uid,
          show->name,
          std::move(document),
          plant_of(*show),
          members_of(*show),
          [show, source](NodeId node) { return source->of(node); },
          show->latency_change,
          show->marks(),
          [show](NodeId node) { return switch_settings(*show, node); }};
}

/// What a controller's file owes to the kind of run that it was read for.
class KindOfRun {
 public:
  explicit KindOfRun(const show::Show& file)
      : any_address_(file.any_address),
        is_wall_clock_rehearsal_(file.is_wall_clock_rehearsal),
        has_kernel_stamps_(file.has_kernel_stamps),
        has_rehearsal_latency_(file.is_wall_clock_rehearsal && file.written_latency.has_value()),
        latency_(file.latency),
        stamp_noise_(file.stamp_noise),
        timing_(file.timing) {}

  Result<control::CompiledShow> compile_document(Bytes document) const {
    return show::from_document(document).map([&](show::Show&& show) {
      const bool is_from_elsewhere = (any_address_ && !show.any_address) ||
                                     show.is_wall_clock_rehearsal != is_wall_clock_rehearsal_ ||
                                     show.has_kernel_stamps != has_kernel_stamps_ || is_unmarked_rehearsal(show);
      control::CompiledShow compiled = compile_with(std::move(show), {document.begin(), document.end()});
      compiled.is_from_elsewhere = is_from_elsewhere;
      return compiled;
    });
  }

  Result<control::CompiledShow> settle(Bytes document, const media::LatencyChange& when) const {
    return show::from_document(document).map([&](show::Show&& show) {
      const Duration before = show.latency;
      if (std::exchange(show.is_wall_clock_rehearsal, is_wall_clock_rehearsal_) != is_wall_clock_rehearsal_ ||
          is_unmarked_rehearsal(show))
        settle_latency(show);
      if (show.latency != before) show.latency_change = {when.version, when.from, before};
      // allowing_for() cannot be undone, so these come from the file.
      if (std::exchange(show.has_kernel_stamps, has_kernel_stamps_) != has_kernel_stamps_) {
        show.stamp_noise = stamp_noise_;
        show.timing.wander_ppb = timing_.wander_ppb;
        show.timing.uncalibrated = timing_.uncalibrated;
        show.timing.filter = timing_.filter;
      }
      show.any_address |= any_address_;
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
  bool is_wall_clock_rehearsal_;
  bool has_kernel_stamps_;
  bool has_rehearsal_latency_;
  Duration latency_;
  Duration stamp_noise_;
  timing::Profile timing_;
};

/// A node that started from such a file alone would leave both streams silent, so the crew is told now.
Result<> check_uids(const show::Show& next, const show::Show& file) {
  std::map<Uid, std::string_view> names;
  for (const show::Stream& stream : next.streams) {
    if (!stream.removed) names[stream.media.uid] = stream.name;
  }
  for (const show::Stream& stream : file.streams) {
    const auto owner = names.find(stream.media.uid);
    if (owner == names.end() || owner->second == stream.name) continue;
    // The file has not lost a `was`: it knows that the name's own uid is taken. Receivers tell the two apart by name.
    if (stream.media.uid == show::uid_from(stream.name, file.uid + 1)) continue;
    return fail(
        "this file gives \"{0}\" the identity of \"{1}\", which once had that name; write id = {2:#010x} for \"{1}\"",
        stream.name, owner->second, stream.media.uid);
  }
  return {};
}

/// The box that a spare replaces may still be voting beyond a cut, so the spare must know that it is one.
/// A new name may mean new hardware too.
void mark_replaced_voters(const show::Show& current, const media::LatencyChange& when, show::Show& next) {
  for (NodeId id = 0; id < current.nodes.size(); ++id) {
    show::Node& node = next.nodes[id];
    const bool to_spare = show::gives_vote_to_spare(current.nodes[id], node);
    if (!to_spare && (!node.voter || node.name == current.nodes[id].name)) continue;
    const std::uint64_t number = timing::spare_number(node.replacement);
    const std::uint64_t apply = Random(when.version).fork(when.from.ns).fork(node.uid).next() | 1;
    node.replacement = apply << 2 | (to_spare ? number % 3 + 1 : number);
  }
}

Result<control::CompiledShow> compile_revision(Bytes current_document, Bytes file_document,
                                               const media::LatencyChange& when) {
  const Result<show::Show> current = show::from_document(current_document);
  const Result<show::Show> file = show::from_document(file_document);
  if (!current || !file) return tl::unexpected(current ? file.error() : current.error());
  if (std::ranges::count(file->nodes, show::Role::controller, &show::Node::role) == 0) {
    return fail("the file has no [[controller]], so nothing could ever change the show again");
  }
  Result<show::Show> next = show::revise(*current, *file);
  if (!next) return tl::unexpected(next.error());
  mark_replaced_voters(*current, when, *next);
  if (next->latency != current->latency) next->latency_change = {when.version, when.from, current->latency};
  return check_uids(*next, *file).map([&] { return compile(std::move(*next)); });
}

Result<Blob> with_boxes(Bytes current_document, Bytes other_document, const std::vector<Uid>& nodes) {
  const Result<show::Show> current = show::from_document(current_document);
  const Result<show::Show> other = show::from_document(other_document);
  if (!current || !other) return tl::unexpected(current ? other.error() : current.error());
  show::Show file = show::without_removed(*current);
  for (const Uid uid : nodes) {
    const auto place = std::ranges::find(file.nodes, uid, &show::Node::uid);
    const auto filled = std::ranges::find(other->nodes, uid, &show::Node::uid);
    if (place != file.nodes.end() && filled != other->nodes.end()) place->box = filled->box;
  }
  return show::to_document(file);
}

Result<Blob> with_box(Bytes document, Uid uid, const std::string& box) {
  return show::from_document(document).map([&](const show::Show& current) {
    show::Show file = show::without_removed(current);
    for (show::Node& node : file.nodes) {
      if (node.uid == uid) node.box = box;
    }
    return show::to_document(file);
  });
}

std::vector<Blob> as_earlier_builds_read(Bytes document) {
  Result<show::Show> file = show::from_document(document);
  if (!file) return {};
  if (file->written_latency == file->latency) file->written_latency.reset();
  std::vector<Blob> readings{show::to_document(*file)};
  for (show::Stream& stream : file->streams) stream.wav_name.clear();
  file->is_wall_clock_rehearsal = false;
  file->written_latency.reset();
  file->voters_in_file.reset();
  readings.push_back(show::to_document(*file));
  // The command line used to write out who votes.
  for (show::Node& node : file->nodes) {
    if (show::keeps_time(node.role)) node.voter_in_file = node.voter;
  }
  readings.push_back(show::to_document(*file));
  return readings;
}

PerLeg<wire::Ipv4> addresses_of(NodeId node) {
  return {show::address_of(node, Leg::red), show::address_of(node, Leg::blue)};
}

}  // namespace

control::CompiledShow compile(show::Show show) {
  Blob document = show::to_document(show);
  return compile_with(std::move(show), std::move(document));
}

control::NodeSettings node_settings(const show::Show& show, NodeId node) {
  return SettingsSource(show).from_file(node);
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
                                  {std::bind_front(&KindOfRun::compile_document, here), compile_revision, with_boxes,
                                   with_box, std::bind_front(&KindOfRun::settle, here), as_earlier_builds_read},
                                  show.any_address}};
  for (NodeId peer = 0; peer < show.nodes.size() && !show.any_address; ++peer) {
    config.peers[show.nodes[peer].uid] = addresses_of(peer);
  }
  return config;
}

}  // namespace corvane::assembly
