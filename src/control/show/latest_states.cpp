#include "control/show/latest_states.hpp"

namespace corvane::control {
namespace {

constexpr Duration kBetweenMessages = 2ms;
constexpr Duration kRepeat = 100ms;

bool is_keeper(const Box& box) { return box.has_place() && box.member->is_keeper; }

}  // namespace

void LatestStates::hear(const Box& box, const ShowId& running) {
  if (box.runs() != running) return;
  if (box.has_place() && !box.report.is_grandmaster() && !box.owes_save()) in_force_ = running;
  // A box of an earlier build reports none.
  if (box.report.has_latest() && (is_keeper(box) || box.report.latest().holds_any()))
    keepers_.try_emplace(box.signer.holder);
}

/// A keeper drops what a new list does not name, so one is begun whenever a device may have to be dropped.
void LatestStates::follow_show(const Mirrors& mirrors) {
  followed_ = in_force_;
  list_ = random_.next() | 1;
  const auto is_device = [](const Member& it) { return it.role == Member::Role::device; };
  if (const auto device = std::ranges::find_if(show_.members, is_device); device != show_.members.end()) {
    const media::Transport transport = show_.settings_of(device->node).transport.value_or(media::Transport{});
    if (const std::int64_t command = transport.last_command().from.n; command != playback_.command()) {
      playback_.set_command(command);
      playback_.set_version(followed_.version);
    }
  }
  for (const auto& [uid, mirror] : mirrors) update(mirror);
}

void LatestStates::update(const Mirror& mirror) {
  const Plant::Device& device = mirror.device();
  const Table& table = mirror.table();
  Entry& entry = entries_[device.uid];
  if (device.removed && table.show().outputs() == 0) {
    by_revision_.erase(entry.revision);
    entries_.erase(device.uid);
    return;
  }
  proto::LatestState& state = entry.state;
  const std::int64_t latency = device.removed ? 0 : show_.plant.latency_of(device).count();
  const std::uint64_t origin = table.head().lineage().empty() ? 0 : table.head().lineage(0);
  const bool has_same_settings = entry.revision > 0 && state.latency() == latency && state.birth() == device.birth;
  const bool has_same_table =
      state.origin() == origin && state.sound() == table.digest_of_sound() && (state.is_live() || !mirror.is_live());
  if (has_same_settings && has_same_table) return;
  if (!has_same_settings) state.set_version(followed_.version);
  state.set_node(device.uid);
  state.set_latency(latency);
  state.set_birth(device.birth);
  state.set_origin(origin);
  state.set_sound(table.digest_of_sound());
  state.set_is_live(mirror.is_live());
  *state.mutable_stamp() = table.stamp();
  state.mutable_stamp()->clear_session();
  by_revision_.erase(std::exchange(entry.revision, ++revision_));
  by_revision_[revision_] = device.uid;
}

LocalTime LatestStates::run(const Mirrors& mirrors, const ShowId& running, LocalTime now) {
  if (in_force_ != running) return LocalTime::never();
  if (followed_ != running) follow_show(mirrors);
  for (const Uid device : std::exchange(changed_, {})) update(mirrors.at(device));
  LocalTime next = LocalTime::never();
  std::erase_if(keepers_, [&](const auto& each) {
    const Box* box = boxes_.find(each.first);
    return !box || !box->is_in_reach(now) || box->runs() != running ||
           !(is_keeper(*box) || box->report.latest().holds_any());
  });
  for (auto& [holder, sent] : keepers_) next = std::min(next, send(*boxes_.find(holder), sent, now));
  return next;
}

LocalTime LatestStates::send(const Box& box, Sent& sent, LocalTime now) {
  const proto::LatestReceipt& has = box.report.latest();
  const bool has_list = is_keeper(box) && has.list() == list_;
  if (has_list && has.revision() == revision_) return LocalTime::never();
  const std::pair revisions(has_list ? has.revision() : 0, revision_);
  const Duration pause = revisions == sent.revisions ? kRepeat : kBetweenMessages;
  if (sent.at != LocalTime::never() && now < sent.at + pause) return sent.at + pause;

  proto::ShowDirective directive;
  directive.set_life(box.report.life());
  directive.set_sequence(box.report.sequence());
  proto::LatestStates& part = *directive.mutable_latest();
  part.set_show(show_.uid);
  part.set_list(is_keeper(box) ? list_ : random_.next());
  part.set_after(revisions.first);
  *part.mutable_playback() = playback_;
  auto next = is_keeper(box) ? by_revision_.upper_bound(revisions.first) : by_revision_.end();
  for (; next != by_revision_.end() && !is_full(part); ++next) *part.add_states() = entries_.at(next->second).state;
  part.set_is_last(next == by_revision_.end());
  part.set_until(part.is_last() ? revision_ : next->first - 1);
  transport_.send(box.signer.holder, std::move(directive), box.signer);
  sent = {revisions, now};
  return now + kRepeat;
}

}  // namespace corvane::control
