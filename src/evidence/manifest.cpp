#include "evidence/manifest.hpp"

#include <algorithm>
#include <fstream>

#include "evidence/json_forms.hpp"

// Each part lists the members that are stored, once for both directions.
#include "control/validate.hpp"
#include "show/backups.hpp"
#include "show/latency.hpp"

namespace corvane {
NLOHMANN_JSON_SERIALIZE_ENUM(Leg, {{Leg::red, "red"}, {Leg::blue, "blue"}})
}

namespace corvane::timing {

NLOHMANN_JSON_SERIALIZE_ENUM(SwitchKind, {{SwitchKind::boundary, "boundary"},
                                          {SwitchKind::transparent, "transparent"},
                                          {SwitchKind::unaware, "unaware"}})

}  // namespace corvane::timing

namespace corvane::show {

NLOHMANN_JSON_SERIALIZE_ENUM(DeviceKind, {{DeviceKind::stage_box, "stage-box"},
                                          {DeviceKind::console, "console"},
                                          {DeviceKind::camera, "camera"},
                                          {DeviceKind::amplifier, "amplifier"},
                                          {DeviceKind::led_processor, "led-processor"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Node, name, role, kind, network, zone, ports, voter, mute_when_unlocked, ptp)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkEnd, node, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Link, name, network, upper, lower, asymmetry, calibration, tunnelled)

static void to_json(nlohmann::json& out, const Stream& stream) {
  out = {{"name", stream.name}, {"sender", stream.sender}, {"format", stream.media.format}};
  if (stream.feed) out["sdp"] = stream.feed->sdp;
}

static void from_json(const nlohmann::json& in, Stream& stream) {
  in.at("name").get_to(stream.name);
  in.at("sender").get_to(stream.sender);
  in.at("format").get_to(stream.media.format);
  if (in.contains("sdp")) stream.feed = {in["sdp"].get<std::string>()};
  if (stream.feed && !media::can_carry(stream.media, *stream.feed)) throw std::range_error("a stream has a false feed");
}

static void to_json(nlohmann::json& out, const Route& route) {
  out = {{"receiver", route.receiver},       {"stream", route.media.stream.id},
         {"output", route.media.output},     {"first_channel", route.media.first_channel},
         {"channels", route.media.channels}, {"delay_samples", route.media.delay_samples}};
  if (const auto& backup = route.media.backup)
    out["backup"] = {{"stream", backup->stream.id}, {"first_channel", backup->first_channel}};
}

static void from_json(const nlohmann::json& in, Route& route) {
  in.at("receiver").get_to(route.receiver);
  in.at("stream").get_to(route.media.stream.id);
  in.at("output").get_to(route.media.output);
  in.at("first_channel").get_to(route.media.first_channel);
  in.at("channels").get_to(route.media.channels);
  in.at("delay_samples").get_to(route.media.delay_samples);
  if (!in.contains("backup")) return;
  media::Backup& backup = route.media.backup.emplace();
  in.at("backup").at("stream").get_to(backup.stream.id);
  in.at("backup").at("first_channel").get_to(backup.first_channel);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ForeignRoute, name, route)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Show, name, start, latency, nodes, links, streams, routes, foreign_routes)

}  // namespace corvane::show

namespace corvane::evidence {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, duration, wall, began_unix, processes, cores, memory_mib, host_stall,
                                   datagrams_lost, failures, warnings, late_changes, host_withheld, switch_cores,
                                   launcher_cores, last_started)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, world, timestamps, scenario, seed, machines, show, measured)

namespace {

/// Fills in what is not stored twice. Throws when a number names nothing.
void link_up(show::Show& show) {
  if (!control::makes_sense(show.start) || show.latency < 0s || show.latency > 1min)
    throw std::range_error("a time is out of range");
  for (StreamId id = 0; id < show.streams.size(); ++id) {
    show.streams[id].media.id = id;
    std::ignore = show.nodes.at(show.streams[id].sender);
    if (!control::makes_sense(show.streams[id].media)) throw std::range_error("a stream has an impossible format");
  }
  describe_routed_streams(show);
  for (const show::Route& route : show.routes) std::ignore = show.nodes.at(route.receiver);
  for (show::ForeignRoute& foreign : show.foreign_routes) foreign.route.media.stream.id |= media::kForeignBit;
  for (const show::Link& link : show.links) std::ignore = show.nodes.at(std::max(link.upper.node, link.lower.node));
  for (const show::Node& node : show.nodes) {
    if (const Duration own = show::latency_of(show, node); own < 0s || own > 1min)
      throw std::range_error("a latency is out of range");
    for (const LinkId link : node.ports) std::ignore = show.links.at(link);
  }
}

}  // namespace

Result<> save(const Manifest& manifest, const std::filesystem::path& file) {
  std::ofstream out(file);
  nlohmann::json stored = manifest;
  stored["show"]["stock_election"] = manifest.show.timing.election == timing::ElectionKind::stock;
  for (NodeId node = 0; node < manifest.show.nodes.size(); ++node) {
    nlohmann::json& entry = stored["show"]["nodes"][node];
    entry["delay_samples"] = manifest.show.nodes[node].delay_samples;
    entry["outputs"] = manifest.show.nodes[node].outputs;
    if (manifest.show.nodes[node].may_lead) entry["grandmaster"] = true;
    if (manifest.show.nodes[node].keeper) entry["keeper"] = true;
    if (manifest.show.nodes[node].role == show::Role::controller) entry["uid"] = manifest.show.nodes[node].uid;
    if (const auto own = show::own_latency_of(manifest.show, manifest.show.nodes[node])) entry["latency"] = *own;
  }
  out << stored.dump(1) << std::endl;
  if (!out) return fail("cannot write {}", file.string());
  return {};
}

Result<Manifest> load_manifest(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) return fail("cannot read {}; name a folder that `corvane rehearse --out` made", file.string());
  try {
    nlohmann::json stored = nlohmann::json::parse(in);
    if (nlohmann::json& measured = stored.at("measured"); measured.is_object()) {
      // Older runs lack these fields.
      measured.emplace("late_changes", nlohmann::json::array());
      for (const char* field : {"host_withheld", "switch_cores", "launcher_cores", "last_started"})
        measured.emplace(field, nullptr);
    }
    auto manifest = stored.get<Manifest>();
    if (stored.at("show").value("stock_election", false)) manifest.show.timing.election = timing::ElectionKind::stock;
    for (NodeId node = 0; node < manifest.show.nodes.size(); ++node) {
      const nlohmann::json& entry = stored["show"]["nodes"][node];
      manifest.show.nodes[node].delay_samples = entry.value("delay_samples", 0);
      manifest.show.nodes[node].outputs = entry.value("outputs", std::uint16_t{0});
      manifest.show.nodes[node].may_lead = entry.value("grandmaster", false);
      manifest.show.nodes[node].keeper = entry.value("keeper", false);
      manifest.show.nodes[node].uid = entry.value("uid", Uid{});
      if (entry.contains("latency")) manifest.show.nodes[node].own_latency.value = entry["latency"].get<Duration>();
    }
    link_up(manifest.show);
    return manifest;
  } catch (const std::exception& error) {
    return fail("{} is damaged: {}", file.string(), error.what());
  }
}

}  // namespace corvane::evidence
