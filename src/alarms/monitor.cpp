#include "alarms/monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "alarms/resampled_feeds.hpp"
#include "alarms/zone_power.hpp"

namespace corvane::alarms {
namespace {

/// A mended cable's routes are joined again, report, and their symptoms run out.
constexpr Duration kAftermath = 2s + kSymptomLasts;

/// How long after its first survey a controller may put off calling a show failing, for want of a cause to name.
constexpr Duration kBenefitOfDoubt = 1500ms;

/// By then each route has been measured, or its receiver counts as unseen.
constexpr Duration kLongestMeasurement = 3500ms;

RouteCensus census_of(std::span<const Trace> traces) {
  RouteCensus census;
  for (const Trace& trace : traces) {
    if (trace.is_failing()) {
      ++census.failing;
      if (trace.may_play_unseen()) ++census.unseen;
    } else if (trace.is_unprotected()) {
      ++census.unprotected;
    } else if (!trace.is_outgoing) {
      ++(trace.standing == control::Standing::acknowledged ? census.protected_ : census.pending);
    }
  }
  return census;
}

bool has_trouble(const Survey& survey, control::Trouble::Kind kind) {
  return std::ranges::count(survey.troubles, kind, &control::Trouble::kind) > 0;
}

bool hears_nobody(const show::Show& show, const Survey& survey, const Hearsay& hearsay) {
  return std::ranges::all_of(survey.notices, [&](const control::Notice& it) {
    return it.node >= show.nodes.size() || hearsay.is_quiet(it.node);
  });
}

/// A lost box that lights one port has power, and may well be heard on the other once the way there is mended.
bool is_only_cut_off(const show::Show& show, const Hearsay& hearsay, const Break& found) {
  bool has_power = false;
  bool is_beyond_a_break = false;
  for (const LinkId link : found.links) {
    const control::PortReport* port = hearsay.on(show.links[link].upper.node, show.links[link].upper.port);
    has_power |= port && port->carrier;
    is_beyond_a_break |= !port;
  }
  return found.cause == Cause::node_lost && has_power && is_beyond_a_break;
}

const char* advice_on_deafness(const Survey& survey) {
  if (has_trouble(survey, control::Trouble::Kind::wrong_key))
    return "Messages come, but with another key. Check its key file.";
  if (has_trouble(survey, control::Trouble::Kind::other_show))
    return "Messages come, but of another show. Check its show file and its store.";
  return "Check its two cables and their switches.";
}

Alarm deafness(const show::Show& show, NodeId home, const Survey& survey) {
  const show::Node& node = show.nodes[home];
  return {node.name,
          Cause::node_lost,
          Severity::failing,
          node.name + " hears nothing on either network",
          "The show may be playing, but it can be neither seen nor patched.",
          advice_on_deafness(survey),
          {},
          node.ports,
          {home}};
}

Alarm overload() {
  return {"behind",
          Cause::store,
          Severity::warning,
          "The controller cannot keep up with the plant's reports",
          "The show may be playing, but it cannot be seen, and changes are slow.",
          "Let its edits finish. If this lasts, give it a faster or quieter machine."};
}

}  // namespace

Monitor::Monitor(const show::Show& show, NodeId home)
    : show_(show), home_(home), tracer_(show), broken_at_(show.links.size(), -1h) {}

void Monitor::follow_show(NodeId home) {
  home_ = home;
  tracer_.follow_show();
  broken_at_.resize(show_.links.size(), -1h);
}

std::vector<Change> Monitor::observe(const Survey& survey, Duration now) {
  // Silence means nothing until every node has had its chance to speak, also after this controller was itself held up
  // or cut off.
  const Hearsay hearsay(survey, show_.nodes.size());
  const bool hears_again = is_deaf_ && !hears_nobody(show_, survey, hearsay);
  if (hears_again) listening_since_.reset();
  if (!survey.leadership.leading || now - assessment_.at > Hearsay::kSilent) listening_since_.reset();
  if (!listening_since_ && survey.leadership.leading) listening_since_ = now;
  const bool is_swamped = listening_since_ && survey.may_have_missed_reports();
  if (is_swamped) listening_since_ = std::max(*listening_since_, now - survey.since_swamped);
  swamped_since_ = is_swamped ? std::optional(swamped_since_.value_or(now)) : std::nullopt;
  assessment_.at = now;

  std::vector<Change> changes;
  if (swamped_since_ && now - *swamped_since_ > Hearsay::kSilent)
    assessment_ = {.at = now, .verdict = assessment_.verdict, .alarms = board_.post({overload()}, now, changes, true)};
  if (hears_again) {
    is_deaf_ = false;
    const std::string key = key_of(deafness(show_, home_, survey));
    board_.end(key, changes);
    std::erase_if(assessment_.alarms, [&](const Alarm& alarm) { return alarm.key == key; });
  }
  const bool ready = listening_since_ && now - *listening_since_ >= Hearsay::kSilent;
  if (listening_since_ && !ready) tracer_.listen(survey);
  const Verdict verdict = ready ? assess(survey, hearsay, now, changes) : Verdict::unknown;
  if (!survey.leadership.leading)
    assessment_ = {.at = now, .verdict = assessment_.verdict, .alarms = board_.post({}, now, changes, true)};
  if (std::exchange(assessment_.verdict, verdict) != verdict) changes.emplace_back(verdict);
  return changes;
}

std::optional<Duration> Monitor::broken_for(LinkId link) const {
  const auto since = broken_since_.find(link);
  return since == broken_since_.end() ? std::nullopt : std::optional(assessment_.at - since->second);
}

Verdict Monitor::assess(const Survey& survey, const Hearsay& hearsay, Duration now, std::vector<Change>& changes) {
  is_deaf_ = hears_nobody(show_, survey, hearsay);
  if (is_deaf_) {
    std::vector<Alarm> findings;
    // The boxes of another show are heard, but send no status as nodes of this one.
    if (!has_trouble(survey, control::Trouble::Kind::wrong_file)) findings.push_back(deafness(show_, home_, survey));
    find_control_trouble(show_, survey, findings);
    assessment_ = {.at = now, .verdict = assessment_.verdict, .alarms = board_.post(findings, now, changes, true)};
    return Verdict::unknown;
  }
  traces_ = tracer_.trace(survey, hearsay, now);
  const std::vector<Break> breaks = find_breaks(show_, home_, hearsay, traces_);
  mark_breaks(breaks, now);
  const std::vector<Break> merged =
      merged_by_zone(show_, home_, hearsay, breaks, [&](LinkId link) { return broken_for(link).value_or(0s); });
  std::vector<Break> losses = merged;
  std::erase_if(losses, [&](const Break& found) { return is_only_cut_off(show_, hearsay, found); });
  mark_lost_ends(losses, now);
  mark_feeds(show_, hearsay, traces_);
  const timing::ClockIdentity leader = most_followed_clock(show_, hearsay);
  const Scene scene{show_, home_, hearsay, traces_, grandmaster_with(show_, leader), is_foreign_clock(show_, leader)};

  std::vector<Alarm> findings = alarms_for(scene, merged);
  find_symptoms(scene, findings);
  const Duration assessed_for = now - *listening_since_ - Hearsay::kSilent;
  for (Alarm& finding : findings) {
    // A break that could explain it has had its time to show, while the controller listened.
    if (finding.cause == Cause::loss && assessed_for < kSymptomLasts / 3)
      finding.raised = *listening_since_ + kSurveyInterval;
  }
  find_clock_trouble(scene, findings);
  find_leg_time_trouble(scene, findings);
  fold_reserve_into_zones(show_, findings);
  find_backup_trouble(show_, survey, findings);
  find_feed_trouble(survey, findings);
  find_resampled_feed_trouble(scene, findings);
  find_control_trouble(show_, survey, findings);
  if (const std::string& trouble = survey.leadership.trouble; !trouble.empty()) {
    findings.push_back({"", Cause::store, Severity::warning, "The controller's store is in trouble",
                        "The show plays on, but changes may not be acknowledged.",
                        trouble + ". If it cannot save, mend its disk or its etcd. Then check the patch."});
  }

  const auto worst = std::ranges::find(findings, Severity::failing, &Alarm::severity);
  const std::optional<Alarm> grave = worst == findings.end() ? std::nullopt : std::optional(*worst);
  assessment_.alarms = board_.post(std::move(findings), now, changes);
  assessment_.routes = census_of(traces_);
  assessment_.unheard = control::names_of_unheard(survey.devices, survey.unheard_keepers);
  assessment_.grandmaster = scene.grandmaster;
  assessment_.foreign_grandmaster = scene.foreign_leader ? std::optional(leader) : std::nullopt;
  assessment_.cannot_lock = clocks_at_their_best(scene);
  assessment_.notes = notes_on_clocks(scene, assessment_.cannot_lock);
  if (scene.grandmaster && scene.grandmaster != last_grandmaster_) {
    changes.emplace_back(Succession{std::exchange(last_grandmaster_, scene.grandmaster), *scene.grandmaster});
  }
  return judge(grave, assessed_for, now);
}

/// `grave` is a failing finding, which may not have been raised yet.
Verdict Monitor::judge(const std::optional<Alarm>& grave, Duration assessed_for, Duration now) {
  const RouteCensus& routes = assessment_.routes;
  const Verdict present = grave || routes.failing > 0 ? Verdict::failing
                          : routes.unprotected > 0    ? Verdict::unprotected
                                                      : Verdict::protected_;
  // A plant that is only just powering up would otherwise begin every night with five seconds of red.
  const bool is_first = assessment_.verdict == Verdict::unknown;
  if (is_first && assessment_.alarms.empty() && assessed_for < kBenefitOfDoubt && present != Verdict::protected_)
    return Verdict::unknown;
  const Verdict verdict = steadied(present, now);
  const bool is_measuring =
      is_first && assessed_for < kLongestMeasurement && std::ranges::any_of(traces_, &Trace::is_unmeasured);
  if (verdict == Verdict::protected_ && (is_measuring || !assessment_.unheard.empty())) return Verdict::unknown;
  if (verdict == Verdict::failing) name_recent_failure(now);
  // A clock or a lost receiver can fail the show while no route has a symptom. Its alarm then cannot wait to be sure.
  if (grave && last_failure_.routes == 0) {
    std::vector<Alarm>& alarms = assessment_.alarms;
    if (alarms.empty() || alarms.front().severity != Severity::failing) {
      Alarm& early = *alarms.insert(alarms.begin(), *grave);
      early.key = key_of(*grave);
      early.raised = now;
    }
    last_failure_.routes = grave->routes;
    last_failure_.receivers = grave->receivers;
    last_failure_.effect = fmt::format("{}. {}", grave->title, grave->effect);
  }
  return verdict;
}

/// A failure may end before its alarm is raised, or outlast it. The verdict that stands on it must still say why.
void Monitor::name_recent_failure(Duration now) {
  if (failing_at_ == now) {
    last_failure_ = {
        .key = "gaps recent", .cause = Cause::gaps, .severity = Severity::failing, .raised = now, .gone = now};
    for (const Trace& trace : traces_) {
      if (trace.is_failing()) add_victim(last_failure_, trace);
    }
    return;
  }
  std::vector<Alarm>& alarms = assessment_.alarms;
  if (!alarms.empty() && alarms.front().severity > Severity::warning) return;
  last_failure_.title = "Routes were failing a moment ago";
  if (last_failure_.effect.empty())
    last_failure_.effect =
        fmt::format("Sound was missing or out of place on {}.", victims_in_words(show_, last_failure_));
  last_failure_.advice = "All is well now. The show log says what happened.";
  alarms.insert(alarms.begin(), last_failure_);
}

void Monitor::mark_breaks(std::span<const Break> breaks, Duration now) {
  std::vector<bool> is_placed(show_.links.size());
  const std::map<LinkId, Duration> earlier = std::exchange(broken_since_, {});
  for (const Break& found : breaks) {
    for (const LinkId link : found.links) {
      broken_at_[link] = now;
      broken_since_[link] = earlier.contains(link) ? earlier.at(link) : now;
      is_placed[link] = found.cause != Cause::path_down;
    }
  }
  for (Trace& trace : traces_) {
    for (const Leg leg : kLegs) {
      for (const show::Hop& hop : trace.path[leg]) {
        // Where a break has no known place, two hosts that the controller cannot reach may still reach each other.
        const bool shown =
            is_placed[hop.link] || trace.loss[leg] > 0 || trace.standing != control::Standing::acknowledged;
        trace.blocked[leg] |= broken_at_[hop.link] == now && shown;
        trace.excused[leg] |= now - broken_at_[hop.link] < kAftermath;
      }
    }
  }
}

void Monitor::mark_lost_ends(std::span<const Break> breaks, Duration now) {
  const auto note = [&](NodeId node) { lost_.try_emplace(node, now, now).first->second.second = now; };
  for (const Break& found : breaks) {
    if (found.cause == Cause::node_lost) note(*found.node);
    std::ranges::for_each(found.unpowered, note);
  }
  // Boxes can seem lost for a moment, while their last reports grow old. That has no aftermath.
  std::erase_if(lost_, [&](const auto& each) {
    const auto [from, until] = each.second;
    return until != now && (until - from < Hearsay::kQuiet || now - until >= kAftermath);
  });
  for (Trace& trace : traces_) trace.has_lost_end = lost_.contains(trace.sender) || lost_.contains(trace.receiver);
}

/// The verdict gets worse at once, even while an alarm is still making sure of the cause.
Verdict Monitor::steadied(Verdict present, Duration now) {
  if (present == Verdict::failing) failing_at_ = now;
  if (present == Verdict::unprotected) unprotected_at_ = now;
  const Severity worst = assessment_.alarms.empty() ? Severity::warning : assessment_.alarms.front().severity;
  if (worst == Severity::failing || now - failing_at_ < kBetterMustLast) return Verdict::failing;
  if (worst == Severity::unprotected || now - unprotected_at_ < kBetterMustLast) return Verdict::unprotected;
  return Verdict::protected_;
}

}  // namespace corvane::alarms
