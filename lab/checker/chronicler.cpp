#include "checker/chronicler.hpp"

#include <algorithm>
#include <map>

#include "evidence/condenser.hpp"
#include "media/cadence.hpp"
#include "show/latency.hpp"

namespace corvane::checker {
namespace {

constexpr std::int64_t kSlices = 480;

/// The picture needs only a sample of the clocks. The verdict on `time` is exact.
constexpr Duration kLookInterval = 125ms;

class Extremes {
 public:
  void add(Duration value) {
    least_ = std::min(least_, value);
    most_ = std::max(most_, value);
  }
  void widen(std::optional<Duration>& spread) const {
    if (least_ <= most_) note_worst(spread, most_ - least_);
  }

 private:
  Duration least_ = Duration::max();
  Duration most_ = Duration::min();
};

std::string_view word_for(const show::Impairment& impairment) {
  constexpr std::string_view kWords[] = {"cut",    "flap",      "loss",   "loss",    "delay",
                                         "jitter", "duplicate", "replay", "corrupt", "flood"};
  static_assert(std::size(kWords) == std::variant_size_v<show::Impairment>);
  return kWords[impairment.index()];
}

std::vector<FaultMark> mark_faults(const show::Show& show, const History& history) {
  std::map<std::tuple<TrueTime, TrueTime, std::string_view>, std::vector<std::string_view>> victims;
  const auto add = [&](Span span, std::string_view kind, std::string_view victim) {
    // In real time the targets of one event are hit one after another.
    const auto rounded = [&](TrueTime at) {
      return TrueTime{} + (std::min(at, history.end()) - TrueTime{} + 50ms) / 100ms * 100ms;
    };
    victims[{rounded(start_of(span)), rounded(end_of(span)), kind}].push_back(victim);
  };
  for (LinkId link = 0; link < show.links.size(); ++link) {
    for (const LinkEpisode& each : history.link(link)) {
      add(each.span, word_for(each.fault.impairment), show.links[link].name);
    }
  }
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const NodeHistory& past = history.node(node);
    for (const Span span : past.frozen) add(span, "freeze", show.nodes[node].name);
    for (const Span span : past.off()) {
      if (start_of(span) > TrueTime{} && start_of(span) < history.end()) add(span, "power off", show.nodes[node].name);
    }
  }
  for (const HeatEpisode& heat : history.heats()) add(heat.span, "heat", show.nodes[heat.node].name);

  std::vector<FaultMark> marks;
  for (const auto& [fault, names] : victims) {
    const auto& [from, until, kind] = fault;
    const std::string others = names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "";
    marks.push_back({from, until, fmt::format("{}: {}{}", kind, names.front(), others)});
  }
  return marks;
}

}  // namespace

Chronicler::Chronicler(CheckContext& context) : context_(context), chronicle_(context.report.chronicle) {
  const Duration length = context.history.end() - TrueTime{};
  chronicle_.slice = std::max(kLookInterval, length / kSlices);
  chronicle_.slices.resize(static_cast<std::size_t>(std::max<std::int64_t>(length / chronicle_.slice, 1)));
  chronicle_.faults = mark_faults(context.show, context.history);
}

void Chronicler::for_each_slice(TrueTime from, TrueTime until, auto mark) {
  const auto index = [&](TrueTime at) {
    return std::clamp<std::int64_t>((at - TrueTime{}) / chronicle_.slice, 0, std::ssize(chronicle_.slices) - 1);
  };
  const std::int64_t first = index(from);
  const std::int64_t last = index(until);
  for (std::int64_t i = first; i <= last; ++i) mark(chronicle_.slices[i], 1.0 / static_cast<double>(last + 1 - first));
}

// A record is dated at the end of what it describes.
void Chronicler::hear(const ReportedStatus& testimony) {
  const TrueTime at = testimony.at;
  if (const auto* played = testimony.as<evidence::Played>(); played && played->outcome != evidence::Outcome::late) {
    const Duration margin = show::latency_of(context_.show, testimony.node) - played->ready;
    for_each_slice(at - from_seconds(static_cast<double>(played->samples) / media::kSampleRate), at,
                   [&](Slice& slice, double) { slice.margin = std::min(slice.margin.value_or(margin), margin); });
  } else if (const auto* stats = testimony.as<media::RouteStats>()) {
    for_each_slice(at - evidence::report_interval(at), at,
                   [&](Slice& slice, double) { note_worst(slice.skew, abs(stats->skew)); });
  } else if (const auto* gap = testimony.as<media::Gap>(); gap && context_.knows(gap->stream)) {
    note_gap(testimony, *gap);
  }
}

void Chronicler::note_gap(const ReportedStatus& testimony, const media::Gap& gap) {
  const media::Cadence cadence(context_.format_of(gap.stream));
  const Duration offset =
      context_.sample_clocks[testimony.node].count.offset_near(testimony.at, testimony.life).value_or(0ns);
  const auto when = [&](media::PacketNumber packet) {
    return TrueTime{(media::time_of(cadence.stamp(packet)) - offset).ns};
  };
  const media::PacketNumber end = gap.first + gap.packets;
  for_each_slice(when(gap.first), when(end),
                 [&](Slice& slice, double share) { slice.gap_packets += gap.packets * share; });

  Silence& silence = silences_[{testimony.node, gap.output}];
  silence = {silence.end == gap.first ? silence.first : gap.first, end};
  Dropouts& dropouts = chronicle_.dropouts[context_.show.nodes[testimony.node].name];
  dropouts.packets += gap.packets;
  dropouts.first = std::min(dropouts.first, when(gap.first));
  dropouts.last = std::max(dropouts.last, when(end));
  dropouts.longest =
      std::max(dropouts.longest, from_seconds(static_cast<double>(end - silence.first) / cadence.packets_per_second()));
  dropouts.streams.insert(context_.show.name_of(gap.stream));
}

void Chronicler::watch(const Moment& moment) {
  const Duration interval = std::max(kLookInterval, chronicle_.slice / 64);
  for (next_look_ = std::max(next_look_, moment.from); next_look_ < moment.until; next_look_ += interval) {
    compare_clocks(moment, next_look_);
  }
}

void Chronicler::compare_clocks(const Moment& moment, TrueTime at) {
  Extremes all;
  Extremes locked;
  for (NodeId node = 0; node < context_.node_count(); ++node) {
    if (!context_.is_device(node) || !moment.claims[node].speaks) continue;
    const std::optional<Duration> offset = context_.clocks[node].offset_at(at);
    if (offset) all.add(*offset);
    if (offset && moment.claims[node].locked()) locked.add(*offset);
  }
  for_each_slice(at, at, [&](Slice& slice, double) {
    all.widen(slice.spread);
    locked.widen(slice.locked_spread);
  });
}

}  // namespace corvane::checker
