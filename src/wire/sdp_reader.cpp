// Reads a session description. What it does not know it passes over, and what it could not play it refuses.
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <cstring>
#include <span>
#include <utility>

#include "wire/address_text.hpp"
#include "wire/rtp.hpp"
#include "wire/sdp.hpp"
#include "wire/sdp_lines.hpp"

namespace corvane::wire {
namespace {

using boost::algorithm::iequals;
using sdp::Line;
using sdp::Section;

constexpr std::size_t kMostExtensions = 16;
constexpr std::size_t kLongestExtension = 200;

template <class T>
T number_in(const Line& line, std::string_view text, std::string_view what, T least, T most) {
  const auto value = whole_number<T>(text);
  if (!value || *value < least || *value > most)
    line.reject(fmt::format("{} must be from {} to {}", what, least, most));
  return *value;
}

double decimal_in(const Line& line, std::string_view what, double least, double most) {
  double value = 0;
  const char* end = line.value.data() + line.value.size();
  if (std::from_chars(line.value.data(), end, value).ptr != end || !(value >= least && value <= most)) {
    line.reject(fmt::format("{} must be from {} to {}", what, least, most));
  }
  return value;
}

std::string_view before(std::string_view text, char end) { return text.substr(0, text.find(end)); }
std::string_view after(std::string_view text, char end) {
  return text.substr(std::min(before(text, end).size() + 1, text.size()));
}

// ---- Formats

SdpAudio read_audio(const Section& section, const Line& map) {
  const auto parts = split(map.value, '/');
  if (parts.size() < 2 || parts.size() > 3 || !(iequals(parts[0], "L16") || iequals(parts[0], "L24"))) {
    map.reject("audio must be L16 or L24, such as L24/48000/2");
  }
  if (parts[1] != "48000") map.reject("audio must be sampled at 48000 Hz");
  SdpAudio audio{.bits = static_cast<std::uint8_t>(iequals(parts[0], "L16") ? 16 : 24)};
  if (parts.size() == 3) audio.channels = number_in<std::uint16_t>(map, parts[2], "the channels", 1, 64);
  if (const auto ptime = section.find("a=ptime:")) {
    audio.samples_per_packet = std::lround(48 * decimal_in(*ptime, "the packet time in ms", 0.02, 100));
    const std::size_t sample_bytes = std::size_t{audio.channels} * audio.bits / 8;
    const std::size_t room = kMaxDatagramPayload - kRtpHeaderSize;
    if (const std::size_t bytes = *audio.samples_per_packet * sample_bytes; bytes > room) {
      ptime->reject(
          fmt::format("each packet has {} bytes of audio, and one frame holds {}; fragments and jumbo frames are not "
                      "received, so set the sender to {} samples a packet or fewer",
                      bytes, room, room / sample_bytes));
    }
  }
  return audio;
}

std::optional<std::string_view> parameter(const Line& fmtp, std::string_view name) {
  for (const std::string_view each : split(fmtp.value, ';')) {
    if (iequals(sdp::trimmed(before(each, '=')), name)) return sdp::trimmed(after(each, '='));
  }
  return std::nullopt;
}

std::pair<std::uint32_t, std::uint32_t> read_frame_rate(const Section& section, const Line& fmtp) {
  if (const auto exact = parameter(fmtp, "exactframerate")) {
    const std::string_view top = before(*exact, '/');
    const std::string_view bottom = top == *exact ? "1" : exact->substr(top.size() + 1);
    const auto per = number_in<std::uint32_t>(fmtp, bottom, "the frame rate's divisor", 1, 1001);
    return {number_in<std::uint32_t>(fmtp, top, "exactframerate", per, 240 * per), per};
  }
  const auto rough = section.find("a=framerate:");
  if (!rough) fmtp.reject("the frame rate is missing: add it, as in \"; exactframerate=50\"");
  const double rate = decimal_in(*rough, "the frame rate", 1, 240);
  const auto whole = static_cast<std::uint32_t>(std::lround(rate));
  if (rate == whole) return {whole, 1};
  if (std::abs(rate * 1.001 - whole) > 0.01) rough->reject("give a rate like this one as exactframerate, in a=fmtp");
  return {whole * 1000, 1001};
}

SdpVideo read_video(const Section& section, const Line& fmtp) {
  if (parameter(fmtp, "sampling") != "YCbCr-4:2:2") fmtp.reject("the sampling must be YCbCr-4:2:2");
  if (parameter(fmtp, "interlace")) fmtp.reject("video must be progressive");
  const auto depth = parameter(fmtp, "depth");
  if (depth != "8" && depth != "10") fmtp.reject("the depth must be 8 or 10");

  SdpVideo video{.bits = static_cast<std::uint8_t>(depth == "8" ? 8 : 10)};
  video.width = number_in<std::uint16_t>(fmtp, parameter(fmtp, "width").value_or(""), "the width", 2, 7680);
  video.height = number_in<std::uint16_t>(fmtp, parameter(fmtp, "height").value_or(""), "the height", 1, 4320);
  if (video.width % 2 != 0) fmtp.reject("the width must be even");
  std::tie(video.rate_numerator, video.rate_denominator) = read_frame_rate(section, fmtp);
  return video;
}

// ---- Clocks (RFC 7273)

/// A source's lines override its section's, and those the session's, whichever clock each names (4.8 and 5.4).
std::vector<Line> clock_lines(const Section& section, std::string_view attribute) {
  std::vector<Line> found;
  for (Line line : section.all("a=ssrc:")) {
    const std::string_view said = sdp::trimmed(after(line.value, ' '));
    line.value = sdp::trimmed(after(said, ':'));
    if (before(said, ':') == attribute) found.push_back(line);
  }
  return found.empty() ? section.all(fmt::format("a={}:", attribute)) : found;
}

std::optional<SdpPtpClock> read_ptp(const Section& section) {
  // Several lines name clocks that are equivalent.
  const std::vector<Line> lines = clock_lines(section, "ts-refclk");
  const auto line = std::ranges::find_if(lines, [](const Line& it) { return iequals(before(it.value, '='), "ptp"); });
  if (line == lines.end()) return std::nullopt;
  const auto parts = split(after(line->value, '='), ':');
  if (std::ranges::any_of(parts, [](std::string_view part) { return iequals(part, "traceable"); }))
    return SdpPtpClock{};

  // Gear parts the identity's bytes with dashes, as it should, or with spaces, dots or colons.
  std::string digits;
  std::size_t part = 1;
  for (; part < parts.size() && digits.size() < 16; ++part)
    std::ranges::copy_if(parts[part], std::back_inserter(digits), [](char it) { return !std::strchr("-. ", it); });
  SdpPtpClock clock{whole_number<std::uint64_t>(digits, 16)};
  if (digits.size() != 16 || !clock.grandmaster) line->reject("write the grandmaster as 00-11-22-FF-FE-33-44-55");
  if (part < parts.size() && !parts[part].starts_with("domain-name=")) {
    const std::string_view domain = sdp::trimmed(parts[part].substr(parts[part].find('=') + 1));
    clock.domain = number_in<std::uint8_t>(*line, domain, "the domain", 0, 255);
  }
  return clock;
}

/// RFC 7273, 5.2 gives a ratio to the nominal rate. Some gear writes the nominal rate itself.
bool is_nominal_rate(std::string_view rate, std::string_view clock_rate) {
  const auto parts = split(rate, '/');
  if (parts.size() == 1) return parts[0] == clock_rate;
  return parts.size() == 2 && (parts[0] == parts[1] || (parts[0] == clock_rate && parts[1] == "1"));
}

std::optional<std::uint32_t> read_clock_offset(const Section& section, std::string_view clock_rate) {
  for (const Line& line : clock_lines(section, "mediaclk")) {
    std::optional<std::uint32_t> offset;
    for (const std::string_view word : split(line.value, ' ')) {
      const std::string_view key = before(word, '='), value = after(word, '=');
      if (iequals(key, "direct"))
        offset = key == word ? 0 : number_in<std::uint32_t>(line, value, "the offset", 0, 0xffff'ffff);
      if (offset && iequals(key, "rate") && !is_nominal_rate(value, clock_rate))
        line.reject("a media clock that is pulled up or down cannot be played");
    }
    if (offset) return offset;
  }
  return std::nullopt;
}

// ---- Sections

/// The senders that the filters for `group` include (RFC 4570, 3): one, two, or a zero for any.
std::vector<Ipv4> read_sources(const Section& section, Ipv4 group) {
  constexpr char kAdvice[] = "include one sender for each leg, as in \"incl IN IP4 239.69.0.1 10.1.0.5\"";
  std::vector<Ipv4> sources;
  for (const Line& line : section.all("a=source-filter:")) {
    const auto words = split(line.value, ' ');
    if (words.size() < 5) line.reject(kAdvice);
    if (words[2] == "IP6" || parse_ipv4(before(words[3], '/')).value_or(group) != group) continue;
    for (const std::string_view word : std::span(words).subspan(4)) {
      const std::optional<Ipv4> source = parse_ipv4(word);
      if (!iequals(words[0], "incl") || !source || source->is_multicast()) line.reject(kAdvice);
      if (std::ranges::count(sources, *source) == 0) sources.push_back(*source);
      if (sources.size() > 2) line.reject(kAdvice);
    }
  }
  if (sources.empty()) sources.emplace_back();
  return sources;
}

/// A section's own direction overrides the session's (RFC 8866, 6.7).
bool is_inactive(const Section& section) {
  for (const std::vector<Line>* level : {&section.lines, &section.inherited}) {
    for (const Line& line : *level) {
      if (line.text == "a=inactive") return true;
      if (line.text == "a=recvonly" || line.text == "a=sendonly" || line.text == "a=sendrecv") return false;
    }
  }
  return false;
}

/// One for each source.
std::vector<SdpPath> read_paths(const Section& section, std::string_view ports, Unicast unicast) {
  const Line connection = section.need("c=");
  const auto words = split(connection.value, ' ');
  const auto group = words.size() == 3 && words[1] == "IP4" ? parse_ipv4(before(words[2], '/')) : std::nullopt;
  if (!group) connection.reject("give an IPv4 multicast group, as in c=IN IP4 239.69.0.1/32");
  if (!group->is_multicast() && unicast == Unicast::refused)
    connection.reject(fmt::format("give an IPv4 multicast group, or take a unicast stream in with {}", kTakeInCommand));
  if (ports.ends_with("/1")) ports.remove_suffix(2);
  const auto port = number_in<std::uint16_t>(section.lines.front(), ports, "the port", 1, 0xffff);
  std::vector<SdpPath> paths;
  const std::string mid = sdp::plain(section.find("a=mid:").value_or(Line{}).value);
  for (const Ipv4 source : read_sources(section, *group))
    paths.push_back({.group = {*group, port}, .source = source, .mid = mid, .is_inactive = is_inactive(section)});
  return paths;
}

SdpMedia read_format(const Section& section, bool is_audio, std::string_view payload_type) {
  SdpMedia media{.payload_type =
                     number_in<std::uint8_t>(section.lines.front(), payload_type, "the payload type", 0, 127)};
  const auto about_it = [&](const char* key) { return section.need(fmt::format("a={}:{} ", key, media.payload_type)); };
  const Line map = about_it("rtpmap");
  if (is_audio) {
    media.format = read_audio(section, map);
  } else {
    if (iequals(before(map.value, '/'), "smpte291")) map.reject("ancillary data (ST 2110-40) cannot be played");
    if (!iequals(map.value, "raw/90000")) map.reject("video must be uncompressed: raw/90000");
    media.format = read_video(section, about_it("fmtp"));
  }
  return media;
}

/// The first that can be played: they are listed by preference (RFC 8866, 5.14). If none can, the first one's error
/// stands.
SdpMedia choose_format(const Section& section, bool is_audio, std::span<const std::string_view> payload_types) {
  constexpr std::size_t kMostTried = 32;
  std::optional<Error> first_error;
  for (const std::string_view payload_type : payload_types.first(std::min(payload_types.size(), kMostTried))) {
    try {
      return read_format(section, is_audio, payload_type);
    } catch (const Error& error) {
      if (!first_error) first_error = error;
    }
  }
  throw Error{*first_error};
}

std::pair<SdpMedia, std::vector<SdpPath>> read_section(const Section& section, Unicast unicast) {
  const Line head = section.need("m=");
  const auto words = split(head.value, ' ');
  if (words.size() < 4 || (words[0] != "audio" && words[0] != "video") || words[2] != "RTP/AVP") {
    head.reject("a stream is audio or video over plain RTP, as in m=audio 5004 RTP/AVP 97");
  }
  SdpMedia media = choose_format(section, words[0] == "audio", std::span(words).subspan(3));
  media.ptp = read_ptp(section);
  media.clock_offset = read_clock_offset(section, words[0] == "audio" ? "48000" : "90000");
  return {media, read_paths(section, words[1], unicast)};
}

/// Without what may differ between two legs. Each network may show a grandmaster of its own.
SdpMedia essence_of(SdpMedia media) {
  media.payload_type = 0;
  if (media.ptp) media.ptp.emplace();
  if (auto* audio = std::get_if<SdpAudio>(&media.format)) audio->samples_per_packet.reset();
  return media;
}

/// RFC 7104, 4.2: separate destination addresses.
void add_second_leg(Sdp& sdp, const Section& session, const Section& section, Unicast unicast) {
  const Line head = section.lines.front();
  const auto group = session.find("a=group:DUP ");
  if (!group) head.reject("a second m= section must be a copy of the first, and named in a=group:DUP");

  const auto [media, paths] = read_section(section, unicast);
  if (essence_of(media) != essence_of(sdp.media)) head.reject("the two legs must have one format and one media clock");
  // Of two sources in one filter, the first is the first section's and the second the other's.
  sdp.paths = {sdp.paths.front(), paths.back()};
  if (sdp.paths[0].group == sdp.paths[1].group && sdp.paths[0].source == sdp.paths[1].source) {
    head.reject("the two legs must differ in their group or their source");
  }
  if (media.payload_type != sdp.media.payload_type) sdp.paths[1].payload_type = media.payload_type;

  const auto mids = split(group->value, ' ');
  if (mids.size() == 2 && mids[0] == sdp.paths[1].mid) std::swap(sdp.paths[0], sdp.paths[1]);
  if (mids.size() != 2 || mids[0] == mids[1] || mids[0] != sdp.paths[0].mid || mids[1] != sdp.paths[1].mid) {
    group->reject("it must name the a=mid of each of the two m= sections");
  }
  if (const auto first = std::exchange(sdp.paths[0].payload_type, std::nullopt))
    sdp.paths[1].payload_type = std::exchange(sdp.media.payload_type, *first);
}

/// RFC 7104, 4.1 and 4.3: one section with separate source addresses, or with one source that sends twice.
void note_copies(Sdp& sdp, const Section& section) {
  sdp.is_sent_twice = sdp.paths.size() == 1 && section.find("a=ssrc-group:DUP ");
  if (sdp.paths.size() == 1) return;
  sdp.paths[0].mid = "primary";
  sdp.paths[1].mid = "secondary";
}

Sdp read_session(const Section& session) {
  const Line origin = session.need("o=");
  const auto words = split(origin.value, ' ');
  if (words.size() != 6) origin.reject("an origin has six words, as in o=- 1 0 IN IP4 10.1.0.5");
  // These only tell one session from another, and some gear puts a host's name or an overlong number in them.
  return {.name = sdp::safe_name(session.need("s=").value),
          .origin = parse_ipv4(words[5]).value_or(Ipv4{}),
          .session = whole_number<std::uint64_t>(words[1]).value_or(0),
          .version = whole_number<std::uint64_t>(words[2]).value_or(0)};
}

}  // namespace

std::optional<SdpOrigin> parse_origin(std::string_view text) {
  for (const std::string_view line : split(text, '\n')) {
    const auto words = split(sdp::trimmed(line), ' ');
    if (words.size() != 6 || !words[0].starts_with("o=")) continue;
    return SdpOrigin{fmt::format("{} {} {}", words[0], words[1], words[5]), words[1] != "0",
                     whole_number<std::uint64_t>(words[2]).value_or(0)};
  }
  return std::nullopt;
}

Result<Sdp> parse_sdp(std::string_view text, Unicast unicast) {
  try {
    const std::vector<Section> sections = sdp::sections_of(text);
    Sdp sdp = read_session(sections[0]);
    std::tie(sdp.media, sdp.paths) = read_section(sections[1], unicast);
    sections.size() > 2 ? add_second_leg(sdp, sections[0], sections[2], unicast) : note_copies(sdp, sections[1]);
    if (const auto line = sections[1].find("a=x-corvane-plant:"))
      sdp.plant = whole_number<std::uint32_t>(line->value).value_or(0);
    for (const Line& line : sections[1].all("a=extmap:")) {
      if (sdp.extensions.size() < kMostExtensions) sdp.extensions.push_back(sdp::plain(line.value, kLongestExtension));
    }
    return sdp;
  } catch (const Error& error) {
    return tl::unexpected(error);
  }
}

}  // namespace corvane::wire
