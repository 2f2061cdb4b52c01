// A key added here also needs a line in export.cpp and in docs/reference/shows.md.
#include "show/file/node_keys.hpp"

#include "media/sample_time.hpp"
#include "show/file/labels_reader.hpp"
#include "show/words.hpp"
#include "wire/address_text.hpp"

namespace corvane::show::file {
namespace {

void read_display_keys(Table& table, Node& node) {
  int first = node.first_display + 1;
  table.read("first_display", first, 1, kMostOutputs);
  node.first_display = static_cast<std::uint16_t>(first - 1);
  if (node.kind == DeviceKind::led_processor && node.displays == 0) node.displays = kMostOutputs;
  table.read("displays", node.displays, 0, kMostOutputs);
}

/// The node may have the answer of `[defaults.wall]` already.
void read_refuse_clock(Table& table, Node& node) {
  std::optional<bool> refuses;
  table.read("refuse_clock", refuses);
  node.refuse_clock = refuses.value_or(node.refuse_clock);
  const bool is_welcome = refuses ? !*refuses : node.guest_clock == GuestClock::welcome;
  node.guest_clock = is_welcome ? GuestClock::welcome : GuestClock::by_default;
}

}  // namespace

void read_address(Table& table, std::string_view key, wire::Ipv4& address) {
  const auto given = table.find(key);
  if (!given) return;
  const std::optional<wire::Ipv4> parsed = wire::parse_ipv4(given->text());
  if (!parsed || parsed->is_multicast()) given->expected("a host's IPv4 address, such as \"10.1.0.5\"");
  address = *parsed;
}

void read_node_keys(Table& table, Node& node) {
  read_oscillator_keys(table, node.oscillator);
  if (node.role == Role::network_switch) {
    table.read("ptp", node.ptp, kPtpWords);
    table.read("timing_priority", node.timing_priority);
  }
  if (keeps_time(node.role)) table.read("voter", node.voter_in_file);
  if (node.role == Role::device || node.role == Role::grandmaster) {
    table.read("box", node.box);
    table.read("keeper", node.keeper_in_file);
  }
  if (node.role != Role::network_switch && node.role != Role::wall_socket) {
    table.read("earlier_names", node.earlier_names);
    table.read("box_names", node.box_names);
  }
  if (node.role == Role::wall_socket) read_refuse_clock(table, node);
  if (node.role == Role::controller) table.read("on", node.runs_on);
  if (node.role == Role::device) table.read("grandmaster", node.may_lead);
  if (node.is_grandmaster()) {
    table.read("priority1", node.priority1, 0, 255);
    table.read("priority2", node.priority2, 0, 255);
  }
  if (node.role == Role::grandmaster) table.read("reference", node.reference);
  if (node.role == Role::device) {
    table.read("outputs", node.outputs, 0, kMostOutputs);
    read_display_keys(table, node);
    table.read("mute_when_unlocked", node.mute_when_unlocked);
    table.read("latency", node.own_latency.value, 0s, media::kLongestLatency);
    table.read("skew_window", node.skew_window, 0s, 500ms);
    read_delay_keys(table, node.delay_samples);
    read_address(table, "red_address", node.addresses.red);
    read_address(table, "blue_address", node.addresses.blue);
    read_labels(table, node.outputs, "output", node.labels);
  }
}

void read_oscillator_keys(Table& table, Oscillator& oscillator) {
  table.read("error_ppm", oscillator.error_ppm, -100, 100);
  table.read("wander_ppb", oscillator.wander_ppb, 0, 1000);
}

void read_link_keys(Table& table, Link& link) {
  table.read("length_m", link.length_m, 0, 200'000);
  if (const auto rate = table.find("rate")) link.bits_per_second = rate->bit_rate(10'000'000, 800'000'000'000);
  if (const auto buffer = table.find("buffer")) link.buffer_bytes = buffer->byte_size(2 << 10, 256 << 20);
  table.read("asymmetry", link.asymmetry, -1ms, 1ms);
  table.read("calibration", link.calibration, -1ms, 1ms);
}

void read_delay_keys(Table& table, std::int32_t& samples) {
  table.read("delay_samples", samples, 0, media::kMaxDelaySamples);
  if (const auto delay = table.find("delay")) {
    if (table.find("delay_samples")) delay->reject("`delay` and `delay_samples` say the same thing; keep one");
    const Duration most = 1s * media::kMaxDelaySamples / media::kSampleRate;
    samples = static_cast<std::int32_t>(std::lround(seconds(delay->duration(0s, most)) * media::kSampleRate));
  }
}

}  // namespace corvane::show::file
