#include "api/nmos/parameters.hpp"

#include <regex>

#include "api/router.hpp"
#include "control/plant.hpp"
#include "media/description.hpp"
#include "show/identity.hpp"
#include "wire/address_text.hpp"

namespace corvane::api::nmos {
namespace {

constexpr int kUsualPort = 5004;

template <class... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw BadRequest{fmt::format(format, std::forward<Args>(args)...)};
}

Json address_or_null(wire::Ipv4 address) { return address == wire::Ipv4{} ? Json() : Json(dotted(address)); }

std::optional<wire::Ipv4> address_in(const Json& value) {
  return value.is_string() ? wire::parse_ipv4(value.get<std::string>()) : std::nullopt;
}

/// What the show fixes: everything of a sender, and a receiver's interface.
Json fixed_on(const show::Show& show, const Terminal& terminal, Leg leg) {
  if (terminal.kind == Kind::receiver) return {{"interface_ip", dotted(show::address_in(show, terminal.node, leg))}};
  const media::Flow& flow = show.streams[terminal.index].media.flows[leg];
  const bool has_any_address = show.streams[terminal.index].media.flows.red.source == wire::Ipv4{};
  return {{"source_ip", dotted(flow.source)},
          {"destination_ip", dotted(flow.group.address)},
          {"source_port", has_any_address ? terminal.pairing_port : flow.group.port},
          {"destination_port", flow.group.port},
          {"rtp_enabled", true}};
}

void listen_for(const media::Flow& flow, Json& leg) {
  leg.update({{"source_ip", address_or_null(flow.source)},
              {"multicast_ip", address_or_null(flow.group.address)},
              {"destination_port", flow.exists() ? flow.group.port : kUsualPort},
              {"rtp_enabled", flow.exists()}});
}

Json& leg_in(Json& parameters, Leg leg) { return parameters["transport_params"][static_cast<int>(leg)]; }

wire::Sdp sdp_in(const Json& file) {
  const Result<wire::Sdp> sdp = wire::parse_sdp(file["data"].get<std::string>());
  if (!sdp) throw BadRequest{"transport_file: " + sdp.error().message};
  return *sdp;
}

void require_keys(const Json& given, const Json& known, std::string_view what) {
  require(given.is_object(), "{} is a JSON object", what);
  for (const auto& each : given.items()) require(known.contains(each.key()), "{} has no `{:.64}`", what, each.key());
}

void take_file(const Json& file, Json& staged) {
  require_keys(file, staged["transport_file"], "transport_file");
  require(file.size() == 2, "transport_file needs both `data` and `type`");
  staged["transport_file"] = file;
  if (file["data"].is_null() && (file["type"].is_null() || file["type"] == "application/sdp")) return;
  require(file["data"].is_string() && file["type"] == "application/sdp",
          "transport_file holds the text of an SDP, with the type application/sdp");
  const wire::Sdp sdp = sdp_in(file);
  media::Stream stream = media::foreign_stream(sdp);
  // IS-05 puts a lone section on the first leg. Only its `mid` can say that it is on the other.
  const bool is_on_blue = !stream.flows.red.exists() || sdp.paths.front().mid == name(Leg::blue);
  if (sdp.paths.size() == 1 && !sdp.is_sent_twice) stream.flows[is_on_blue ? Leg::red : Leg::blue] = {};
  for (const Leg leg : kLegs) listen_for(stream.flows[leg], leg_in(staged, leg));
}

void take_leg(const Json& given, const Json& fixed, Json& leg) {
  require_keys(given, leg, "a leg of transport_params");
  for (const auto& [key, value] : given.items()) {
    if (key == "rtp_enabled") require(value.is_boolean(), "rtp_enabled is true or false");
    if (fixed.contains(key)) {
      require(value == "auto" || value == fixed[key], "the show file fixes this {} at {}", key, text_of(fixed[key]));
    } else if (key == "destination_port") {
      require(value == "auto" || (value.is_number_integer() && value >= 1024 && value <= 65535),
              "destination_port is \"auto\", or from 1024 to 65535");
    } else if (key != "rtp_enabled" && !value.is_null()) {
      const auto address = address_in(value);
      const bool group = key == "multicast_ip";
      require(address && address->is_multicast() == group, "{} is null or an IPv4 {} address", key,
              group ? "multicast" : "unicast");
    }
    leg[key] = value;
  }
}

Json activation_in(const Json& given) {
  require_keys(given, {{"mode", 0}, {"requested_time", 0}}, "activation");
  require(given.contains("mode"), "activation needs a `mode`");
  const Json &mode = given["mode"], time = given.value("requested_time", Json());
  const bool scheduled = mode == kAbsolute || mode == kRelative;
  require(scheduled || mode.is_null() || mode == kImmediate, "a mode is null, {}, {} or {}", kImmediate, kAbsolute,
          kRelative);
  require(parse_tai(time) || (!scheduled && time.is_null()), "requested_time is \"seconds:nanoseconds\"");
  return {{"mode", mode}, {"requested_time", scheduled ? time : Json()}, {"activation_time", nullptr}};
}

bool is_uuid(const Json& value) {
  static const std::regex kForm("[0-9a-f]{8}-[0-9a-f]{4}-[1-5][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");
  const auto* text = value.get_ptr<const std::string*>();
  return text && text->size() == 36 && std::regex_match(*text, kForm);
}

PerLeg<media::Flow> flows_in(const Json& parameters) {
  PerLeg<media::Flow> flows;
  for (const Leg leg : kLegs) {
    const Json& given = parameters["transport_params"][static_cast<int>(leg)];
    if (given["rtp_enabled"] == false) continue;
    const auto group = address_in(given["multicast_ip"]);
    require(group.has_value(), "the {} leg has no multicast_ip, and unicast is not received", name(leg));
    flows[leg] = {address_in(given["source_ip"]).value_or(wire::Ipv4{}), {*group, given["destination_port"]}};
  }
  require(flows.red.exists() || flows.blue.exists(), "enable a leg, or set master_enable to false");
  return flows;
}

bool names_a_source(const PerLeg<media::Flow>& flows) {
  return flows.red.source != wire::Ipv4{} || flows.blue.source != wire::Ipv4{};
}

/// For a group that is joined without an SDP: one channel of L24, as a receiver is one output, or the show's pictures.
media::Stream presumed_stream(const show::Show& show, bool for_display) {
  if (!for_display) return {.format = media::AudioFormat{1}, .dialect = {{media::Dialect::kPresumed, 24}}};
  const auto camera = std::ranges::find_if(show.streams, [](const show::Stream& stream) {
    return std::holds_alternative<media::VideoFormat>(stream.media.format);
  });
  return {.format = camera == show.streams.end() ? media::VideoFormat{} : camera->media.format,
          .dialect = {{media::Dialect::kPresumed, 10}}};
}

/// Sets the edit's source, and returns it.
media::Stream choose_stream(const show::Show& show, const show::Node& device, const Json& parameters, Uid meant,
                            const media::Route* route, control::Edit& edit) {
  for (const show::Stream& own : show.streams) {
    if (own.removed || own.media.uid != meant) continue;
    edit.stream = own.name;
    return own.media;
  }
  require(meant == 0, "that sender has been removed from the show");
  const PerLeg<media::Flow> flows = flows_in(parameters);
  const Json& file = parameters["transport_file"];
  media::Stream stream = presumed_stream(show, device.is_display(edit.output));
  if (route && route->stream.dialect && route->stream.flows == flows) stream = route->stream;
  if (!file["data"].is_null()) stream = media::foreign_stream(sdp_in(file));
  stream.id = 0;
  stream.flows = flows;
  if (const Result<> sound = media::check_foreign(stream); !sound) throw BadRequest{sound.error().message};
  if (const Result<> open = media::check_ports(stream); !open) throw BadRequest{open.error().message};
  for (const show::Stream& own : show.streams) {
    if (own.removed || !media::shares_a_group(stream, own.media)) continue;
    require(!names_a_source(flows) || !file["data"].is_null(),
            "that group carries the show's own {}, whose sender is not known to have that source_ip; for our stream "
            "leave source_ip out, and send another's to another group",
            own.name);
    throw BadRequest{
        fmt::format("that group carries the show's own {}, which is not as described; send to another", own.name)};
  }
  edit.stream = dotted((flows.red.exists() ? flows.red : flows.blue).group.address);
  edit.foreign = stream;
  return stream;
}

/// Whether each source that `flows` name is the sender of `own`. Where the show gives that no address, it goes by where
/// the sender was last heard, and is empty if it has not been.
std::optional<bool> names_its_source(const PerLeg<media::Flow>& flows, const show::Stream& own,
                                     std::span<const control::ListedDevice> devices) {
  if (!names_a_source(flows) || names_a_source(own.media.flows)) return true;
  const auto sender = std::ranges::find(devices, own.sender, &control::ListedDevice::node);
  if (sender == devices.end() || !sender->addresses) return std::nullopt;
  return std::ranges::all_of(kLegs, [&](Leg leg) {
    const wire::Ipv4 named = flows[leg].source;
    return named == wire::Ipv4{} || named == sender->addresses->red || named == sender->addresses->blue;
  });
}

/// One of the show's own stays itself, whatever an apply does to its format or its addresses.
bool is_same_stream(const media::Stream& one, const media::Stream& other) {
  if (!one.dialect && !other.dialect) return one.uid == other.uid;
  return one.flows == other.flows && one.format == other.format;
}

/// Whether an enabled leg of `parameters` has the same `key` as any leg of `other`.
bool shares(const Json& parameters, const Json& other, const char* key) {
  return std::ranges::any_of(parameters["transport_params"], [&](const Json& leg) {
    return leg["rtp_enabled"] == true && !leg[key].is_null() &&
           std::ranges::any_of(other["transport_params"], [&](const Json& it) { return it[key] == leg[key]; });
  });
}

}  // namespace

const char* peer_key(const Terminal& terminal) { return terminal.kind == Kind::sender ? "receiver_id" : "sender_id"; }

std::optional<std::int64_t> parse_tai(const Json& text) {
  const std::string_view whole = text.is_string() ? text.get_ref<const std::string&>() : std::string_view();
  const std::size_t colon = whole.find(':');
  if (colon == whole.npos) return std::nullopt;
  const auto seconds = whole_number<std::uint32_t>(whole.substr(0, colon));
  const auto nanoseconds = whole_number<std::uint32_t>(whole.substr(colon + 1));
  if (!seconds || !nanoseconds || *nanoseconds >= 1'000'000'000) return std::nullopt;
  return std::int64_t{*seconds} * 1'000'000'000 + *nanoseconds;
}

Json no_activation() { return {{"mode", nullptr}, {"requested_time", nullptr}, {"activation_time", nullptr}}; }

Json constraints_of(const show::Show& show, const Terminal& terminal) {
  Json legs = Json::array();
  for (const Leg leg : kLegs) {
    Json constraints = {{"source_ip", Json::object()},
                        {"destination_port", {{"minimum", 1024}, {"maximum", 65535}}},
                        {"rtp_enabled", Json::object()}};
    if (terminal.kind == Kind::receiver) constraints["multicast_ip"] = Json::object();
    const Json fixed = fixed_on(show, terminal, leg);
    for (const auto& [key, value] : fixed.items()) constraints[key] = {{"enum", Json::array({value})}};
    legs.push_back(std::move(constraints));
  }
  return legs;
}

Json parameters_of(const show::Show& show, const Catalogue& catalogue, const Terminal& terminal,
                   const media::Route* route) {
  Json parameters = {
      {peer_key(terminal), nullptr},
      {"master_enable", terminal.kind == Kind::sender || route != nullptr},
      {"activation", no_activation()},
      {"transport_params", Json::array({fixed_on(show, terminal, Leg::red), fixed_on(show, terminal, Leg::blue)})}};
  if (terminal.kind == Kind::sender) return parameters;
  parameters["transport_file"] = {{"data", nullptr}, {"type", nullptr}};
  for (const Leg leg : kLegs) {
    listen_for(route ? route->stream.flows[leg] : media::Flow{}, leg_in(parameters, leg));
    if (!route) leg_in(parameters, leg)["rtp_enabled"] = true;
  }
  if (route && route->stream.id < show.streams.size()) {
    parameters["sender_id"] = catalogue.id_of(Kind::sender, show.streams[route->stream.id].media.uid);
  }
  return parameters;
}

Json patched(const show::Show& show, const Terminal& terminal, Json staged, const Json& patch) {
  require_keys(patch, staged, fmt::format("a {}'s PATCH", name(terminal.kind)));
  if (const char* peer = peer_key(terminal); patch.contains(peer)) {
    require(patch[peer].is_null() || is_uuid(patch[peer]), "{} is null or a UUID", peer);
    staged[peer] = patch[peer];
  }
  if (patch.contains("master_enable")) {
    require(patch["master_enable"].is_boolean(), "master_enable is true or false");
    staged["master_enable"] = patch["master_enable"];
  }
  // The file comes first, because parameters in the same request outrank it.
  if (patch.contains("transport_file")) take_file(patch["transport_file"], staged);
  if (patch.contains("transport_params")) {
    const Json& legs = patch["transport_params"];
    require(legs.is_array() && legs.size() == 2, "transport_params has two legs: red, then blue");
    for (const Leg leg : kLegs)
      take_leg(legs[static_cast<int>(leg)], fixed_on(show, terminal, leg), leg_in(staged, leg));
  }
  if (patch.contains("activation")) staged["activation"] = activation_in(patch["activation"]);
  require(terminal.kind == Kind::receiver || staged["master_enable"] == true || staged["activation"]["mode"].is_null(),
          "a sender of the show is always on: disable its receivers instead");
  return staged;
}

void drop_old_file(const Json& active, Json& staged) {
  const Json file = staged["transport_file"];
  if (file["data"].is_null() || file != active["transport_file"]) return;
  if (!shares(staged, staged, "multicast_ip")) return;  // it listens for nothing yet
  Json described = staged;
  take_file(file, described);
  for (const char* key : {"multicast_ip", "source_ip"}) {
    if (shares(staged, active, key) || shares(staged, described, key)) return;
  }
  staged["transport_file"] = {{"data", nullptr}, {"type", nullptr}};
}

void follow_move(const show::Show& show, media::Stream& stream, Json& staged) {
  if (stream.dialect || stream.id >= show.streams.size() || staged.is_null()) return;
  const show::Stream& now = show.streams[stream.id];
  if (now.removed || now.media.uid != stream.uid || now.media.flows == stream.flows) return;
  for (const Leg leg : kLegs) {
    Json& values = leg_in(staged, leg);
    if (values["multicast_ip"] == address_or_null(stream.flows[leg].group.address))
      listen_for(now.media.flows[leg], values);
  }
  stream.flows = now.media.flows;
}

Json resolved(const show::Show& show, const Terminal& terminal, Json staged) {
  for (const Leg leg : kLegs) {
    Json& values = leg_in(staged, leg);
    if (values["destination_port"] == "auto") values["destination_port"] = kUsualPort;
    values.update(fixed_on(show, terminal, leg));
  }
  return staged;
}

Json with_present_port(const show::Show& show, const Terminal& terminal, Json parameters) {
  if (terminal.kind != Kind::sender) return parameters;
  for (const Leg leg : kLegs) {
    Json& port = leg_in(parameters, leg)["source_port"];
    if (port != "auto") port = fixed_on(show, terminal, leg)["source_port"];
  }
  return parameters;
}

Uid own_stream_in(const show::Show& show, std::uint32_t plant, std::span<const control::ListedDevice> devices,
                  const Json& parameters) {
  if (parameters["master_enable"] == false) return 0;
  const PerLeg<media::Flow> flows = flows_in(parameters);
  const Json& file = parameters["transport_file"];
  const auto described = file["data"].is_null() ? std::nullopt : std::optional(media::foreign_stream(sdp_in(file)));
  Uid found = 0;
  for (const show::Stream& own : show.streams) {
    if (!media::would_receive(flows, own.media)) continue;
    // A file that was staged for other groups says nothing of these.
    const bool is_described = described && media::shares_a_group(*described, own.media);
    const std::optional<bool> is_its_source = names_its_source(flows, own, devices);
    if (is_described && described->uid == own.media.uid && described->sender == plant && is_its_source != false)
      return own.media.uid;
    if (own.removed || is_its_source != true) continue;
    if (!is_described ||
        media::tells_of({0, described->format, flows, described->dialect, 0, described->sender}, own.media, plant))
      found = own.media.uid;
  }
  return found;
}

void keep_name(const control::ListedRoute& had, control::Edit& edit) {
  if (edit.foreign && control::foreign_source(had.stream, *edit.foreign).stream.id == had.route.stream.id)
    edit.stream = had.stream;
}

std::optional<control::Edit> backup_again(const show::Show& show, const control::ListedRoute& had,
                                          const control::Edit& edit) {
  const auto as_it_is_now = [&](const std::string& name, const media::Stream& stream) {
    if (stream.dialect) return std::optional(control::Source{name, stream});
    const auto own = std::ranges::find_if(show.streams, [&](const show::Stream& it) {
      return !it.removed && it.media.uid == stream.uid && it.media.birth == stream.birth;
    });
    return own == show.streams.end() ? std::nullopt : std::optional(control::Source{own->name, own->media});
  };
  const media::Route& route = had.route;
  if (edit.verb != control::Verb::add || !route.backup) return std::nullopt;
  const std::optional<control::Source> first = as_it_is_now(had.stream, route.stream);
  const std::optional<control::Source> second = as_it_is_now(had.backup, route.backup->stream);
  if (!first || !second || first->name != edit.stream) return std::nullopt;
  const int channels =
      std::min<int>({route.channels, edit.output + edit.channels.value_or(1) - route.output,
                     static_cast<int>(control::channels_of(second->stream)) - route.backup->first_channel});
  if (channels <= 0) return std::nullopt;
  control::Edit backup{control::Verb::backup,       edit.receiver, route.output, second->name,
                       route.backup->first_channel, channels};
  if (second->stream.dialect) backup.foreign.emplace(second->stream).id = 0;
  return backup;
}

control::Edit edit_for(const show::Show& show, const Terminal& receiver, const Json& parameters, Uid own,
                       const media::Route* feeding) {
  const show::Node& device = show.nodes[receiver.node];
  const media::Route* route = feeding && feeding->output == receiver.index ? feeding : nullptr;
  control::Edit edit{control::Verb::remove, device.name, static_cast<media::OutputId>(receiver.index)};
  if (parameters["master_enable"] == false) return edit;

  edit.verb = control::Verb::add;
  const media::Stream stream = choose_stream(show, device, parameters, own, route, edit);
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  require(device.is_display(edit.output) == !audio, "output {} of {} takes {}", edit.output + 1, device.name,
          audio ? "video, not audio" : "audio, not video");
  const bool displays_follow = device.displays > 0 && device.first_display > edit.output;
  const int end = displays_follow ? std::min(device.first_display, device.outputs) : device.outputs;
  edit.channels = std::min<int>(audio ? audio->channels : 1, end - edit.output);
  // IS-05 has no words for a choice of channels, so it must not undo the crew's.
  if (!route || !is_same_stream(route->stream, stream)) return edit;
  const int channels_left = (audio ? audio->channels : 1) - route->first_channel;
  require(channels_left > 0, "this output was given channel {} of {}, which has lost it; patch the output afresh",
          route->first_channel + 1, edit.stream);
  edit.first_channel = route->first_channel;
  edit.channels = std::min<int>({route->channels, channels_left, end - edit.output});
  return edit;
}

}  // namespace corvane::api::nmos
