#include "worlds/rig/briefing.hpp"

#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<corvane::Duration> {
  static void to_json(json& value, corvane::Duration span) { value = span.count(); }
  static void from_json(const json& value, corvane::Duration& span) { span = corvane::Duration{value.get<long>()}; }
};

namespace corvane::worlds {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunOptions, out, seed, stamps, listen, pcap)
}

namespace corvane::rig {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FarEnd, udp_port, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Wiring, run, bundle_bytes, sockets, far_ends)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seat, cores, priority)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Briefing, node, show, options, wiring, seat, tick, frames)

// CBOR rather than JSON, whose strings cannot hold every path.
std::string encode(const Briefing& briefing) {
  std::string text;
  nlohmann::json::to_cbor(briefing, text);
  return text;
}

Briefing decode_briefing(std::string_view text) { return nlohmann::json::from_cbor(text).get<Briefing>(); }

}  // namespace corvane::rig
