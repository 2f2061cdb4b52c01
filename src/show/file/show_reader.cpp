// Reads a show's own settings, has its parts read, and checks what only the whole can tell.
#include "show/addresses.hpp"
#include "show/budget.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"
#include "show/file/defaults.hpp"
#include "show/file/draft.hpp"
#include "show/file/limits.hpp"
#include "show/file/sites.hpp"
#include "show/identity.hpp"
#include "show/latency.hpp"
#include "show/narrow.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"
#include "show/units.hpp"
#include "show/words.hpp"
#include "timing/limits.hpp"
#include "timing/settings.hpp"
#include "wire/address_text.hpp"

namespace corvane::show::file {
namespace {

using media::kLongestLatency;

void check_latency(Table& top, const Show& show, bool from_option) {
  const Duration least = packet_time(show) + show.skew_window;
  if (show.latency >= least && show.latency <= kLongestLatency) return;

  const auto latency = top.find("latency");
  const auto window = top.find("skew_window");
  Place place = top;
  if (latency) place = *latency;
  if (window && (from_option || !latency)) place = *window;
  if (show.latency > kLongestLatency) {
    place.reject("--latency-ms is too long; keep it within {}", format_duration(kLongestLatency));
  }
  place.reject(
      "a latency of {} cannot hold a {} packet and the {} skew window; raise {} above {}, or narrow `skew_window`",
      format_duration(show.latency), format_duration(packet_time(show)), format_duration(show.skew_window),
      from_option ? "--latency-ms" : "`latency`", format_duration(least));
}

void check_own_latencies(Table& top, const Show& show) {
  const std::vector<Duration> packets = packet_times(show);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const Node& node = show.nodes[id];
    const Duration least = packets[id] + skew_window_of(show, id);
    if ((!node.own_latency.value && !node.skew_window) || latency_of(show, id) >= least) continue;
    top.reject(
        "\"{}\" has a latency of {}, which cannot hold a {} packet and its {} skew window; raise its `latency` above "
        "{}, narrow its `skew_window`, or lower its streams' `packet_samples`",
        node.name, format_duration(latency_of(show, id)), format_duration(packets[id]),
        format_duration(skew_window_of(show, id)), format_duration(least));
  }
}

void check_voters(Table& top, const Show& show) {
  for (const Node& node : show.nodes) {
    if (node.voter && node.forwards_ptp())
      top.reject("\"{}\" is not a boundary clock, so it cannot vote; take away its `voter = true`", node.name);
  }
  const auto voters = std::ranges::count_if(show.nodes, &Node::votes);
  const auto has = [&](Role role) { return std::ranges::count(show.nodes, role, &Node::role) > 0; };
  if (voters == 0 && std::ranges::any_of(show.nodes, &Node::is_grandmaster) && has(Role::device))
    top.reject("no node votes, so no device could lock; take away a `voter = false`");
  if (voters <= timing::kMostVoters) return;
  top.reject("{} nodes vote, and a ballot holds {}; set `voter = false` on the rest", voters, timing::kMostVoters);
}

void check_shared_boxes(Table& top, const Show& show) {
  for (const Node& node : show.nodes) {
    if (node.runs_on.empty()) continue;
    const std::optional<NodeId> device = find_node(show, node.runs_on);
    if (!device || show.nodes[*device].role != Role::device)
      top.reject("\"{}\" is to run on \"{:.64}\", which is no device of this show; change its `on`", node.name,
                 node.runs_on);
    if (std::ranges::count(show.nodes, node.runs_on, &Node::runs_on) > 1)
      top.reject("two controllers are to run on \"{}\"; change the `on` of one", node.runs_on);
  }
}

void check_loads(const Draft& draft) {
  const Show& show = draft.show;
  const std::vector<LinkLoad> loads = link_loads(show, show.routes);
  for (const Hop hop : overloaded(show, loads)) {
    const Link& link = show.links[hop.link];
    const Load& load = loads[hop.link][hop.direction];
    draft.link_places[hop.link].reject(
        "link \"{}\" would carry {:.0f} Mb/s {} to \"{}\", over {:.0f}% of its {}; raise its `rate`, or send fewer "
        "streams "
        "across it",
        link.name, load.bits_per_second / 1e6, word_for(hop.direction, kDirectionWords),
        show.nodes[link.to(hop.direction).node].name, kMostLinkShare * 100,
        format_bit_rate(static_cast<std::int64_t>(link.bits_per_second)));
  }
  const double most = kMostLinkShare / seconds(kLeastBetweenAHostsFrames);
  for (LinkId link = 0; link < loads.size(); ++link) {
    const Node& lower = show.nodes[show.links[link].lower.node];
    const double sent = loads[link].up.packets_per_second;
    if (lower.role != Role::device || show.is_undescribed(link) || sent <= most) continue;
    draft.link_places[link].reject(
        "\"{}\" would send {:.0f} packets a second, and a switch takes {:.0f} from one host; give its streams more "
        "`channels` or `packet_samples`, or share them among devices",
        lower.name, sent, most);
  }
}

/// A profile gives other keys their defaults, so it is read before them.
void read_ptp_profile(Table& top, timing::Profile& timing) {
  top.read("ptp_profile", timing.standard, kStandardWords);
  timing = usual_timing(timing.standard);
  const int fastest = timing.standard == timing::Standard::aes67 ? 0 : timing::kLogInterval;
  const int slowest = timing.standard == timing::Standard::st2059_2 ? 1 : timing::kLongestLogAnnounceInterval;
  top.read("log_announce_interval", timing.log_announce_interval, fastest, slowest);
  top.read("time_zone_minutes", timing.time_zone_minutes, -12 * 60, 14 * 60);
}

void read_marks(Table& top, Show& show) {
  wire::Marks marks;
  top.within("dscp", [&](Table& table) {
    table.read("timing", marks.timing, 0, wire::kHighestDscp);
    table.read("control", marks.control, 0, wire::kHighestDscp);
    table.read("audio", marks.audio, 0, wire::kHighestDscp);
    table.read("video", marks.video, 0, wire::kHighestDscp);
  });
  if (marks != wire::kDefaultMarks) show.dscp = marks;
}

/// 239.0 and 239.128 share their MAC addresses with groups that every switch floods, and 239.255 is for announcements.
void read_groups(Table& top, Show& show) {
  PerLeg<wire::Ipv4> ranges = kUsualGroups;
  top.within("groups", [&](Table& table) {
    for (const Leg leg : kLegs) {
      const auto given = table.find(name(leg));
      if (!given) continue;
      const std::string text(given->text());
      ranges[leg] = wire::parse_ipv4(text.substr(0, text.find('/'))).value_or(wire::Ipv4{});
      const std::uint32_t second = ranges[leg].bits >> 16 & 0xff;
      if (text != fmt::format("239.{}.0.0/16", second) || second % 128 == 0 || second == 255)
        given->expected("a range like \"239.69.0.0/16\", other than 239.0, 239.128 and 239.255");
    }
    if (ranges.red == ranges.blue) table.reject("red and blue have the same `groups`; give each a range of its own");
  });
  if (ranges != kUsualGroups) show.groups = ranges;
}

void choose_latency(const LoadOptions& options, Show& show) {
  const bool is_loosened = options.wall_clock_rehearsal && options.latency > show.latency;
  if (is_loosened) show.rehearsal_latency = options.latency;
  if (is_loosened || (options.wall_clock_rehearsal && show.rehearsal_latency && !options.latency))
    show.written_latency = std::exchange(show.latency, *show.rehearsal_latency);
  show.latency = options.latency.value_or(show.latency);
  if (show.rehearsal_latency.value_or(show.latency) < show.latency) show.rehearsal_latency.reset();
  if (show.rehearsal_latency == show.latency && !show.written_latency) show.written_latency = show.latency;
}

}  // namespace

/// A key added here also needs a line in export.cpp and in docs/reference/shows.md.
void read_settings(Table& top, Show& show) {
  show.name = std::filesystem::path(top.file).stem();
  top.read("name", show.name);
  top.read("was", show.was);
  if (std::max(show.name.size(), show.was.size()) > kMostTitleBytes)
    top.reject("the show's name is too long; use {} bytes at most", kMostTitleBytes);
  top.read("id", show.uid, kLeastUid, kGreatestUid);
  if (const auto key = top.find("key")) {
    key->reject(
        "keys do not belong in the show file; remove this line, run `corvane key new FILE`, and give --key FILE");
  }
  const auto start = top.find("start");
  show.start = start ? ShowTime{start->date().count()} : kUsualStart;
  top.read("latency", show.latency, 0s, kLongestLatency);
  if (top.find("rehearsal_latency"))
    top.read("rehearsal_latency", show.rehearsal_latency.emplace(), show.latency, kLongestLatency);
  top.read("skew_window", show.skew_window, 0s, 500ms);
  top.read("stamp_noise", show.stamp_noise, 0s, 100us);
  read_marks(top, show);
  read_groups(top, show);
  read_ptp_profile(top, show.timing);
  top.read("election", show.timing.election, kElectionWords);
  top.read("servo", show.timing.servo, kServoWords);
  top.read("delay_filter", show.timing.filter, kFilterWords);
  top.read("ptp_domain", show.timing.domain, 0, 127);
  top.read("uncalibrated", show.timing.uncalibrated, 0s, 1ms);
  top.read("grace", show.timing.grace, 0s, timing::kLongestGrace);
  top.read("venue", show.venue);
  top.read("surveyed", show.surveyed);
  top.read("drift_ppb", show.timing.drift_ppb, 0, 100'000);
}

void check_boxes(Table& top, const Show& show) {
  std::unordered_map<std::string_view, std::string_view> filled;
  for (const Node& node : show.nodes) {
    if (node.box.empty() && !node.box_names.empty()) continue;
    const auto [earlier, is_new] = filled.try_emplace(node.box.empty() ? node.name : node.box, node.name);
    if (!is_new)
      top.reject("the box {} cannot be both {} and {}; change a `box`", earlier->first, earlier->second, node.name);
  }
}

Show read_show(Table& top, const LoadOptions& options) {
  const WorkLimit limit;
  Draft draft{.sent_to = options.sent_to,
              .other_wavs = options.other_wavs,
              .wavs_may_be_missing = options.wavs_may_be_missing,
              .plant_has_wav = options.plant_has_wav,
              .is_for_apply = options.is_for_apply || options.sent_to != nullptr};
  read_settings(top, draft.show);
  draft.show.knows_named_delays = true;
  draft.show.timing.grace = options.grace.value_or(draft.show.timing.grace);
  draft.show.is_wall_clock_rehearsal = options.wall_clock_rehearsal;
  choose_latency(options, draft.show);
  Voters voters = Voters::few;
  top.read("voters", voters, kVotersWords);
  if (top.find("voters") && options.voters.value_or(voters) == voters) draft.show.voters_in_file = voters;
  Part own(top, draft.show.timing.election);
  std::vector<Table> site_blocks = top.blocks("site");
  top.finish();  // before the parts, so that a mistyped heading is not reported as the names that it left undefined

  draft.folder =
      options.sent_to ? options.sent_from : std::filesystem::absolute(top.file).parent_path().lexically_normal();
  if (options.sent_to && !site_blocks.empty()) {
    site_blocks.front().reject("the controller cannot open a site's file; send this show with `corvane show apply`");
  }
  Sites sites;
  std::vector<Part> parts = sites.read(site_blocks, own, options.sites);
  parts.push_back(std::move(own));
  read_plant(parts, draft);
  std::vector<Table> routes;
  for (Part& part : parts) {
    read_streams(part.streams, draft);
    std::ranges::move(part.routes, std::back_inserter(routes));
  }
  draft.show.any_address = options.any_address;
  assign_identities(draft.show);
  read_routes(routes, draft);
  if (options.narrow) narrow(draft.show);

  const bool follows_others = draft.show.timing.election == timing::ElectionKind::stock;
  const auto grandmasters = std::ranges::count_if(draft.show.nodes, &Node::is_grandmaster);
  if (const std::size_t most = kMostGrandmastersTimesNodes / draft.show.nodes.size();
      std::cmp_greater(grandmasters, most))
    top.reject("a show of this size can have {} grandmasters at most; take some away", most);
  if (!follows_others && grandmasters == 0) {
    top.reject(
        "the show has no clock; add a [[grandmaster]], write `grandmaster = true` on a device, or follow another "
        "maker's with `ptp_profile`");
  }
  choose_voters(draft.show, options.voters.value_or(voters));
  check_voters(top, draft.show);
  choose_keepers(draft.show);
  const auto is_host = [](const Node& it) { return it.role == Role::device || it.role == Role::grandmaster; };
  if (std::ranges::any_of(draft.show.nodes, is_host) && std::ranges::none_of(draft.show.nodes, &Node::keeper))
    top.reject("the show has no keeper; leave `keeper = false` out of a grandmaster or a device");
  assign_first_births(draft.show);
  check_boxes(top, draft.show);
  check_shared_boxes(top, draft.show);
  if (const Result<> apart = check_card_inputs(draft.show); !apart) top.reject("{}", apart.error().message);
  if (const Result<> apart = check_feeds(draft.show); !apart) top.reject("{}", apart.error().message);
  check_latency(top, draft.show, options.latency.has_value());
  check_own_latencies(top, draft.show);
  check_loads(draft);
  return std::move(draft.show);
}

}  // namespace corvane::show::file
