#include "checker/levels.hpp"

#include <algorithm>

#include "checker/ack.hpp"
#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/tails.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;
using control::Setting;
using evidence::Adjusted;

constexpr Setting kAudible[] = {Setting::mute, Setting::gain, Setting::polarity};

/// From a controller's taking a mute until its outputs are silent.
constexpr Duration kMuteLimit = 100ms;
/// A mute that its leader has forgotten may last this long after its receiver has taken an unmute.
constexpr Duration kLostMute = 4s;
/// A controller that does not lead goes on sending a mute or an unmute for this long after each try.
constexpr Duration kLeaderlessPatience = 1s;
/// A client's tries of one request are no further apart.
constexpr Duration kBetweenTries = 5s;
/// A source that a restore has replaced may sound for this long, with its delay, if the restore was not waited for.
constexpr Duration kLongestTail = Duration{1s} * media::kMaxDelaySamples / media::kSampleRate + 3s;
/// A change is heard within this of its record.
constexpr Duration kLatestChange = 50ms;

std::int32_t value_of(media::OutputLevel level, Setting setting) {
  return setting == Setting::mute ? level.muted : setting == Setting::polarity ? level.inverted : level.gain;
}

std::string in_words(Setting setting, std::int32_t value) {
  if (setting == Setting::gain) return fmt::format("at {:g} dB", value / 100.0);
  return fmt::format("{}{}", value == 0 ? "not " : "", setting == Setting::mute ? "muted" : "inverted");
}

bool sets(const Adjusted& edit, Setting setting, std::int64_t output) {
  return edit.setting == setting && contains(outputs_of(edit), output);
}

/// The last word of a request on each setting of each output of that receiver.
std::map<std::pair<std::int64_t, Setting>, const Adjusted*> settings_in(const Request& request, NodeId place) {
  std::map<std::pair<std::int64_t, Setting>, const Adjusted*> settings;
  for (const Adjusted& edit : request.settings.at(place)) {
    for (int output = edit.output; output < edit.output + edit.channels; ++output)
      settings[{output, edit.setting}] = &edit;
  }
  return settings;
}

Spans when_routed(const CheckContext& context, const Rack& rack, std::int64_t output) {
  const NodeHistory& history = context.history.node(rack.node);
  Spans times;
  for (const Rack::Spell& spell : rack.spells) {
    if (spell.feed.feeds(output)) times += between(spell.started, spell.stopped) & history.lives[spell.life];
  }
  return (times & between({}, context.history.end())) - rack.serves_another_show - history.unwitnessed;
}

/// When the box on `cables` first made that step of a request, from `since` on.
TrueTime when_stepped(const CheckContext& context, NodeId cables, const Request& request, control::TableCause cause,
                      TrueTime since = {}) {
  if (!context.table_steps.contains(cables)) return TrueTime::never();
  for (const auto& [at, step] : context.table_steps.at(cables)) {
    if (at >= since && step.cause == cause && step.key == request.head.request) return at;
  }
  return TrueTime::never();
}

/// A receiver may have taken another try: from when it had fewer outputs, or a restore's from another store.
bool is_in_every_try(const CheckContext& context, const Request& request, NodeId place, std::int64_t output,
                     Setting setting) {
  const auto may_have_taken = [&](const Request& it) {
    const NodeId cables = cables_of(context, place, request.closed);
    return !it.was_refused() &&
           (it.accepted <= request.accepted ||
            when_stepped(context, cables, it, control::TableCause::took, it.accepted) <= request.closed);
  };
  return std::ranges::all_of(context.requests.all(), [&](const Request& it) {
    return it.head.request != request.head.request || !it.settings.contains(place) || !may_have_taken(it) ||
           settings_in(it, place).contains({output, setting});
  });
}

std::set<NodeId> places_on(const CheckContext& context, NodeId cables) {
  std::set<NodeId> places{cables};
  for (const Stay& stay : context.stays) {
    if (stay.cables == cables) places.insert(stay.place);
  }
  return places;
}

/// Calls `visit` with each edit of that setting that may have reached that output of the box on `cables`.
void for_each_edit(const CheckContext& context, NodeId cables, std::int64_t output, Setting setting, auto visit) {
  const std::set<NodeId> places = places_on(context, cables);
  for (const Request& request : context.requests.all()) {
    for (const NodeId place : places) {
      if (!request.settings.contains(place)) continue;
      for (const Adjusted& edit : request.settings.at(place)) {
        if (sets(edit, setting, output)) visit(request, edit);
      }
    }
  }
}

/// A mute that no table has taken lasts until an unmute, or a start on an empty disk.
/// `given_up` is when its leader last spoke of it.
TrueTime end_of_lost_mute(const CheckContext& context, NodeId cables, std::int64_t output, TrueTime given_up) {
  TrueTime unmuted = TrueTime::never();
  for_each_edit(context, cables, output, Setting::mute, [&](const Request& request, const Adjusted& edit) {
    if (edit.value == 0)
      unmuted = std::min(unmuted, when_stepped(context, cables, request, control::TableCause::took, given_up));
  });
  if (unmuted != TrueTime::never()) unmuted = first_clear(out_of_touch(context, cables), unmuted, kLostMute);
  // Its leader may have lived on for a while, and sent it to the next life too.
  const TrueTime last_sent = first_clear(out_of_touch(context, cables), given_up, kCatchingUp + kLostMute);
  for (const auto& [started, disk] : context.history.node(cables).disks) {
    if (disk == show::DiskState::empty && started > last_sent) return std::min(unmuted, started);
  }
  return unmuted;
}

/// When some controller can first have delivered what it was sending with no leader from `sent` on.
TrueTime first_delivery(const CheckContext& context, NodeId cables, TrueTime sent) {
  Spans open;
  for (const NodeId controller : controllers_of(context.show))
    open += Spans(between(sent, sent + kLeaderlessPatience)) - surely_apart(context, controller, cables);
  return open.empty() ? TrueTime::never() : TrueTime{first(open)};
}

/// Whether it must have been delivered, whichever of the running controllers was sending it.
bool is_surely_delivered(const CheckContext& context, NodeId cables, TrueTime sent) {
  return std::ranges::all_of(controllers_of(context.show), [&](NodeId controller) {
    return !context.history.node(controller).life_at(sent) || std::ranges::any_of(kLegs, [&](Leg leg) {
      const Spans trouble = troubled(context, show::path_between(context.show, controller, cables, leg));
      return !intersects(trouble, between(sent, sent + kLeaderlessPatience));
    });
  });
}

/// When a mute that was sent with no leader may have been in force.
Spans leaderless_mutes(const CheckContext& context, NodeId cables, std::int64_t output) {
  const std::set<NodeId> places = places_on(context, cables);
  std::vector<TrueTime> mutes;
  std::vector<TrueTime> unmutes;
  TrueTime last_unmute = TrueTime{} - kBetweenTries;
  for (const auto& [sent, edit] : context.requests.leaderless_mutes()) {
    if (!places.contains(edit.receiver) || !sets(edit, Setting::mute, output)) continue;
    if (edit.value != 0) mutes.push_back(sent);
    // Another try of an unmute is as old as its first, and lifts no mute that came between them.
    if (edit.value == 0 && sent >= std::exchange(last_unmute, sent) + kBetweenTries &&
        is_surely_delivered(context, cables, sent))
      unmutes.push_back(sent);
  }
  Spans times;
  for (const TrueTime sent : mutes) {
    TrueTime end = end_of_lost_mute(context, cables, output, sent);
    if (const auto unmute = std::ranges::upper_bound(unmutes, sent); unmute != unmutes.end())
      end = std::min(end, *unmute + kLeaderlessPatience);
    times += between(std::min(first_delivery(context, cables, sent), end), end);
  }
  return times;
}

/// Whether the output surely had the very source that a restore gives it, or surely had none and gets none.
bool keeps_its_source(const CheckContext& context, const Request& restore, NodeId place, std::int64_t output,
                      const AllowedRoutes& routes) {
  std::optional<Feed> restored;
  if (const auto edits = restore.edits.find(place); edits != restore.edits.end()) {
    for (const evidence::Edited& edit : edits->second) {
      const Feed feed = Feed::of(edit, context.versions.original_of(edit.stream));
      if (edit.verb == control::Verb::add && feed.feeds(output)) restored = feed;
    }
  }
  if (restored && contains(routes.silent, output)) return false;
  return std::ranges::all_of(routes.feeds, [&](const Feed& it) {
    return !it.feeds(output) ||
           (restored && context.versions.original_of(it.stream) == restored->stream && it.shift == restored->shift);
  });
}

/// While a restore changes an output's source, it has the quieter of its old level and its new.
template <class Values>
void allow_the_quieter_during_restores(const CheckContext& context, const Rack& rack, std::int64_t output,
                                       Setting setting, Values& allowed) {
  const auto allow = [&](const Request& request, const Adjusted& edit) {
    if (!request.restores || request.was_refused()) return;
    const bool was_awaited = request.is_acknowledged() || request.closed == TrueTime::never();
    const TrueTime fired = when_stepped(context, rack.node, request, control::TableCause::fired, request.accepted);
    const TrueTime played_out = first_clear(context.history.node(rack.node).frozen, fired, kLongestTail);
    const Span during =
        between(request.accepted, std::min(played_out, was_awaited ? request.closed : request.closed + kLongestTail));
    if (keeps_its_source(context, request, edit.receiver, output,
                         rack.expected.during(request.first_asked, end_of(during))))
      return;
    for (const auto& [value, times] : Values(allowed)) {
      const std::int32_t asked = edit.setting == Setting::restore_ends ? 0 : edit.value;
      if (intersects(times, during))
        allowed[setting == Setting::mute ? value | asked : std::min<std::int32_t>(value, asked)] += during;
    }
  };
  for_each_edit(context, rack.node, output, setting, allow);
  if (setting == Setting::mute) for_each_edit(context, rack.node, output, Setting::restore_ends, allow);
}

bool is_quieter(Setting setting, std::int32_t one, std::int32_t other) {
  return setting == Setting::mute ? one > other : setting == Setting::gain && one < other;
}

/// The turns in which the table took a request for that level, if it lost a source of the output in the same turn.
std::vector<TrueTime> turns_with_level(const CheckContext& context, const Rack& rack, std::int64_t output,
                                       Setting setting, std::int32_t level) {
  std::vector<TrueTime> turns;
  const std::vector<Tail> tails = tails_of(context, rack, output);
  for_each_edit(context, rack.node, output, setting, [&](const Request& request, const Adjusted& edit) {
    if (edit.value != level) return;
    const TrueTime took = when_stepped(context, rack.node, request, control::TableCause::took, request.accepted);
    const auto follows = [&](const Tail& it) { return took <= it.stopped && it.stopped - took < kLatestChange; };
    if (std::ranges::any_of(tails, follows)) turns.push_back(took);
  });
  return turns;
}

/// A level rises only once the sources that its output has lost have played out. `wrong` says where to look.
template <class Values>
void allow_late_rises(const CheckContext& context, const Rack& rack, std::int64_t output, Setting setting,
                      const Values& wrong, Values& allowed) {
  const Values asked = allowed;
  for (const auto& [quiet, times] : asked) {
    if (!wrong.contains(quiet) || wrong.at(quiet).empty()) continue;
    Spans louder;
    for (const auto& [value, its_times] : asked) {
      if (is_quieter(setting, quiet, value)) louder += its_times;
    }
    for (const Span time : times) {
      if (end_of(time) < context.history.end())
        allowed[quiet] += louder & between(end_of(time), latest_rise(context, rack, output, end_of(time)));
    }
  }
  for (const auto& [quiet, times] : wrong) {
    if (times.empty()) continue;
    // A table may have had a level for no time at all, between two requests of one turn.
    for (const TrueTime turn : turns_with_level(context, rack, output, setting, quiet)) {
      for (const auto& [value, its_times] : asked) {
        if (is_quieter(setting, quiet, value))
          allowed[quiet] += its_times & between(turn, latest_rise(context, rack, output, turn));
      }
    }
    for (const Wait& wait : waits_of(context, rack, output)) {
      bool may_have_had_it = wait.is_resumed && quiet == 0;
      for_each_edit(context, rack.node, output, setting, [&, level = quiet](const Request& it, const Adjusted& edit) {
        may_have_had_it |= edit.value == level && it.accepted < wait.tail.known_over &&
                           (wait.is_resumed || it.closed >= wait.tail.stopped);
      });
      for (const auto& [value, its_times] : asked) {
        if (may_have_had_it && is_quieter(setting, quiet, value))
          allowed[quiet] += its_times & between(wait.tail.stopped, wait.tail.known_over);
      }
    }
  }
}

}  // namespace

// ---- Hearing

TrueTime LevelJudge::when(const ReportedStatus& testimony, media::SampleTime sample) const {
  const auto offset = context_.sample_clocks[testimony.node].count.offset_near(testimony.at, testimony.life);
  const bool can_be = sample.n >= 0 && sample < media::sample_at(context_.show.start + 24h * 365);
  if (!can_be) return TrueTime::never();
  return offset ? std::max(testimony.at, TrueTime{media::time_of(sample).ns} - *offset) : testimony.at;
}

void LevelJudge::hear(const ReportedStatus& testimony) {
  const auto rest_of_life = [&] {
    return between(testimony.at, end_of(context_.history.node(testimony.node).lives[testimony.life]));
  };
  if (const auto* table = testimony.as<control::TableStatus>()) {
    Box& box = boxes_[testimony.node];
    box.with_table += rest_of_life();
    table->confirmed ? box.unconfirmed -= rest_of_life() : box.unconfirmed += rest_of_life();
  } else if (const auto* level = testimony.as<evidence::LevelSet>()) {
    const TrueTime reached = when(testimony, level->from) + Duration{1s} * level->ramp / media::kSampleRate;
    boxes_[testimony.node].outputs[level->output].changes.emplace(testimony.at, Change{level->level, reached});
    if (reached > testimony.at + kLatestChange && !can_stall(context_.report.manifest))
      complain(Promise::play, testimony.node, level->output, testimony.at, "put off a change of its level");
  } else if (const auto* tone = testimony.as<evidence::ToneSet>(); tone && tone->tone.length > 0s) {
    const TrueTime end = when(testimony, tone->from) + std::min<Duration>(tone->tone.length, 24h);
    boxes_[testimony.node].outputs[tone->output].tones.push_back({tone->tone, between(testimony.at, end)});
  }
}

LevelJudge::Values LevelJudge::values_of(NodeId cables, std::int64_t output, Setting setting, Ramps ramps) {
  const auto& changes = boxes_[cables].outputs[output].changes;
  Values values;
  for (const Span life : context_.history.node(cables).lives) {
    std::int32_t value = 0;
    TrueTime since = start_of(life);
    for (auto each = changes.lower_bound(since); each != changes.end() && each->first < end_of(life); ++each) {
      const auto& [at, change] = *each;
      if (value_of(change.level, setting) == value) continue;
      values[std::exchange(value, value_of(change.level, setting))] += between(std::min(since, at), at);
      since = ramps == Ramps::counted ? at : change.reached;
    }
    values[value] += between(std::min(since, end_of(life)), end_of(life));
  }
  return values;
}

// ---- Judging

void LevelJudge::judge(const std::map<NodeId, Rack>& racks, const Rack& rack) {
  std::set<std::int64_t> outputs;
  for (const auto& [output, heard] : boxes_[rack.node].outputs) outputs.insert(output);
  Spans with_a_place;
  for (const auto& [time, settings] : rack.settings) {
    with_a_place += time;
    for (const auto& [output, own] : settings) outputs.insert(output);
  }
  for (const std::int64_t output : outputs) {
    judge_output(rack, output, (when_routed(context_, rack, output) & with_a_place) - rack.before_table);
    judge_tones(rack.node, output);
  }
  for (const Request& request : context_.requests.all()) {
    if (!request.settings.contains(rack.node)) continue;
    judge_acknowledgement(request, rack);
    judge_haste(request, rack.node, racks.at(cables_of(context_, rack.node, request.accepted)));
  }
}

/// A mute need not wait for its table.
Spans LevelJudge::early_mutes(const Rack& rack, std::int64_t output) const {
  const NodeId cables = rack.node;
  Spans times;
  for_each_edit(context_, cables, output, Setting::mute, [&](const Request& request, const Adjusted& edit) {
    if (edit.value == 0) return;
    TrueTime end = TrueTime::never();
    if (const auto words = context_.requests.last_words().find(request.head.request);
        words != context_.requests.last_words().end()) {
      const auto word =
          std::ranges::lower_bound(words->second, request.accepted, {}, [](auto& it) { return it.first; });
      const TrueTime said = word == words->second.end() ? request.accepted : word->first;
      TrueTime disk_since{};
      for (const TrueTime lost : context_.history.node(cables).lost_disks) {
        if (lost <= said) disk_since = std::max(disk_since, lost);
      }
      end = when_stepped(context_, cables, request, control::TableCause::took, disk_since) <= said
                ? said
                : end_of_lost_mute(context_, cables, output, said);
    }
    times += between(request.accepted, end);
    // An old store still has it queued, and sends it again to a table that has lost it too.
    for (const TrueTime loss : rack.expected.double_losses()) {
      const TrueTime again = when_stepped(context_, cables, request, control::TableCause::took, loss);
      if (loss > request.accepted && again != TrueTime::never()) times += between(loss, again);
    }
  });
  return times + leaderless_mutes(context_, cables, output);
}

void LevelJudge::judge_output(const Rack& rack, std::int64_t output, const Spans& sounding) {
  const Spans stale = (boxes_[rack.node].unconfirmed & rack.expected.behind()) - rack.sounded_though_told;
  const auto kept = context_.kept_tables.find(rack.node);
  const bool may_have_any = kept != context_.kept_tables.end() && kept->second.from_store;
  for (const Setting setting : kAudible) {
    Values allowed;
    for (const auto& [time, settings] : rack.settings)
      allowed[settings.contains(output) ? settings.at(output)[setting] : 0] += time;
    Values wrong = values_of(rack.node, output, setting, Ramps::counted);
    for (auto& [value, times] : wrong) times = (times & sounding) - allowed[value];
    const auto excuse_allowed = [&](Exemption exemption) {
      for (auto& [value, times] : wrong) {
        excuse(context_.report, exemption, Duration(count(times & allowed[value])));
        times -= allowed[value];
      }
    };
    if (setting == Setting::mute) allowed[1] += early_mutes(rack, output);
    excuse_allowed("early-mute");
    if (setting != Setting::polarity) allow_the_quieter_during_restores(context_, rack, output, setting, allowed);
    excuse_allowed("restore-level");
    for (auto& [value, times] : allowed) {
      if (value == 0 || may_have_any) times += stale;
      if (!times.empty()) times += stale & Span{first(times), kForever};
    }
    excuse_allowed("stale-level");
    judge_tails(rack, output, setting, allowed);
    allow_late_rises(context_, rack, output, setting, wrong, allowed);
    excuse_allowed("late-rise");
    for (const auto& [value, times] : wrong) {
      if (!times.empty()) blame(rack.node, output, setting, value, TrueTime{first(times)});
    }
  }
}

/// A source that an output has lost sounds no louder than it was meant to while it fed that output.
void LevelJudge::judge_tails(const Rack& rack, std::int64_t output, Setting setting, const Values& allowed) {
  const Values heard = values_of(rack.node, output, setting, Ramps::counted);
  std::vector<Tail> tails = tails_of(context_, rack, output);
  for (const Wait& wait : heard.size() > 1 ? waits_of(context_, rack, output) : std::vector<Wait>{}) {
    if (!wait.is_resumed) tails.push_back(wait.tail);
  }
  for (const Tail& tail : tails) {
    for (const auto& each : heard) {
      const auto was_as_loud = [&](const auto& it) {
        return !is_quieter(setting, it.first, each.first) && contains(it.second, (tail.stopped - 1ns).ns);
      };
      const Spans times = each.second & tail.sounding;
      if (times.empty() || std::ranges::any_of(allowed, was_as_loud) || std::ranges::any_of(heard, was_as_loud))
        continue;
      complain(Promise::play, rack.node, output, TrueTime{first(times)},
               fmt::format("was {} while a source that it had lost was still sounding", in_words(setting, each.first)));
    }
  }
}

void LevelJudge::judge_tones(NodeId cables, std::int64_t output) {
  for (const Tone& heard : boxes_[cables].outputs[output].tones) {
    bool is_asked_for = false;
    for_each_edit(context_, cables, output, Setting::tone, [&](const Request& request, const Adjusted& edit) {
      const TrueTime end =
          can_stall(context_.report.manifest) ? start_of(heard.time) + heard.tone.length : end_of(heard.time);
      is_asked_for |= !request.was_refused() && edit.tone.level == heard.tone.level &&
                      edit.tone.hertz == heard.tone.hertz && request.accepted <= start_of(heard.time) &&
                      end <= request.accepted + edit.tone.length + kCueDoubt;
    });
    if (!is_asked_for)
      complain(Promise::play, cables, output, start_of(heard.time), "sounded a tone that was not asked for then");
  }
}

void LevelJudge::judge_acknowledgement(const Request& request, const Rack& rack) {
  const NodeId place = rack.node;
  const Outcome outcome = request.outcome_at(place);
  if (outcome != Outcome::acknowledged && outcome != Outcome::unprotected) return;
  // An outcome that lists no receivers comes from the keepers, and only repeats another store's.
  const auto left_it_out = [&](const Request& it) {
    return it.head.request == request.head.request && it.closed < request.closed && it.reply.outcome == outcome &&
           !it.settled.empty() && !it.settled.contains(place);
  };
  if (request.settled.empty() && std::ranges::any_of(context_.requests.all(), left_it_out)) return;
  const Span wait = between(request.first_asked, request.closed + 1ns);
  const std::set<NodeId> boxes{cables_of(context_, place, request.first_asked),
                               cables_of(context_, place, request.closed)};
  if (intersects(context_.history.node(*boxes.begin()).unwitnessed, wait)) return;
  context_.report[Promise::ack].exercised = true;
  context_.report[Promise::keep].exercised |= had_to_be_kept(context_, place, request.closed, context_.history.end());
  for (const auto& each : settings_in(request, place)) {
    const std::int64_t output = each.first.first;
    Adjusted edit = *each.second;
    if (edit.setting == Setting::restore_mutes) std::tie(edit.setting, edit.value) = std::pair(Setting::mute, 1);
    const auto was_in_force = [&](NodeId cables) {
      if (edit.setting != Setting::tone)
        return intersects(values_of(cables, output, edit.setting, Ramps::left_out)[edit.value], wait);
      return std::ranges::any_of(boxes_[cables].outputs[output].tones,
                                 [&](const Tone& it) { return contains(wait, it.time.lower()); });
    };
    const bool is_audible = std::ranges::count(kAudible, edit.setting) > 0 || edit.tone.length > 0s;
    if (!is_audible || std::ranges::any_of(boxes, was_in_force)) continue;
    // A device that has left the show is silent, and sets no level, while its table takes what was waiting for it.
    if (contains(context_.history.node(place).not_in_show, request.closed.ns) && boxes == std::set{place} &&
        !contains(when_routed(context_, rack, output), request.closed.ns))
      continue;
    if (!is_in_every_try(context_, request, place, output, edit.setting)) continue;
    return complain(Promise::ack, place, output, request.closed,
                    fmt::format("request {} was acknowledged, but it had not been {}", request.reply.order,
                                edit.setting == Setting::tone ? "sounded" : in_words(edit.setting, edit.value)));
  }
}

/// A mute owes nothing to the store, to the second network, or to the requests before it.
void LevelJudge::judge_haste(const Request& request, NodeId place, const Rack& box) {
  const auto is_a_mute = [](const Adjusted& it) { return it.setting == Setting::mute && it.value != 0; };
  if (!request.edits.empty() || request.is_retry() || request.was_refused() || can_stall(context_.report.manifest) ||
      !std::ranges::all_of(request.settings.at(place), is_a_mute))
    return;
  // A try with the ticket of a lost store is only looked up, since it may be a late copy.
  const auto ended_its_ticket = [&](TrueTime lost) { return request.ticket_since < lost && lost < request.accepted; };
  if (request.reply.outcome == Outcome::superseded && request.settled.empty() && request.ticket_since &&
      std::ranges::any_of(store_losses(context_), ended_its_ticket))
    return;
  // A request that cannot be carried out is `superseded`, in place of `refused`, if an earlier try may have run.
  if (request.reply.outcome == Outcome::superseded && request.settled.empty() && request.names_missing_outputs) return;
  const NodeId cables = box.node;
  const Span limit = between(request.accepted, request.accepted + kMuteLimit);
  const Span around = between(request.accepted - kSettled, end_of(limit));
  if (end_of(limit) > context_.history.end() ||
      !contains(boxes_[cables].with_table - boxes_[cables].unconfirmed, around) ||
      intersects(out_of_reach(context_, cables) + context_.history.node(place).not_in_show, around))
    return;
  for (const auto& each : settings_in(request, place)) {
    const std::int64_t output = each.first.first;
    bool is_excused = intersects(values_of(cables, output, Setting::mute, Ramps::left_out)[1], limit);
    for_each_edit(context_, cables, output, Setting::mute, [&](const Request& other, const Adjusted& edit) {
      is_excused |= edit.value == 0 && contains(limit, other.accepted.ns);
    });
    if (is_excused || !contains(when_routed(context_, box, output), limit.upper())) continue;
    return complain(
        Promise::play, cables, output, end_of(limit),
        fmt::format("was not silent {} ms after request {} muted it", kMuteLimit / 1ms, request.reply.order));
  }
}

// ---- Complaints

void LevelJudge::blame(NodeId cables, std::int64_t output, Setting setting, std::int32_t value, TrueTime at) {
  const std::string what = fmt::format("was {}, unlike its table", in_words(setting, value));
  complain(Promise::play, cables, output, at, what);
  std::optional<TrueTime> promised;
  for_each_edit(context_, cables, output, setting, [&](const Request& request, const Adjusted& /*edit*/) {
    if (request.is_acknowledged() && request.closed <= at) promised = std::max(promised, std::optional(request.closed));
  });
  if (promised)
    complain(had_to_be_kept(context_, cables, *promised, at) ? Promise::keep : Promise::ack, cables, output, at, what);
}

void LevelJudge::complain(Promise promise, NodeId cables, std::int64_t output, TrueTime at, std::string what) {
  context_.report[promise].add({at, fmt::format("{} output {}", context_.name(cables), output + 1), std::move(what)});
}

}  // namespace corvane::checker
