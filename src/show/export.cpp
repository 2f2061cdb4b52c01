#include "show/export.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "control/request.hpp"
#include "control/table/feed.hpp"
#include "media/description.hpp"
#include "media/packetiser.hpp"
#include "show/added_block.hpp"
#include "show/backups.hpp"
#include "show/card_inputs.hpp"
#include "show/file/defaults.hpp"
#include "show/file/node_keys.hpp"
#include "show/guest_clocks.hpp"
#include "show/identity.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "show/units.hpp"
#include "show/voters.hpp"
#include "show/words.hpp"
#include "wire/address_text.hpp"

namespace corvane::show {
namespace {

enum class Form : std::uint8_t { whole, for_crew, for_apply };

/// toml++ sorts keys, and a listing reads better with each name first, so it is asked only to quote.
class Listing {
 public:
  explicit Listing(Form form) : form_(form) {}

  bool is_export() const { return form_ != Form::for_apply; }
  bool is_for_crew() const { return form_ == Form::for_crew; }

  void block(std::string_view heading) { text_ << "\n[[" << heading << "]]\n"; }

  template <class T>
  void put(std::string_view key, const T& value) {
    text_ << key << " = ";
    if constexpr (std::is_same_v<T, Duration>) {
      text_ << '"' << format_duration(value) << '"';
    } else if constexpr (std::is_arithmetic_v<T>) {
      text_ << fmt::to_string(value);
    } else if constexpr (std::is_same_v<T, ShowTime>) {
      text_ << fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(value.ns / 1'000'000'000), value.ns % 1'000'000'000);
    } else {
      text_ << toml::toml_formatter(toml::value<std::string>(std::string(value)),
                                    toml::format_flags::allow_unicode_strings);
    }
    text_ << '\n';
  }

  /// `usual` is what the reader takes when the key is absent.
  template <class T>
  void put(std::string_view key, const T& value, const std::type_identity_t<T>& usual) {
    if (!is_for_crew() || value != usual) put(key, value);
  }

  /// `id` is left out if it is zero.
  void put_identity(const std::string& name, const std::string& was, Uid uid, std::uint32_t birth = 0) {
    put("name", name);
    if (!was.empty()) put("was", was);
    if (uid != 0) text_ << fmt::format("id = {:#010x}\n", std::uint64_t{birth} << 32 | uid);
  }

  /// A name has only plain characters.
  void put_names(std::string_view key, const std::vector<std::string>& names) {
    text_ << fmt::format("{} = [\"{}\"]\n", key, fmt::join(names, "\", \""));
  }

  void put_labels(const Labels& labels) {
    std::vector<std::string> texts;
    std::ranges::transform(labels.texts, std::back_inserter(texts), in_quotes);
    if (!texts.empty()) text_ << fmt::format("labels = [{}]\n", fmt::join(texts, ", "));
  }

  void put_groups(PerLeg<wire::Ipv4> ranges) {
    text_ << fmt::format("groups = {{ red = \"{}/16\", blue = \"{}/16\" }}\n", wire::dotted(ranges.red),
                         wire::dotted(ranges.blue));
  }

  void put_marks(const wire::Marks& marks) {
    text_ << fmt::format("dscp = {{ timing = {}, control = {}, audio = {}, video = {} }}\n", marks.timing,
                         marks.control, marks.audio, marks.video);
  }

  void put_lines(std::string_view key, std::string lines) {
    std::erase(lines, '\r');
    constexpr auto kFlags = toml::format_flags::allow_unicode_strings | toml::format_flags::allow_multi_line_strings;
    text_ << key << " = " << toml::toml_formatter(toml::value<std::string>(lines), kFlags) << '\n';
  }

  std::string text() const { return text_.str(); }

 private:
  Form form_;
  std::ostringstream text_;
};

void list_cabling(Listing& out, const Show& show, NodeId id) {
  const Node& node = show.nodes[id];
  const bool is_switch = node.role == Role::network_switch;
  if (is_switch) out.put("network", name(node.network));
  for (const Leg leg : kLegs) {
    const auto link = uplink_of(show, id, leg);
    if (link && !show.is_undescribed(*link))
      out.put(is_switch ? "uplink" : name(leg), show.nodes[show.links[*link].upper.node].name);
  }
}

/// The zone that a node has if the file gives it none.
std::string inherited_zone(const Show& show, const Node& node) {
  return node.role == Role::network_switch ? "" : show.nodes[show.links[node.ports.front()].upper.node].zone;
}

void list_node(Listing& out, const Show& show, NodeId id, bool names_voters) {
  static const Node usual;
  const Node& node = show.nodes[id];
  out.block(word_for(node.role, kRoleWords));
  out.put_identity(node.name, node.was, out.is_export() || node.has_written_id ? node.uid : 0, node.birth);
  if (!node.box.empty()) out.put("box", node.box);
  const bool is_box = node.role != Role::network_switch && node.role != Role::wall_socket;
  // A file whose `box` is among them would take the place back from any later spare.
  std::vector<std::string> earlier_names = node.earlier_names;
  std::erase(earlier_names, node.box);
  if (is_box && !earlier_names.empty()) out.put_names("earlier_names", earlier_names);
  if (is_box && !node.box_names.empty()) out.put_names("box_names", node.box_names);
  if (node.keeper_in_file) out.put("keeper", *node.keeper_in_file);
  if (node.role == Role::device) out.put("kind", word_for(node.kind, kKindWords));
  if (!node.zone.empty()) out.put("zone", node.zone, inherited_zone(show, node));
  list_cabling(out, show, id);
  if (node.oscillator.error_ppm) out.put("error_ppm", *node.oscillator.error_ppm);
  out.put("wander_ppb", node.oscillator.wander_ppb, usual.oscillator.wander_ppb);
  if (node.role == Role::network_switch) {
    out.put("ptp", word_for(node.ptp, kPtpWords), word_for(usual.ptp, kPtpWords));
    out.put("timing_priority", node.timing_priority, usual.timing_priority);
  }
  if (node.refuse_clock || node.guest_clock == GuestClock::welcome || inherits_its_clock(show, node))
    out.put("refuse_clock", node.refuse_clock);
  if (!node.runs_on.empty()) out.put("on", node.runs_on);
  if (node.may_lead) out.put("grandmaster", true);
  if (node.is_grandmaster()) {
    out.put("priority1", node.priority1, usual.priority1);
    out.put("priority2", node.priority2, usual.priority2);
  }
  if (node.role == Role::grandmaster) out.put("reference", node.reference, usual.reference);
  if (node.role == Role::device) {
    for (const Leg leg : kLegs) {
      if (node.addresses[leg] != wire::Ipv4{})
        out.put(fmt::format("{}_address", name(leg)), wire::dotted(node.addresses[leg]));
    }
    out.put("outputs", node.outputs, usual.outputs);
    if (node.own_latency.value) out.put("latency", *node.own_latency.value);
    if (node.skew_window) out.put("skew_window", *node.skew_window);
    out.put("delay_samples", node.delay_samples, usual.delay_samples);
    if (node.first_display > 0) out.put("first_display", node.first_display + 1);
    if (node.displays != (node.kind == DeviceKind::led_processor ? file::kMostOutputs : 0))
      out.put("displays", node.displays);
    out.put("mute_when_unlocked", node.mute_when_unlocked, usual.mute_when_unlocked);
    out.put_labels(node.labels);
  }
  if (keeps_time(node.role) && (names_voters || node.voter_in_file)) out.put("voter", node.voter);
}

void list_link(Listing& out, const Show& show, const Link& link) {
  const Link usual = file::usual_link(show.nodes[link.lower.node].role);
  const auto settings = [](const Link& it) {
    return std::tie(it.length_m, it.bits_per_second, it.buffer_bytes, it.asymmetry, it.calibration);
  };
  const auto rate = [](const Link& it) { return format_bit_rate(static_cast<std::int64_t>(it.bits_per_second)); };
  if (out.is_for_crew() && settings(link) == settings(usual)) return;
  out.block("link");
  out.put("name", link.name);
  out.put("length_m", link.length_m, usual.length_m);
  out.put("rate", rate(link), rate(usual));
  out.put("buffer", format_byte_size(link.buffer_bytes), format_byte_size(usual.buffer_bytes));
  out.put("asymmetry", link.asymmetry, usual.asymmetry);
  out.put("calibration", link.calibration, usual.calibration);
}

void list_stream(Listing& out, const Show& show, const Stream& stream, const CardInputs& card_inputs) {
  out.block("stream");
  out.put_identity(stream.name, stream.was, out.is_export() || stream.has_written_id ? stream.media.uid : 0,
                   stream.media.birth);
  if (stream.ssrc_offset != 0) out.put("ssrc_offset", stream.ssrc_offset);
  if (!has_natural_group(stream)) out.put("group", wire::dotted(stream.media.flows.red.group.address));
  out.put("from", show.nodes[stream.sender].name);
  out.put_labels(stream.labels);
  if (const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format)) {
    out.put("channels", audio->channels);
    out.put("packet_samples", audio->samples_per_packet, media::audio_format(audio->channels).samples_per_packet);
    if (!card_inputs.empty()) out.put("card_inputs", format_card_inputs(card_inputs));
    if (!stream.wav.empty()) out.put("wav", stream.wav);
    if (stream.feed && stream.feed->buffer) out.put("buffer", *stream.feed->buffer);
    for (const Leg leg : kLegs) {
      if (stream.feed && stream.feed->senders[leg] != wire::Ipv4{})
        out.put(fmt::format("{}_sender", name(leg)), wire::dotted(stream.feed->senders[leg]));
    }
    if (stream.feed) out.put_lines("sdp", stream.feed->sdp);
    return;
  }
  const auto& video = std::get<media::VideoFormat>(stream.media.format);
  out.put("picture", fmt::format("{}x{}", video.width, video.height));
  out.put("rate", fmt::format("{}/{}", video.rate_numerator, video.rate_denominator));
  out.put("pacing", word_for(video.pacing, kPacingWords), word_for(media::VideoFormat{}.pacing, kPacingWords));
}

/// A plant can have a foreign stream under the name of one of its own, as after a restore. A file cannot.
void rename_foreign_namesakes(Show& show) {
  std::vector<std::string*> labels;
  for (Route& route : show.routes) labels.push_back(&route.foreign_backup);
  for (ForeignRoute& each : show.foreign_routes) labels.insert(labels.end(), {&each.name, &each.route.foreign_backup});
  std::set<std::string> own;
  for (const Stream& stream : show.streams) own.insert(stream.name);
  std::set<std::string> taken = own;
  for (const std::string* label : labels) taken.insert(*label);
  std::map<std::string, std::string> renamed;
  for (std::string* label : labels) {
    if (!own.contains(*label)) continue;
    std::string& name = renamed[*label];
    for (int count = 1; name.empty(); ++count) {
      const std::string suffix = count == 1 ? "-foreign" : fmt::format("-foreign-{}", count);
      const std::string tried = label->substr(0, control::kLongestName - suffix.size()) + suffix;
      if (taken.insert(tried).second) name = tried;
    }
    *label = name;
  }
}

void list_route(Listing& out, const Show& show, const Route& route, const std::string& stream) {
  out.block("route");
  out.put("stream", stream);
  out.put("to", show.nodes[route.receiver].name);
  out.put("first_channel", route.media.first_channel + 1, 1);
  out.put("channels", int{route.media.channels}, control::channels_of(route.media.stream) - route.media.first_channel);
  out.put("output", route.media.output + 1);
  // To an apply, a route that names no delay leaves its outputs the one that the crew gave them.
  if (out.is_for_crew() || route.pins_delay || route.had_named_delay ||
      route.media.delay_samples != show.nodes[route.receiver].delay_samples)
    out.put("delay_samples", route.media.delay_samples);
  if (route.media.stream.dialect)
    out.put_lines("sdp", wire::write_sdp(media::describe_foreign(stream, route.media.stream)));
  const std::optional<media::Backup>& backup = route.media.backup;
  // In a show that an earlier build stored, a route may still have a backup from a stream that was removed.
  if (!backup || backup_name(show, route).empty()) return;
  out.put("backup", backup_name(show, route));
  out.put("backup_first_channel", backup->first_channel + 1);
  if (backup->stream.dialect)
    out.put_lines("backup_sdp", wire::write_sdp(media::describe_foreign(route.foreign_backup, backup->stream)));
}

void list_settings(Listing& out, const Show& show) {
  static const Show usual;
  const timing::Profile usual_timing = file::usual_timing(show.timing.standard);
  out.put_identity(show.name, show.was,
                   show.uid == uid_from(show.was.empty() ? show.name : show.was, 0) ? 0 : show.uid);
  out.put("start", show.start, file::kUsualStart);
  out.put("latency", show.latency);
  if (show.rehearsal_latency) out.put("rehearsal_latency", *show.rehearsal_latency);
  out.put("skew_window", show.skew_window, usual.skew_window);
  out.put("stamp_noise", show.stamp_noise, usual.stamp_noise);
  if (show.timing.standard != timing::Standard::none)
    out.put("ptp_profile", word_for(show.timing.standard, kStandardWords));
  if (show.timing.log_announce_interval)
    out.put("log_announce_interval", int{show.timing.log_announce()},
            usual_timing.log_announce_interval.value_or(INT8_MAX));
  if (show.timing.time_zone_minutes != 0) out.put("time_zone_minutes", show.timing.time_zone_minutes);
  out.put("election", word_for(show.timing.election, kElectionWords), word_for(usual_timing.election, kElectionWords));
  if (!out.is_export() && show.voters_in_file) out.put("voters", word_for(*show.voters_in_file, kVotersWords));
  if (show.timing.servo == timing::ServoKind::pi) out.put("servo", word_for(show.timing.servo, kServoWords));
  out.put("delay_filter", word_for(show.timing.filter, kFilterWords), word_for(usual_timing.filter, kFilterWords));
  out.put("ptp_domain", show.timing.domain, usual_timing.domain);
  out.put("uncalibrated", show.timing.uncalibrated, usual_timing.uncalibrated);
  if (!show.venue.empty()) out.put("venue", show.venue);
  if (show.surveyed) out.put("surveyed", show.surveyed);
  if (show.timing.grace > 0s) out.put("grace", show.timing.grace);
  out.put("drift_ppb", show.timing.drift_ppb, usual_timing.drift_ppb);
  if (show.groups) out.put_groups(*show.groups);
  if (show.dscp) out.put_marks(*show.dscp);
  if (const auto network = std::ranges::find(show.nodes, true, &Node::undescribed); network != show.nodes.end()) {
    out.put("defaults.switch.ptp", word_for(network->ptp, kPtpWords),
            word_for(file::usual_undescribed_ptp(show.timing.election), kPtpWords));
    out.put("defaults.switch.timing_priority", network->timing_priority, Node{}.timing_priority);
  }
}

/// True if a file with only the author's `voter` lines would give the show the voters that it has.
bool has_usual_voters(const Show& show) {
  Show read = show;
  for (Node& node : read.nodes) node.voter_in_file = node.voter_in_file ? std::optional(node.voter) : std::nullopt;
  choose_voters(read, Voters::few);
  return std::ranges::equal(show.nodes, read.nodes, {}, &Node::voter, &Node::voter);
}

std::string listing_of(const Show& revised, Form form) {
  Show show = without_removed(revised);
  rename_foreign_namesakes(show);
  Listing out(form);
  list_settings(out, show);
  const bool names_voters = form == Form::whole || (form == Form::for_crew && !has_usual_voters(show));
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (!show.nodes[node].undescribed) list_node(out, show, node, names_voters);
  }
  for (const Link& link : show.links) list_link(out, show, link);
  const std::vector<CardInputs> card_inputs = out.is_for_crew() ? card_inputs_of(show) : unusual_card_inputs(show);
  for (const Stream& stream : show.streams) {
    // To an apply, a stream that names none keeps those that it has.
    list_stream(out, show, stream, out.is_export() ? card_inputs[stream.media.id] : stream.card_inputs);
  }
  for (const Route& route : show.routes) list_route(out, show, route, show.name_of(route.media.stream.id));
  for (const auto& [label, route] : show.foreign_routes) list_route(out, show, route, label);
  return out.text();
}

}  // namespace

std::string to_toml(const Show& show) { return listing_of(show, Form::whole); }

std::string to_toml_for_crew(const Show& show) { return listing_of(show, Form::for_crew); }

std::string to_toml_for_apply(const Show& file) { return listing_of(file, Form::for_apply); }

std::string wav_line(const std::filesystem::path& wav) {
  Listing out(Form::whole);
  out.put("wav", wav);
  return out.text();
}

}  // namespace corvane::show
