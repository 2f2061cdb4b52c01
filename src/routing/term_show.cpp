// The part of a Term that changes the show: by a request to apply a file, or by catching up with the nodes' copy.
#include <fmt/format.h>

#include <algorithm>

#include "routing/term.hpp"

namespace corvane::routing {
namespace {

constexpr Duration kApplyPoll = 5ms;
constexpr Duration kLongestRetry = 60s;
constexpr std::size_t kMostReceiversTold = 10;
constexpr std::size_t kMostRecentApplies = 256;
constexpr std::size_t kMostLossesTold = 1000;

tl::unexpected<Rejection> unavailable(std::string reason) {
  return tl::unexpected(Rejection{Refusal::none, std::move(reason)});
}

/// Another moment might grant it, so the refusal is remembered.
tl::unexpected<Rejection> refused(Refusal refusal, std::string reason, std::vector<Loss> losses = {}) {
  return tl::unexpected(Rejection{refusal, std::move(reason), false, std::move(losses)});
}

Result<> check_heard(const std::string& box, const std::vector<Stranger>& heard) {
  if (box.empty() || std::ranges::count(heard, box, &Stranger::name) > 0) return {};
  return fail(
      "no free box \"{:.64}\" can be heard; {}", box,
      heard.empty() ? "none is waiting" : heard.front().name + (heard.size() == 1 ? " can" : " and others can"));
}

}  // namespace

Result<std::vector<Loss>> Term::losses(const ApplyShow& apply, LocalTime now) const {
  return compiler_.revise(show_.document, apply.file).map([&](const CompiledShow& next) {
    return not_allowed(plan_change(show_, next, stations_, now).losses, apply.may_remove);
  });
}

/// The list of losses is only as good as the tables that it is made from, and the next version as the present one.
tl::expected<void, Rejection> Term::check_ready(const ApplyShow& apply, LocalTime now) const {
  if (!show_server_.has_listened(now)) return unavailable("the controller has not heard from the nodes yet");
  if (const std::string lag = show_server_.lag(); !lag.empty()) {
    if (show_server_.can_catch_up(now)) return unavailable(lag + ", which is catching up");
    if (std::ranges::count(apply.may_remove, ApplyShow::kEverything) > 0) return {};
    return unavailable(lag + ", and no node that has a copy can be reached; switch more on, or allow every removal");
  }
  for (const Station& station : stations_) {
    if (station.reconciled() || !station.session.reachable(now)) continue;
    return unavailable("the controller is catching up with " + station.ledger.device().name);
  }
  return {};
}

/// Whether a node may yet show that the store lacks an edit of the show.
bool Term::may_lack_names(LocalTime now) const {
  if (!show_server_.lag().empty()) return true;
  return !show_server_.has_listened(now) && !std::ranges::all_of(stations_, &Station::reconciled);
}

/// Empty if it is safe to refuse. A retry may use a name that has changed since the receivers took its first try.
std::optional<Reply> Term::answer_unknown_name(const Request& request, std::uint64_t digest, const std::string& reason,
                                               LocalTime now) {
  const auto is_awaited = [&](const Station& station) {
    if (station.reconciled() || station.ledger.device().outputs == 0) return false;
    return show_server_.has_just_opened(now) || station.session.reachable(now);
  };
  if (may_lack_names(now) || std::ranges::any_of(stations_, is_awaited)) {
    return Reply{request.id, Outcome::unavailable, {}, reason + ", unless the controller's store is old"};
  }
  const RequestKey key = key_of(request.id);
  if (std::ranges::none_of(stations_, [&](const Station& station) { return station.ledger.took(key); })) return {};
  Reply told{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
  history_.add({std::move(told), show_time(now), request.who, describe(request), digest});
  end_apply({key}, Outcome::superseded, "it was carried out once, but the store lost track of it: check the patch",
            now);
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

/// A receiver that this leader has not heard may hold routes that the store has lost, from any stream.
tl::expected<void, Rejection> Term::check_unheard(const Plant& next, const ApplyShow& apply) const {
  const auto allows = [&](std::string_view name) { return std::ranges::count(apply.may_remove, name) > 0; };
  const auto unheard = std::ranges::find_if(stations_, [&](const Station& station) {
    return station.ledger.device().outputs > 0 && !station.reconciled() && !allows(station.ledger.device().name);
  });
  if (unheard == stations_.end() || allows(ApplyShow::kEverything)) return {};
  const auto width = [](const Plant::Stream& stream) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream.source.stream.format);
    return stream.removed ? 0 : audio ? audio->channels : 1;
  };
  for (const Plant::Stream& old : plant_.streams) {
    const Plant::Stream& later = next.stream(old.source.stream.id);
    const bool same_kind = later.source.stream.format.index() == old.source.stream.format.index();
    if ((same_kind && width(later) >= width(old)) || allows(old.source.name)) continue;
    return unavailable(
        fmt::format("{0} has not been heard, and may have routes from {1}; switch it on, or allow their removal",
                    unheard->ledger.device().name, old.source.name));
  }
  return {};
}

/// A receiver that plays on at the old latency echoes the rest, so each must have been heard since the crew asked.
tl::expected<void, Rejection> Term::check_latency(const CompiledShow& next, const Request& request, LocalTime now) {
  if (stations_.empty()) return {};
  const NodeId any = plant_.devices.front().node;
  if (show_.settings_of(any).latency == next.settings_of(any).latency) return {};
  std::erase_if(latency_asked_, [&](const auto& each) { return now - each.second > kLongestRetry; });
  const LocalTime asked = latency_asked_.try_emplace(key_of(request.id), now).first->second;

  const std::vector<std::string>& off = std::get<ApplyShow>(request.action).switched_off;
  if (std::ranges::count(off, ApplyShow::kEverything) > 0) return {};
  std::vector<std::string> away;
  bool all_heard = true;
  for (const Station& station : stations_) {
    const Plant::Device& device = station.ledger.device();
    const bool may_play = !station.reconciled() || !station.streams(now).empty();
    if (device.outputs == 0 || !may_play || std::ranges::count(off, device.name) > 0) continue;
    if (!station.session.reachable(now)) away.push_back(device.name);
    all_heard &= station.session.heard_since(asked);
  }
  if (away.empty()) {
    if (all_heard) return {};
    return unavailable("a change of latency waits a second to hear from every receiver; send it again");
  }
  if (away.size() > kMostReceiversTold) {
    away[kMostReceiversTold] = fmt::format("and {} more", away.size() - kMostReceiversTold);
    away.resize(kMostReceiversTold + 1);
  }
  return refused(Refusal::invalid, fmt::format("{} cannot be heard, and would echo at the old latency; restore "
                                               "contact, or name what is off with --switched-off",
                                               fmt::join(away, ", ")));
}

tl::expected<Term::Proposal, Rejection> Term::propose(const Request& request, LocalTime now) {
  const ApplyShow& apply = std::get<ApplyShow>(request.action);
  if (const auto named = check_names(request); !named) return tl::unexpected(named.error());
  if (request.at) return tl::unexpected(Rejection{Refusal::invalid, "only a patch or a recall can be given a time"});
  if (const auto ready = check_ready(apply, now); !ready) return tl::unexpected(ready.error());
  if (apply.base != 0 && apply.base != show_server_.id().version) {
    return refused(Refusal::invalid, "the show has changed since the file was compared with it; compare it again");
  }
  if (const Result<> heard = check_heard(apply.needs_box, show_server_.strangers(now)); !heard) {
    return refused(Refusal::unknown_name, heard.error().message);
  }
  Result<CompiledShow> next = compiler_.revise(show_.document, apply.file);
  if (!next) return refused(Refusal::invalid, next.error().message);

  ShowChange change = plan_change(show_, *next, stations_, now);
  if (std::vector<Loss> losses = not_allowed(std::move(change.losses), apply.may_remove); !losses.empty()) {
    std::string reason = describe(losses);
    losses.resize(std::min(losses.size(), kMostLossesTold));
    return refused(Refusal::would_remove, std::move(reason), std::move(losses));
  }
  if (const auto heard = check_unheard(next->plant, apply); !heard) return tl::unexpected(heard.error());
  if (!change.room) return refused(Refusal::overload, change.room.error().message);
  if (const auto heard = check_latency(*next, request, now); !heard) return tl::unexpected(heard.error());
  return Proposal{std::move(*next), std::move(change.operations)};
}

Reply Term::apply(const Request& request, std::uint64_t digest, LocalTime now) {
  const RequestKey key = key_of(request.id);
  Reply accepted{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
  std::vector<RequestKey> recent = show_server_.stored()->recent;
  if (std::ranges::count(recent, key) > 0) {
    history_.add({std::move(accepted), show_time(now), request.who, describe(request), digest});
    end_apply({key}, Outcome::superseded, "it was applied once, but the store lost track of it: check the patch", now);
    return std::get<Reply>(events_.emplace_back(*reply(key, now)));
  }
  auto proposal = propose(request, now);
  if (!proposal) return reject(request, proposal.error(), now);

  if (recent.size() == kMostRecentApplies) recent.erase(recent.begin());
  recent.push_back(key);
  const ShowVersion version = show_server_.next_version(show_time(now));
  StoredShow stored{proposal->next.uid, version, proposal->next.document, std::move(recent)};
  follow(std::move(proposal->next), std::move(stored), now);
  for (Station& station : stations_) station.ledger.take_misfit();  // it was told to remove those

  for (auto& [device, operation] : proposal->operations) {
    const auto part = static_cast<std::uint32_t>(accepted.receivers.size());
    operation.ticket = {.request = key, .part = part, .emergency = request.emergency, .show = version};
    accepted.receivers.push_back({plant_.devices[device].name});
    enqueue(device, std::move(operation), now);
  }
  applying_ = {key};
  apply_due_ = now;
  history_.add({std::move(accepted), show_time(now), request.who, describe(request), digest});
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

void Term::hear(Courier::Signer signer, ShowReport&& report, LocalTime arrived) {
  std::optional<StoredShow> later = show_server_.hear(signer, std::move(report), arrived);
  if (!later) return;
  Result<CompiledShow> next = compiler_.compile(later->document);
  if (!next) return;
  follow(std::move(*next), std::move(*later), arrived);
  for (Station& station : stations_) note_misfit(station);
}

/// The show and every table that it alters go into the store in one commit.
void Term::follow(CompiledShow next, StoredShow stored, LocalTime now) {
  if (applying_) end_apply(*applying_, Outcome::superseded, "a later version of the show overtook it", now);
  std::vector<std::string> old_names;
  for (const Plant::Device& device : plant_.devices) old_names.push_back(device.name);
  const std::size_t streams = plant_.streams.size();
  const std::uint64_t fingerprint = plant_.fingerprint(streams);

  show_.follow(std::move(next));
  show_server_.replace(std::move(stored));
  intake_.index_names();
  admission_.reset();

  std::map<std::string, std::string> renamed;
  const bool kept_positions = plant_.fingerprint(streams) == fingerprint;
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    if (stations_[device].ledger.follow_plant(kept_positions)) unsaved_.insert(device);
    if (old_names[device] != plant_.devices[device].name) renamed[old_names[device]] = plant_.devices[device].name;
  }
  history_.rename(renamed);
  add_stations();
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    admission_.claim(device, stations_[device].streams(now));
    stirred_.insert(device);
  }
  save_at_ = now;
  events_.emplace_back(ShowChanged{show_server_.id().version});
}

void Term::note_misfit(Station& station) {
  if (!station.ledger.take_misfit()) return;
  damage_ = fmt::format("routes or scenes of {} did not fit the show, and were dropped: check the patch",
                        station.ledger.device().name);
}

std::string Term::apply_waits_for(LocalTime now) const {
  if (std::string reason = show_server_.waits_for(now); !reason.empty()) return reason;
  for (const Station& station : stations_) {
    if (!station.ledger.device().removed || !station.session.reachable(now)) continue;
    if (!station.session.status()->playing.empty()) return station.ledger.device().name + " has not fallen silent yet";
  }
  return {};
}

LocalTime Term::attend_apply(LocalTime now) {
  if (!applying_) return LocalTime::never();
  if (now < apply_due_) return apply_due_;
  if (!apply_waits_for(now).empty()) return apply_due_ = now + kApplyPoll;
  end_apply(*applying_, Outcome::acknowledged, {}, now);
  return LocalTime::never();
}

void Term::end_apply(Ticket ticket, Outcome outcome, std::string reason, LocalTime now) {
  history_.complete(ticket, {std::string(Progress::kTheShow), outcome, std::move(reason), show_server_.id().version});
  if (applying_ && applying_->request == ticket.request) applying_.reset();
  save_at_ = std::min(save_at_, now);
}

}  // namespace corvane::routing
