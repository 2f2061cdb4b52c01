#include "control/leader/dispatcher.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/leader/receiver_list.hpp"

namespace corvane::control {
namespace {

/// A scene's parts are paced, and do not leave in one burst that no buffer would hold.
constexpr Duration kLongestBurst = 1ms;
/// For an entry that waits for room on a link.
constexpr Duration kBetweenAdmissions = 20ms;
/// For the leader's own work, and the receiver's answer.
constexpr Duration kLeadForEachReceiver = 200us;
/// About what a status with gaps and its Poll cost the leader. A very large plant is paced by this before any storm,
/// since a swamped leader could no longer tell it to be. See journal/swamped-controller.md.
constexpr Duration kBetweenGapsOfTheFleet = 150us;
constexpr std::int64_t kBytesOfAPart = 200;
/// For the receiver to build its table, too.
constexpr int kMarginOfLongParts = 3;

/// Zero if they are few.
std::size_t bytes_waiting(const Mirror& mirror) {
  constexpr std::size_t kLightMailbox = 16 << 10;
  if (mirror.mailbox().weight() < kLightMailbox) return 0;
  std::size_t bytes = 0;
  for (const auto& [number, entry] : mirror.mailbox().entries()) bytes += entry.op.ByteSizeLong();
  return bytes;
}

}  // namespace

Dispatcher::Dispatcher(const Context& context, Life life)
    : plant_(context.plant),
      mirrors_(context.mirrors),
      version_(context.version),
      links_(context.links),
      gate_(context.gate),
      timer_(context.timer),
      sender_(context.sender),
      events_(context.events),
      life_(life) {}

void Dispatcher::pass_on(const Mirror& mirror, const std::vector<Incident>& incidents, LocalTime now) {
  for (const Incident& incident : incidents) {
    if (std::holds_alternative<media::Gap>(incident.what)) gap_pace_.note_gap(mirror.device().uid, now);
    if (!mirror.device().removed) events_.emplace_back(DeviceIncident{mirror.device().node, incident});
  }
}

Duration Dispatcher::sending_time(const std::vector<Uid>& receivers) const {
  proto::Op listing;
  pack_receivers(listing, receivers, plant_);
  const std::int64_t bytes_of_list =
      (listing.list().receivers_size() + listing.list().runs_size()) * std::int64_t{sizeof(Uid)};
  Duration time{};
  Duration longest{};
  for (const Uid receiver : receivers) {
    const Mirror& mirror = mirrors_.at(receiver);
    // A list is not sent again to a table that has it, as from the scene's save.
    const bool has_list = mirror.table().find(Table::Kind::kReceivers, listing.receivers()) != nullptr;
    const std::int64_t bytes = kBytesOfAPart + (has_list ? 0 : bytes_of_list);
    time += std::max(kLeadForEachReceiver, 2 * bytes * plant_.byte_time_to(mirror.device()));
    // A restore's part has all the receiver's scenes, and so may have megabytes.
    const auto [alone, shared] = sender_.transport().pace_of(receiver, mirror.is_live() ? bytes_waiting(mirror) : 0);
    longest = std::max(longest, alone);
    time += kMarginOfLongParts * shared;
  }
  return std::min(time + kMarginOfLongParts * longest, kLongestLead * 2 / 3);
}

LocalTime Dispatcher::run(bool may_lead, LocalTime now) {
  if (std::exchange(may_lead_, may_lead) != may_lead) {
    for (const auto& [uid, mirror] : mirrors_) wake(uid);
  }
  while (!agenda_.empty() && agenda_.begin()->first <= now) {
    wake(agenda_.begin()->second);
    schedule(agenda_.begin()->second, LocalTime::never());
  }
  const LocalTime next_catch_up = links_.update_catch_up(now, [this](Uid sender) { wake(sender); });
  for (const Uid receiver : std::exchange(woken_, {})) attend(receiver, now);
  const LocalTime next_mute =
      may_lead ? early_mutes_.run(mirrors_, plant_, sender_, line_free_, now) : LocalTime::never();
  const LocalTime next_send = std::min(next_mute, send(now));
  const LocalTime roll_call = timer_.roll_call_ends();
  return std::min({next_send, next_catch_up, timer_.release_due(), roll_call > now ? roll_call : LocalTime::never(),
                   agenda_.empty() ? LocalTime::never() : agenda_.begin()->first});
}

void Dispatcher::schedule(Uid receiver, LocalTime when) {
  agenda_.erase({std::exchange(scheduled_[receiver], when), receiver});
  if (when != LocalTime::never()) agenda_.insert({when, receiver});
}

/// The status that tells of a new session or version may have been lost. A removed device may have receipts that the
/// store lacks, and reports only to the controller that asked last. Once it has been heard, it is only answered.
LocalTime Dispatcher::poll_due(const Mirror& mirror, LocalTime now) const {
  const StatusLink& link = mirror.link();
  if (mirror.device().removed && mirror.has_been_live() && !link.is_prompted()) return LocalTime::never();
  return link.due(!mirror.is_live() || !version_.is_run_by(mirror) ||
                  (link.reachable(now) && link.status()->catch_up != links_.catch_up_of(mirror)));
}

LocalTime Dispatcher::due(const Mirror& mirror, LocalTime now) const {
  const LocalTime due = may_lead_ && version_.may_attach(mirror) ? mirror.due(now) : LocalTime::never();
  const bool is_repeat = due != Backoff::kAtOnce && due != LocalTime::never();
  return is_repeat ? std::max(due, sender_.transport().taken_in_by(mirror.device().uid, now)) : due;
}

void Dispatcher::attend(Uid receiver, LocalTime now) {
  Mirror& mirror = mirrors_.at(receiver);
  if (version_.is_run_by(mirror)) gate_.clear_entries(mirror, now);
  LocalTime next = std::min(due(mirror, now), poll_due(mirror, now));
  if (next <= now) {
    if (in_outbox_.insert(receiver).second) outbox_.push_back(receiver);
    next = LocalTime::never();
  }
  if (mirror.link().open_gaps_due() <= now) pass_on(mirror, mirror.link().take_open_gaps(), now);
  next = std::min(next, mirror.link().open_gaps_due());
  schedule(receiver, mirror.next_to_clear() ? std::min(next, now + kBetweenAdmissions) : next);
}

LocalTime Dispatcher::send(LocalTime now) {
  line_free_ = std::max(line_free_, now);
  // A scene's lead allows only for its own parts, so those leave first.
  if (timer_.release_due() != LocalTime::never())
    std::stable_partition(outbox_.begin(), outbox_.end(), [this](Uid receiver) { return timer_.awaits(receiver); });
  while (!outbox_.empty() && line_free_ < now + kLongestBurst) {
    const Uid receiver = outbox_.front();
    outbox_.pop_front();
    in_outbox_.erase(receiver);
    Mirror& mirror = mirrors_.at(receiver);
    std::size_t bytes = 0;
    if (poll_due(mirror, now) <= now) bytes += send_poll(mirror, now);
    if (due(mirror, now) <= now) bytes += send_mail(mirror, now);
    line_free_ += plant_.byte_time_to(mirror.device()) * static_cast<std::int64_t>(bytes);
    attend(receiver, now);
  }
  if (timer_.release_due() <= now) release_scenes(now);
  return outbox_.empty() ? LocalTime::never() : line_free_;
}

std::size_t Dispatcher::send_poll(Mirror& mirror, LocalTime now) {
  Poll poll = mirror.link().poll(now, lag_);
  poll.is_crowded = is_crowded_;
  poll.gap_interval = is_crowded_ ? 0ns : gap_pace_.interval();
  if (const Duration shared = kBetweenGapsOfTheFleet * std::ssize(mirrors_); shared > kStormInterval)
    poll.gap_interval = shared;
  poll.catch_up = links_.catch_up_of(mirror);
  return sender_.send(mirror.device().uid, poll);
}

std::size_t Dispatcher::send_mail(Mirror& mirror, LocalTime now) {
  const Uid receiver = mirror.device().uid;
  Message message = mirror.next_message(timer_.released(), now, lag_);
  auto* ops = std::get_if<proto::Ops>(&message);
  if (const Mailbox::Entry* next = mirror.next_to_clear(); ops && next && next->inherited) {
    if (next->awaits_timer) ops->set_has_more(timer_.awaits_only_time());
    if (!next->awaits_timer && gate_.awaits_keepers(*next, mirror.mailbox())) ops->set_has_more(true);
  }
  const auto is_held = [this](const proto::Op& op) { return op.batch() > timer_.released(); };
  if (ops && std::ranges::any_of(ops->ops(), is_held)) ops->set_lock(lock_of(secret_of_batch()));
  const std::size_t sent = sender_.send(receiver, message);
  // A long message is paced, and has only begun to leave.
  const LocalTime arrives = sent > 0 ? now : sender_.transport().taken_in_by(receiver, now);
  if (ops && arrives >= now) timer_.note_sent(receiver, *ops, arrives);
  return sent;
}

/// It is kept, since the keys may change before the release.
std::uint64_t Dispatcher::secret_of_batch() {
  if (!secret_) secret_ = sender_.secret_for(fmt::format("release {} {}", life_, timer_.released()));
  return *secret_;
}

void Dispatcher::release_scenes(LocalTime now) {
  proto::Release release;
  release.set_secret(secret_of_batch());
  secret_.reset();
  for (const Uid receiver : timer_.release()) {
    mirrors_.at(receiver).repeat_soon(now);
    attend(receiver, now);
  }
  release.set_leader(life_);
  release.set_batch(timer_.released());
  sender_.send(ControlTransport::kEveryone, release);
}

}  // namespace corvane::control
