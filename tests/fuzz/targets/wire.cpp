// The standard formats. What parses must lie inside its input, and must parse the same after it has been written back.
#include "control/leader/sap_directory.hpp"
#include "control/validate.hpp"
#include "fuzz/forgery.hpp"
#include "fuzz/tape.hpp"
#include "media/description.hpp"
#include "media/feed_input.hpp"
#include "media/receiver.hpp"
#include "timing/extensions.hpp"
#include "wire/arp.hpp"
#include "wire/classify.hpp"
#include "wire/igmp.hpp"
#include "wire/ptp.hpp"
#include "wire/rtp.hpp"
#include "wire/sap.hpp"

namespace corvane::fuzz {
namespace {

using namespace wire;

bool same(const Datagram& one, const Datagram& other) {
  return one.source == other.source && one.destination == other.destination && one.dscp == other.dscp &&
         std::ranges::equal(one.payload, other.payload);
}

void check_frame(Bytes bytes) {
  const Traffic traffic = classify(bytes);
  const std::optional<Datagram> glance = peek_udp(bytes);
  const std::optional<Frame> frame = parse_frame(bytes);
  if (!frame) return;
  const Blob payload = blob_of(frame->datagram.payload);
  FrameBuffer buffer;
  if (const auto request = frame->content == Content::arp ? parse_arp_request(payload) : std::nullopt) {
    CORVANE_ASSERT(is_arp(build_arp_reply_frame(buffer, *request).subspan(kEthernetHeaderSize)));
  }
  if (frame->content != Content::udp) return;
  CORVANE_ASSERT(traffic == traffic_of(frame->datagram.dscp, glance ? glance->destination.port : 0));
  CORVANE_ASSERT(!glance || glance->destination == frame->datagram.destination);
  if (frame->datagram.source.address.is_multicast()) return;
  CORVANE_ASSERT(same(parse_frame(build_udp_frame(buffer, frame->datagram)).value().datagram, frame->datagram));
}

void feed_frame(Bytes input) {
  check_frame(input);
  check_frame(mended(input));
}

Inputs frames() {
  FrameBuffer buffer;
  Inputs seeds = sample_frames();
  seeds.push_back(blob_of(build_arp_reply_frame(buffer, {{2}, Ipv4::of(10, 1, 9, 9), Ipv4::of(10, 1, 0, 1)})));
  return seeds;
}

Blob rewritten(Bytes input) {
  const std::optional<ptp::Message> message = ptp::parse(input);
  timing::Extensions said;
  if (!message || !timing::parse_extensions(message->tlvs, said)) return {};
  CORVANE_ASSERT(blob_of(said.path_trace).size() + (said.ballot ? blob_of(said.ballot->bits).size() : 0) <
                 input.size());
  FrameBuffer buffer;
  ByteWriter out(buffer);
  ptp::begin(out, *message);
  if (said.reading) write(out, *said.reading);
  if (said.claim) write(out, *said.claim);
  if (said.echo) write(out, *said.echo);
  return blob_of(ptp::finish(out));
}

void feed_ptp(Bytes input) {
  const Blob once = rewritten(input);
  CORVANE_ASSERT(rewritten(once) == once);
}

std::vector<std::pair<Membership, bool>> mentions(const IgmpMessage& message) {
  std::vector<std::pair<Membership, bool>> all;
  message.for_each([&](Membership membership, bool wanted) { all.emplace_back(membership, wanted); });
  return all;
}

void feed_igmp(Bytes input) {
  const std::optional<IgmpMessage> message = IgmpMessage::parse(input);
  if (!message) return;
  auto said = mentions(*message);
  CORVANE_ASSERT(said.size() <= input.size() / 4);
  if (message->kind() != IgmpMessage::Kind::report || said.empty()) return;
  ReportBuilder builder;
  std::size_t added = 0;
  for (; added < said.size() && !builder.full(); ++added) {
    builder.add(said[added].first, said[added].second ? ReportBuilder::Says::joined : ReportBuilder::Says::left);
  }
  said.resize(added);
  const IgmpMessage again = IgmpMessage::parse(builder.finish(7)).value();
  CORVANE_ASSERT(mentions(again) == said && again.challenge() == 7u);
}

bool is_plain(std::string_view text) {
  return std::ranges::none_of(text, [](unsigned char letter) { return letter < ' '; });
}

void feed_sdp(Bytes input) {
  if (const Result<std::string> kept = media::feed_sdp(text_of(input))) CORVANE_ASSERT(media::feed_sdp(*kept) == *kept);
  const Result<Sdp> sdp = parse_sdp(text_of(input));
  if (!sdp) return CORVANE_ASSERT(is_plain(sdp.error().message));
  CORVANE_ASSERT(is_plain(sdp->name));
  const std::string written = write_sdp(*sdp);
  const Result<Sdp> again = parse_sdp(written);
  CORVANE_ASSERT(again && again->media == sdp->media && again->paths.front().group == sdp->paths.front().group);
  CORVANE_ASSERT(write_sdp(*again) == written);
  const media::Stream stream = media::foreign_stream(*sdp);
  CORVANE_ASSERT(control::makes_sense(stream));
  if (media::check_foreign(stream)) CORVANE_ASSERT(media::Packetiser(stream).largest_packet() <= kMaxDatagramPayload);
}

Inputs descriptions() {
  Inputs seeds{blob_of(
      "v=0\no=- 1 1 IN IP4 camera.local\ns=cam\nc=IN IP4 239.9.9.9/64\na=ts-refclk:ptp=IEEE1588-2008:traceable\n"
      "m=video 20000 RTP/AVP 112\na=rtpmap:112 raw/90000\na=framerate:59.94\n"
      "a=fmtp:112 sampling=YCbCr-4:2:2; width=1920; height=1080; depth=8; \n")};
  for (const show::Stream& stream : recording().show.streams) {
    seeds.push_back(blob_of(write_sdp(media::describe(stream.name, stream.media, {0x0011'22ff'fe33'4455, 127}))));
  }
  return seeds;
}

/// Each piece is a leg, how many milliseconds pass, and a packet of a feed from another clock.
void feed_resampler(Bytes input) {
  const media::FeedSource source =
      media::feed_source(
          "v=0\no=- 1 0 IN IP4 10.1.0.9\ns=a\na=extmap:1 urn:x-corvane:shift\nm=audio 5004 RTP/AVP 96\n"
          "c=IN IP4 239.9.9.9\na=rtpmap:96 L16/48000\n")
          .value();
  const auto feed = std::make_unique<media::FeedInput>(source, media::FeedSettings{.range = {10ms, 320ms}});
  media::MediaClock clock;
  clock.set({});
  LocalTime now = LocalTime{} + 24h;
  for (const Blob& piece : pieces_of(input)) {
    if (piece.size() < 2) continue;
    clock.move_to(now += piece[1] * 1ms);
    const Datagram datagram{
        {{0x0a01'0009 + piece[0] / 2U}, 5004}, source.stream.flows.red.group, 0, Bytes(piece).subspan(2)};
    feed->take(leg_of(piece[0] % 2), datagram, now, clock);
    feed->take_as_standby(leg_of(piece[0] % 2), datagram);
    feed->advance(clock);
    std::array<std::uint8_t, 48 * media::kSampleBytes> content{};
    feed->read(media::FeedInput::Lane::first, {media::sample_at(clock.now()).n / 48 * 48}, content);
  }
}

Inputs feeds() {
  std::vector<Blob> pieces;
  for (std::uint16_t each = 0; each < 150; ++each) {
    Blob& piece = pieces.emplace_back(2 + kRtpHeaderSize + 2 * 240);
    piece[1] = 5;
    write_rtp({false, 96, each, each * 240U, 1}, MutableBytes(piece).subspan(2));
  }
  return {joined(pieces)};
}

void feed_sap(Bytes input) {
  control::SapDirectory directory({});
  LocalTime now;
  for (const Blob& packet : pieces_of(input)) {
    const bool taken = directory.hear({{Ipv4::of(10, 1, 9, 9), kSapPort}, kSapGroup, 0, packet}, now += 100s);
    const Result<Sap> sap = parse_sap(packet);
    CORVANE_ASSERT(sap || !taken);
    if (sap) CORVANE_ASSERT(parse_sap(write_sap(*sap)).value() == *sap);
  }
  for (const auto& refusal : directory.list(now).refusals) CORVANE_ASSERT(is_plain(refusal.why));
}

Inputs announcements() {
  Inputs seeds;
  for (const Blob& sdp : descriptions()) {
    const auto packet = [&](bool deletion) {
      return write_sap({deletion, 1, Ipv4::of(10, 1, 9, 9), std::string(text_of(sdp))});
    };
    seeds.push_back(joined({packet(false), packet(true)}));
  }
  return seeds;
}

Inputs timing_messages() {
  return sample_payloads(
      [](const Frame& it) { return traffic_of(it.datagram.dscp, it.datagram.destination.port) == Traffic::timing; });
}

Inputs igmp_messages() {
  return sample_payloads([](const Frame& it) { return it.content == Content::igmp; });
}

const Enlist frame("frame", {feed_frame, frames});
const Enlist clocks("ptp", {feed_ptp, timing_messages});
const Enlist igmp("igmp", {feed_igmp, igmp_messages});
const Enlist feed("feed", {feed_resampler, feeds});
const Enlist sdp("sdp", {feed_sdp, descriptions});
const Enlist sap("sap", {feed_sap, announcements});

}  // namespace
}  // namespace corvane::fuzz
