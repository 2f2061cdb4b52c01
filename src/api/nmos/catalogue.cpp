#include "api/nmos/catalogue.hpp"

#include <fmt/ranges.h>
#include <sodium.h>

#include <span>

#include "api/streams.hpp"
#include "media/description.hpp"
#include "media/source_filter.hpp"
#include "show/identity.hpp"
#include "show/labels.hpp"
#include "wire/ethernet.hpp"

namespace corvane::api::nmos {
namespace {

constexpr char kAudio[] = "urn:x-nmos:format:audio";
constexpr char kVideo[] = "urn:x-nmos:format:video";
/// By show::DeviceKind.
constexpr const char* kFunctions[] = {"Stage box", "Console", "Camera", "Amplifier", "LED processor"};

std::string hyphenated(std::uint64_t bits, int bytes) {
  std::vector<std::uint8_t> parts;
  while (bytes-- > 0) parts.push_back(static_cast<std::uint8_t>(bits >> 8 * bytes));
  return fmt::format("{:02x}", fmt::join(parts, "-"));
}

bool is_listed_device(const show::Node& node) { return node.role == show::Role::device && !node.removed; }
std::string interface_name(const show::Node& node, Leg leg) { return fmt::format("{}.{}", node.name, name(leg)); }
std::string receiver_label(const show::Node& node, int output) { return fmt::format("{}:{}", node.name, output + 1); }

Json ptp_clock(timing::ClockIdentity grandmaster, bool locked) {
  return Json::array({{{"name", "clk0"},
                       {"ref_type", "ptp"},
                       {"traceable", false},
                       {"version", "IEEE1588-2008"},
                       {"gmid", hyphenated(grandmaster, 8)},
                       {"locked", locked}}});
}

/// BCP-002-02.
Json asset_tags(const std::string& instance, const char* function) {
  const auto tag = [](const char* what) { return fmt::format("urn:x-nmos:tag:asset:{}/v1.0", what); };
  return {{tag("manufacturer"), Json::array({"corvane"})},
          {tag("product"), Json::array({"corvane"})},
          {tag("instance-id"), Json::array({instance})},
          {tag("function"), Json::array({function})}};
}

struct Essence {
  Json source;
  Json flow;
};

Essence essence_of(const media::AudioFormat& audio) {
  Json channels = Json::array();
  for (int i = 1; i <= audio.channels; ++i) channels.push_back({{"label", std::to_string(i)}});
  return {{{"format", kAudio}, {"channels", std::move(channels)}},
          {{"format", kAudio},
           {"media_type", "audio/L24"},
           {"sample_rate", {{"numerator", media::kSampleRate}}},
           {"bit_depth", 24}}};
}

Essence essence_of(const media::VideoFormat& video) {
  const Json rate = {{"numerator", video.rate_numerator}, {"denominator", video.rate_denominator}};
  const auto component = [&](const char* name, int width) {
    return Json{{"name", name}, {"width", width}, {"height", video.height}, {"bit_depth", 10}};
  };
  const int half = video.width / 2;
  return {{{"format", kVideo}, {"grain_rate", rate}},
          {{"format", kVideo},
           {"grain_rate", rate},
           {"media_type", "video/raw"},
           {"frame_width", video.width},
           {"frame_height", video.height},
           {"interlace_mode", "progressive"},
           {"colorspace", "BT709"},
           {"components", {component("Y", video.width), component("Cb", half), component("Cr", half)}}}};
}

}  // namespace

std::string tai_text(std::int64_t ns) { return fmt::format("{}:{}", ns / 1'000'000'000, ns % 1'000'000'000); }

Catalogue::Catalogue(const show::Show& show, const http::Address& address, Listener listener)
    : show_(show), address_(address), listener_(std::move(listener)) {
  follow_show();
}

bool Catalogue::follow_show() {
  auto before = std::exchange(resources_, {});
  // A plant has a receiver for each output, so only those of a device that has changed are made again.
  auto kept = std::exchange(before[static_cast<int>(Kind::receiver)], {});
  auto former = std::exchange(devices_, {});
  add_node(address_);
  for (NodeId node = 0; node < show_.nodes.size(); ++node) {
    const show::Node& device = show_.nodes[node];
    if (!is_listed_device(device)) continue;
    const std::string id = id_of(Kind::device, device.uid);
    const Outputs outputs{
        node, device.name, device.outputs, device.first_display, device.displays, device.labels.texts};
    Json& resource = add_device(node, address_.url());
    if (const auto old = former.find(id); old != former.end() && old->second == outputs) {
      resource["receivers"] = before[static_cast<int>(Kind::device)][id]["receivers"];
      former.erase(old);
    } else {
      add_receivers(node);
    }
    devices_.emplace(id, outputs);
  }
  for (const auto& [id, outputs] : former) {
    for (const Json& receiver : before[static_cast<int>(Kind::device)][id]["receivers"])
      before[static_cast<int>(Kind::receiver)].insert(kept.extract(receiver.get<std::string>()));
  }
  for (const show::Stream& stream : show_.streams) {
    if (!stream.removed) add_stream(stream, address_.url());
  }
  for (std::size_t kind = 0; kind < resources_.size(); ++kind) {
    for (auto& [id, resource] : resources_[kind]) {
      const auto old = before[kind].extract(id);
      for (const char* key : {"version", "subscription", "clocks"}) {
        if (old && resource.contains(key)) resource[key] = old.mapped()[key];
      }
      const bool is_redescribed = static_cast<Kind>(kind) == Kind::sender && has_new_sdp(id);
      if (!old || old.mapped() != resource || is_redescribed) publish(static_cast<Kind>(kind), resource);
    }
  }
  kept.merge(resources_[static_cast<int>(Kind::receiver)]);
  resources_[static_cast<int>(Kind::receiver)] = std::move(kept);
  return std::ranges::any_of(before, [](const auto& gone) { return !gone.empty(); });
}

/// Since it was last asked. An SDP has more than the resource does, such as the packet time.
bool Catalogue::has_new_sdp(const std::string& sender) {
  const show::Stream& stream = show_.streams[terminals_.at(sender).index];
  const std::string sdp = wire::write_sdp(media::describe(stream.name, stream.media, {0, show_.timing.domain}));
  return std::exchange(sdps_[sender], sdp) != sdp;
}

std::string Catalogue::id_of(Kind kind, Uid uid, std::uint32_t output) const {
  const std::string text = fmt::format("corvane\n{}\n{}\n{}\n{}", show_.uid, name(kind), uid, output);
  std::array<std::uint8_t, 16> bytes{};
  crypto_generichash(bytes.data(), bytes.size(), reinterpret_cast<const std::uint8_t*>(text.data()), text.size(),
                     nullptr, 0);
  bytes[6] = 0x50 | (bytes[6] & 0x0f);  // RFC 4122, 4.3: name-based
  bytes[8] = 0x80 | (bytes[8] & 0x3f);
  std::string id = fmt::format("{:02x}", fmt::join(bytes, ""));
  for (const int at : {20, 16, 12, 8}) id.insert(at, 1, '-');
  return id;
}

const Terminal* Catalogue::terminal(Kind kind, const std::string& id) const {
  const auto found = terminals_.find(id);
  return all(kind).contains(id) ? &found->second : nullptr;
}

const Terminal& Catalogue::receiver(NodeId node, media::OutputId output) const {
  return terminals_.at(id_of(Kind::receiver, show_.nodes[node].uid, output));
}

Json& Catalogue::add(Kind kind, const std::string& id, std::string_view label, const Json& body) {
  Json& resource = resources_[static_cast<int>(kind)][id];
  resource = {{"id", id}, {"version", ""}, {"label", label}, {"description", ""}, {"tags", Json::object()}};
  resource.update(body);
  return resource;
}

void Catalogue::add_node(const http::Address& address) {
  Json interfaces = Json::array();
  for (NodeId node = 0; node < show_.nodes.size(); ++node) {
    if (!is_listed_device(show_.nodes[node])) continue;
    for (const Leg leg : kLegs) {
      interfaces.push_back({{"name", interface_name(show_.nodes[node], leg)},
                            {"chassis_id", nullptr},
                            {"port_id", hyphenated(wire::mac_of(show::address_in(show_, node, leg)).bits, 6)}});
    }
  }
  const Json endpoint = {{"host", address.host}, {"port", address.port}, {"protocol", address.tls ? "https" : "http"}};
  add(Kind::node, id_of(Kind::node, show_.uid), show_.name,
      {{"tags", asset_tags(show_.name, "Controller")},
       {"href", address.url() + "/"},
       {"api", {{"versions", Json::array({"v1.3"})}, {"endpoints", Json::array({endpoint})}}},
       {"caps", Json::object()},
       {"services", Json::array()},
       {"clocks", ptp_clock(0, false)},
       {"interfaces", std::move(interfaces)}});
}

Json& Catalogue::add_device(NodeId node, const std::string& url) {
  const show::Node& device = show_.nodes[node];
  const Json control = {{"type", "urn:x-nmos:control:sr-ctrl/v1.1"}, {"href", url + "/x-nmos/connection/v1.1/"}};
  return add(Kind::device, id_of(Kind::device, device.uid), device.name,
             {{"tags", asset_tags(show_.name + "/" + device.name, kFunctions[static_cast<int>(device.kind)])},
              {"type", "urn:x-nmos:device:generic"},
              {"node_id", node_id()},
              {"senders", Json::array()},
              {"receivers", Json::array()},
              {"controls", Json::array({control})}});
}

void Catalogue::add_receivers(NodeId node) {
  const show::Node& device = show_.nodes[node];
  for (media::OutputId output = 0; output < device.outputs; ++output) {
    const bool pictures = device.is_display(output);
    const Json types = pictures ? Json::array({"video/raw"}) : Json::array({"audio/L24", "audio/L16"});
    add_terminal({Kind::receiver, node, output, id_of(Kind::receiver, device.uid, output)},
                 receiver_label(device, output),
                 {{"format", pictures ? kVideo : kAudio},
                  {"description", label_at(device.labels, output)},
                  {"caps", {{"media_types", types}}},
                  {"subscription", {{"sender_id", nullptr}, {"active", false}}}});
  }
}

void Catalogue::add_stream(const show::Stream& stream, const std::string& url) {
  const Essence essence = std::visit([](const auto& format) { return essence_of(format); }, stream.media.format);
  const Json common = {{"device_id", id_of(Kind::device, show_.nodes[stream.sender].uid)}, {"parents", Json::array()}};
  Json& source = add(Kind::source, id_of(Kind::source, stream.media.uid), stream.name, essence.source);
  source.update(common);
  const bool is_audio = source.contains("channels");
  for (std::size_t index = 0; index < stream.labels.texts.size(); ++index) {
    if (const std::string& text = stream.labels.texts[index]; !text.empty())
      (is_audio ? source["channels"][index]["label"] : source["description"]) = text;
  }
  source.update({{"caps", Json::object()}, {"clock_name", "clk0"}});
  Json& flow = add(Kind::flow, id_of(Kind::flow, stream.media.uid), stream.name, essence.flow);
  flow.update(common);
  flow["source_id"] = source["id"];
  const std::string id = id_of(Kind::sender, stream.media.uid);
  const std::string manifest = fmt::format("{}/x-nmos/connection/v1.1/single/senders/{}/transportfile", url, id);
  const auto known = terminals_.find(id);
  const std::uint16_t port = known == terminals_.end() ? 0 : known->second.pairing_port;
  add_terminal({Kind::sender, stream.sender, stream.media.id, id, port}, stream.name,
               {{"flow_id", flow["id"]},
                {"description", media::describe_channels(stream.media, stream.labels.texts, wire::kLongestSdp)},
                {"manifest_href", manifest},
                {"subscription", {{"receiver_id", nullptr}, {"active", true}}}});
}

void Catalogue::add_terminal(const Terminal& terminal, const std::string& label, Json body) {
  const show::Node& device = show_.nodes[terminal.node];
  const std::string device_id = id_of(Kind::device, device.uid);
  // BCP-002-01: each stands alone, in a group of its own.
  const std::string group = fmt::format("{} {}:main", name(terminal.kind), terminal.index + 1);
  body.update(
      {{"device_id", device_id},
       {"tags", {{"urn:x-nmos:tag:grouphint/v1.0", Json::array({group})}}},
       {"transport", "urn:x-nmos:transport:rtp.mcast"},
       {"interface_bindings", Json::array({interface_name(device, Leg::red), interface_name(device, Leg::blue)})}});
  add(terminal.kind, terminal.id, label, body);
  resources_[static_cast<int>(Kind::device)][device_id][fmt::format("{}s", name(terminal.kind))].push_back(terminal.id);
  terminals_.insert_or_assign(terminal.id, terminal);
}

void Catalogue::publish(Kind kind, Json& resource) {
  version_ = std::max(version_ + 1, calendar_tai().count());
  resource["version"] = tai_text(version_);
  listener_(kind, resource);
}

void Catalogue::subscribe(const Terminal& terminal, const Json& subscription, bool activated) {
  if (!all(terminal.kind).contains(terminal.id)) return;
  Json& resource = resources_[static_cast<int>(terminal.kind)][terminal.id];
  if (!activated && resource["subscription"] == subscription) return;
  resource["subscription"] = subscription;
  publish(terminal.kind, resource);
}

void Catalogue::follow_clocks(const std::vector<control::ListedDevice>& devices) {
  timing::ClockIdentity grandmaster = 0;
  bool locked = true;
  for (const control::ListedDevice& device : devices) {
    if (!device.health || !(device.reachable.red || device.reachable.blue)) continue;
    if (grandmaster == 0) grandmaster = device.health->clock.grandmaster;
    locked = locked && device.health->clock.state == timing::LockState::locked;
  }
  Json& node = resources_[static_cast<int>(Kind::node)].begin()->second;
  const Json clocks = ptp_clock(grandmaster, locked && grandmaster != 0);
  const Json before = std::exchange(node["clocks"], clocks);
  if (before != clocks) publish(Kind::node, node);
  if (before[0]["gmid"] == clocks[0]["gmid"]) return;
  // Each SDP names the grandmaster, and a new version is how a client learns to fetch it again.
  for (auto& [id, sender] : resources_[static_cast<int>(Kind::sender)]) publish(Kind::sender, sender);
}

void Catalogue::follow_addresses(const std::vector<control::ListedDevice>& devices) {
  if (!show_.any_address) return;
  for (auto& [id, resource] : resources_[static_cast<int>(Kind::sender)]) {
    Terminal& sender = terminals_.at(id);
    if (show_.streams[sender.index].media.flows.red.source != wire::Ipv4{}) continue;
    const auto device = std::ranges::lower_bound(devices, sender.node, {}, &control::ListedDevice::node);
    const std::uint16_t port = device != devices.end() && device->node == sender.node && device->addresses
                                   ? media::pairing_port(*device->addresses)
                                   : 0;
    if (std::exchange(sender.pairing_port, port) != port) publish(Kind::sender, resource);
  }
}

}  // namespace corvane::api::nmos
