#include "checker/requests.hpp"

#include <algorithm>
#include <utility>

#include "base/overloaded.hpp"

namespace corvane::checker {
namespace {

template <class... Kinds>
bool is_one_of(const evidence::Fact& fact) {
  return (std::holds_alternative<Kinds>(fact) || ...);
}

/// Its last patch is the restore itself, and alone lifts mutes.
bool is_a_step_of_a_restore(const Request& request) {
  const auto lifts_mutes = [](const auto& it) {
    return std::ranges::count(it.second, control::Setting::restore_ends, &evidence::Adjusted::setting) > 0;
  };
  if (request.restores) return request.is_apply() || std::ranges::none_of(request.settings, lifts_mutes);
  return !request.settings.empty() && request.settings.begin()->second.front().setting > control::Setting::tone;
}

/// A retry goes to the receivers of its first try, whatever its names and patterns have come to mean.
void give_retries_their_settings(std::deque<Request>& requests) {
  std::map<evidence::NameKey, decltype(Request::settings)> earlier;
  for (Request& request : requests) {
    if (request.reply.order == 0) continue;
    auto& known = earlier[request.head.request];
    // An outcome does not list a receiver that has left the show, and is `superseded` if that had a part.
    const bool may_omit_one = known.empty() && request.reply.outcome == control::Outcome::superseded;
    request.retried_settings = may_omit_one ? request.settings : known;
    // An outcome that comes from the keepers lists no receivers.
    const bool is_carried_out = request.is_acknowledged() || request.reply.outcome == control::Outcome::unprotected;
    if (!known.empty() && is_carried_out && request.settled.empty())
      std::erase_if(request.settings, [&](const auto& it) { return !known.contains(it.first); });
    known.insert(request.settings.begin(), request.settings.end());
    if (!request.is_retry()) continue;
    // Each try of a restore's early patch is worked out afresh, and may leave a receiver's settings alone.
    for (const auto& [receiver, edits] : request.edits) {
      if (request.restores) request.settings.try_emplace(receiver);
    }
    request.settings.insert(known.begin(), known.end());
    for (auto& [receiver, settings] : request.retried_settings) settings = request.settings.at(receiver);
    if (!request.settled.empty())
      std::erase_if(request.settings, [&](const auto& it) { return !request.settled.contains(it.first); });
  }
}

}  // namespace

void Requests::hear(const evidence::Record& record) {
  auto& edits = scene_ ? asked_.scenes[*scene_] : asked_.edits;
  std::visit(Overloaded{[&](const evidence::Requested& head) {
                          asked_ = {.head = head, .accepted = record.at};
                          scene_.reset();
                        },
                        [&](const evidence::Restores&) { asked_.restores = true; },
                        [&](const evidence::RestoredScene& restored) { scene_ = restored.scene; },
                        [&](const evidence::Labelled& label) {
                          if (label.version == 0) asked_.labels.push_back(label);
                        },
                        [&](const evidence::Edited& edit) {
                          unnamed_ = is_sound(edit) ? std::optional(edit) : std::nullopt;
                          if (unnamed_) return edits[edit.receiver].push_back(edit);
                          report_.evidence.add({record.at, "a controller", "took an edit that there cannot be"});
                        },
                        [&](const evidence::Adjusted& edit) {
                          const bool can_be = edit.receiver < report_.manifest.show.nodes.size() &&
                                              edit.setting <= control::Setting::restore_ends;
                          if (can_be) return hear(record.at, edit);
                          report_.evidence.add({record.at, "a controller", "took a setting that there cannot be"});
                        },
                        [&](const evidence::KeepsDelays&) { asked_.keeps_delays = true; },
                        [&](const evidence::Asked& asked) { asked_.asked = asked; },
                        [&](const evidence::SwitchedOff& off) { asked_.switched_off.insert(off.node); },
                        [&](const evidence::Ticketed& it) {
                          if (it.request == 0) return void(tickets_[it.ticket] = record.at);
                          if (it.ticket != 0) asked_.ticket_since = tickets_[it.ticket];
                        },
                        [&](const evidence::KeepsDelay&) {
                          if (unnamed_ && edits.contains(unnamed_->receiver))
                            unnamed_->delay_samples = edits[unnamed_->receiver].back().delay_samples = kOwnDelay;
                        },
                        [&](const evidence::Named& named) {
                          if (unnamed_) asked_.named.emplace_back(*std::exchange(unnamed_, {}), named);
                        },
                        [&](const evidence::Included& included) {
                          if (scene_) return void(edits.try_emplace(included.receiver));
                          asked_.included.insert(included.receiver);
                        },
                        [&](const evidence::Replied& reply) { hear(record.at, reply); },
                        [&](const evidence::Settled& settled) {
                          if (settling_) settling_->settled[settled.receiver] = settled;
                        },
                        [&](const evidence::KeysRetired&) { keys_retired_ = std::min(keys_retired_, record.at); },
                        [&](const evidence::Told& told) { told_.emplace_back(record.at, told); }, [](const auto&) {}},
             record.fact);
}

void Requests::hear(TrueTime at, const evidence::Adjusted& edit) {
  if (edit.channels == 0) {
    asked_.names_missing_outputs = true;
    return;
  }
  if (asked_.head.request != 0) return asked_.settings[edit.receiver].push_back(edit);
  if (edit.setting == control::Setting::mute) leaderless_mutes_.emplace_back(at, edit);
}

bool Requests::is_sound(const evidence::Edited& edit) const {
  const show::Show& show = report_.manifest.show;
  return edit.receiver < show.nodes.size() && (edit.stream < show.streams.size() || media::is_foreign(edit.stream));
}

void Requests::hear(TrueTime at, const evidence::Replied& reply) {
  settling_ = nullptr;
  scene_.reset();
  Request*& request = by_order_[{reply.request, reply.order}];
  if (asked_.head.request == reply.request) {
    request = &all_.emplace_back(std::exchange(asked_, {}));
    request->reply = reply;
    request->first_stamp = reply.stamp;
  }
  if (reply.outcome != control::Outcome::pending) last_words_[reply.request].emplace_back(at, reply);
  // A controller that restarts while it saves a refusal gives that later, with no record of the retry.
  if (reply.order == 0 && reply.outcome == control::Outcome::refused) refused_again_[reply.request] = at;
  if (!request || reply.outcome == control::Outcome::pending) return;
  // A controller with an older store may end a request a second time. Any acknowledgement that it gives is judged.
  if (at >= request->closed && (request->is_acknowledged() || reply.outcome != control::Outcome::acknowledged)) return;
  request->closed = at;
  request->reply = reply;
  request->settled.clear();
  settling_ = request;
}

bool Requests::is_pending(const Request& request) const {
  const auto refused = refused_again_.find(request.head.request);
  if (request.closed != TrueTime::never()) return false;
  // Its client waits for the restore's patch, and drops an earlier step that is lost and no longer needed.
  if (is_a_step_of_a_restore(request)) return false;
  // A late copy with a ticket is dropped if the leader forgets it.
  if (request.asked.ticket && last_words_.contains(request.head.request)) return false;
  // One with no order was only being refused again, by a controller that then lost the lead.
  return refused == refused_again_.end() || (refused->second < request.accepted && request.reply.order > 0);
}

bool Requests::concerns(const evidence::Record& record) {
  using namespace evidence;
  return is_one_of<Requested, Adjusted, KeepsDelays, Asked, KeepsDelay, Edited, Named, Included, Restores,
                   RestoredScene, Labelled, Replied, Settled, KeysRetired, Told, SwitchedOff, Ticketed>(record.fact);
}

void Requests::hear_all(std::vector<evidence::Record> records) {
  std::ranges::stable_sort(records, {}, &evidence::Record::at);
  for (const evidence::Record& record : records) hear(record);
  std::map<evidence::NameKey, TrueTime> first;
  for (Request& request : all_) {
    request.first_asked = first.try_emplace(request.head.request, request.accepted).first->second;
  }
  give_retries_their_settings(all_);
}

void Requests::list_applies() {
  for (const Request& request : all_) {
    if (request.version != 0) applies_.push_back(&request);
  }
}

bool Requests::was_carried_out_before(const Request& request, TrueTime time) const {
  return std::ranges::any_of(last_words_.at(request.head.request), [time](const auto& answer) {
    const control::Outcome outcome = answer.second.outcome;
    return answer.first < time &&
           (outcome == control::Outcome::acknowledged || outcome == control::Outcome::unprotected);
  });
}

}  // namespace corvane::checker
