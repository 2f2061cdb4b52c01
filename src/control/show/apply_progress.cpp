#include "control/show/apply_progress.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/take_show.hpp"

namespace corvane::control {
namespace {

std::string input_hindrance(const Box* box) {
  if (!box) return {};
  const bool is_untried = box->report.input_trouble().empty() && box->report.is_opening_inputs();
  return is_untried ? "it has not opened its WAV files yet" : box->report.input_trouble();
}

/// A foreign stream that has not come in this time is not being sent.
constexpr Duration kLongestJoin = 3s;

constexpr char kOutOfReach[] = "it cannot be reached";

std::string if_it_is_off(const proto::ApplyPart& part) {
  return fmt::format("if it is off, run `corvane show apply FILE --switched-off {}`", part.name());
}

bool is_said_to_be_off(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const Member* member) {
  const auto is_named = [&](const std::string& name) { return covers(apply.switched_off(), name); };
  return is_named(part.name()) || (member && (is_named(member->name) || std::ranges::any_of(member->boxes, is_named)));
}

/// A removed receiver's box has saved that, has taken another place, or has been released.
bool has_left(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts) {
  return std::ranges::any_of(part.boxes(), [&](const std::string& name) {
    const Box* box = facts.boxes.find(holder_of(name));
    if (box && !box->member && box->runs().version == 0) return box->report.node() == 0;
    return box && box->runs().uid == facts.show.uid && box->runs().version >= apply.version() && !box->owes_save();
  });
}

std::string silence_waits_for(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts,
                              Outlet& outlet) {
  const auto mirror = facts.mirrors.find(part.receiver());
  const Member* member = facts.boxes.member(part.receiver());
  // A device falls silent by its settings alone, and sends no status that counts once its key is retired.
  const bool is_heard = member && mirror != facts.mirrors.end() && mirror->second.link().reachable(facts.now);
  if (is_heard && !mirror->second.link().status().value().playing.empty()) return "it has not fallen silent yet";
  if (has_left(apply, part, facts)) return {};
  const Box* box = facts.boxes.box_of(part.receiver());
  // A box on a fork is sent nothing, and with a retired key it does not even show as one.
  if (is_heard || (box && box->is_in_reach(facts.now)))
    return "it has not saved its removal yet; should that last, switch it off, and " + if_it_is_off(part);
  const PerLeg<std::uint64_t> cards{box ? box->report.red_card() : 0, box ? box->report.blue_card() : 0};
  if (is_said_to_be_off(apply, part, member) || outlet.has_stopped(part.receiver(), cards)) return {};
  return "it may play on until it is reached; " + if_it_is_off(part);
}

/// An earlier apply may have removed what it plays.
bool plays_an_earlier_version(const proto::ShowReceipt& apply, const Mirror& mirror) {
  const std::optional<Status>& status = mirror.link().status();
  return !status || mirror.table().show().number() < apply.version() ||
         (status->time && !status->playing.empty() && status->show_switch.version < apply.version());
}

std::string save_waits_for(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts) {
  const Box* box = facts.boxes.box_of(part.receiver());
  if (box && box->runs().uid == facts.show.uid && box->runs().version >= apply.version() && !box->owes_save()) {
    const bool is_behind =
        box->is_in_reach(facts.now) && plays_an_earlier_version(apply, facts.mirrors.at(part.receiver()));
    return is_behind ? "it has not switched yet" : "";
  }
  if (box && box->is_in_reach(facts.now)) return "it has not saved it yet";
  if (is_said_to_be_off(apply, part, facts.boxes.member(part.receiver()))) return {};
  return "it must learn that a name has a new meaning; " + if_it_is_off(part);
}

/// Whether a keep has left one of the apply's outputs playing something other than the `file` gives it.
bool has_given_way_to_a_keep(const proto::Precedence& apply, const proto::ShowPart& file, const Outputs& outputs) {
  return apply.keeps_routes() && std::ranges::any_of(apply.outputs(), [&](std::uint32_t index) {
           if (index >= outputs.size() || outputs[index].stream() == 0) return false;
           const OutputState& own = outputs[index];
           return std::ranges::none_of(file.routes(), [&](const proto::Route& route) {
             const std::uint32_t offset = index - route.output();
             return index >= route.output() && offset < route.count() && own.stream() == route.stream() &&
                    own.channel() == route.channel() + offset && own.delay() == route.delay() &&
                    own.backup() == route.backup() &&
                    (own.backup() == 0 || own.backup_channel() == route.backup_channel() + offset);
           });
         });
}

bool plays(const Outputs& outputs, std::uint32_t output, const proto::ApplyPart::Route& route) {
  return output < outputs.size() && outputs[output].stream() == route.stream() &&
         outputs[output].channel() == route.channel() + output - route.output();
}

/// Whether a request that the apply did not see keeps a route that the file drops, or a delay that it changes.
bool has_given_way_to_a_request(const proto::ApplyPart& part, const Outputs& outputs) {
  const auto is_any = [&](const auto& routes, const auto& is_kept) {
    return std::ranges::any_of(routes, [&](const proto::ApplyPart::Route& route) {
      for (std::uint32_t output = route.output(); output < route.output() + route.count(); ++output) {
        if (plays(outputs, output, route) && is_kept(outputs[output], route)) return true;
      }
      return false;
    });
  };
  const proto::Precedence& apply = part.precedence();
  return is_any(part.dropped(), [&](auto& own, auto&) { return is_unseen_by(apply, own.patched_by()); }) ||
         is_any(part.delayed(), [&](auto& own, auto& route) {
           return own.delay() != route.delay() && is_unseen_by(apply, delay_tag(own));
         });
}

bool alters_a_source(const proto::ShowReceipt& apply, const media::Route& route) {
  return std::ranges::any_of(apply.altered_streams(), [&](StreamKey key) {
    return key == stream_key(route.stream) || (route.backup && key == stream_key(route.backup->stream));
  });
}

std::string_view missing_legs(PerLeg<bool> arriving) {
  return arriving.red == arriving.blue ? "red and blue" : name(arriving.red ? Leg::blue : Leg::red);
}

}  // namespace

Progress ApplyProgress::of(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts,
                           Outlet& outlet) {
  if (const auto ended = ended_.find(part.receiver()); ended != ended_.end()) return ended->second;
  const Member* member = facts.boxes.member(part.receiver());
  Progress progress{member ? member->name : part.name(), Outcome::acknowledged};
  if (part.proof() == proto::ApplyPart::SILENT && member && !member->removed) {
    // The side of a fork that was kept had never had it, so it has come back under the same uid.
    progress = {member->name, Outcome::superseded, "it has been added to the show again"};
  } else if (part.proof() == proto::ApplyPart::SILENT) {
    progress.reason = silence_waits_for(apply, part, facts, outlet);
  } else if (!member || member->removed) {
    if (part.proof() != proto::ApplyPart::SAVED)
      progress = {part.name(), Outcome::superseded, "it has been removed from the show"};
  } else if (part.proof() == proto::ApplyPart::SAVED) {
    progress.reason = save_waits_for(apply, part, facts);
  } else {
    prove(apply, part, facts, progress);
  }
  if (progress.outcome == Outcome::acknowledged && !progress.reason.empty()) progress.outcome = Outcome::pending;
  if (progress.outcome != Outcome::pending) ended_[part.receiver()] = progress;
  return progress;
}

/// Leaves the outcome `acknowledged` if the part is to wait for the reason that it gives.
void ApplyProgress::prove(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts,
                          Progress& progress) {
  const Mirror& mirror = facts.mirrors.at(part.receiver());
  const Table& table = mirror.table();
  const std::optional<Status>& status = mirror.link().status();
  const auto wait = [&](std::string reason) {
    progress = {progress.receiver, Outcome::acknowledged, std::move(reason)};
  };
  if (!status || !mirror.link().reachable(facts.now)) return wait(kOutOfReach);
  if (!mirror.is_live()) return wait("the controller is catching up with it");
  if (!status->disk_trouble.empty()) return wait(status->disk_trouble);
  if (table.show().number() < apply.version() || !mirror.is_saved()) return wait("it has not saved it yet");
  const ShowSwitch& made = status->show_switch;
  const Outputs outputs = table.outputs();
  const bool is_silent = status->playing.empty() && std::ranges::none_of(outputs, &OutputState::stream);
  if (made.version < apply.version() && !is_silent)
    return wait(status->time ? "it has not switched yet" : "it has no show time yet");
  if (apply.emergency()) progress.outcome = Outcome::unprotected;
  const auto switched = first_switched_.try_emplace({part.receiver(), status->device}, status->sequence).first;

  std::vector<bool> is_added(outputs.size());
  bool was_overtaken =
      has_given_way_to_a_keep(part.precedence(), table.show(), outputs) || has_given_way_to_a_request(part, outputs);
  for (const proto::ApplyPart::Route& route : part.added()) {
    for (std::uint32_t output = route.output(); output < route.output() + route.count(); ++output) {
      plays(outputs, output, route) ? void(is_added[output] = true) : void(was_overtaken = true);
    }
  }
  const bool is_spare = part.proof() == proto::ApplyPart::ALL;
  for (const media::Route& route : table.routes(outputs)) {
    const StreamKey key = stream_key(route.selected());
    // A later edit may have made the apply's route a part of a wider one.
    const bool has_added =
        std::count(is_added.begin() + route.output, is_added.begin() + route.output + route.channels, true) > 0;
    if (!is_spare && !has_added && !alters_a_source(apply, route)) continue;
    const std::string& stream = table.source(key)->name;
    const bool has_one_leg = route.selected().dialect && !route.selected().has_two_legs();
    const auto playing = std::ranges::find(status->playing, feed_of(route), &Playing::feed);
    const Playing seen = playing == status->playing.end() ? Playing{} : *playing;
    if (has_added && route.backup && !route.backup->is_selected) {
      const int needed = apply.emergency() || !route.backup->stream.has_two_legs() ? 1 : 2;
      if (seen.unselected_arriving.red + seen.unselected_arriving.blue < needed) {
        return wait(fmt::format("waiting for {} to arrive on {}", table.source(stream_key(route.backup->stream))->name,
                                missing_legs(seen.unselected_arriving)));
      }
    }
    if ((apply.emergency() || has_one_leg ? seen.proved_on_one : seen.proved_on_both) >= made.serial) {
      if (has_one_leg && has_added)
        progress = {progress.receiver, Outcome::unprotected, stream + " comes on one network only"};
    } else if (!is_spare || has_added || !is_sender_off(route.selected(), part.receiver(), facts)) {
      return wait(fmt::format("waiting for {} to arrive{}{}", stream, has_one_leg ? "" : " on ",
                              has_one_leg ? "" : missing_legs(seen.arriving)));
    }
  }
  // A spare would be given the old route with the mirror, and play it until the new stream came.
  const Outputs outgoing = table.outgoing();
  for (std::size_t output = 0; output < outgoing.size(); ++output) {
    if (is_added[output] && outgoing[output].stream() != 0) return wait("it has not saved the switch yet");
  }
  // A removal has no stream to show that a network is alive, so the news of the switch must have come on both.
  for (const Leg leg : kLegs) {
    const bool is_alive = mirror.link().reachable(leg, facts.now) && mirror.link().sequence_on(leg) >= switched->second;
    if (!apply.emergency() && !is_alive) return wait(fmt::format("it cannot be reached on {}", name(leg)));
  }
  if (const std::string why = input_hindrance(facts.boxes.box_of(part.receiver())); is_spare && !why.empty())
    return wait(why);
  if (was_overtaken) progress = {progress.receiver, Outcome::superseded, "a later change overtook it"};
  progress.version = table.head().version();
  if (made.version == apply.version()) progress.from = made.from;
}

/// A foreign sender does not report, so it is off when no receiver gets its stream.
bool ApplyProgress::is_sender_off(const media::Stream& stream, Uid receiver, const ApplyFacts& facts) {
  if (!media::is_foreign(stream.id)) return facts.boxes.is_absent(stream.sender, receiver, facts.now);
  const auto arrives = [&](const Playing& it) {
    return it.feed.stream == stream.id && (it.arriving.red || it.arriving.blue || it.wrong_stream);
  };
  const bool is_heard = std::ranges::any_of(facts.mirrors, [&](const auto& each) {
    const StatusLink& link = each.second.link();
    return link.status() && link.reachable(facts.now) && std::ranges::any_of(link.status()->playing, arrives);
  });
  LocalTime& since = missing_since_.try_emplace({receiver, stream.id}, facts.now).first->second;
  if (is_heard) since = facts.now;
  return facts.now - since >= kLongestJoin;
}

}  // namespace corvane::control
