#include "control/leader/other_clocks.hpp"

#include <algorithm>

#include "media/description.hpp"

namespace corvane::control {
namespace {

/// A receiver whose own clock may be further from show time could be the one that drifts.
constexpr Duration kNearEnough = 100us;

/// In each second. A feed on show time is measured as drifting by less.
constexpr Duration kLeastDrift = 2us;

constexpr Duration kOldestStatus = 2s;

bool is_measured_adrift(const Plant& plant, const std::string& feed, const Notice& notice) {
  const auto is_adrift = [&](const media::FeedStatus& status) {
    const auto carries_it = [&](const Plant::Stream& it) {
      return it.sender && it.source.stream.uid == status.stream && it.source.name == feed;
    };
    return status.state == media::FeedState::playing && abs(status.drift) >= kLeastDrift &&
           std::ranges::any_of(plant.streams, carries_it);
  };
  return std::min(notice.age.red, notice.age.blue) < kOldestStatus &&
         std::ranges::any_of(notice.report.feeds, is_adrift);
}

Result<> check_not_taken_in(const media::Stream& foreign, const Plant& plant, const NodeStatuses& statuses,
                            LocalTime now) {
  for (const Plant::Device& device : plant.devices) {
    for (const StreamId id : device.taken_in) {
      const auto& [name, feed] = plant.stream(id).source;
      if (!media::would_receive(foreign.flows, feed)) continue;
      if (foreign.is_foreign_on_show_time()) {
        const std::vector<Notice> heard = statuses.nodes(device.uid, now);
        if (heard.empty() || !is_measured_adrift(plant, name, heard.front())) continue;
      }
      return fail("that is a feed from another clock, which {} takes in as {}; patch that stream", device.name, name);
    }
  }
  return {};
}

Result<> check_no_drift(const media::Stream& foreign, const Plant& plant, const Receivers& receivers, LocalTime now) {
  if (!foreign.is_foreign_on_show_time()) return {};
  for (const auto& [uid, mirror] : receivers.mirrors()) {
    if (!mirror.link().reachable(now)) continue;
    const Health& health = mirror.link().status()->health;
    if (health.clock.bound > kNearEnough) continue;
    for (const media::FeedClock& clock : health.wrong_clocks) {
      if (clock.drift == 0ns || !plant.knows(clock.stream) ||
          !media::would_receive(foreign.flows, plant.stream(clock.stream).source.stream))
        continue;
      return fail("that stream follows another clock, which {} measures as {:.1f} ppm {}; {}", mirror.device().name,
                  seconds(abs(clock.drift)) * 1e6, clock.drift > 0ns ? "slow" : "fast",
                  media::advice_on_other_clock(foreign.format));
    }
  }
  return {};
}

/// A sheet repeats every route, and one that plays already is no new mistake.
bool changes_no_source(const Edit& edit, const Receivers& receivers) {
  const auto is_named = [&](const auto& it) {
    return it.second.device().name == edit.receiver && !it.second.device().removed;
  };
  const auto receiver = std::ranges::find_if(receivers.mirrors(), is_named);
  if (edit.verb != Verb::add || !edit.channels || receiver == receivers.mirrors().end()) return false;
  const Outputs outputs = receiver->second.outlook_of_routes().outputs();
  const StreamKey key = stream_key(foreign_source(edit.stream, *edit.foreign).stream);
  for (std::size_t each = 0; each < *edit.channels; ++each) {
    const std::size_t output = edit.output + each;
    if (output >= outputs.size() || outputs[output].stream() != key ||
        outputs[output].channel() != edit.first_channel + each)
      return false;
  }
  return true;
}

}  // namespace

Result<> check_clocks(const Request& request, const Receivers& receivers, const NodeStatuses& statuses, LocalTime now) {
  const auto* patch = std::get_if<Patch>(&request.action);
  if (patch == nullptr || patch->restores) return {};
  const Plant& plant = receivers.plant();
  const media::Stream* last = nullptr;
  for (const Edit& edit : patch->edits) {
    if (!edit.foreign || (last != nullptr && *last == *edit.foreign)) continue;
    Result<> sound = check_not_taken_in(*edit.foreign, plant, statuses, now).and_then([&] {
      return check_no_drift(*edit.foreign, plant, receivers, now);
    });
    if (sound) last = &*edit.foreign;
    if (sound || (!patch->purpose.empty() && changes_no_source(edit, receivers))) continue;
    return sound;
  }
  return {};
}

}  // namespace corvane::control
