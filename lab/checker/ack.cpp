#include "checker/ack.hpp"

#include <algorithm>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/reused_names.hpp"
#include "checker/running_versions.hpp"
#include "checker/words.hpp"

namespace corvane::checker {
namespace {

using Spell = Rack::Spell;
using Step = ExpectedRoutes::Step;

/// The applies that were under way, or were accepted, while `request` was waiting.
std::vector<const Request*> applies_during(const CheckContext& context, const Request& request) {
  std::vector<const Request*> applies;
  for (const Request* apply : context.requests.applies()) {
    const TrueTime led = std::max(apply->accepted, context.lineage.find(apply->version)->led);
    if (apply != &request && request.first_asked <= led && apply->accepted <= request.closed) applies.push_back(apply);
  }
  return applies;
}

bool is_in_both_shows(const CheckContext& context, const Request& apply, NodeId node) {
  return context.versions.at(show_before(context, apply.version)).nodes.contains(node) &&
         context.versions.at(apply.head.scene).nodes.contains(node);
}

struct Attachment {
  TrueTime at;
  NodeId controller = 0;
};

/// When the box last said, before `end`, that it had attached to a leader.
std::optional<Attachment> last_attachment(const CheckContext& context, NodeId box, TrueTime end) {
  const auto steps = context.table_steps.find(box);
  if (steps == context.table_steps.end()) return std::nullopt;
  std::optional<Attachment> last;
  for (const auto& [at, step] : steps->second) {
    if (at >= end || !is_attachment(step)) continue;
    const std::optional<NodeId> leader = leader_in(context.show, step);
    last = leader ? std::optional(Attachment{at, *leader}) : std::nullopt;
  }
  return last;
}

/// One acknowledged request, at one of its receivers.
class Claim {
 public:
  Claim(CheckContext& context, const Rack& rack, const Rack& box, const Step& step)
      : context_(context), rack_(rack), box_(box), step_(step), request_(*step.request) {}

  void judge() const {
    const bool witnessed = !intersects(context_.history.node(box_.node).unwitnessed, wait());

    bool adds = false;
    for (const Feed& feed : step_.after.within(step_.touched).feeds) {
      adds = true;
      if (!step_.after.is_certain(feed) || excuse_if(context_.report, "unknown-route", may_be_unknown(feed))) continue;
      const std::string stream = context_.show.name_of(feed.stream);
      const std::vector<Feed> forms = forms_of(feed);
      if (forms.empty()) continue;
      if (witnessed && std::ranges::none_of(forms, [&](const Feed& it) { return ran(it); }))
        complain(fmt::format("{} had not begun on output {}", stream, feed.first + 1));
      if (witnessed && feed.backup && is_only(control::Verb::revert) &&
          std::ranges::none_of(forms, [&](const Feed& it) { return ran(it, true); }))
        complain(fmt::format("output {} had not gone back to {}", feed.first + 1, stream));
      if (std::ranges::none_of(forms, [&](const Feed& it) { return was_proved(it, &Claim::could_carry); }))
        complain(stream + " could not reach it on both networks at once");
      else if (!feed.backup && is_new(feed) && !could_join())
        complain("it could not have joined " + stream + " on both networks");
      else if (std::ranges::none_of(forms, [&](const Feed& it) { return was_proved(it, &Claim::arrived); }))
        complain(stream + " had not come in on both networks");
    }
    // A late copy repeats the outcome, though show time may have gone back since.
    const bool is_repeated = context_.requests.was_carried_out_before(request_, request_.accepted);
    if (step_.came_early && !is_repeated && !fell_due_under_an_earlier_try()) judge_early_switch();
    if (!adds && !could_leave() && !excuse_if(context_.report, "unknown-route", may_remove_unknown()))
      complain("its removal could not reach both networks at once");
    if (witnessed && request_.reply.stamp && !request_.is_apply() && request_.settled.contains(rack_.node) &&
        !excuse_if(context_.report, "crowded-switch", !is_undisturbed()))
      judge_switch(*request_.reply.stamp);
  }

 private:
  Span wait() const { return between(request_.first_asked, request_.closed + 1ns); }

  /// An apply cannot wait for a route of the crew's that the store has lost, at a device that it has not heard.
  bool may_be_unknown(const Feed& feed) const {
    if (!request_.is_apply() || request_.settled.contains(rack_.node)) return false;
    const ShowVersion& version = context_.versions.at(request_.head.scene);
    const Feed form = context_.versions.fit(feed, version, rack_.node);
    return contains(rack_.expected.store_behind(), step_.may.ns) &&
           !contains(version.patch_of(rack_.node).allowing(form), feed.outputs());
  }

  /// Nor for the removal of such a route, from outputs on which its file changes nothing.
  bool may_remove_unknown() const {
    if (!request_.is_apply() || request_.settled.contains(rack_.node) ||
        !contains(rack_.expected.store_behind(), step_.may.ns))
      return false;
    const ShowChange change(context_.versions, show_before(context_, request_.version), request_.head.scene,
                            rack_.node);
    return std::ranges::none_of(change.dropped(),
                                [&](const Feed& it) { return intersects(step_.touched, it.outputs()); });
  }

  /// What may stand for `feed`. None if it need not have played.
  std::vector<Feed> forms_of(const Feed& feed) const {
    // An apply asks for a version of the show, and any later version answers for it.
    std::vector<const ShowVersion*> versions = request_.is_apply()
                                                   ? std::vector{&context_.versions.at(request_.head.scene)}
                                                   : versions_during(context_, rack_.node, wait());
    for (const Request* apply : applies_during(context_, request_)) {
      versions.push_back(&context_.versions.at(apply->head.scene));
      // A recall asks for a scene, from which the apply has taken the route.
      const ShowChange change(context_.versions, show_before(context_, apply->version), apply->head.scene, rack_.node);
      const bool is_removed = change.part_that_fits(feed).end == feed.first;
      if (is_removed && (request_.is_apply() || request_.head.deed == evidence::Deed::recall)) return {};
    }
    std::vector<Feed> forms;
    for (const ShowVersion* version : versions) forms.push_back(context_.versions.fit(feed, *version, rack_.node));
    std::erase_if(forms, [](const Feed& it) { return it.first == it.end; });
    // An output keeps its own delay under a request that names none, and a version may have changed that meanwhile.
    if (names_no_delay() && versions.size() > 1) {
      for (const Feed& later : rack_.expected.during(request_.closed, request_.closed).feeds) {
        for (Feed form : std::vector(forms)) {
          form.delay_samples = later.delay_samples;
          if (later.sounds_like(form) && later.feeds(form.first) && std::ranges::count(forms, form) == 0)
            forms.push_back(form);
        }
      }
    }
    return forms.empty() ? std::vector{feed} : forms;
  }

  bool names_no_delay() const {
    const auto edits = request_.edits.find(rack_.node);
    const auto keeps_delay = [](const evidence::Edited& it) { return it.delay_samples == kOwnDelay; };
    return request_.keeps_delays || (edits != request_.edits.end() && std::ranges::all_of(edits->second, keeps_delay));
  }

  bool is_only(control::Verb verb) const {
    const auto edits = request_.edits.find(rack_.node);
    return edits != request_.edits.end() &&
           std::ranges::all_of(edits->second, [&](const evidence::Edited& it) { return it.verb == verb; });
  }

  /// A new backup must come itself, and so must the first source after a revert. Otherwise either source will do.
  bool was_proved(const Feed& feed, bool (Claim::*came)(StreamId) const) const {
    if (is_only(control::Verb::revert)) return (this->*came)(feed.stream);
    if (feed.backup && is_only(control::Verb::backup)) return (this->*came)(feed.backup->stream);
    return feed.either_source([&](StreamId stream) { return (this->*came)(stream); });
  }

  bool ran(const Feed& feed, bool on_first_source = false) const {
    Spans outputs;
    for (const Spell& spell : box_.spells) {
      TrueTime ended = std::min(spell.stopped, end_of(context_.history.node(box_.node).lives[spell.life]));
      if (on_first_source && spell.began_on_backup()) continue;
      if (on_first_source) ended = std::min(ended, spell.on_backup_since);
      if (spell.feed.sounds_like(feed) && intersects(between(spell.started, ended + kLongestFrame), wait())) {
        outputs += spell.feed.outputs();
      }
    }
    return contains(outputs, feed.outputs());
  }

  /// Of a foreign stream's path only the receiver's own cable is known.
  bool could_carry(StreamId id) const {
    const bool video = std::holds_alternative<media::VideoFormat>(context_.format_of(id));
    Spans whole(wait());
    for (const Leg leg : kLegs) {
      const std::vector<show::Hop> path =
          media::is_foreign(id)
              ? std::vector<show::Hop>{{context_.show.nodes[box_.node].ports[port_of(leg)], show::Direction::down}}
              : show::path_between(context_.show,
                                   cables_of(context_, context_.show.streams[id].sender, request_.closed), box_.node,
                                   leg);
      whole -= blocked(context_, path, video ? wire::Traffic::video : wire::Traffic::audio);
    }
    return !whole.empty();
  }

  bool arrived(StreamId stream) const {
    if (media::is_foreign(stream)) return true;
    const NodeId sender = cables_of(context_, context_.show.streams[stream].sender, request_.closed);
    if (surely_has_other_id(context_, stream, sender, box_.node, wait())) return false;
    const auto legs = std::ranges::count_if(kLegs, [&](Leg leg) {
      const auto times = box_.arriving.find({port_of(leg), stream});
      return times != box_.arriving.end() && intersects(times->second, wait());
    });
    // A rig takes files that nobody foresaw, and the witness does not know a stream by the groups that those give it.
    const bool may_be_unseen =
        box_.arriving.empty() || (context_.report.manifest.world != "sim" && !context_.versions.empty());
    return legs == std::ssize(kLegs) || (legs == 0 && may_be_unseen);
  }

  /// Whether nothing can have made the receiver join the feed's stream before this request.
  bool is_new(const Feed& feed) const {
    const auto has_it = [&](const auto& it) { return context_.versions.original_of(it.stream) == feed.stream; };
    const auto asks_for_it = [&](const Request& other) {
      return other.accepted < request_.first_asked && other.edits.contains(rack_.node) &&
             std::ranges::any_of(other.edits.at(rack_.node), has_it);
    };
    return !media::is_foreign(feed.stream) && std::ranges::none_of(context_.requests.all(), asks_for_it) &&
           std::ranges::none_of(box_.expected.stale_at(request_.first_asked - 1ns).feeds,
                                [&](const Feed& it) { return has_it(it) || (it.backup && has_it(*it.backup)); });
  }

  /// A switch sends a stream only to a port that has asked for it.
  bool could_join() const {
    return std::ranges::none_of(context_.show.nodes[box_.node].ports, [&](LinkId cable) {
      return contains(blocked(context_, {{cable, show::Direction::up}}, wire::Traffic::control), wait());
    });
  }

  /// An apply goes by the news of the switch, which every status repeats, so that may come on each network in turn.
  bool could_leave() const {
    Spans whole(wait());
    for (const LinkId cable : context_.show.nodes[box_.node].ports) {
      if (request_.is_apply() && !whole.empty()) whole = Spans(wait());
      whole -= blocked(context_, {{cable, show::Direction::up}}, wire::Traffic::control);
    }
    return !whole.empty();
  }

  Span time_around() const { return between(step_.may - kSettled, request_.closed); }

  static Span while_open(const Step& step) {
    return between(step.may, std::min(step.request->closed, step.may + 1h) + 1ns);
  }

  bool is_undisturbed() const {
    return request_.first_asked == request_.accepted && !intersects(outages_of(context_, box_.node), time_around()) &&
           !intersects(box_.expected.behind(), time_around());
  }

  /// Whether no other request can have held this one up.
  bool is_alone() const {
    return std::ranges::none_of(rack_.expected.steps(), [&](const Step& other) {
      return &other != &step_ && intersects(while_open(other), time_around());
    });
  }

  /// An edit of a part of a route starts the rest again.
  bool may_touch(const Request& other, const Spell& spell) const {
    if (other.head.deed != evidence::Deed::patch || other.restores) return true;
    if (!other.edits.contains(rack_.node)) return false;
    Spans outputs;
    for (const evidence::Edited& edit : other.edits.at(rack_.node))
      outputs += Span{edit.output, edit.output + std::max<std::int64_t>(edit.channels, 1)};
    return intersects(outputs, spell.feed.outputs()) || std::ranges::any_of(box_.spells, [&](const Spell& it) {
             return intersects(between(it.started, it.stopped), time_around()) &&
                    intersects(outputs, it.feed.outputs()) && intersects(it.feed.outputs(), spell.feed.outputs());
           });
  }

  /// Whether the box had taken this request by then, and had not just taken a version of the show, which may be old.
  bool was_in_its_turn(TrueTime at) const {
    if (!context_.table_steps.contains(box_.node)) return false;
    bool has_taken_it = false;
    for (const auto& [when, step] : context_.table_steps.at(box_.node)) {
      if (when > at) break;
      if (step.cause == control::TableCause::took_show && when + kSettled >= at) return false;
      has_taken_it |= step.key == request_.head.request;
    }
    return has_taken_it;
  }

  /// Whether another request may have stopped the route, or else begun it. One that was on time did so on its sample.
  bool is_anothers_doing(const Spell& spell, bool is_its_stop, std::int64_t renumbering) const {
    if (is_alone()) return false;
    const TrueTime at = is_its_stop ? spell.stopped : spell.started;
    if (!was_in_its_turn(at) || !intersects(step_.touched, spell.feed.outputs())) return true;
    return std::ranges::any_of(rack_.expected.steps(), [&](const Step& other) {
      const Request& it = *other.request;
      if (&other == &step_ || !intersects(while_open(other), between(at - kSettled, at + 1ns)) || !may_touch(it, spell))
        return false;
      const bool was_on_time = it.is_acknowledged() && !it.is_apply() && !it.is_retry() && it.reply.stamp &&
                               it.settled.contains(rack_.node) && !it.settled.at(rack_.node).late;
      if (!was_on_time) return true;
      const std::int64_t sample = *it.reply.stamp - renumbering;
      return at <= it.closed && (is_its_stop ? spell.until == sample : spell.from >= sample);
    });
  }

  /// The show that a controller founded during the wait, or null.
  const ShowVersion* founded_meanwhile() const {
    const auto found = std::ranges::find_if(context_.lineage.all(), [&](const Lineage::Version* it) {
      return it->ancestors.empty() && it->led_by && it->led > request_.accepted && it->led < request_.closed;
    });
    return found == context_.lineage.all().end() ? nullptr : &context_.versions.at((*found)->show);
  }

  bool is_in_a_file(const Feed& feed, const ShowVersion& file) const {
    const auto is_alike = [&](const Feed& it) {
      return context_.versions.original_of(it).sounds_like(context_.versions.original_of(feed)) &&
             intersects(it.outputs(), feed.outputs());
    };
    return std::ranges::any_of(file.patch_of(rack_.node).feeds, is_alike);
  }

  /// A founded show begins a route again in another form, or ends one that does not fit or that only another file has.
  bool is_ended_by(const ShowVersion& founded, const Spell& spell) const {
    const auto goes_on_as = [&](const Spell& next) {
      return &next != &spell && next.started == spell.stopped &&
             context_.versions.original_of(next.feed) == context_.versions.original_of(spell.feed);
    };
    const auto had_it = [&](const ShowVersion* it) { return is_in_a_file(spell.feed, *it); };
    return std::ranges::any_of(box_.spells, goes_on_as) ||
           context_.versions.fit(spell.feed, founded, rack_.node).outputs() != spell.feed.outputs() ||
           (!had_it(&founded) && std::ranges::any_of(versions_during(context_, rack_.node, wait()), had_it));
  }

  bool fell_due_under_an_earlier_try() const {
    return request_.reply.stamp && context_.show_times.reached(box_.node, media::time_of({*request_.reply.stamp}),
                                                               request_.first_asked) < request_.accepted;
  }

  /// For a change that was acknowledged before true time had come to it, which only a jump of show time explains.
  void judge_early_switch() const {
    const auto reached = [&](const Spell& spell, TrueTime at, std::int64_t stamp) {
      const Duration renumbering = context_.sample_clocks[box_.node].renumbering_at(at);
      return spell.until > spell.from && at >= request_.accepted && at <= request_.closed &&
             stamp + media::samples_in(renumbering) >= request_.reply.stamp.value_or(kForever);
    };
    const auto in_time = [&](const Spell& spell) {
      return reached(spell, spell.started, spell.from) || reached(spell, spell.stopped, spell.until);
    };
    if (!step_.touched.empty() && std::ranges::none_of(box_.spells, in_time)) complain("its time had not come");
  }

  /// Whether faults stood between the receiver and the leader that chose a scene's sample.
  bool was_kept_from(std::int64_t show_stamp) const {
    const TrueTime due = context_.show_times.reached(box_.node, media::time_of({show_stamp}), request_.accepted);
    const std::optional<Attachment> attached = last_attachment(context_, box_.node, request_.closed);
    if (!attached || due == TrueTime::never() || attached->at > due - kShortestNotice ||
        !was_timed_afresh(attached->at))
      return intersects(out_of_reach(context_, box_.node), between(request_.accepted - kSettled, request_.closed));
    return std::ranges::all_of(kLegs, [&](Leg leg) {
      return intersects(faults_on(context_, show::path_between(context_.show, attached->controller, box_.node, leg)),
                        between(attached->at, request_.closed));
    });
  }

  /// Whether the leader of that time had inherited the scene, and was free to move it since no receiver had it yet.
  bool was_timed_afresh(TrueTime at) const {
    TrueTime began;
    for (const TrueTime takeover : context_.lineage.takeovers()) {
      if (takeover <= at) began = std::max(began, takeover);
    }
    const auto took_it = [&](const auto& step) { return step.first < at && step.second.key == request_.head.request; };
    return !request_.head.ahead && began > request_.accepted &&
           std::ranges::none_of(context_.table_steps,
                                [&](const auto& box) { return std::ranges::any_of(box.second, took_it); });
  }

  /// A scene's sample is in show time, which means nothing while two times meet.
  void judge_switch(std::int64_t show_stamp) const {
    const SampleTrack& clock = context_.sample_clocks[box_.node];
    const std::int64_t stamp = show_stamp - media::samples_in(clock.renumbering_at(request_.closed));
    const Span around = between(request_.accepted - kMeeting, request_.closed);
    const auto renumbered = [&](const SampleTrack& each) { return intersects(each.renumbered(), around); };
    if (excuse_if(context_.report, "crowded-switch", std::ranges::any_of(context_.sample_clocks, renumbered))) return;
    const ShowVersion* founded = founded_meanwhile();
    if (request_.settled.at(rack_.node).late) {
      if (excuse_if(context_.report, "crowded-switch", !is_alone())) return;
      const bool knew_no_time = contains(box_.without_time, (step_.may + kStartUp).ns);
      const bool store_failed = intersects(context_.history.store_outages(), wait());
      const bool on_another_time = context_.on_another_time.contains({&request_, rack_.node});
      const bool was_away = founded != nullptr || was_kept_from(show_stamp);
      if (!excuse_if(context_.report, "late-for-scene", knew_no_time || store_failed || on_another_time || was_away)) {
        complain("it missed the scene's sample, though nothing kept the controller from it", /*is_overdue=*/true);
      }
      return;
    }
    const Span waiting = between(step_.may, request_.closed);
    for (const Spell& spell : box_.spells) {
      const bool is_new =
          !contains(step_.before.allowing(context_.versions.original_of(spell.feed)), spell.feed.outputs());
      const bool stops_off = contains(waiting, spell.stopped.ns) && spell.until > spell.from && spell.until != stamp &&
                             !is_anothers_doing(spell, true, show_stamp - stamp);
      const bool starts_early = contains(waiting, spell.started.ns) && is_new && spell.from < stamp &&
                                !is_anothers_doing(spell, false, show_stamp - stamp);
      if (!stops_off && !starts_early) continue;
      if (founded && excuse_if(context_.report, "crowded-switch",
                               (!stops_off || is_ended_by(*founded, spell)) &&
                                   (!starts_early || is_in_a_file(spell.feed, *founded))))
        continue;
      const std::int64_t off = (stops_off ? spell.until : spell.from) - stamp;
      complain(fmt::format("output {} switched {} {} the rest of its scene", spell.feed.first + 1,
                           counted(static_cast<std::uint64_t>(std::abs(off)), "sample"), off < 0 ? "before" : "after"));
    }
  }

  bool is_left_out_of_scenes() const {
    if (request_.head.deed != evidence::Deed::recall || request_.settled.contains(rack_.node) ||
        !step_.before.feeds.empty() || !step_.after.feeds.empty())
      return false;
    if (context_.versions.empty()) return context_.show.nodes[rack_.node].outputs == 0;
    // The scene may have been saved under any earlier version.
    return std::ranges::any_of(versions_during(context_, rack_.node, between({}, request_.closed)),
                               [&](const ShowVersion* it) {
                                 return !it->nodes.contains(rack_.node) || it->nodes.at(rack_.node).outputs == 0;
                               });
  }

  void complain(const std::string& what, bool is_overdue = false) const {
    // What a swap or a recall means turns on the table that it meets, and after such a loss that may be any.
    const auto meanwhile = [&](TrueTime at) { return contains(wait(), at.ns); };
    if (excuse_if(context_.report, "both-copies-lost",
                  std::ranges::any_of(rack_.expected.double_losses(), meanwhile)) ||
        excuse_if(context_.report, "no-outputs", is_left_out_of_scenes()))
      return;
    context_.report[Promise::ack].add({request_.closed, context_.name(rack_.node),
                                       fmt::format("request {} was acknowledged, but {}", request_.reply.order, what),
                                       false, is_overdue});
  }

  CheckContext& context_;
  const Rack& rack_;
  const Rack& box_;  ///< the same, unless the box in that place is on another node's cables
  const Step& step_;
  const Request& request_;
};

/// Whether some device's time was well `earlier` than `offset`, or else well later, at `at` or shortly before. A
/// controller may have taken that time.
bool has_another_time(const CheckContext& context, Duration offset, bool earlier, TrueTime at) {
  for (NodeId node = 0; node < context.node_count(); ++node) {
    for (const TrueTime then : {at - kMeeting, at - kMeeting / 2, at}) {
      const auto other = context.is_device(node) ? context.sample_clocks[node].show_offset_at(then) : std::nullopt;
      if (other && (earlier ? offset - *other : *other - offset) > kShortestNotice / 3) return true;
    }
  }
  return false;
}

/// A store that lacks some of the history cannot ask a receiver that has been removed how a request ended there.
bool may_be_unknowable(const CheckContext& context, const evidence::Told& told, TrueTime at) {
  const auto is_earlier = [&](TrueTime loss) { return loss <= at; };
  if (!context.has_separate_stores && std::ranges::none_of(store_losses(context), is_earlier)) return false;
  const auto is_removed = [&](NodeId node) {
    const auto has_it = [&](const ShowVersion* it) { return it->nodes.contains(node); };
    const auto lacks_it = [&](const Lineage::Version* it) {
      return it->led <= at && !has_it(&context.versions.at(it->show));
    };
    return context.is_device(node) && std::ranges::any_of(context.lineage.all(), lacks_it) &&
           std::ranges::any_of(context.versions.all(), has_it);
  };
  return std::ranges::any_of(context.requests.all(), [&](const Request& it) {
    // The records leave out an edit whose receiver the show lacks, and such a request has no place in the log.
    const bool may_name_any = it.head.deed != evidence::Deed::patch || it.restores || it.reply.order == 0;
    for (NodeId node = 0; it.head.request == told.request && node < context.node_count(); ++node) {
      const bool may_have_a_part = may_name_any || it.edits.contains(node) || it.settings.contains(node);
      if (may_have_a_part && is_removed(node)) return true;
    }
    return false;
  });
}

}  // namespace

void note_receivers_on_another_time(CheckContext& context, Span accepted) {
  const std::deque<Request>& requests = context.requests.all();
  auto request = std::ranges::lower_bound(requests, start_of(accepted), {}, &Request::accepted);
  for (; request != requests.end() && request->accepted < end_of(accepted); ++request) {
    for (const auto& [receiver, settled] : request->settled) {
      if (!settled.late || !request->reply.stamp) continue;
      const NodeId cables = cables_of(context, receiver, request->accepted);
      const auto offset = context.sample_clocks[cables].show_offset_at(request->accepted);
      if (!offset) continue;
      const ShowTime now = ShowTime{request->accepted.ns} + *offset;
      const Duration ahead = std::max(request->head.ahead.value_or(0ns), 0ns);
      const bool too_near = *request->reply.stamp < media::sample_at(now + kShortestNotice).n;
      const bool too_far = *request->reply.stamp > media::sample_at(now + ahead + kLongestNotice).n;
      if ((too_near || too_far) && has_another_time(context, *offset, too_near, request->accepted))
        context.on_another_time.emplace(&*request, receiver);
    }
  }
}

bool had_to_be_kept(const CheckContext& context, NodeId receiver, TrueTime since, TrueTime at) {
  std::vector<NodeId> holders = controllers_of(context.show);
  holders.push_back(receiver);
  const auto restarted = [&](NodeId node) {
    return context.history.node(node).life_at(since) != context.history.node(node).life_at(at);
  };
  const auto came_between = [&](const Request* apply) { return since < apply->accepted && apply->accepted <= at; };
  return std::ranges::any_of(holders, restarted) || std::ranges::any_of(context.requests.applies(), came_between);
}

void judge_acknowledgements(CheckContext& context, const std::map<NodeId, Rack>& racks, NodeId place) {
  const Rack& rack = racks.at(place);
  for (const Step& step : rack.expected.steps()) {
    if (step.touched.empty() || !step.request->is_acknowledged()) continue;
    context.report[Promise::ack].exercised = true;
    const bool comes_or_goes = step.request->is_apply() && !is_in_both_shows(context, *step.request, rack.node);
    if (!excuse_if(context.report, "added-or-removed-device", comes_or_goes))
      Claim(context, rack, racks.at(cables_of(context, place, step.request->closed)), step).judge();
    const bool outlives = had_to_be_kept(context, rack.node, step.must, context.history.end());
    context.report[Promise::keep].exercised |= outlives;
    context.report.routes.outlived += outlives;
  }
}

void judge_answers(CheckContext& context) {
  RouteFigures& figures = context.report.routes;
  std::map<evidence::NameKey, bool> pending;
  std::map<evidence::NameKey, Duration> waits;
  for (const Request& request : context.requests.all()) {
    pending[request.head.request] = context.requests.is_pending(request);
    if (!request.is_acknowledged()) continue;
    const Duration held = std::max(request.head.ahead.value_or(0ns), 0ns);
    waits.try_emplace(request.head.request, std::max(request.closed - request.first_asked - held, 0ns));
  }
  for (const auto& [at, told] : context.requests.told()) {
    if (told.outcome == control::Outcome::unavailable && pending.contains(told.request) && pending[told.request])
      pending[told.request] = !excuse_if(context.report, "unknown-outcome", may_be_unknowable(context, told, at));
    if (told.outcome != control::Outcome::acknowledged) continue;
    if (const auto wait = waits.find(told.request); wait != waits.end()) {
      wait->second = told.took;
    } else {
      context.report[Promise::ack].add({at, "the crew", "was told of an acknowledgement that no controller gave"});
    }
  }
  figures.requests = pending.size();
  for (const auto& [request, is_pending] : pending) figures.pending += is_pending;
  figures.acknowledged = waits.size();
  if (waits.empty()) return;

  std::vector<Duration> sorted;
  for (const auto& [request, wait] : waits) sorted.push_back(wait);
  std::ranges::sort(sorted);
  const auto at = [&](std::size_t in_10000) { return sorted[(sorted.size() * in_10000 - 1) / 10'000]; };
  context.report.route_ack = {at(5'000), at(9'900), at(9'999), sorted.back()};
}

}  // namespace corvane::checker
