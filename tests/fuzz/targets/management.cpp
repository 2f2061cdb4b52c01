// PTP's management messages, into a leading grandmaster. It may answer, but nothing may change, and no answer may ask.
#include "fuzz/target.hpp"
#include "timing/ptp_clock.hpp"
#include "timing/settings.hpp"

namespace corvane::fuzz {
namespace {

namespace ptp = wire::ptp;

constexpr ptp::PortIdentity kAsker{0xaabbcc'fffe'000001, 1};
constexpr std::size_t kLongestAnswer = 100;

struct Answers : timing::Transmitter {
  void transmit(PortId, const wire::Datagram& datagram, timing::Ticket) override {
    const ptp::Message message = ptp::parse(datagram.payload).value();
    if (message.type != ptp::Type::management) return;
    Bytes tlvs = message.tlvs;
    CORVANE_ASSERT(ptp::next_tlv(tlvs) && tlvs.empty() && datagram.payload.size() <= kLongestAnswer);
    CORVANE_ASSERT(!ptp::requested_id(message));
    ++count;
  }

  std::size_t count = 0;
};

void feed_management(Bytes input) {
  Answers answers;
  const timing::Settings settings{.identity = 42, .role = timing::ClockRole::candidate, .ports = {{}, {}}};
  LocalTime now;
  timing::PtpClock clock(settings, now, ShowTime{} + 500'000h, 1, answers);
  clock.on_carrier(0, true);
  for (; !clock.timeline(); now += timing::kInterval) clock.run(now);
  clock.run(now);

  const timing::ClockStatus before = clock.status();
  for (const Blob& piece : pieces_of(input)) {
    const std::optional<ptp::Message> message = ptp::parse(piece);
    if (message && message->type != ptp::Type::management) continue;
    answers.count = 0;
    clock.on_message(0, {.payload = piece}, now);
    CORVANE_ASSERT(answers.count <= (message && ptp::requested_id(*message) ? settings.ports.size() : 0));
  }
  CORVANE_ASSERT(!clock.run(now).steered && clock.status() == before);
}

Blob message_with(ptp::Action action, auto write_tlv) {
  std::array<std::uint8_t, 128> room{};
  ByteWriter out(room);
  ptp::begin(out, {.type = ptp::Type::management, .source = kAsker, .target = ptp::kEveryPort, .action = action});
  write_tlv(out);
  return blob_of(ptp::finish(out));
}

Inputs requests() {
  Inputs seeds{
      message_with(ptp::Action::command, [](ByteWriter& out) { write_management(out, ptp::SmpteMetadata{}); })};
  for (const ptp::Action action : {ptp::Action::get, ptp::Action::set, ptp::Action::response, ptp::Action::command}) {
    for (std::uint16_t id = 0x2000; id <= 0x2005; ++id) {
      seeds.push_back(message_with(
          action, [id](ByteWriter& out) { ptp::write_tlv(out, ptp::TlvType::management, [&] { out(id); }); }));
    }
  }
  return seeds;
}

const Enlist management("management", {feed_management, requests});

}  // namespace
}  // namespace corvane::fuzz
