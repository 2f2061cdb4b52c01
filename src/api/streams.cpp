#include "api/streams.hpp"

#include "alarms/resampled_feeds.hpp"
#include "api/labels.hpp"
#include "api/service.hpp"
#include "media/description.hpp"
#include "show/identity.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"
#include "wire/address_text.hpp"

namespace corvane::api {
namespace {

using control::ControllerApi;
using control::Discoveries;

Discoveries discoveries_of(ControllerApi& desk) { return desk.discoveries(); }

std::string format_text(const wire::SdpAudio& audio) {
  const std::string packet =
      audio.samples_per_packet ? fmt::format(", {:.3g} ms", *audio.samples_per_packet / 48.0) : "";
  return fmt::format("L{}, {} ch{}", audio.bits, audio.channels, packet);
}

std::string format_text(const wire::SdpVideo& video) {
  const double rate = static_cast<double>(video.rate_numerator) / video.rate_denominator;
  return fmt::format("{}x{}p{:.4g}, {}-bit", video.width, video.height, rate, video.bits);
}

Json view_of(const wire::Sdp& sdp, std::string_view sender, std::optional<Duration> age) {
  Json groups = Json::array();
  for (const wire::SdpPath& path : sdp.paths) {
    groups.push_back(fmt::format("{}:{}", dotted(path.group.address), path.group.port));
  }
  const auto* audio = std::get_if<wire::SdpAudio>(&sdp.media.format);
  return {{"name", sdp.name},
          {"sender", sender},
          {"format", std::visit([](const auto& format) { return format_text(format); }, sdp.media.format)},
          {"kind", audio ? "audio" : "video"},
          {"channels", audio ? audio->channels : 1},
          {"groups", std::move(groups)},
          {"clock", sdp.media.ptp && sdp.media.clock_offset ? "ptp" : "own"},
          {"announced_ms_ago", age ? Json(*age / 1ms) : Json()}};
}

/// Its state is `unknown` while the device that takes it in is not heard.
Json view_of(const media::ForeignFeed& feed, const media::FeedStatus* status) {
  Json view{{"sent_to", feed.source().destinations()}, {"state", status ? name(status->state) : "unknown"}};
  for (const Leg leg : kLegs) {
    const wire::Ipv4 sender = status && feed.senders[leg] == wire::Ipv4{} ? status->senders[leg] : feed.senders[leg];
    if (sender != wire::Ipv4{}) view["sender"][std::string(name(leg))] = dotted(sender);
  }
  view["is_sender_in_show"] = feed.senders != PerLeg<wire::Ipv4>{} || feed.source().names_its_sender();
  if (!status || status->state != media::FeedState::playing) return view;
  view["fast_ppm"] = static_cast<double>(-status->drift / 10ns) / 100;
  view["buffer_ms"] = static_cast<double>(status->buffer / 1us) / 1000;
  view["whole_on"] = Json::array();
  for (const Leg leg : kLegs) {
    if (status->is_whole[leg]) view["whole_on"].push_back(name(leg));
  }
  return view;
}

void get_streams(Service& service, const Call& call) {
  service.ask_leader(call, discoveries_of, [&service, call](const Discoveries& found) {
    const show::Show& show = service.listed;
    const alarms::Hearsay hearsay(service.poller.survey(), service.show.nodes.size());
    Json streams = Json::array();
    for (const show::Stream& own : show.streams) {
      streams.push_back(view_of(media::describe(own.name, own.media, {}), show.nodes[own.sender].name, {}));
      if (!own.labels.texts.empty()) streams.back()["labels"] = own.labels.texts;
      if (!own.feed) continue;
      const StreamId id = show::find_stream(service.show, own.name).value_or(media::kForeignBit);
      streams.back()["feed"] = view_of(*own.feed, alarms::status_of_feed(service.show, hearsay, id));
    }
    for (const auto& [sdp, announcer, age] : found.streams) streams.push_back(view_of(sdp, dotted(announcer), age));
    keep_those_with(call.text("find"), streams);
    Json refused = Json::array();
    for (const auto& [announcer, why] : found.refusals)
      refused.push_back({{"from", dotted(announcer)}, {"error", why}});
    call.answer({{"streams", std::move(streams)}, {"refused", std::move(refused)}});
  });
}

void answer_with_sdp(const Call& call, std::string sdp) {
  call.responder->respond({200, {{"content-type", "application/sdp"}}, std::move(sdp)});
}

/// The foreign streams that are routed under that name.
std::vector<media::Stream> routed_as(const std::string& name, const std::vector<control::ListedDevice>& devices) {
  std::vector<media::Stream> streams;
  for (const control::ListedDevice& device : devices) {
    for (const control::ListedRoute& it : device.routes) {
      if (it.stream == name && it.route.stream.dialect) streams.push_back(it.route.stream);
    }
  }
  return streams;
}

/// Anyone can announce any name, so a name that two streams claim gives neither. Those that are `routed` claim it too.
void answer_with_announced(const show::Show& show, const Call& call, const Discoveries& found,
                           const std::vector<media::Stream>& routed) {
  const std::string name = call.text("name").substr(0, control::kLongestName);
  const auto name_of = [](const Discoveries::Stream& stream) { return stream.sdp.name; };
  const std::span named(std::ranges::lower_bound(found.streams, name, {}, name_of),
                        std::ranges::upper_bound(found.streams, name, {}, name_of));
  if (named.size() == 1) {
    const media::Stream announced = media::foreign_stream(named.front().sdp);
    const auto is_it = [&](const media::Stream& it) {
      return media::would_receive(announced.flows, it) || media::would_receive(it.flows, announced);
    };
    if (std::ranges::all_of(routed, is_it)) return answer_with_sdp(call, wire::write_sdp(named.front().sdp));
    return call.refuse(
        409, fmt::format("one stream is routed as \"{}\", and another is announced; use its own SDP file", name));
  }
  if (!named.empty()) {
    return call.refuse(409, fmt::format("{} streams are announced as \"{}\"; rename one, or use its own SDP file",
                                        named.size(), name));
  }
  std::vector<std::string_view> names = show::names_of(show.streams);
  for (const Discoveries::Stream& stream : found.streams) names.push_back(stream.sdp.name);
  call.refuse(404,
              fmt::format("no stream is named \"{}\", in the show or by SAP; {}", name, show::suggestion(name, names)));
}

void get_sdp(Service& service, const Call& call) {
  const std::optional<StreamId> own = show::find_stream(service.show, call.text("name"));
  if (!own || call.text("announced") == "true") {
    using Routed = std::vector<media::Stream>;
    const auto read = [name = call.text("name"), is_announced = call.text("announced") == "true"](ControllerApi& desk) {
      return std::pair(desk.discoveries(), is_announced ? Routed{} : routed_as(name, desk.devices()));
    };
    return service.ask_leader(call, read, [&service, call](const std::pair<Discoveries, Routed>& found) {
      answer_with_announced(service.listed, call, found.first, found.second);
    });
  }
  service.ask_leader(
      call, [](ControllerApi& desk) { return desk.devices(); },
      [&service, call, own](const auto& devices) { answer_with_sdp(call, sdp_of(service, devices, *own)); });
}

}  // namespace

std::string sdp_of(Service& service, const std::vector<control::ListedDevice>& devices, StreamId stream) {
  const show::Show& show = service.show;
  const show::Stream& own = show.streams[stream];
  const auto first = std::ranges::find_if(show.nodes, &show::Node::is_grandmaster);
  timing::ClockIdentity grandmaster = first == show.nodes.end() ? 0 : show::identity_of(*first);
  const auto sender = std::ranges::find(devices, own.sender, &control::ListedDevice::node);
  if (sender != devices.end() && sender->health && sender->health->clock.grandmaster != 0)
    grandmaster = sender->health->clock.grandmaster;

  wire::Sdp sdp = media::describe(own.name, own.media, {grandmaster, show.timing.domain});
  sdp.plant = service.plant_id;
  sdp.information = media::describe_channels(own.media, own.labels.texts, wire::kLongestSdp / 4);
  if (sdp.origin == wire::Ipv4{} && sender != devices.end() && sender->addresses)
    sdp.origin = media::origin_among(*sender->addresses);
  wire::Sdp& given = service.given_sdps[own.media.uid];
  sdp.version = given.version;
  if (sdp != given) {
    // The calendar keeps it rising across restarts. A device's announcements count milliseconds of TAI too.
    sdp.version = std::max(sdp.version + 1, static_cast<std::uint64_t>(calendar_tai() / 1ms));
    given = sdp;
  }
  return wire::write_sdp(sdp);
}

void serve_streams(Service& service) {
  service.controller_queue.ask([](ControllerApi& desk) { return desk.keys().plant_id; },
                               [&service](std::uint32_t id) { service.plant_id = id; });
  const auto add = [&](const char* path, void (*get)(Service&, const Call&)) {
    service.router.add({"GET", path, Role::viewer, [&service, get](const Call& call, auto) { get(service, call); }});
  };
  add("/api/v1/streams", get_streams);
  add("/api/v1/streams/{name}/sdp", get_sdp);
}

}  // namespace corvane::api
