#include "nodes/media_engine.hpp"

#include <algorithm>
#include <utility>

#include "nodes/send_grid.hpp"

namespace corvane::nodes {
namespace {

/// The soonest that a device asks for its next turn, should its converter's clock be a rounding behind its own.
constexpr Duration kShortestSleep = 100ns;

/// Between looks for a source that is missing.
constexpr Duration kSourceWait = 20ms;

/// Between looks for a feed's packet that is late. Its arrival brings a turn too, unless the lane is resting.
constexpr Duration kFeedWait = 1ms;

/// A sound card delivers a period at once, and then wakes the engine. This much of it is sent straight away, and the
/// rest of a longer period at its own pace, so that no switch gets a long burst.
constexpr Duration kCardBurst = 2ms;

/// How long after its time a packet is first tried.
Duration first_try(Duration capture_delay) {
  return capture_delay <= 0ns ? 0ns : std::max<Duration>(capture_delay - kCardBurst, 20us);
}

}  // namespace

MediaEngine::MediaEngine(Duration latency, platform::MediaPlatform& platform, media::ReceiverActions& control,
                         media::Threads threads)
    : platform_(platform),
      converters_(platform.converters()),
      reporter_(platform.reporter()),
      receiver_(latency, control, *this, threads),
      player_(receiver_.player()),
      control_(control),
      threads_(threads) {
  steps_.add([this, latency] { reporter_.latency_changed(latency, {}, false); });
  publish();
}

void MediaEngine::publish() {
  steps_.collect();
  if (steps_.publish()) threads_ == media::Threads::one ? steps_.run() : control_.wake_player();
}

StandbyEngine& MediaEngine::add_standby(platform::MediaPlatform& platform) {
  const StandbyEngine::Modes modes{mutes_when_unlocked_, meters_outputs_, meters_inputs_};
  standby_ = std::make_unique<StandbyEngine>(platform, player_.patches_posted(), player_.hold(), batch_, modes);
  standby_->set_latency(receiver_.latency());
  receiver_.add_standby(standby_->player());
  return *standby_;
}

void MediaEngine::set_senders(const std::vector<Sending>& described) {
  auto before = std::exchange(senders_by_ssrc_, {});
  std::vector<std::shared_ptr<Running>> senders;
  std::vector<StandbyEngine::Stream> standbys;
  std::vector<std::shared_ptr<media::FeedInput>> feeds;
  input_meters_.clear();
  for (const Sending& each : described) {
    const std::uint32_t ssrc = each.sender.packetiser().ssrc();
    std::shared_ptr<Running> running = std::move(before[ssrc]);
    const media::Stream& stream = each.sender.stream();
    const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
    if (running) {
      steps_.add([&own = running->sending, each = each]() mutable {
        own.sender.follow(each.sender);
        own.port = each.port;
        own.dscp = each.dscp;
        own.feed.swap(each.feed);
      });
    } else {
      running = std::make_shared<Running>(Running{each, standby_ ? std::make_shared<SentPackets>() : nullptr});
      if (audio) running->meter = std::make_shared<media::Meter>(media::Route{stream, 0, audio->channels});
    }
    if (each.feed) feeds.push_back(each.feed);
    if (audio) input_meters_[stream.uid] = running->meter;
    senders.push_back(senders_by_ssrc_[ssrc] = running);
    if (standby_)
      standbys.emplace_back(Running{each, running->progress, running->meter}).sending.sender.pass_over(0, 0);
  }
  steps_.add([this, senders = std::move(senders), feeds]() mutable {
    senders_.swap(senders);
    feeds_.swap(feeds);
  });
  if (standby_) {
    standby_->set_feeds(std::move(feeds));
    standby_->set_senders(std::move(standbys));
    standby_->set_latency(receiver_.latency());
  }
  publish();
}

void MediaEngine::take_input_readings(std::vector<control::InputReading>& readings) {
  readings.clear();
  for (const auto& [stream, meter] : input_meters_) {
    if (auto reading = meter->take(false)) readings.push_back({stream, std::move(reading->peaks)});
  }
}

void MediaEngine::set_source_keys(SourceKeys keys) {
  steps_.add([this, keys = std::move(keys)]() mutable { std::swap(source_keys_, keys); });
  publish();
}

void MediaEngine::begin_turn(LocalTime now) {
  player_.move_to(now);
  const media::MediaClock& clock = player_.clock();
  const bool muted = mutes_when_unlocked_.get() && clock.is_unlocked();
  if (!clock.is_set() || std::exchange(muted_, muted) == muted) return;
  const ShowTime from = clock.now() + (muted ? player_.mute_notice() : 0ns);
  player_.note_muted(muted, converters_.set_muted(muted, media::sample_at(from)));
  // A lock that lapses in a stall is back before the waiting packets are to fire. After a longer loss they are suspect.
  withholds_from_ = muted && !converters_.keeps_muted_sound() ? clock.now() + player_.latency() : ShowTime::never();
}

void MediaEngine::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  waited_ = player_.clock().local_now() - arrived;
  const media::Verdict verdict = player_.on_datagram(leg, datagram, arrived);
  if ((!feeds_.empty() && is_of_a_feed(leg, datagram, arrived)) || verdict == media::Verdict::taken) return;
  reporter_.discarded(
      port_of(leg), verdict == media::Verdict::malformed ? platform::Discard::malformed : platform::Discard::unwanted);
}

bool MediaEngine::is_of_a_feed(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  bool is_taken = false;
  for (const auto& feed : feeds_) {
    if (!feed->take(leg, datagram, arrived, player_.clock())) continue;
    is_taken = true;
    least_margin_ = std::min(least_margin_, feed->least_buffer());
  }
  return is_taken;
}

platform::Hold MediaEngine::hold() {
  media::ChangeHold& hold = player_.hold();
  const LocalTime from = hold.from();
  if (from == LocalTime::never()) return {};
  hold.note_margin(last_margin_);
  return {from, hold.patience() - converters_.sound_system().output, !feeds_.empty()};
}

LocalTime MediaEngine::run() {
  steps_.run(media::kStepsInATurn);
  steps_.release();
  const media::MediaClock& clock = player_.clock();
  ShowTime due = ShowTime::never();
  if (clock.is_set()) {
    for (const auto& feed : feeds_) feed->advance(clock);
    if (!senders_.empty()) batch_.begin_turn(clock.now());
    for (const auto& running : senders_) {
      due = std::min(due, send_due(*running, clock.now()));
      if (running->left_until != 0) [[unlikely]]
        due = std::min(due, await_standby(*running, clock.now()));
      batch_.end_period();
    }
    batch_.flush();
  }
  due = std::min(due, player_.run());
  const LocalTime soonest = clock.local_now() + kShortestSleep;
  if (steps_.has_work() || player_.has_steps()) return soonest;
  // local_time() may round to just before the instant, which would cost a second turn.
  return due == ShowTime::never() ? LocalTime::never() : std::max(clock.count().local_time(due) + 2ns, soonest);
}

void MediaEngine::forecast(Forecast& forecast) {
  forecast.will_use(*this, 2 * kCacheLineBytes);
  forecast.will_read(&mutes_when_unlocked_, &steps_);
  forecast.will_read(&threads_);
  steps_.forecast(forecast);
  batch_.forecast(forecast);
  forecast.will_read(senders_.data(), senders_.size() * sizeof(senders_[0]));
  for (const auto& running : senders_) {
    forecast.will_use(*running);
    if (running->progress) forecast.will_use(*running->progress);
  }
  player_.forecast(forecast);
}

ShowTime MediaEngine::send_due(Running& running, ShowTime now) {
  media::Sender& sender = running.sending.sender;
  if (!converters_.has_source(sender.stream())) return now + kSourceWait;
  const Duration capture_delay = first_try(converters_.capture_delay(sender.stream()));
  const Duration head_start = sender.packetiser().cadence().head_start(player_.clock().renumbering().total);
  const Duration delay = capture_delay - head_start;
  sender.allow_for(head_start);
  // Only a sound card or a program has a delay.
  if (capture_delay > 0ns) {
    sender.packetiser().cadence().is_video() ? sender.note_delay(capture_delay) : batch_.begin_period();
    sender.note_source(converters_.missing_channels(sender.stream()), converters_.written_until(sender.stream()));
  }
  const auto next_due = [&] {
    if (running.progress && !sender.info().is_first) {
      const media::PacketNumber next = running.progress->next.get();  // read first, so that no skip before it is missed
      sender.pass_over(next, running.progress->skipped_until.get());
    }
    return sender.due(now - delay);
  };
  const bool claims = running.progress && SentPackets::patience(sender) > 0ns;
  while (const auto packet = next_due()) {
    if (sender.is_behind(now + head_start) &&
        !sender.keeps_up(converters_.read_clock().value_or(now) + head_start, capture_delay))
      continue;
    if (const auto first = sender.take_first_of_skip()) [[unlikely]]
      batch_.send(running.sending, *first, sender.tell(player_.clock().renumbering()));
    if (claims && !running.progress->claim(*packet)) [[unlikely]] {
      if (std::exchange(running.left_until, *packet + 1) == 0) running.left_from = *packet;
      sender.leave_out();
      continue;
    }
    media::Meter* meter = meters_inputs_.get() ? running.meter.get() : nullptr;
    const bool is_sent = batch_.send(running.sending, *packet, sender.tell(player_.clock().renumbering()), meter);
    if (!is_sent && claims) running.progress->release(*packet);
    if (is_sent) {
      sender.sent();
    } else if (const auto& feed = running.sending.feed) {
      const auto content =
          feed->content_of(sender.packetiser().cadence(), *packet, now, sender.latencies().shortest / 4);
      if (content == media::FeedInput::Content::ready) return sender.next_time();
      if (content == media::FeedInput::Content::awaited) return now + kFeedWait;
      sender.leave_out();
    } else if (converters_.has_lost_capture()) {
      sender.leave_out();
    } else {
      return capture_delay > 0ns ? now + kCardBurst : sender.next_time() - head_start;
    }
    if (running.left_until != 0) [[unlikely]]
      send_what_was_left(running);
    if (!sender.info().is_first) batch_.add(running.progress, *packet);
  }
  while (const auto packet = sender.take_skipped(now)) {
    batch_.send(running.sending, *packet, sender.tell(player_.clock().renumbering()));
    batch_.add(nullptr, *packet);
  }
  const ShowTime due = sender.next_time() + delay;
  const bool is_on_grid = goes_on_grid(running.sending, grid_, capture_delay);
  sender.allow_for_hold(is_on_grid ? grid_.interval : 0ns);
  if (is_on_grid && !sender.is_catching_up(now - delay)) return next_on_grid(due);
  return threads_ == media::Threads::one ? due : turn_to_send(running.sending, due);
}

void MediaEngine::send_what_was_left(Running& running) {
  media::Sender& sender = running.sending.sender;
  batch_.send_again(running.sending, sender.info(), *running.progress, running.left_from,
                    std::exchange(running.left_until, 0), sender.tell(player_.clock().renumbering()));
}

/// Returns when to look again at the packets that the standby has claimed.
ShowTime MediaEngine::await_standby(Running& running, ShowTime now) {
  const media::Sender& sender = running.sending.sender;
  const media::PacketNumber until = running.left_until;
  const ShowTime ends = sender.packetiser().cadence().send_time(until - 1) +
                        converters_.capture_delay(sender.stream()) + SentPackets::patience(sender);
  if (now < ends && running.progress->next.get() < until) return ends;
  send_what_was_left(running);
  batch_.add(running.progress, until - 1);
  return ShowTime::never();
}

ShowTime MediaEngine::next_on_grid(ShowTime due) const {
  const media::MediaClock& clock = player_.clock();
  const LocalTime earliest = std::max(clock.count().local_time(due), clock.local_now() + platform::kEarlyWake);
  return clock.count().show_time(grid_.first_from(earliest));
}

media::HandOver MediaEngine::play(media::Block block) {
  // Meters come before any mute, and a block that a sound card refuses may still sound on the outputs that it has.
  if (meters_outputs_.get()) block.meter->measure(block);
  if (player_.clock().now() >= withholds_from_) return media::HandOver::muted;
  block.unlocked |= player_.clock().is_unlocked() || player_.clock().is_off_course();
  least_margin_ = std::min(least_margin_, block.fire_time() - player_.clock().now() + waited_);
  if (!converters_.play(block)) return media::HandOver::too_late;
  return media::HandOver::played;
}

void MediaEngine::gap(const media::Stream& stream, const media::Gap& gap) {
  reporter_.gap(stream, gap);
  if (!findings_.gaps.push(gap)) findings_.gaps_lost.add(1);
  const bool has_room = findings_.gaps.write_available() > Findings::kMostGaps * 3 / 4;
  if (!findings_.gaps_can_wait || !has_room) platform_.wake_control();
}

}  // namespace corvane::nodes
