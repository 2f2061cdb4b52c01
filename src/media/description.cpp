#include "media/description.hpp"

#include <algorithm>
#include <utility>

#include "base/overloaded.hpp"
#include "media/packetiser.hpp"
#include "wire/address_text.hpp"
#include "wire/sap.hpp"
#include "wire/stream_group.hpp"

namespace corvane::media {
namespace {

/// The elements of our header extension, which docs/design/media.md describes. An SDP declares them all (RFC 8285, 5),
/// since any may come into use while the stream plays.
constexpr std::pair<int, const char*> kExtensions[] = {{1, "shift"},   {2, "shift-age"}, {5, "latency"},
                                                       {6, "compact"}, {7, "adrift"},    {14, "first"}};

/// No longer than the sender's, so that recutting them adds as little wait as it can.
Format format_of(const wire::SdpAudio& audio) {
  AudioFormat format = audio_format(audio.channels);
  while (format.samples_per_packet > std::max<int>(audio.samples_per_packet.value_or(48), 6)) {
    format.samples_per_packet /= 2;
  }
  return format;
}

Format format_of(const wire::SdpVideo& video) {
  return VideoFormat{video.width, video.height, video.rate_numerator, video.rate_denominator};
}

std::string only(Leg leg) { return fmt::format("{}-only", name(leg)); }

bool is_in_format_of(const Stream& foreign, const Stream& own) {
  const Stream told = foreign_stream(describe({}, own, {}));
  const auto* said = std::get_if<AudioFormat>(&foreign.format);
  return foreign.dialect && foreign.dialect->payload_type == told.dialect->payload_type &&
         foreign.dialect->bits == told.dialect->bits &&
         (said ? said->channels == std::get<AudioFormat>(own.format).channels : foreign.format == told.format);
}

bool is_of_another_plant(const Stream& foreign, std::uint32_t plant) {
  return foreign.sender != 0 && foreign.sender != plant;
}

Result<> check_flow(const Flow& flow) {
  const auto [group, port] = flow.group;
  // 224.0.0.0/23 is for the network's own protocols, and PTP is among them.
  const bool reserved = group.bits >> 9 == wire::Ipv4::of(224, 0, 0, 0).bits >> 9;
  if (!group.is_multicast() || reserved || port < 1024 || port == wire::kSapPort) {
    return fail("{} port {} is not for media: use a group in 239.0.0.0/8, and a port such as 5004", dotted(group),
                port);
  }
  if (flow.source.is_multicast()) return fail("{} is a group, and cannot be a stream's source", dotted(flow.source));
  return {};
}

}  // namespace

wire::Sdp describe(std::string name, const Stream& stream, const wire::SdpPtpClock& clock) {
  wire::Sdp sdp{.name = std::move(name), .origin = stream.flows.red.source, .session = stream.uid};
  std::visit(Overloaded{[&](const AudioFormat& audio) {
                          sdp.media = {wire::SdpAudio{24, audio.channels, audio.samples_per_packet}, kAudioPayloadType};
                        },
                        [&](const VideoFormat& video) {
                          sdp.media = {wire::SdpVideo{10, video.width, video.height, video.rate_numerator,
                                                      video.rate_denominator},
                                       kVideoPayloadType};
                        }},
             stream.format);
  sdp.media.ptp = clock;
  sdp.media.clock_offset = 0;
  for (const auto& [id, meaning] : kExtensions)
    sdp.extensions.push_back(fmt::format("{} urn:x-corvane:{}", id, meaning));
  for (const Leg leg : kLegs) {
    sdp.paths.push_back({stream.flows[leg].group, stream.flows[leg].source, std::string(corvane::name(leg))});
  }
  return sdp;
}

std::string describe_channels(const Stream& stream, const std::vector<std::string>& labels, std::size_t longest) {
  if (labels.empty()) return {};
  const auto* audio = std::get_if<AudioFormat>(&stream.format);
  if (!audio) return labels.front().size() <= longest ? labels.front() : "";
  std::string text = fmt::format("{} channel{}", audio->channels, audio->channels == 1 ? "" : "s");
  for (std::size_t index = 0; index < audio->channels; ++index) {
    const bool has_label = index < labels.size() && !labels[index].empty();
    const std::string next = (index == 0 ? ": " : ", ") + (has_label ? labels[index] : std::to_string(index + 1));
    if (text.size() + next.size() > longest) break;
    text += next;
  }
  return text;
}

Stream foreign_stream(const wire::Sdp& sdp) {
  const wire::SdpMedia& media = sdp.media;
  // A sender that is turned off altogether is waited for, as one that has yet to start is.
  const bool is_off = std::ranges::all_of(sdp.paths, &wire::SdpPath::is_inactive);
  const auto flow_of = [&](const wire::SdpPath& path) {
    return path.is_inactive && !is_off ? Flow{} : Flow{path.source, path.group};
  };
  Stream stream{.format = std::visit([](const auto& format) { return format_of(format); }, media.format),
                .flows = {flow_of(sdp.paths.front()), flow_of(sdp.paths.back())}};
  if (sdp.paths.front().mid == name(Leg::blue)) std::swap(stream.flows.red, stream.flows.blue);
  if (sdp.paths.size() == 1 && sdp.paths.front().mid == only(Leg::red)) stream.flows.blue = {};
  if (sdp.paths.size() == 1 && sdp.paths.front().mid == only(Leg::blue)) stream.flows.red = {};
  if (std::in_range<Uid>(sdp.session)) stream.uid = static_cast<Uid>(sdp.session);
  stream.sender = sdp.plant;
  // Which grandmaster it names is no matter: that changes during a show, and the timestamps tell the truth.
  stream.dialect = {media.payload_type, std::visit([](const auto& format) { return format.bits; }, media.format),
                    media.ptp ? media.clock_offset : std::nullopt, sdp.paths.back().payload_type};
  if (sdp.paths.front().is_inactive != sdp.paths.back().is_inactive) {
    const auto second = std::exchange(stream.dialect->second_payload_type, std::nullopt);
    if (sdp.paths.front().is_inactive) stream.dialect->payload_type = second.value_or(media.payload_type);
  }
  return stream;
}

wire::Sdp describe_foreign(std::string name, const Stream& stream) {
  wire::Sdp sdp = describe(std::move(name), stream, {});
  const Dialect& dialect = *stream.dialect;
  sdp.extensions.clear();
  sdp.media.payload_type = dialect.payload_type;
  sdp.paths.back().payload_type = dialect.second_payload_type;
  std::visit([&](auto& format) { format.bits = dialect.bits; }, sdp.media.format);
  sdp.media.clock_offset = dialect.clock_offset;
  if (!dialect.clock_offset) sdp.media.ptp.reset();
  if (!stream.has_two_legs()) sdp.paths = {stream.flows.red.exists() ? sdp.paths.front() : sdp.paths.back()};
  if (!stream.flows.blue.exists()) sdp.paths.front().mid = only(Leg::red);
  if (!stream.flows.red.exists()) sdp.paths.front().mid = only(Leg::blue);
  return sdp;
}

std::optional<std::uint32_t> announced_offset(const Stream& stream, Bytes packet) {
  if (!stream.is_foreign_on_show_time()) return std::nullopt;
  const std::string_view text(reinterpret_cast<const char*>(packet.data()), packet.size());
  for (const Flow& flow : {stream.flows.red, stream.flows.blue}) {
    if (!flow.exists() || (!wire::is_compressed_sap(packet) && text.find(dotted(flow.group.address)) == text.npos))
      continue;
    const Result<wire::Sap> sap = wire::parse_sap(packet);
    if (!sap || sap->deletion) break;
    const Result<wire::Sdp> sdp = wire::parse_sdp(sap->sdp);
    if (sdp && std::ranges::count(sdp->paths, flow.group, &wire::SdpPath::group) > 0) return sdp->media.clock_offset;
  }
  return std::nullopt;
}

Result<> check_foreign(const Stream& stream) {
  if (!stream.dialect) return fail("a foreign stream needs an SDP");
  if (!stream.flows.red.exists() && !stream.flows.blue.exists()) return fail("a stream needs at least one leg");
  for (const Leg leg : kLegs) {
    if (!stream.flows[leg].exists()) continue;
    if (Result<> sound = check_flow(stream.flows[leg]); !sound) return sound;
  }
  return {};
}

Result<> check_ports(const Stream& stream) {
  for (const Leg leg : kLegs) {
    const wire::Endpoint group = stream.flows[leg].group;
    if (group.address.is_multicast() && !wire::is_stream(group))
      return fail("port {} carries the plant's own control or timing; send to one such as 5004", group.port);
  }
  return {};
}

bool shares_a_group(const Stream& foreign, const Stream& own) {
  return std::ranges::any_of(kLegs, [&](Leg leg) {
    const wire::Ipv4 group = foreign.flows[leg].group.address;
    return group == own.flows.red.group.address || group == own.flows.blue.group.address;
  });
}

bool would_receive(const PerLeg<Flow>& flows, const Stream& own) {
  const auto is = [](const Flow& said, const Flow& flow) {
    return said.group == flow.group &&
           (said.source == flow.source || said.source == wire::Ipv4{} || flow.source == wire::Ipv4{});
  };
  return std::ranges::all_of(kLegs, [&](Leg leg) {
    return !flows[leg].exists() || is(flows[leg], own.flows.red) || is(flows[leg], own.flows.blue);
  });
}

bool tells_of(const Stream& foreign, const Stream& own, std::uint32_t plant) {
  if (is_of_another_plant(foreign, plant) || foreign.format.index() != own.format.index() ||
      !would_receive(foreign.flows, own))
    return false;
  const bool names_its_source = std::ranges::any_of(kLegs, [&](Leg leg) {
    const Flow& said = foreign.flows[leg];
    return said.source != wire::Ipv4{} && (said == own.flows.red || said == own.flows.blue);
  });
  return (foreign.uid == own.uid && foreign.sender == plant) || (names_its_source && is_in_format_of(foreign, own));
}

Result<> check_same_plant(const Stream& foreign, std::uint32_t plant) {
  if (!is_of_another_plant(foreign, plant) || !foreign.is_foreign_on_show_time()) return {};
  return fail("that SDP is another show's, whose clock drifts from ours; {}", advice_on_other_clock(foreign.format));
}

std::string advice_on_other_clock(const Format& format) {
  if (std::holds_alternative<VideoFormat>(format))
    return "delete the SDP's `a=mediaclk` lines, to play it by its own clock";
  return fmt::format("take it in with {}, and patch that stream", wire::kTakeInCommand);
}

std::string describe_clash(const Stream& foreign, const Stream& own, std::string_view name, std::uint32_t plant) {
  if (is_of_another_plant(foreign, plant))
    return fmt::format(
        "that SDP is another plant's, and its group carries this show's own {}; give one of the shows other `groups`",
        name);
  if (foreign.sender != plant && foreign.uid == own.uid)
    return fmt::format(
        "that SDP names no plant, so it may be another's, and its group carries this show's own {}; fetch it again",
        name);
  return fmt::format("that group carries the show's own {}, which is not as described; send to another", name);
}

}  // namespace corvane::media
