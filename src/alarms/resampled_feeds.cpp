#include "alarms/resampled_feeds.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace corvane::alarms {
namespace {

using media::FeedState;

bool plays_whole(const media::FeedStatus& status) {
  return status.state == FeedState::playing && (status.is_whole.red || status.is_whole.blue);
}

void describe_silence(const show::Stream& stream, const std::string& device, FeedState state, Alarm& alarm) {
  alarm.effect = "That stream is not being sent.";
  if (state == FeedState::absent) {
    alarm.title += " does not reach " + device;
    alarm.advice = fmt::format("Check that its sender is on, and sends to {}.", stream.feed->source().destinations());
  } else if (state == FeedState::wrong_format) {
    alarm.title += " is not in the format of its SDP";
    alarm.advice = "Fetch its sender's present SDP, and apply a show with that as the stream's `sdp`.";
  } else if (state == FeedState::wrong_rate) {
    alarm.title += " does not come at 48000 Hz";
    alarm.advice = "Set its sender to that sample rate. If it is catching up after a stall, wait.";
  } else {
    alarm.title += " comes too unevenly to be timed";
    alarm.advice = "It plays once its pace is known. Look for a busy sender, or for queues on its way.";
  }
}

/// False if a break on that leg says it all, or if no route suffers from a choice that the SDP has made.
bool describe_one_leg(const Scene& scene, const show::Stream& stream, Leg lacking, Alarm& alarm) {
  const control::PortReport* port = scene.hearsay.on(stream.sender, port_of(lacking));
  const auto is_blocked = [&](const Trace& it) { return it.stream != stream.media.id || it.blocked[lacking]; };
  const bool has_two_legs = stream.feed->source().stream.has_two_legs();
  if ((port && !port->carrier) || (alarm.routes > 0 ? std::ranges::all_of(scene.traces, is_blocked) : !has_two_legs))
    return false;
  alarm.network = lacking;
  alarm.title += fmt::format(" comes whole on {} only", name(other(lacking)));
  alarm.effect = "One more fault would silence that stream.";
  alarm.advice =
      has_two_legs ? fmt::format("Check its sender's {} cable, and look for loss or queues on its way.", name(lacking))
                   : "Its SDP has one leg. If its sender can send on both networks, use that SDP.";
  return true;
}

Alarm second_sender_on(const Scene& scene, const show::Stream& stream) {
  Alarm alarm{.key = "feed rival " + stream.name,
              .cause = Cause::duplicate,
              .title = "A second sender is on the feed of " + stream.name,
              .nodes = {stream.sender}};
  for (const Trace& trace : scene.traces) {
    if (trace.stream == stream.media.id) add_victim(alarm, trace);
  }
  alarm.severity = alarm.routes == 0 ? Severity::warning : Severity::unprotected;
  alarm.effect = "Only one is played, and it may be the wrong one. A restart of either end can change which.";
  alarm.advice = "Switch the other sender off, or name the right one in an `a=source-filter` line of the SDP.";
  return alarm;
}

}  // namespace

const media::FeedStatus* status_of_feed(const show::Show& show, const Hearsay& hearsay, StreamId stream) {
  if (stream >= show.streams.size() || !show.streams[stream].feed) return nullptr;
  const control::StatusReport* report = hearsay.from(show.streams[stream].sender);
  if (!report) return nullptr;
  const auto found = std::ranges::find(report->feeds, show.streams[stream].media.uid, &media::FeedStatus::stream);
  return found == report->feeds.end() ? nullptr : &*found;
}

void mark_feeds(const show::Show& show, const Hearsay& hearsay, std::span<Trace> traces) {
  for (Trace& trace : traces) {
    const media::FeedStatus* status = status_of_feed(show, hearsay, trace.stream);
    if (!status) continue;
    trace.has_unprotected_feed = !status->is_whole.red || !status->is_whole.blue;
    if (!plays_whole(*status)) trace.excused = {true, true};
  }
}

void find_resampled_feed_trouble(const Scene& scene, std::vector<Alarm>& alarms) {
  for (const show::Stream& stream : scene.show.streams) {
    const media::FeedStatus* status = status_of_feed(scene.show, scene.hearsay, stream.media.id);
    if (status && !stream.removed && status->has_rival) alarms.push_back(second_sender_on(scene, stream));
    if (!status || stream.removed || (plays_whole(*status) && status->is_whole.red == status->is_whole.blue)) continue;
    Alarm alarm{.key = "feed " + stream.name,
                .cause = Cause::input,
                .title = "The feed of " + stream.name,
                .nodes = {stream.sender}};
    bool is_heard = status->state != FeedState::playing;
    for (const Trace& trace : scene.traces) {
      if (trace.stream != stream.media.id) continue;
      add_victim(alarm, trace);
      is_heard |= !plays_whole(*status) && trace.has_gaps();
    }
    alarm.severity = alarm.routes == 0 ? Severity::warning : is_heard ? Severity::failing : Severity::unprotected;
    if (status->state != FeedState::playing) {
      describe_silence(stream, scene.show.nodes[stream.sender].name, status->state, alarm);
    } else if (!plays_whole(*status)) {
      alarm.title += " is late or losing packets on every network";
      alarm.effect = "What neither brings in time is a gap in that stream.";
      alarm.advice = fmt::format("Look for a busy sender, or for loss on its way. If late, raise its `buffer` from {}.",
                                 span_in_words(status->buffer));
    } else if (!describe_one_leg(scene, stream, status->is_whole.red ? Leg::blue : Leg::red, alarm)) {
      continue;
    }
    alarms.push_back(std::move(alarm));
  }
}

}  // namespace corvane::alarms
