#include "alarms/resampled_feeds.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "wire/address_text.hpp"

namespace corvane::alarms {
namespace {

using media::FeedState;

bool plays_whole(const media::FeedStatus& status) {
  return status.state == FeedState::playing && (status.is_whole.red || status.is_whole.blue);
}

std::string bind_command(const show::Stream& stream, PerLeg<wire::Ipv4> sender) {
  std::string command = "`corvane stream bind " + stream.name;
  for (const Leg leg : kLegs) {
    if (sender[leg] != wire::Ipv4{}) command += fmt::format(" --{} {}", name(leg), dotted(sender[leg]));
  }
  return command + "`";
}

bool has_bound_address(const media::FeedStatus& status) {
  return std::ranges::any_of(
      kLegs, [&](Leg leg) { return status.other[leg] != wire::Ipv4{} && status.other[leg] == status.senders[leg]; });
}

void describe_senders(const show::Stream& stream, const media::FeedStatus& status, Alarm& alarm) {
  const std::string other = media::addresses_text(status.other, " and ");
  if (status.state == FeedState::other_sender) {
    alarm.title += " comes only from another sender, at " + other;
    alarm.advice =
        has_bound_address(status)
            ? "That has sent beside the right one. Start the right one, or if this is it now, restart it."
            : fmt::format("Check its own sender, at {}. If the other is the right one now, run {}.",
                          media::addresses_text(status.senders, " and "), bind_command(stream, status.other));
    return;
  }
  alarm.title += " has had two senders, and nothing says which is right";
  if (!status.is_disputed) {
    alarm.advice = fmt::format("Both send from {}. Stop the wrong one.", other);
    return;
  }
  const bool hears_both = status.second_other != PerLeg<wire::Ipv4>{};
  alarm.advice = fmt::format("Name the right one: {}{}.", bind_command(stream, status.other),
                             hears_both ? " or " + bind_command(stream, status.second_other) : ", if it is that one");
}

void describe_silence(const show::Stream& stream, const std::string& device, const media::FeedStatus& status,
                      Alarm& alarm) {
  const FeedState state = status.state;
  alarm.effect = "That stream is not being sent.";
  if (state == FeedState::other_sender || state == FeedState::two_senders) {
    describe_senders(stream, status, alarm);
  } else if (state == FeedState::repeated) {
    alarm.title += " repeats its last packets";
    alarm.advice =
        "Its sender has begun again with the same numbers, and it plays within 6 s. If not, look for a loop.";
  } else if (state == FeedState::other_address) {
    alarm.title +=
        fmt::format(" is sent to {}, which is no address of {}", stream.feed->source().destinations(), device);
    alarm.advice =
        "Give the device that address. Or send the feed to the device, and apply a show with the SDP of that.";
  } else if (state == FeedState::port_in_use) {
    alarm.title += fmt::format(" cannot come in, as another program on {} has its UDP port", device);
    alarm.advice = fmt::format("End the program that listens on {}, or send the feed to another port.",
                               stream.feed->source().destinations());
  } else if (state == FeedState::absent) {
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

Alarm second_sender_on(const Scene& scene, const show::Stream& stream, const media::FeedStatus& status) {
  Alarm alarm{.key = "feed rival " + stream.name,
              .cause = Cause::duplicate,
              .title = "A second sender is on the feed of " + stream.name,
              .nodes = {stream.sender}};
  for (const Trace& trace : scene.traces) {
    if (trace.stream == stream.media.id) add_victim(alarm, trace);
  }
  const std::string other = media::addresses_text(status.other, " and ");
  if (has_bound_address(status)) {
    alarm.severity = alarm.routes == 0 ? Severity::warning : Severity::unprotected;
    alarm.effect =
        "It is not played. But it has the right one's address, so after a restart it could be taken for that.";
    alarm.advice = fmt::format("Stop the second program at {}, or send it elsewhere.", other);
  } else {
    alarm.severity = Severity::warning;
    alarm.effect = "It is not played.";
    alarm.advice = fmt::format("Switch off the sender at {}. If that is the right one, run {}.", other,
                               bind_command(stream, status.other));
  }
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
    if (status && !stream.removed && status->has_rival) alarms.push_back(second_sender_on(scene, stream, *status));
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
      describe_silence(stream, scene.show.nodes[stream.sender].name, *status, alarm);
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
