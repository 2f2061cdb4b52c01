#include "checker/break_truth.hpp"

#include "evidence/layout.hpp"
#include "evidence/manifest.hpp"
#include "evidence/text_file.hpp"
#include "media/cadence.hpp"
#include "physics/draws.hpp"

namespace corvane::checker {
namespace {

constexpr Duration kTellingAgain = 2500ms;
constexpr Duration kStarting = 5s;
/// An output that two times part keeps its place for this long, and then pauses.
constexpr Duration kRealigning = 2s;

Span instant(TrueTime at) { return between(at, at + 1ns); }

/// Reads one node's file.
class Witness {
 public:
  Witness(BreakTruth& truth, NodeId node, std::uint64_t seed)
      : truth_(truth), seed_(seed), id_(node), node_(truth.nodes[node]) {
    node_.uids.insert(truth.show.nodes[node].uid);
  }

  void hear(const evidence::Record& record) {
    const TrueTime at = record.at;
    const evidence::Fact& fact = record.fact;
    if (std::holds_alternative<evidence::Boot>(fact)) boot(at);
    node_.clock.hear(at, life_, fact);
    if (const auto* gap = std::get_if<media::Gap>(&fact)) later_.push_back({at, life_, *gap, false});
    if (const auto* sent = std::get_if<evidence::Captured>(&fact))
      later_.push_back({at, life_, {0, sent->stream, sent->first, sent->packets}, true});
    if (const auto* status = std::get_if<timing::ClockStatus>(&fact)) hear(at, *status);
    if (const auto* level = std::get_if<evidence::LevelSet>(&fact)) node_.mutes[level->output][at] = level->level.muted;
    if (const auto* started = std::get_if<evidence::RouteStarted>(&fact)) hear(at, *started);
    if (std::holds_alternative<evidence::LatencyChanged>(fact)) node_.retimed += instant(at);
    if (const auto* it = std::get_if<evidence::Described>(&fact)) {
      truth_.foreign[it->stream] =
          it->samples_per_packet == 0 ? media::Format(it->picture) : media::AudioFormat{1, it->samples_per_packet};
    }
    has_played_ |= std::holds_alternative<evidence::Played>(fact);
    if (const auto* runs = std::get_if<evidence::Runs>(&fact)) hear(at, *runs);
    if (const auto* placed = std::get_if<evidence::Placed>(&fact)) {
      node_.new_places += between({}, at + kStarting);
      node_.in_former_places += between({}, at);
      if (placed->node == 0) entropy_ = Random(entropy_).next();
      has_left_place_ = true;
      if (placed->node != 0) begin_life(at);
    }
  }

  void finish() {
    if (timeless_from_) node_.without_time += between(*timeless_from_, truth_.history.end());
    for (const auto& [at, life, run, is_sent] : later_) {
      const bool is_listed = run.stream < truth_.show.streams.size();
      if (!is_listed && !truth_.foreign.contains(run.stream)) continue;
      const std::optional<Duration> offset = node_.clock.count.offset_near(at, life);
      if (!offset) continue;
      const media::Cadence cadence(is_listed ? truth_.show.streams[run.stream].media.format
                                             : truth_.foreign.at(run.stream));
      const auto time_of = [&, life = life](media::PacketNumber packet) {
        const TrueTime roughly{cadence.send_time(packet).ns - offset->count()};
        return TrueTime{cadence.send_time(packet).ns - node_.clock.count.offset_near(roughly, life)->count()};
      };
      const Span span = between(time_of(run.first), time_of(run.first + run.packets));
      if (is_empty(span)) continue;
      is_sent ? void(node_.captured[run.stream] += span)
              : node_.gaps.push_back({run.output, run.stream, run.cause, span});
    }
  }

 private:
  struct Run {
    TrueTime at;
    std::size_t life = 0;
    media::Gap packets;
    bool is_sent = false;
  };

  void boot(TrueTime at) {
    const NodeHistory& history = truth_.history.node(id_);
    life_ = history.life_at(at).value_or(life_);
    const bool had_played = std::exchange(has_played_, false);
    off_ = life_ > 0 && had_played && end_of(history.lives[life_ - 1]) < at
               ? std::optional(between(end_of(history.lives[life_ - 1]), at))
               : std::nullopt;
    if (timeless_from_) node_.without_time += between(*timeless_from_, at);
    timeless_from_ = at;
    entropy_ = physics::draws(seed_, physics::Draw::entropy, id_, static_cast<std::uint32_t>(life_)).next();
    is_running_ = has_left_place_ = false;
    for (auto& [output, mutes] : node_.mutes) mutes[at] = false;
  }

  /// A node names each life by the first draw from its entropy.
  void begin_life(TrueTime at) {
    is_running_ = true;
    truth_.lives.try_emplace(Random(~entropy_).next() | 1, BreakTruth::Start{id_, at});
  }

  void hear(TrueTime at, const timing::ClockStatus& status) {
    if (!is_running_ && !has_left_place_) begin_life(at);
    if (status.reason == timing::Reason::no_show_time) {
      if (!timeless_from_) timeless_from_ = at;
    } else if (timeless_from_) {
      node_.without_time += between(*std::exchange(timeless_from_, {}), at);
    }
  }

  void hear(TrueTime at, const evidence::RouteStarted& started) {
    if (off_ && at < end_of(*off_) + kStarting) node_.restarts.push_back(*off_);
    off_.reset();
    node_.patched += instant(at);
    for (int output = started.output; output < started.output + started.channels; ++output) {
      const auto [known, is_new] = delays_.try_emplace(output, started.delay_samples);
      if (std::exchange(known->second, started.delay_samples) != started.delay_samples || is_new)
        node_.retimed += between(at - 1s, at + 1ns);
    }
  }

  void hear(TrueTime at, const evidence::Runs& runs) {
    if (uid_ != 0 && runs.node != uid_) node_.in_former_places += between({}, at);
    if (runs.node != 0 && !is_running_) node_.new_places += between({}, at + kStarting);
    node_.last_uid = runs.node;
    if (runs.node != 0) node_.uids.insert(uid_ = runs.node);
    truth_.new_versions += instant(at);
  }

  BreakTruth& truth_;
  std::uint64_t seed_;
  NodeId id_;
  BreakTruth::Node& node_;
  std::size_t life_ = 0;
  std::uint64_t entropy_ = 0;
  bool is_running_ = false;
  bool has_left_place_ = false;
  Uid uid_ = 0;
  std::vector<Run> later_;  ///< until the clock's readings on both sides are known
  std::optional<TrueTime> timeless_from_;
  std::optional<Span> off_;
  bool has_played_ = false;
  std::map<int, std::int32_t> delays_;
};

}  // namespace

Spans BreakTruth::starting(NodeId node) const {
  Spans times = history.node(node).off();
  for (const Span life : history.node(node).lives)
    times += between(start_of(life) - 1ms, first_clear(history.node(node).frozen, start_of(life), kStarting));
  return times;
}

Spans BreakTruth::harmful(LinkId link) const {
  Spans times;
  for (const LinkEpisode& episode : history.link(link)) {
    const bool is_harmless = std::holds_alternative<show::Duplicate>(episode.fault.impairment) ||
                             std::holds_alternative<show::Replay>(episode.fault.impairment);
    const auto touches = [&](wire::Traffic traffic) {
      return episode.touches(show::Direction::up, traffic) || episode.touches(show::Direction::down, traffic);
    };
    if (!is_harmless &&
        std::ranges::any_of(std::array{wire::Traffic::audio, wire::Traffic::video, wire::Traffic::control}, touches))
      times += episode.bites();
  }
  return times;
}

Spans BreakTruth::gaps_of(NodeId node, std::initializer_list<media::GapCause> causes) const {
  Spans times;
  for (const Gap& gap : nodes[node].gaps) {
    if (causes.size() == 0 || std::ranges::count(causes, gap.cause) > 0) times += gap.stamps;
  }
  return times;
}

Spans BreakTruth::muted(NodeId node, std::uint32_t output) const {
  Spans times;
  if (!nodes[node].mutes.contains(output)) return times;
  for (const auto& [span, is_muted] : spans_of(nodes[node].mutes.at(output))) {
    if (is_muted) times += span;
  }
  return times;
}

Spans BreakTruth::uncaptured(NodeId sender, NodeId receiver) const {
  Spans times;
  for (const Gap& gap : nodes[receiver].gaps) {
    const auto sent = nodes[sender].captured.find(gap.stream);
    times += Spans(gap.stamps) - (sent == nodes[sender].captured.end() ? Spans() : sent->second);
  }
  return times;
}

bool BreakTruth::were_apart(NodeId one, NodeId other, Span when) const {
  const TrueTime from = start_of(when) - kRealigning;
  if (intersects(nodes[one].clock.renumbered() + nodes[other].clock.renumbered(), between(from, end_of(when))))
    return true;
  for (TrueTime at = from; at < end_of(when) + 100ms; at += std::max<Duration>(5ms, (end_of(when) - from) / 1000)) {
    const std::optional<Duration> first = nodes[one].clock.show_offset_at(at);
    const std::optional<Duration> second = nodes[other].clock.show_offset_at(at);
    if (first && second && abs(*first - *second) > 500us) return true;
  }
  return false;
}

Result<BreakTruth> read_break_truth(const std::filesystem::path& run, const LastLog& log) {
  Result<evidence::Manifest> manifest = evidence::load_manifest(evidence::manifest_file(run));
  if (!manifest) return tl::unexpected(manifest.error());
  BreakTruth truth{manifest->show, History(manifest->show, log.at), {}, {}, {}, {}, false, {}};
  evidence::FileReader conductor(evidence::conductor_file(run));
  while (const auto record = conductor.next_before(TrueTime::never())) {
    truth.history.add(*record);
    truth.has_several_shows |= std::holds_alternative<evidence::ShowNode>(record->fact);
  }
  truth.history.close(log.at);
  truth.nodes.resize(truth.show.nodes.size());

  for (NodeId node = 0; node < truth.nodes.size(); ++node) {
    Witness witness(truth, node, manifest->seed);
    evidence::FileReader file(evidence::node_file(run, truth.show.nodes[node]));
    while (const auto record = file.next_before(TrueTime::never())) {
      witness.hear(*record);
      truth.has_several_shows |= std::holds_alternative<evidence::ShowNode>(record->fact);
    }
    witness.finish();
    if (truth.show.nodes[node].role != show::Role::controller) continue;
    for (const TrueTime at : truth.history.node(node).lost_disks)
      truth.store_lost_until = std::max(truth.store_lost_until, first_clear(truth.out(node), at, kTellingAgain));
  }

  return truth;
}

}  // namespace corvane::checker
