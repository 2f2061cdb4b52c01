#include "checker/break_report.hpp"

#include <fmt/format.h>

#include "checker/break_truth.hpp"

namespace corvane::checker {
namespace {

using report::Break;
using report::Place;
using Reason = report::Finding::Reason;

/// The report dates by the controller's clock and the nodes' bulletins, which faults may hold up.
constexpr Duration kDating = 25ms;

/// After a fault has ended, a stream may take this long to flow again: see kLossyRelearning.
constexpr Duration kAftermath = 1s;

/// A receiver tells a gap within this, and its controller has saved it.
constexpr Duration kTelling = 2500ms;

Spans widened(const Spans& spans, Duration before, Duration after) {
  return mapped(spans, [&](Span span) { return between(start_of(span) - before, end_of(span) + after); });
}

class Judge {
 public:
  Judge(const BreakTruth& truth, const LastLog& log)
      : truth_(truth),
        log_(log),
        archive_(log.snapshot.read()),
        account_(archive_),
        report_(make_report(account_, log.snapshot, log.routes)) {}

  BreakFigures run() && {
    for (const report::Entry& entry : report_.entries) judge(entry);
    for (NodeId node = 0; node < truth_.nodes.size(); ++node) look_for_gaps(node);
    for (const report::Untold& it : report_.untold)
      figures_.text +=
          fmt::format("untold {} {}\n", account_.name(it.node, it.when.from), words(span_of(it.node, it.when)));
    for (const auto& [uid, node] : account_.nodes()) list_observations(uid, node);
    return std::move(figures_);
  }

 private:
  static std::string words(Span span) {
    return fmt::format("{:.3f} to {:.3f} s", seconds(start_of(span) - TrueTime{}), seconds(end_of(span) - TrueTime{}));
  }

  /// The log's time runs on through the night, unless a blackout has left nothing to carry it. So each life of a
  /// receiver is placed by itself.
  Span span_of(Uid receiver, report::Stretch when) const {
    const report::Life* life = account_.life_at(receiver, std::max(when.from + 1ms, when.until - 1ns));
    const auto began = life ? truth_.lives.find(life->id) : truth_.lives.end();
    const TrueTime origin = began == truth_.lives.end() ? log_.at - report_.now : began->second.at - life->started;
    return between(origin + when.from, origin + std::max(when.until, when.from + 1ns));
  }

  /// For whoever must find out why the report erred.
  void list_observations(Uid uid, const report::Account::Node& node) {
    const auto in_words = [&](report::Stretch when) { return words(span_of(uid, when)); };
    for (const report::Life& life : node.lives) {
      figures_.text +=
          fmt::format("{} ran from {}", account_.name(uid, life.started), in_words({life.started, life.heard}));
      for (const report::Stretch told : life.told) figures_.text += ", and told of " + in_words(told);
      figures_.text += '\n';
    }
    for (const auto& [kind, series] : node.observations) {
      for (const report::Observation& it : series.all) {
        figures_.text +=
            fmt::format("  {} kind {} of {:x} mask {:x} from {}, {} times\n", account_.name(uid, it.from),
                        static_cast<int>(kind), it.subject, it.mask, in_words(report::stretch_of(it)), it.repeats + 1);
      }
    }
  }

  /// The hardware that a uid may have stood for.
  std::vector<NodeId> boxes_of(Uid uid, Duration at) const {
    std::set<NodeId> boxes;
    for (const report::Life& life : account_.node(uid).lives) {
      if (truth_.lives.contains(life.id)) boxes.insert(truth_.lives.at(life.id).node);
    }
    for (NodeId node = 0; node < truth_.nodes.size(); ++node) {
      if (truth_.nodes[node].uids.contains(uid) || truth_.show.nodes[node].name == account_.name(uid, at))
        boxes.insert(node);
    }
    return {boxes.begin(), boxes.end()};
  }

  bool any_box(Uid uid, const Break& it, const auto& passes) const {
    return std::ranges::any_of(boxes_of(uid, it.when.from), passes);
  }

  bool is_true(const Place& place, Leg leg, const Break& it, Span span) const {
    if (!place.is_named()) return true;
    const auto is_out = [&](NodeId node) { return intersects(widened(truth_.out(node), kDating, kAftermath), span); };
    const auto is_harmful = [&](LinkId link) {
      return intersects(widened(truth_.harmful(link), kDating + it.lag, kAftermath), span);
    };
    return any_box(place.node, it, [&](NodeId node) {
      const std::vector<LinkId>& ports = truth_.show.nodes[node].ports;
      if (place.is_switch())
        return is_out(node) || (place.fault == Place::Fault::no_links && std::ranges::any_of(ports, is_harmful));
      const std::optional<LinkId> link = show::uplink_of(truth_.show, node, leg);
      if (!link) return false;
      // A cable has no link while either end is off.
      const bool is_dark =
          place.fault == Place::Fault::no_link && (is_out(node) || is_out(truth_.show.links[*link].upper.node));
      return is_dark || is_harmful(*link);
    });
  }

  bool is_true(const Break& it, Span span) const {
    const report::Finding& finding = it.finding;
    const auto touches = [&](const Spans& times, Duration after = kDating) {
      return intersects(widened(times, kDating + it.lag, after), span);
    };
    const auto of_node = [&](auto times_of, Duration after = kDating) {
      return any_box(finding.node, it, [&](NodeId node) { return touches(times_of(node), after); });
    };
    const auto has_gap = [&](std::initializer_list<media::GapCause> causes) {
      return any_box(it.receiver, it, [&](NodeId node) { return touches(truth_.gaps_of(node, causes)); });
    };
    const auto was_not_captured = [&] {
      return any_box(it.receiver, it, [&](NodeId receiver) {
        return of_node([&](NodeId sender) { return truth_.uncaptured(sender, receiver); });
      });
    };
    switch (finding.reason) {
      case Reason::lost:
      case Reason::late:
      case Reason::wrong_stream:
      case Reason::unheard:
        return true;
      case Reason::unsent:
      case Reason::sent_late:
        if (was_not_captured()) return true;
        [[fallthrough]];
      case Reason::stalled:
        return of_node([&](NodeId node) { return truth_.history.node(node).frozen; }, 200ms);
      case Reason::overrun:
        return has_gap({media::GapCause::overrun});
      case Reason::not_in_its_show:
        if (finding.node != it.receiver) return truth_.has_several_shows && was_not_captured();
        return truth_.has_several_shows &&
               of_node([&](NodeId node) { return truth_.starting(node) + truth_.nodes[node].new_places; });
      case Reason::network:
        return std::ranges::all_of(kLegs, [&](Leg leg) { return is_true(finding.places[leg], leg, it, span); });
      case Reason::restart:
        return of_node([&](NodeId node) { return truth_.starting(node); });
      case Reason::no_table:
        return has_gap({media::GapCause::waiting, media::GapCause::no_table});
      case Reason::no_time:
        return of_node([&](NodeId node) { return truth_.nodes[node].without_time; });
      case Reason::unlocked_mute:
        return has_gap({media::GapCause::muted});
      case Reason::times_differ:
        return any_box(it.receiver, it, [&](NodeId receiver) {
          return any_box(it.stream->sender, it,
                         [&](NodeId sender) { return truth_.were_apart(sender, receiver, span); });
        });
      case Reason::mute:
        return any_box(it.receiver, it, [&](NodeId node) { return touches(truth_.muted(node, it.output)); });
      case Reason::delay:
        return any_box(it.receiver, it, [&](NodeId node) { return touches(truth_.nodes[node].retimed, 1s); });
      case Reason::patch:
        return any_box(it.receiver, it, [&](NodeId node) { return touches(truth_.nodes[node].patched, 250ms); });
      case Reason::new_box:
        return of_node([&](NodeId node) { return truth_.nodes[node].new_places; });
      case Reason::show_change:
        return truth_.has_several_shows && touches(truth_.new_versions, 5s);
    }
    return false;
  }

  /// A break that the report has must have happened.
  bool happened(const Break& it, Span span) const {
    if (it.is_estimate || it.finding.reason == Reason::mute || it.finding.reason == Reason::delay) return true;
    return any_box(it.receiver, it, [&](NodeId node) {
      return intersects(
          widened(truth_.gaps_of(node) + truth_.starting(node) + truth_.nodes[node].new_places, kDating, kDating),
          span);
    });
  }

  void judge(const report::Entry& entry) {
    const bool is_named = entry.cause != report::Cause::unknown;
    const Reason reason = entry.breaks.front().finding.reason;
    const bool is_of_gaps = reason != Reason::mute && reason != Reason::delay;
    ++figures_.entries;
    figures_.named += is_named;
    figures_.gap_entries += is_of_gaps;
    figures_.gap_entries_named += is_of_gaps && is_named;
    figures_.text += fmt::format("{}: {}\n", name(entry.cause), entry.summary);
    for (const Break& it : entry.breaks) {
      const Span span = span_of(it.receiver, {it.when.from - it.lag, it.when.until - it.lag});
      const std::string which =
          fmt::format("{}:{} from {}", account_.name(it.receiver, it.when.from), it.output + 1, words(span));
      figures_.text += fmt::format("    {}, {} times, from {}\n", which, it.count,
                                   it.stream ? account_.name(it.stream->sender, it.when.from) : "");
      for (const NodeId box : boxes_of(it.receiver, it.when.from)) {
        if (it.finding.reason == Reason::mute || it.finding.reason == Reason::delay) break;
        listed_[{box, -1}] += span;
        for (std::uint32_t output = it.output; output < it.output + it.channels; ++output)
          listed_[{box, static_cast<int>(output)}] += span;
      }
      if (happened(it, span) && is_true(it, span)) continue;
      report::Entry alone{.when = it.when, .breaks = {it}};
      describe(account_, alone);
      figures_.wrong.push_back(fmt::format("{} {}: {} (from {}, group {:x})", which,
                                           happened(it, span) ? "has a wrong cause" : "had no break", alone.summary,
                                           account_.name(it.stream ? it.stream->sender : it.receiver, it.when.from),
                                           it.stream ? it.stream->groups.red / 64 : 0));
    }
  }

  /// The part of a life that it cannot have got to a store which outlived it.
  Spans unknowable(NodeId node) const {
    Spans times;
    const NodeHistory& history = truth_.history.node(node);
    for (std::size_t life = 0; life < history.lives.size(); ++life) {
      const TrueTime began = start_of(history.lives[life]);
      const TrueTime ended = std::min(end_of(history.lives[life]), log_.at);
      times += between(last_clear(history.frozen, ended, kTelling), ended);
      if (ended == log_.at) continue;
      const bool has_lost_disk = std::ranges::any_of(history.lost_disks, [&](TrueTime at) { return at >= ended; });
      if (has_lost_disk || life + 1 == history.lives.size() || truth_.store_lost_until > ended)
        times += between(began, ended);
    }
    // The controller takes no word from a box that has no place in its show.
    const auto is_in_show = [&](const control::NodeLayout& it) { return it.uid == truth_.nodes[node].last_uid; };
    if (std::ranges::none_of(*log_.snapshot.layout, is_in_show)) times += between({}, log_.at);
    return times + truth_.nodes[node].in_former_places;
  }

  /// The times of which the report claims to have all that the box observed.
  Spans told(NodeId box) const {
    Spans times;
    for (const auto& [uid, node] : account_.nodes()) {
      for (const report::Life& life : node.lives) {
        if (!truth_.lives.contains(life.id) || truth_.lives.at(life.id).node != box) continue;
        const TrueTime origin = truth_.lives.at(life.id).at - life.started;
        for (const report::Stretch each : life.told) times += between(origin + each.from, origin + each.until);
      }
    }
    return times;
  }

  void look_for_gaps(NodeId node) {
    const Spans lost = unknowable(node);
    const Spans may_lack = widened(lost, kDating, kDating) - widened(told(node), -kDating, -kDating);
    const auto look_for = [&](int output, Span span, std::string_view what, bool is_told_at_its_end = false) {
      if (is_empty(span)) return;
      ++figures_.gaps;
      const Spans absent = Spans(span) - widened(listed_[{node, output}], kDating, kDating);
      if (absent.empty()) return;
      if ((absent - may_lack).empty() || (is_told_at_its_end && contains(may_lack, span.upper())))
        return void(++figures_.unknowable);
      figures_.missing.push_back(
          fmt::format("{}'s {} from {} is missing", truth_.show.nodes[node].name, what, words(*absent.begin())));
    };
    for (const BreakTruth::Gap& gap : truth_.nodes[node].gaps)
      look_for(gap.output, gap.stamps, "gap", gap.cause == media::GapCause::waiting);
    for (const Span off : truth_.nodes[node].restarts) {
      // A store that has gone back may know nothing of the life before.
      const Span last_life = truth_.history.node(node).lives[*truth_.history.node(node).life_at(start_of(off) - 1ns)];
      if (truth_.store_lost_until > start_of(off) || (Spans(last_life) - lost).empty() ||
          intersects(lost, between(end_of(off), end_of(off) + 1ns))) {
        figures_.unknowable += ++figures_.gaps > 0 && !intersects(listed_[{node, -1}], off);
      } else {
        look_for(-1, between(end_of(off) - 1ms, end_of(off)), "restart");
      }
    }
  }

  const BreakTruth& truth_;
  const LastLog& log_;
  control::BreakArchive archive_;
  report::Account account_;
  report::Report report_;
  std::map<std::pair<NodeId, int>, Spans> listed_;  ///< by box and output, or -1 for any
  BreakFigures figures_;
};

}  // namespace

void BreakFigures::add(const BreakFigures& more) {
  for (const auto count : {&BreakFigures::gaps, &BreakFigures::unknowable, &BreakFigures::entries, &BreakFigures::named,
                           &BreakFigures::gap_entries, &BreakFigures::gap_entries_named})
    this->*count += more.*count;
  missing.insert(missing.end(), more.missing.begin(), more.missing.end());
  wrong.insert(wrong.end(), more.wrong.begin(), more.wrong.end());
}

std::string BreakFigures::in_words() const {
  return fmt::format(
      "the report of breaks: of {} gaps and restarts, {} are missing, and {} went with a power cut; "
      "{} causes are wrong; {} of {} entries are named, and {} of {} without mutes and delays",
      gaps, missing.size(), unknowable, wrong.size(), named, entries, gap_entries_named, gap_entries);
}

Result<BreakFigures> judge_break_report(const std::filesystem::path& run, const LastLog& log) {
  if (!log.snapshot.now) return fail("the leader has no time for its report");
  return read_break_truth(run, log).map([&](const BreakTruth& truth) { return Judge(truth, log).run(); });
}

}  // namespace corvane::checker
