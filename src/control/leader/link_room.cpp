#include "control/leader/link_room.hpp"

namespace corvane::control {

void LinkRoom::note_device(const Mirror& mirror, const Plant::Device& device) {
  if (device.removed) leaving_.try_emplace(device.uid, mirror.streams());
  if (!device.removed) leaving_.erase(device.uid);
}

/// A removal frees no room until the receiver has said that it plays the stream no more.
void LinkRoom::claim(const Mirror& mirror) {
  const Uid uid = mirror.device().uid;
  if (mirror.device().removed) return admission_.claim(uid, leaving_.contains(uid) ? leaving_.at(uid) : Streams{});
  Streams streams = mirror.streams();
  for (std::size_t i = 0; mirror.link().status() && i < mirror.link().status()->playing.size(); ++i) {
    const Feed& feed = mirror.link().status()->playing[i].feed;
    for (const StreamId id : {feed.stream, feed.backup ? feed.backup->stream : feed.stream}) {
      if (version_.is_run_by(mirror) && plant_.knows(id)) streams.insert(stream_key(plant_.stream(id).source.stream));
    }
  }
  admission_.claim(uid, streams);
}

void LinkRoom::keep_room_of(const std::function<std::map<Uid, Streams>()>& leaving) {
  if (leaving_.empty()) return;
  std::map<Uid, Streams> left = leaving();
  for (auto& [uid, streams] : std::exchange(leaving_, {})) {
    if (left.contains(uid)) (leaving_[uid] = std::move(streams)).merge(left[uid]);
    claim(mirrors_.at(uid));
  }
}

LinkRoom::Room LinkRoom::room_for(const std::map<Uid, Streams>& more) const {
  std::vector<Uid> in_doubt;
  for (const Mirror* mirror : freshness_.unsettled()) {
    if (mirror->is_in_doubt() && !more.contains(mirror->device().uid)) in_doubt.push_back(mirror->device().uid);
  }
  return {admission_.admit(more), admission_.admit_beside(in_doubt, more)};
}

/// It costs a pass over every route, so it is done only so often.
LocalTime LinkRoom::update_catch_up(LocalTime now, const std::function<void(Uid sender)>& on_limited) {
  constexpr Duration kInterval = 500ms;
  constexpr double kHeavyBitsPerSecond = 12e6;  // at its top speed a lighter sender adds about what admission leaves
  if (catch_up_revision_ == admission_.revision()) return LocalTime::never();
  if (now < catch_up_due_) return catch_up_due_;
  catch_up_revision_ = admission_.revision();
  catch_up_ = admission_.catch_up_limits(kHeavyBitsPerSecond);
  catch_up_due_ = catch_up_.empty() ? now : now + kInterval;
  for (const auto& [sender, limits] : catch_up_) on_limited(sender);
  return LocalTime::never();
}

media::CatchUpLimits LinkRoom::catch_up_of(const Mirror& mirror) const {
  const auto found = catch_up_.find(mirror.device().uid);
  return found == catch_up_.end() ? media::CatchUpLimits{} : found->second;
}

}  // namespace corvane::control
