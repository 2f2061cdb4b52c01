#include "wire/ptp.hpp"

namespace corvane::wire::ptp {
namespace {

constexpr std::uint8_t kVersion = 2;
constexpr std::size_t kLengthOffset = 2;
constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::int64_t kLastSecond = std::int64_t{1} << 32;  // in 2106; later times would overflow our sums

/// The fields that a Message leaves out because they are fixed or follow from the others.
struct Framing {
  std::uint8_t type = 0;
  std::uint8_t version = kVersion;
  std::uint16_t length = 0;
  std::uint8_t control = 0;
  std::int64_t seconds = 0;
  std::uint32_t nanoseconds = 0;
};

/// Table 23, which version 1 hardware reads.
std::uint8_t control_of(Type type) {
  switch (type) {
    case Type::sync:
      return 0;
    case Type::delay_req:
      return 1;
    case Type::follow_up:
      return 2;
    case Type::delay_resp:
      return 3;
    case Type::management:
      return 4;
    default:
      return 5;
  }
}

bool is_known(Type type) { return control_of(type) != 5 || type == Type::announce || type == Type::signaling; }

void header(auto& field, auto& message, Framing& framing) {
  field(framing.type, framing.version, framing.length, message.domain);
  field.skip(1);
  field(message.flags, message.correction);
  field.skip(4);
  field(message.source.clock, message.source.number, message.sequence, framing.control, message.log_interval);
}

void body(auto& field, auto& message, Framing& framing) {
  const bool addressed = message.type == Type::signaling || message.type == Type::management;
  if (!addressed) {
    field.template sized<6>(framing.seconds);
    field(framing.nanoseconds);
  }
  if (message.type == Type::delay_resp || addressed) field(message.target.clock, message.target.number);
  if (message.type == Type::management) {
    field(message.starting_boundary_hops, message.boundary_hops, message.action);
    field.skip(1);
  }
  if (message.type == Type::announce) {
    auto& leader = message.grandmaster;
    field(message.utc_offset);
    field.skip(1);
    field(leader.priority1, leader.clock_class, leader.accuracy, leader.variance, leader.priority2, leader.identity);
    field(message.steps_removed, message.time_source);
  }
}

}  // namespace

std::optional<Message> parse(Bytes payload) {
  if (payload.size() < kLengthOffset + 2) return std::nullopt;
  const auto length = load_be<std::uint16_t>(&payload[kLengthOffset]);
  if (length > payload.size()) return std::nullopt;

  ByteReader in(payload.first(length));
  Message message;
  Framing framing;
  header(in, message, framing);
  message.type = static_cast<Type>(framing.type & 0x0f);
  if (is_known(message.type)) {
    body(in, message, framing);
    message.tlvs = in.rest();
  }
  message.action = static_cast<Action>(static_cast<std::uint8_t>(message.action) & 0x0f);
  if (!in.ok() || (framing.version & 0x0f) != kVersion) return std::nullopt;
  if (framing.seconds >= kLastSecond || framing.nanoseconds >= kSecond) return std::nullopt;
  message.timestamp = {framing.seconds * kSecond + framing.nanoseconds};
  return message;
}

void begin(ByteWriter& out, const Message& message) {
  const std::int64_t ns = std::max<std::int64_t>(message.timestamp.ns, 0);
  Framing framing{.type = static_cast<std::uint8_t>(message.type),
                  .control = control_of(message.type),
                  .seconds = ns / kSecond,
                  .nanoseconds = static_cast<std::uint32_t>(ns % kSecond)};
  header(out, message, framing);
  body(out, message, framing);
}

Bytes finish(ByteWriter& out) {
  const MutableBytes message = out.written();
  store_be(&message[kLengthOffset], static_cast<std::uint16_t>(message.size()));
  return message;
}

std::optional<Tlv> next_tlv(Bytes& tlvs) {
  ByteReader in(tlvs);
  Tlv tlv;
  std::uint16_t length = 0;
  in(tlv.type, length);
  tlv.value = in.take(length);
  if (!in.ok()) return std::nullopt;
  tlvs = in.rest();
  return tlv;
}

}  // namespace corvane::wire::ptp
