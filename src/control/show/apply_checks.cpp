#include "control/show/apply_checks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/table/settings.hpp"
#include "control/table/step.hpp"
#include "media/description.hpp"
#include "wire/address_text.hpp"

namespace corvane::control {
namespace {

/// The controller has the time only from devices' reports.
constexpr Duration kTimeDoubt = 200ms;
constexpr std::size_t kMostReceiversTold = 10;
constexpr std::size_t kMostLossesTold = 1000;

const ApplyShow& apply_of(const ApplyCase& asked) { return std::get<ApplyShow>(asked.request.action); }

/// Of the edits that add anything, only a restore's is like this. Its patch replaces every route, scene and setting.
bool is_of_a_restore(const ApplyShow& apply) {
  return apply.kind == ApplyShow::Kind::apply && !apply.purpose.empty() &&
         covers(apply.may_remove, ApplyShow::kEverything);
}

bool may_be_playing(const Mirror& mirror) {
  return mirror.device().outputs > 0 && (!mirror.has_been_live() || !mirror.streams().empty());
}

Verdict check_leader(const ApplyFacts& facts, const ApplyCase& asked) {
  const auto is_it = [&](const Member& member) { return member.uid == asked.leader && !member.removed; };
  if (apply_of(asked).kind == ApplyShow::Kind::keep || std::ranges::none_of(facts.show.members, is_it) ||
      std::ranges::any_of(asked.next.members, is_it))
    return {};
  return must_refuse(Refusal::invalid,
                     "this file removes the controller that leads; add the new controller first, and remove this one "
                     "once the new one leads");
}

bool is_armed_with(const Table& table, StreamKey key) {
  const auto has_it = [key](const proto::Route& it) { return it.stream() == key || it.backup() == key; };
  return std::ranges::any_of(table.cues(), [&](const proto::Cue* it) {
    return it->fired() == 0 && it->scheduled() && std::ranges::any_of(it->edits(), has_it, &proto::Edit::route);
  });
}

/// Whether a scene, an armed change or a route that is not among the file's `feeds` has that stream.
bool is_the_crews_too(const Table& table, const media::Stream& stream, const Feeds& feeds) {
  const StreamKey key = stream_key(stream);
  const auto has_it = [key](const proto::Route& it) { return it.stream() == key || it.backup() == key; };
  const auto in_scene = [&](const proto::Share* it) { return std::ranges::any_of(it->routes(), has_it); };
  const auto is_armed = [&](const proto::Cue* it) {
    return it->fired() == 0 && std::ranges::any_of(it->edits(), has_it, &proto::Edit::route);
  };
  if (std::ranges::any_of(table.shares(), in_scene) || std::ranges::any_of(table.cues(), is_armed)) return true;
  for (media::OutputId index = 0; const OutputState& output : table.outputs()) {
    const Feeds here = within(feeds, {index++, 1});
    if (output.stream() != key && output.backup() != key) continue;
    if (here.empty()) return true;
    const Feed& file = here.front();
    if (output.stream() == key && (file.stream != stream.id || file.first_channel != output.channel())) return true;
    if (output.backup() == key && file.backup.value_or(FeedBackup{}).stream != stream.id) return true;
  }
  return false;
}

/// A patch of a foreign stream is refused for the same clash, and an export that had one would not load.
Verdict check_foreign_streams(const ApplyFacts& facts, const ApplyCase& asked) {
  const bool restores = is_of_a_restore(apply_of(asked));
  for (const auto& [uid, mirror] : facts.mirrors) {
    if (!same_in(asked.next.plant, mirror.device())) continue;
    for (const Table* table : {&mirror.table(), &mirror.outlook()}) {
      for (const auto& each : table->sources()) {
        const Source& source = *each.second;
        // A restore takes a later foreign route away before its apply, and replaces the scenes afterwards.
        if (!is_foreign_key(each.first) || (restores && !is_armed_with(*table, each.first))) continue;
        const auto is_rival = [&](const Plant::Stream& own) {
          return !own.removed && ((!restores && own.source.name == source.name) ||
                                  media::shares_a_group(source.stream, own.source.stream));
        };
        const auto rival = std::ranges::find_if(asked.next.plant.streams, is_rival);
        if (rival == asked.next.plant.streams.end() || std::ranges::any_of(facts.show.plant.streams, is_rival))
          continue;
        // The last file's own foreign routes go with that file.
        const Feeds& feeds = mirror.device().feeds;
        if (std::ranges::count(feeds, source.stream.id, &Feed::stream) > 0 &&
            !is_the_crews_too(*table, source.stream, feeds))
          continue;
        return must_refuse(Refusal::invalid, fmt::format("the stream \"{}\" has the name or a group of the foreign "
                                                         "stream \"{}\" on {}; change it, or first remove "
                                                         "that stream's routes, in scenes too",
                                                         rival->source.name, source.name, mirror.device().name));
      }
    }
  }
  return {};
}

/// A change of `grandmaster` makes another device, whose table begins empty. Its box would sound at full level.
/// Only a reset may make one, of a device that is known to have no settings.
Verdict check_settings(const ApplyFacts& facts, const ApplyCase& asked) {
  if (apply_of(asked).kind == ApplyShow::Kind::keep || is_of_a_restore(apply_of(asked))) return {};
  const auto is_set = [](const OutputState& output) { return settings_of(output) != OutputSettings{}; };
  for (const Member& heir : asked.next.members) {
    if (heir.removed || heir.role != Member::Role::device || facts.mirrors.contains(heir.uid)) continue;
    for (const auto& [uid, mirror] : facts.mirrors) {
      const Plant::Device& old = mirror.device();
      if (old.removed || std::ranges::count(heir.former_names, old.name) == 0) continue;
      const auto stays = [&](const Member& it) { return it.uid == old.uid && !it.removed; };
      const bool has_nothing_to_lose = apply_of(asked).kind == ApplyShow::Kind::reset &&
                                       (old.outputs == 0 || mirror.has_been_live()) &&
                                       std::ranges::none_of(mirror.outlook().outputs(), is_set);
      if (std::ranges::any_of(asked.next.members, stays) || has_nothing_to_lose ||
          facts.show.settings_of(old.node).timing.role == asked.next.settings_of(heir.node).timing.role)
        continue;
      return must_refuse(
          Refusal::invalid,
          fmt::format("a change of `grandmaster` makes another device of {}, without its mutes, gains, "
                      "delays, locks, alarms and labels; remove it with one apply, and add it with the next",
                      old.name));
    }
  }
  return {};
}

/// A rehearsal's stand-ins keep to the first file that told of them.
Verdict check_rehearsal(const ApplyFacts& facts, const ApplyCase& asked) {
  if (!asked.is_rehearsal) return {};
  if (asked.next.marks != facts.show.marks) {
    return must_refuse(
        Refusal::invalid,
        "a rehearsal's switches keep the `dscp` that they were started with; start it again from this file");
  }
  std::map<Uid, Input> before;
  for (const Plant::Device& device : facts.show.plant.devices) {
    if (device.removed) continue;
    for (Input& input : facts.show.settings_of(device.node).inputs) before[input.source.stream.uid] = std::move(input);
  }
  for (const Plant::Device& device : asked.next.plant.devices) {
    const NodeSettings settings = asked.next.settings_of(device.node);
    if (settings.transport)
      return must_refuse(Refusal::invalid, "playback and takes need installed nodes, and this is a rehearsal");
    for (const Input& input : settings.inputs) {
      const auto old = before.find(input.source.stream.uid);
      if (old == before.end() || old->second.source.stream.format != input.source.stream.format ||
          old->second.source.stream.sender != input.source.stream.sender)
        continue;
      if (old->second.feed.has_value() != input.feed.has_value()) {
        return must_refuse(
            Refusal::invalid,
            fmt::format("in a rehearsal \"{}\" can neither gain nor lose an `sdp`; start it again from this file",
                        input.source.name));
      }
      if (old->second.wav == input.wav) continue;
      return must_refuse(
          Refusal::invalid,
          fmt::format("in a rehearsal \"{}\" keeps the `wav` that it was started with; start it again from this file",
                      input.source.name));
    }
  }
  return {};
}

/// Clocks that all start again at once leave no time to play by, so that is for between shows.
Verdict check_clocks(const ApplyFacts& facts, const ApplyCase& asked) {
  const auto timing_of = [](const CompiledShow& show) {
    const auto host = std::ranges::find_if(show.members, &Member::has_settings);
    return host == show.members.end() ? timing::Settings{} : show.settings_of(host->node).timing;
  };
  if (apply_of(asked).kind == ApplyShow::Kind::reset && !asked.is_rehearsal &&
      timing_of(asked.next).voters > timing::kMostHeldSeats) {
    return must_refuse(Refusal::invalid,
                       fmt::format("a show can begin afresh with at most {} voters; leave `voters` and "
                                   "the `voter` lines out of the file",
                                   timing::kMostHeldSeats));
  }
  const auto keys = timing::keys_that_restart(timing_of(facts.show).profile, timing_of(asked.next).profile);
  if (keys.empty()) return {};
  for (const auto& [uid, mirror] : facts.mirrors) {
    if (!may_be_playing(mirror)) continue;
    if (!mirror.link().reachable(facts.now) && covers(apply_of(asked).switched_off, mirror.device().name)) continue;
    return must_refuse(
        Refusal::invalid,
        fmt::format("a change of `{}` restarts every clock, and {} may be playing; between shows, switch off "
                    "every device, and apply this file with --switched-off '*'",
                    fmt::join(keys, "`, `"), mirror.device().name));
  }
  return {};
}

/// A majority of the old voters that missed a reset would go on locking, beside one of the new voters.
Verdict check_voters(const ApplyFacts& facts, const ApplyCase& asked) {
  if (apply_of(asked).kind != ApplyShow::Kind::reset) return {};
  const auto voters_of = [](const CompiledShow& show) {
    std::map<Uid, std::string> voters;
    for (const Member& it : show.members)
      if (!it.removed && it.has_settings() && show.settings_of(it.node).timing.voter) voters[it.uid] = it.name;
    return voters;
  };
  const auto voters = voters_of(facts.show);
  if (std::ranges::equal(voters, voters_of(asked.next), [](auto& one, auto& two) { return one.first == two.first; }))
    return {};
  std::vector<std::string> away;
  std::size_t unheard = 0;
  for (const auto& [uid, name] : voters) {
    if (covers(apply_of(asked).switched_off, name)) continue;
    const Box* box = facts.boxes.box_of(uid);
    unheard += !box || box->heard <= asked.first_asked;
    if (!box || !box->is_in_reach(facts.now)) away.push_back(name);
  }
  if (2 * away.size() > voters.size()) {
    return must_refuse(Refusal::invalid, fmt::format("this file has other voters, and most of the old ones cannot be "
                                                     "heard, such as {}, so two parts could say locked; restore "
                                                     "contact, or name what is off with --switched-off",
                                                     away.front()));
  }
  if (2 * unheard > voters.size()) return must_wait("a change of voters waits to hear the old ones; send it again");
  return {};
}

/// Without show time, nothing says whether an armed change has fired, and so whether the apply replaces it.
Verdict check_armed(const ApplyFacts& facts, const ApplyCase& asked) {
  if (facts.time) return {};
  for (const proto::ApplyPart& part : asked.plan.receipt.parts()) {
    if (part.precedence().outputs().empty() || !has_armed_change(facts.mirrors.at(part.receiver()).outlook())) continue;
    return must_wait(fmt::format(
        "{} has an armed change, and the controller has not heard the time from the devices yet; switch one on",
        part.name()));
  }
  return {};
}

Verdict check_consent(const ApplyFacts& /*facts*/, const ApplyCase& asked) {
  const ApplyShow& apply = apply_of(asked);
  if (apply.kind == ApplyShow::Kind::reset) return {};
  const std::vector<Loss>& all = asked.plan.losses;
  if (!apply.if_removals.empty() && !all.empty() && digest_of(all) != apply.if_removals)
    return must_refuse(Refusal::would_remove,
                       "it would now remove other routes than were listed; compare the file again", all);
  const std::vector<Loss> losses = not_allowed(all, apply.may_remove);
  if (!losses.empty()) return must_refuse(Refusal::would_remove, describe(losses), losses);
  const std::optional<PossibleLoss>& unseen = asked.plan.on_a_fork;
  if (!unseen) return {};
  return must_refuse(Refusal::would_remove,
                     fmt::format("it would remove any routes {} that {} has in scenes, in armed changes or as backups, "
                                 "which cannot be seen across a fork; keep the other side, or give --remove-routes",
                                 unseen->routes, unseen->receiver));
}

/// A receiver that this leader has not heard may hold routes that the store has lost, from any stream.
Verdict check_unheard(const ApplyFacts& facts, const ApplyCase& asked) {
  const ApplyShow& apply = apply_of(asked);
  if (apply.kind == ApplyShow::Kind::reset) return {};
  const auto is_unheard = [&](const Plant::Device& it) { return !facts.mirrors.at(it.uid).has_been_live(); };
  // One that is heard and has forked is judged by its own side's show.
  const auto is_unknown = [&](const Plant::Device& it) {
    return is_unheard(it) &&
           (apply.kind == ApplyShow::Kind::apply || !facts.mirrors.at(it.uid).link().reachable(facts.now));
  };
  std::optional<PossibleLoss> loss = possible_loss(facts.show.plant, asked.next.plant, apply.may_remove, is_unknown);
  for (const proto::ApplyPart& part : asked.plan.receipt.parts()) {
    if (loss || apply.kind != ApplyShow::Kind::apply || part.added().empty()) continue;
    const auto mirror = facts.mirrors.find(part.receiver());
    if (mirror == facts.mirrors.end()) continue;
    const Plant::Device& device = mirror->second.device();
    if (device.outputs > 0 && is_unheard(device) && !covers(apply.may_remove, device.name))
      loss = {device.name, "on the outputs that the file patches"};
  }
  if (!loss) return {};
  return must_wait(fmt::format("{} has not been heard, and may have routes {}; switch it on, or allow their removal",
                               loss->receiver, loss->routes),
                   Wait::unheard_routes);
}

/// One that it has lost may be beyond a split, with a controller that this one has never heard. To take a rack out of
/// the show is the crew's word on that rack.
Verdict check_out_of_reach(const ApplyFacts& facts, const ApplyCase& asked) {
  const ApplyShow& apply = apply_of(asked);
  if (apply.kind == ApplyShow::Kind::reset || !facts.may_have_rival) return {};
  const auto loss = possible_loss(facts.show.plant, asked.next.plant, apply.may_remove, [&](const Plant::Device& it) {
    const Mirror& mirror = facts.mirrors.at(it.uid);
    // One that comes back from another leader is in reach before its table has been read again. One on the other
    // side of a fork is never read, and a keep is judged by its copy of the show.
    const bool is_known =
        mirror.link().reachable(facts.now) && (mirror.is_live() || apply.kind == ApplyShow::Kind::keep);
    return !is_known && !covers(apply.switched_off, it.name) && same_in(asked.next.plant, it) != nullptr;
  });
  if (!loss) return {};
  return must_wait(fmt::format("{} cannot be heard, and another controller may have given it routes {}; restore "
                               "contact, name it with --switched-off, or allow their removal",
                               loss->receiver, loss->routes),
                   Wait::unheard_routes);
}

Verdict check_room(const ApplyFacts& /*facts*/, const ApplyCase& asked) {
  // A spare adds nothing to a link, even to one that is too full already.
  const auto& parts = asked.plan.receipt.parts();
  const auto is_spare = [](const proto::ApplyPart& it) { return it.proof() == proto::ApplyPart::ALL; };
  if (!apply_of(asked).needs_box.empty() && !parts.empty() && std::ranges::all_of(parts, is_spare)) return {};
  if (!asked.plan.room) return must_refuse(Refusal::overload, asked.plan.room.error().message);
  if (!asked.plan.room_beside_unheard && !asked.request.emergency)
    return must_wait(asked.plan.room_beside_unheard.error().message);
  return {};
}

/// A running box loses its place only to one that can be heard. But it may have died just before the crew asked.
Verdict check_boxes(const ApplyFacts& facts, const ApplyCase& asked) {
  for (const Member& place : asked.next.members) {
    const Box* box = place.removed || place.boxes.empty() ? nullptr : facts.boxes.box_of(place.uid);
    if (!box || !box->has_place() || !box->is_in_reach(facts.now)) continue;
    const auto can_fill = [&](const std::string& name) {
      const Box* other = facts.boxes.find(holder_of(name));
      return other && other->is_in_reach(facts.now) && other->report.is_grandmaster() == box->report.is_grandmaster();
    };
    if (std::ranges::any_of(place.boxes, can_fill)) continue;
    if (box->heard <= asked.first_asked) {
      return must_wait(fmt::format("no box \"{:.64}\" can be heard, and {} may still be running; send it again",
                                   place.boxes.front(), box->report.box()));
    }
    return must_refuse(
        Refusal::unknown_name,
        fmt::format("no box \"{:.64}\" can be heard to take the place of {}, which is running; switch it on, "
                    "or delete that `box` line",
                    place.boxes.front(), box->report.box()));
  }
  return {};
}

/// Receivers take a sender's streams only from the addresses that the show gives it, if it gives any.
Verdict check_addresses(const ApplyFacts& facts, const ApplyCase& asked) {
  for (const Plant::Stream& stream : asked.next.plant.streams) {
    if (stream.removed || asked.is_rehearsal) continue;
    const Plant::Device& sender = asked.next.plant.devices[stream.sender.value()];
    const auto before = facts.mirrors.find(sender.uid);
    if (before == facts.mirrors.end() || before->second.device().placed == sender.placed) continue;
    for (const std::string& box : std::ranges::find(asked.next.members, sender.uid, &Member::uid)->boxes) {
      for (const Leg leg : kLegs) {
        const wire::Ipv4 given = stream.source.stream.flows[leg].source;
        const wire::Ipv4 own = asked.outlet.address_of(holder_of(box), leg);
        if (given == wire::Ipv4{} || own == wire::Ipv4{} || own == given) continue;
        return must_refuse(
            Refusal::invalid,
            fmt::format("nobody would take the streams of {0}, as the `{2}_address` of {1} is {3}, and {0} has {4}; "
                        "give {0} the addresses of {1}, or first apply a file with its own",
                        box, sender.name, name(leg), wire::dotted(given), wire::dotted(own)));
      }
    }
  }
  return {};
}

/// A sender changes its stream at once, but a table takes the version only after the scenes before it have switched.
Verdict check_scenes(const ApplyFacts& facts, const ApplyCase& asked) {
  const auto ends = [&](const Plant::Stream& it) { return shrinks(it, asked.next.plant); };
  if (asked.request.emergency) return {};
  if (asked.plan.receipt.altered_streams().empty() && std::ranges::none_of(facts.show.plant.streams, ends)) return {};
  const auto is_to_come = [&](const auto& change) {
    const Duration ahead = facts.time ? media::time_of({change.at()}) - *facts.time : 0ns;
    return !change.scheduled() && ahead > 0ns && ahead < kLongestLead;
  };
  for (const auto& [uid, mirror] : facts.mirrors) {
    // A new leader gives the scenes that it has inherited later samples.
    const bool can_switch = mirror.link().reachable(facts.now) && mirror.link().status()->time;
    const auto is_queued = [&](const auto& each) {
      const proto::Op& op = each.second.op;
      return is_to_come(op) || (can_switch && each.second.awaits_timer && op.has_at() && !op.scheduled());
    };
    if (std::ranges::any_of(mirror.table().cues(), [&](const proto::Cue* cue) { return is_to_come(*cue); }) ||
        std::ranges::any_of(mirror.mailbox().entries(), is_queued))
      return must_wait("it changes a stream, and a scene is about to switch; send it again");
  }
  return {};
}

/// A receiver that plays on at the old latency echoes the rest, so each must have been heard since the crew asked.
Verdict check_latency(const ApplyFacts& facts, const ApplyCase& asked) {
  const Plant& plant = facts.show.plant;
  const Plant& next = asked.next.plant;
  std::map<Uid, const Plant::Device*> later;
  for (const Plant::Device& device : next.devices) later[device.uid] = device.removed ? nullptr : &device;
  const auto own_changes = [&](const Plant::Device& it) {
    return later[it.uid] && later[it.uid]->latency != it.latency;
  };
  const auto moves = [&](const Plant::Device& it) {
    // One that misses the version which gives it a latency of its own would follow its senders to the show's.
    if (!it.latency && own_changes(it)) return true;
    return plant.latency_of(it) != next.latency_of(later[it.uid] ? *later[it.uid] : it);
  };
  if (plant.latency == next.latency && std::ranges::none_of(plant.devices, own_changes)) return {};
  if (latency_is_changing(facts)) return must_wait("the last change of latency waits for its sample; send it again");
  std::vector<std::string> away;
  bool all_heard = true;
  for (const auto& [uid, mirror] : facts.mirrors) {
    if (!moves(mirror.device()) || !may_be_playing(mirror)) continue;
    if (covers(apply_of(asked).switched_off, mirror.device().name)) continue;
    if (!mirror.link().reachable(facts.now)) away.push_back(mirror.device().name);
    all_heard &= mirror.link().heard_since(asked.first_asked);
  }
  if (away.empty()) {
    if (all_heard) return {};
    return must_wait("a change of latency waits a second to hear from every receiver; send it again");
  }
  std::ranges::sort(away);
  if (away.size() > kMostReceiversTold) {
    away[kMostReceiversTold] = fmt::format("and {} more", away.size() - kMostReceiversTold);
    away.resize(kMostReceiversTold + 1);
  }
  return must_refuse(Refusal::invalid, fmt::format("{} cannot be heard, and would echo at the old latency; restore "
                                                   "contact, or name what is off with --switched-off",
                                                   fmt::join(away, ", ")));
}

Verdict check_recorders(const ApplyFacts& facts, const ApplyCase& asked) {
  const auto last_take = [](const CompiledShow& show) -> std::uint32_t {
    const auto device = std::ranges::find(show.plant.devices, false, &Plant::Device::removed);
    const auto transport = device == show.plant.devices.end() ? std::nullopt : show.settings_of(device->node).transport;
    return transport && !transport->takes.empty() ? transport->takes.back().number : 0;
  };
  const auto records = [&](const auto& each) {
    return each.second.has_place() && each.second.is_in_reach(facts.now) && each.second.report.records_takes();
  };
  if (apply_of(asked).purpose.empty() || last_take(asked.next) <= last_take(facts.show) ||
      std::ranges::any_of(facts.boxes.all(), records))
    return {};
  if (!facts.boxes.has_listened_since_silence(facts.now))
    return must_wait("no recorder has been heard yet; send it again");
  return must_refuse(Refusal::invalid, "no recorder has been heard; start a device with --record DIR");
}

}  // namespace

tl::unexpected<Reply> must_wait(std::string reason, Wait wait) {
  return tl::unexpected(Reply{.outcome = Outcome::unavailable, .reason = std::move(reason), .wait = wait});
}

tl::unexpected<Reply> must_refuse(Refusal refusal, std::string reason, std::vector<Loss> losses) {
  losses.resize(std::min(losses.size(), kMostLossesTold));
  return tl::unexpected(
      Reply{.outcome = Outcome::refused, .refusal = refusal, .reason = std::move(reason), .losses = std::move(losses)});
}

Verdict check_apply(const ApplyFacts& facts, const ApplyCase& asked) {
  for (const auto check : {check_leader, check_foreign_streams, check_settings, check_rehearsal, check_clocks,
                           check_voters, check_armed, check_consent, check_unheard, check_out_of_reach, check_room,
                           check_boxes, check_addresses, check_latency, check_recorders, check_scenes}) {
    if (Verdict verdict = check(facts, asked); !verdict) return verdict;
  }
  return {};
}

bool latency_is_changing(const ApplyFacts& facts) {
  const ShowTime from = facts.show.latency_change.from;
  // A controller that has just started cannot tell the time, and may have made the change a moment before.
  if (!facts.time) return from > ShowTime{} && facts.boxes.has_just_opened(facts.now);
  return *facts.time < from + kTimeDoubt && from < *facts.time + 2 * facts.show.plant.lead_of_version(kLatencyLead);
}

}  // namespace corvane::control
