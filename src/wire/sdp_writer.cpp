// Writes a session description.
#include <cmath>

#include "wire/address_text.hpp"
#include "wire/sdp.hpp"

namespace corvane::wire {
namespace {

std::string format_lines(int payload_type, const SdpAudio& audio) {
  std::string lines = fmt::format("a=rtpmap:{} L{}/48000/{}\r\n", payload_type, audio.bits, audio.channels);
  if (audio.samples_per_packet)
    lines += fmt::format("a=ptime:{:g}\r\n", std::round(*audio.samples_per_packet * 1000 / 48.0) / 1000);
  return lines;
}

// Wide is the only sender type of ST 2110-21 that a process on a shared machine can hope to be.
std::string format_lines(int payload_type, const SdpVideo& video) {
  const std::string per = video.rate_denominator == 1 ? "" : fmt::format("/{}", video.rate_denominator);
  return fmt::format(
      "a=rtpmap:{0} raw/90000\r\n"
      "a=fmtp:{0} sampling=YCbCr-4:2:2; width={1}; height={2}; exactframerate={3}{4}; depth={5}; TCS=SDR; "
      "colorimetry=BT709; PM=2110GPM; SSN=ST2110-20:2017; TP=2110TPW\r\n",
      payload_type, video.width, video.height, video.rate_numerator, per, video.bits);
}

std::string clock_line(const SdpPtpClock& clock) {
  if (!clock.grandmaster) return "a=ts-refclk:ptp=IEEE1588-2008:traceable\r\n";
  std::string identity;
  for (int shift = 56; shift >= 0; shift -= 8) identity += fmt::format("-{:02X}", *clock.grandmaster >> shift & 0xff);
  return fmt::format("a=ts-refclk:ptp=IEEE1588-2008:{}:{}\r\n", identity.substr(1), clock.domain);
}

std::string section(const SdpMedia& media, const SdpPath& path, const std::string& information) {
  const std::string group = dotted(path.group.address);
  const char* kind = std::holds_alternative<SdpAudio>(media.format) ? "audio" : "video";
  const int payload_type = path.payload_type.value_or(media.payload_type);
  std::string text = fmt::format("m={} {} RTP/AVP {}\r\n", kind, path.group.port, payload_type);
  if (!information.empty()) text += fmt::format("i={}\r\n", information.substr(0, information.find_first_of("\r\n")));
  text += fmt::format("c=IN IP4 {}{}\r\n", group, path.group.address.is_multicast() ? "/32" : "");
  if (path.source != Ipv4{}) text += fmt::format("a=source-filter: incl IN IP4 {} {}\r\n", group, dotted(path.source));
  text += std::visit([&](const auto& format) { return format_lines(payload_type, format); }, media.format);
  if (media.ptp) text += clock_line(*media.ptp);
  if (media.clock_offset) text += fmt::format("a=mediaclk:direct={}\r\n", *media.clock_offset);
  if (path.is_inactive) text += "a=inactive\r\n";
  if (!path.mid.empty()) text += fmt::format("a=mid:{}\r\n", path.mid);
  return text;
}

}  // namespace

std::string write_origin(const Sdp& sdp) {
  return fmt::format("o=- {} {} IN IP4 {}\r\n", sdp.session, sdp.version, dotted(sdp.origin));
}

std::string write_sdp(const Sdp& sdp) {
  std::string text = fmt::format("v=0\r\n{}s={}\r\nt=0 0\r\n", write_origin(sdp), sdp.name.empty() ? "-" : sdp.name);
  if (sdp.paths.size() == 2) text += fmt::format("a=group:DUP {} {}\r\n", sdp.paths[0].mid, sdp.paths[1].mid);
  if (sdp.plant != 0) text += fmt::format("a=x-corvane-plant:{}\r\n", sdp.plant);
  for (const std::string& extension : sdp.extensions) text += fmt::format("a=extmap:{}\r\n", extension);
  for (const SdpPath& path : sdp.paths) text += section(sdp.media, path, sdp.information);
  return text;
}

}  // namespace corvane::wire
