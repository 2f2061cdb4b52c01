#include "control/leader/scene_timer.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// To be saved, reach every receiver despite some loss, join the streams, and arm the switch.
constexpr Duration kSceneLead = 200ms;
/// A scene that has less left when the store has it is given another sample.
constexpr Duration kLeastLead = 100ms;
/// A new leader waits so long to hear who was armed for a scene that it has inherited.
constexpr Duration kLongestRollCall = 250ms;
/// Long enough for one repeat of a part that was lost on both networks, and for its answer.
constexpr Duration kLongestAnswer = 25ms;
/// For a receiver to hear of a release that it lost, and to join the streams.
constexpr Duration kLeadAfterRelease = 120ms;
/// Other changes for the same receivers wait for the release too.
constexpr Duration kLongestOpen = 1s;

/// Whether moving a scene would take it past a change that the crew has armed at this receiver.
bool has_armed_change(const Mirror& mirror, media::SampleTime from, media::SampleTime to) {
  const auto is_between = [&](const auto& it) { return it.scheduled() && it.at() >= from.n && it.at() <= to.n; };
  return std::ranges::any_of(mirror.table().cues(), [&](const proto::Cue* cue) { return is_between(*cue); }) ||
         std::ranges::any_of(mirror.mailbox().entries(), [&](const auto& each) { return is_between(each.second.op); });
}

/// Whether a version or a second change waits for the receiver, besides one scene.
bool has_a_backlog(const Mirror& mirror) {
  int changes = 0;
  return std::ranges::any_of(mirror.mailbox().entries(), [&](const auto& each) {
    const proto::Op& op = each.second.op;
    return (op.has_show() || op.has_patch() || op.has_recall()) && ++changes > 1;
  });
}

bool has_yet_to_play(const Mirror& mirror) {
  const std::optional<Status>& status = mirror.link().status();
  return !status || (!status->confirmed && status->playing.empty());
}

}  // namespace

void SceneTimer::add(Uid receiver, const proto::Op& op, bool is_inherited) {
  const auto is_its = [&](const Scene& it) { return it.request == op.request() && it.digest == op.digest(); };
  auto scene = std::ranges::find_if(scenes_, is_its);
  if (scene == scenes_.end()) {
    const Scene added{op.request(),
                      op.digest(),
                      {op.has_at() ? op.at() : op.withdraw().at()},
                      op.has_at() && !op.scheduled(),
                      is_inherited};
    scene = scenes_.insert(is_inherited ? std::ranges::upper_bound(scenes_, added.at, {}, &Scene::at) : scene, added);
  }
  scene->receivers.push_back(receiver);
  if (scene->is_movable) last_samples_[receiver] = scene->at;
}

Duration SceneTimer::lead(Duration sending) const { return kSceneLead + 2 * commit_took_ + sending; }

void SceneTimer::note_commit(Duration took) {
  commit_took_ = std::min<Duration>(std::max(took, commit_took_ * 3 / 4), kSceneLead);
}

media::SampleTime SceneTimer::next_sample(const std::vector<Uid>& receivers, ShowTime time, Duration lead) const {
  ShowTime start = time;
  ShowTime latest;
  const auto come_after = [&](media::SampleTime sample) {
    const ShowTime last = media::time_of(sample);
    if (last >= time + kLongestLead) return;
    // With a lead of its own, so that each scene is heard and proved.
    start = std::max(start, std::min(last, time + kLongestLead / 2));
    latest = std::max(latest, last);
  };
  for (const Uid receiver : receivers) {
    if (const auto last = last_samples_.find(receiver); last != last_samples_.end()) come_after(last->second);
    for (const proto::Cue* cue : mirrors_.at(receiver).table().cues()) {
      if (!cue->scheduled() && cue->fired() == 0) come_after({cue->at()});
    }
  }
  return whole_millisecond_after(std::max(latest, start + lead));
}

bool SceneTimer::is_ready(const Scene& scene, LocalTime now) const {
  // A rack that is starting does not wait for the roll call, if some receiver is known to have been armed.
  const auto is_starting = [&](Uid it) { return mirrors_.at(it).is_live() && has_yet_to_play(mirrors_.at(it)); };
  const bool has_heard_enough =
      now >= roll_call_ends_ || (std::ranges::any_of(scene.receivers, is_starting) && armed_at(scene));
  return std::ranges::all_of(scene.receivers, [&](Uid receiver) {
    const Mirror& mirror = mirrors_.at(receiver);
    const std::optional<std::uint64_t> number = mirror.mailbox().number_of(scene.request, scene.digest);
    if (!number) return true;
    return mirror.mailbox().is_saved(*number) && (mirror.is_live() || has_heard_enough);
  });
}

bool SceneTimer::awaits_only_time() const {
  const auto is_live = [&](Uid receiver) { return mirrors_.at(receiver).is_live(); };
  const auto is_starting = [&](Uid receiver) { return is_live(receiver) && has_yet_to_play(mirrors_.at(receiver)); };
  return std::ranges::any_of(scenes_, [&](const Scene& it) {
    if (&it != &scenes_.front()) return std::ranges::any_of(it.receivers, is_starting) && armed_at(it);
    return std::ranges::all_of(it.receivers, is_live) || armed_at(it);
  });
}

/// The sample of an earlier try or an earlier leader, at any receiver that took it.
std::optional<media::SampleTime> SceneTimer::armed_at(const Scene& scene) const {
  std::optional<media::SampleTime> at;
  for (const auto& [uid, mirror] : mirrors_) {
    const proto::Receipt* receipt = mirror.table().receipt(scene.request, scene.digest);
    if (receipt && receipt->has_at()) at = std::max<std::optional<media::SampleTime>>(at, {{receipt->at()}});
  }
  return at;
}

std::vector<SceneTimer::Started> SceneTimer::run(std::optional<ShowTime> time, LocalTime now,
                                                 const std::function<Duration(const std::vector<Uid>&)>& sending,
                                                 const std::function<bool(Uid)>& is_held_up) {
  std::vector<Started> started;
  is_put_off_ = std::exchange(is_time_stale_, false) && !scenes_.empty();
  if (!time || is_put_off_) return started;
  if (!roll_call_ends_) roll_call_ends_ = std::max(now, addresses_by_.value_or(now)) + kLongestRollCall;
  const auto is_missed_by_a_starting_rack = [&](const Scene& scene) {
    const auto is_starting = [&](Uid it) { return mirrors_.at(it).is_live() && has_yet_to_play(mirrors_.at(it)); };
    const auto armed = std::ranges::any_of(scene.receivers, is_starting) ? armed_at(scene) : std::nullopt;
    return armed && media::time_of(*armed) <= *time;
  };
  for (; !scenes_.empty(); scenes_.pop_front()) {
    const Scene& scene = scenes_.front();
    // Others have played a later scene, so this one's sample no longer matters.
    const bool is_overtaken = scene.is_inherited && media::time_of(scene.at) <= *time &&
                              std::any_of(scenes_.begin() + 1, scenes_.end(), is_missed_by_a_starting_rack);
    if (!is_ready(scene, is_overtaken ? *roll_call_ends_ : now)) break;
    if (scene.is_movable && std::ranges::any_of(scene.receivers, is_held_up) && !armed_at(scene)) break;
    Started& its = started.emplace_back(Started{scene.request, scene.digest, {}, scene.receivers});
    media::SampleTime at = scene.at;
    if (scene.is_movable) {
      const Duration to_send = sending(scene.receivers);
      const std::optional<media::SampleTime> armed = armed_at(scene);
      const bool joins_others = armed && media::time_of(*armed) > *time + kLongestAnswer;
      // A scene stays behind one that has been moved.
      if (at >= moved_from_) at = std::max(at, moved_to_ + std::min(at - moved_from_, media::samples_in(kSceneLead)));
      if (media::time_of(at) < *time + to_send + kLeastLead || media::time_of(at) > *time + kLongestLead)
        at = whole_millisecond_after(*time + to_send + kSceneLead);
      // Those who missed a scene switch together, unless that keeps them from what the others have had since.
      const auto is_behind = [&](Uid receiver) { return has_a_backlog(mirrors_.at(receiver)); };
      if (joins_others || (armed && std::ranges::any_of(scene.receivers, is_behind))) at = *armed;
      // Racks that are all starting have nothing to keep in step, and begin with the last scene.
      const auto is_starting = [&](Uid receiver) { return has_yet_to_play(mirrors_.at(receiver)); };
      if (scene.is_inherited && media::time_of(armed.value_or(scene.at)) <= *time &&
          std::ranges::all_of(scene.receivers, is_starting))
        at = armed.value_or(scene.at);
      if (at != scene.at) std::tie(moved_from_, moved_to_) = std::pair(scene.at, at);
      if (joins_others || (!armed && at != scene.at)) its.moved_to = at;
    }
    start(scene, at, *time, now);
  }
  return started;
}

void SceneTimer::start(const Scene& scene, media::SampleTime at, ShowTime time, LocalTime now) {
  // Further ahead, a successor would have time to finish the work.
  const Duration ahead = media::time_of(at) - time;
  const bool is_held = scene.receivers.size() > 1 && ahead > 0ns && ahead < kLongestLead;
  const bool is_armed = scene.is_inherited && armed_at(scene);
  for (const Uid receiver : scene.receivers) {
    Mirror& mirror = mirrors_.at(receiver);
    Mailbox::Entry* entry = mirror.edit_unsent(scene.request, scene.digest);
    if (!entry) continue;
    entry->awaits_timer = false;
    entry->is_armed_elsewhere = is_armed;
    const media::SampleTime old{entry->op.at()};
    if (scene.is_movable && entry->op.has_at() && old != at && !has_armed_change(mirror, old, at)) {
      entry->op.set_at(at.n);
      last_samples_[receiver] = std::max(last_samples_[receiver], at);
    }
    if (!is_held) continue;
    entry->op.set_batch(batch_);
    members_.insert(receiver);
    if (mirror.is_live() && mirror.link().reachable(now)) awaited_[receiver].reset();
    deadline_ = std::min(deadline_, now + std::clamp(ahead - kLeadAfterRelease, kLongestAnswer, kLongestOpen));
  }
}

LocalTime SceneTimer::roll_call_ends() const {
  return scenes_.empty() ? LocalTime::never() : roll_call_ends_.value_or(LocalTime::never());
}

void SceneTimer::note_sent(Uid receiver, const proto::Ops& ops, LocalTime now) {
  const auto found = awaited_.find(receiver);
  if (found != awaited_.end() && !found->second && std::ranges::count(ops.ops(), batch_, &proto::Op::batch) > 0)
    found->second = now;
}

void SceneTimer::note_held(Uid receiver, std::uint64_t batch) {
  const auto found = awaited_.find(receiver);
  if (found != awaited_.end() && found->second && batch == batch_) awaited_.erase(found);
}

LocalTime SceneTimer::release_due() const {
  if (members_.empty()) return LocalTime::never();
  LocalTime due = Backoff::kAtOnce;
  for (const auto& [receiver, sent] : awaited_) {
    if (!sent) return deadline_;
    due = std::max(due, *sent + kLongestAnswer);
  }
  return std::min(due, deadline_);
}

std::set<Uid> SceneTimer::release() {
  awaited_.clear();
  deadline_ = LocalTime::never();
  ++batch_;
  return std::exchange(members_, {});
}

}  // namespace corvane::control
