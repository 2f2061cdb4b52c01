#include "ports/memory_port.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "os/scheduling.hpp"
#include "ports/plug.hpp"
#include "wire/classify.hpp"
#include "wire/stream_group.hpp"

namespace corvane::ports {
namespace {

/// Giving back the memory of a long backlog takes milliseconds, which the other ports cannot spare. But those threads
/// may be starved, so there are only ever a few.
void free_elsewhere(std::shared_ptr<MemoryLink> link) {
  constexpr int kMostThreads = 4;
  static std::atomic<int> threads = 0;
  if (threads >= kMostThreads) return;
  ++threads;
  try {
    std::thread([last = std::move(link)]() mutable {
      os::set_real_time_priority(0);
      last.reset();
      --threads;
    }).detach();
  } catch (const std::system_error&) {
    --threads;
  }
}

/// What the two ends have in common.
class MemoryPort : public Port {
 public:
  explicit MemoryPort(Poller& poller) : poller_(poller) {}

  bool receive(TrueTime now, std::size_t most, Receiver& receiver) final {
    if (!link_) return false;
    bool is_more = false;
    for (FrameReader* reader : readers()) is_more |= !reader->is_empty() && drain(*reader, now, most, receiver);
    return is_more;
  }

  void list_lines(LineList& to_receive, LineList& to_send) const final {
    for (LineList* lines : {&to_receive, &to_send}) lines->add(this, &alarm_due_);
    if (link_) link_->list_lines(to_receive, to_send);
  }

  void prefetch_frames() final {
    if (!link_) return;
    for (FrameReader* reader : readers()) {
      if (!reader->is_empty()) reader->prefetch();
    }
  }

  void send(Bytes frame, TrueTime at, platform::StampTag /*tag*/) final {
    if (!has_carrier()) return;
    const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
    const bool is_media =
        datagram && (wire::is_stream(datagram->destination) || wire::is_unicast_stream(datagram->destination));
    (is_media ? link_->out().media : link_->out().control).write(at, frame);
    const std::uint16_t udp_port = datagram ? datagram->destination.port : 0;
    const bool is_timing = udp_port == wire::ptp::kEventPort || udp_port == wire::ptp::kGeneralPort;
    (is_media ? has_sent_media_ : is_timing ? has_sent_timing_ : has_sent_control_) = true;
  }

  void send_streams(std::span<const TimedFrame> frames) final {
    if (!has_carrier()) return;
    link_->out().media.stream(frames);
    has_sent_media_ = true;
  }

  void expect(std::size_t bytes) final {
    if (link_) link_->prefetch_to_send(bytes);
  }

  void publish() final {
    if (!std::exchange(has_sent_media_, false)) return;
    link_->out().media.publish();
    link_->media_bell().ring();
  }

  TrueTime flush(TrueTime now) final {
    publish();
    const TrueTime ring_due = ring_control_bell(now);
    const TrueTime due = std::min(ring_due, take_news(now));
    return link_ ? std::min(due, watch_alarm(now)) : due;
  }

  TrueTime prepare_to_sleep() final {
    if (!link_) return TrueTime::never();
    link_->control_bell().arm();
    link_->media_bell().arm();
    TrueTime first = TrueTime::never();
    for (FrameReader* reader : readers()) first = std::min(first, reader->next_time());
    return first;
  }

  bool can_be_read_as_of_the_past() const final { return true; }
  bool has_carrier() const final { return link_ && link_->has_carrier(); }

  void set_enabled(bool enabled) final {
    is_enabled_ = enabled;
    if (link_) link_->set_enabled(enabled);
  }

  std::uint64_t losses() const final { return losses_ + losses_on_link(); }

 protected:
  /// After one of its watches has fired, or when it has asked to be called again.
  virtual void attend(TrueTime now) = 0;

  std::function<void()> on_news() {
    return [this] { has_news_ = true; };
  }
  void call_again(TrueTime at) {
    has_news_ = true;
    news_due_ = at;
  }

  void take_up(std::shared_ptr<MemoryLink> link) {
    link_ = std::move(link);
    link_->set_enabled(is_enabled_);
    control_watch_.emplace(poller_, link_->control_bell().to_watch().fd, on_news());
    media_watch_.emplace(poller_, link_->media_bell().to_watch().fd, on_news());
  }

  void drop_link() {
    losses_ += losses_on_link();
    control_watch_.reset();
    media_watch_.reset();
    free_elsewhere(std::move(link_));
  }

  /// Logs each trouble once.
  void note(const std::string& trouble) {
    if (trouble != trouble_ && !trouble.empty()) spdlog::warn(trouble);
    trouble_ = trouble;
  }

  Poller& poller_;
  std::shared_ptr<MemoryLink> link_;
  bool is_enabled_ = true;

 private:
  static constexpr Duration kBetweenBells = 1ms;
  static constexpr Duration kLongestWaitToRing = 15ms;
  static constexpr Duration kAlarmGrace = 250us;
  static constexpr Duration kLateLook = 1ms;

  /// Returns when to try again, if other ports have had this turn's wake-ups.
  TrueTime ring_control_bell(TrueTime now) {
    if (!has_sent_control_ && !has_sent_timing_) return TrueTime::never();
    must_ring_at_ = std::min(must_ring_at_, now + kLongestWaitToRing);
    if (link_ && link_->control_bell().is_armed() && now < must_ring_at_ && !poller_.take_wake_up(now)) return now;
    if (link_) link_->control_bell().ring(has_sent_control_ ? Bell::News::other : Bell::News::timing);
    has_sent_control_ = has_sent_timing_ = false;
    return must_ring_at_ = TrueTime::never();
  }

  TrueTime take_news(TrueTime now) {
    if (!has_news_) return TrueTime::never();
    // However often the peer rings or plugs in, it gets this much of the switch's time and no more.
    if (now < news_due_) return news_due_;
    has_news_ = false;
    news_due_ = now + kBetweenBells;
    if (link_) hear_bells();
    attend(now);
    return has_news_ ? news_due_ : TrueTime::never();
  }

  /// The time is the peer's word, so it brings no more turns than the switch's own tick.
  TrueTime watch_alarm(TrueTime now) {
    const TrueTime alarm = link_->peers_alarm();
    if (alarm > now) return alarm_due_ = std::max(alarm, now + kAlarmGrace);
    // The whole machine may have stalled. Its first lanes would then be slowed down by all their standbys.
    if (now - kLateLook > std::exchange(alarm_due_, TrueTime::never())) return now + kAlarmGrace;
    if (link_->alarm_bell().is_armed()) link_->alarm_bell().ring();
    return TrueTime::never();
  }

  std::array<FrameReader*, 3> readers() const {
    return {&link_->in().control, &link_->in().media, &link_->in().standby_media};
  }

  bool drain(FrameReader& reader, TrueTime now, std::size_t most, Receiver& receiver) {
    const bool is_up = link_->has_carrier();
    std::size_t taken = 0;
    for (; taken < most; ++taken) {
      const std::optional<TimedFrame> frame = reader.take(receiver.next_place(), now);
      if (!frame) break;
      if (frame->at < now - kOldestFrame) {
        ++losses_;
      } else if (is_up) {
        receiver.arrived(frame->bytes, frame->at);
      }
    }
    reader.commit();
    return taken == most;
  }

  void hear_bells() {
    for (auto [watch, bell] :
         {std::pair(&*control_watch_, &link_->control_bell()), std::pair(&*media_watch_, &link_->media_bell())}) {
      if (!watch->has_fired()) continue;
      bell->clear();
      if (!bell->has_hung_up()) watch->resume();
    }
  }

  std::uint64_t losses_on_link() const {
    if (!link_) return 0;
    std::uint64_t sum = link_->out().control.overwritten() + link_->out().media.overwritten();
    for (const FrameReader* reader : readers()) sum += reader->overruns();
    return sum;
  }

  bool has_sent_media_ = false;
  bool has_sent_control_ = false;
  bool has_sent_timing_ = false;
  bool has_news_ = false;
  TrueTime news_due_;
  TrueTime must_ring_at_ = TrueTime::never();
  TrueTime alarm_due_ = TrueTime::never();
  std::uint64_t losses_ = 0;
  std::optional<Poller::Watch> control_watch_;
  std::optional<Poller::Watch> media_watch_;
  std::string trouble_;
};

class JackPort final : public MemoryPort {
 public:
  JackPort(Poller& poller, std::unique_ptr<Jack> jack)
      : MemoryPort(poller), jack_(std::move(jack)), watch_(poller, jack_->descriptor(), on_news()) {}

  void follow(const ShowSettings& settings) override {
    if (jack_->takes_bursts()) latency_ = settings.shortest_latency;
    if (link_) link_->set_latency(latency_);
  }

 private:
  void attend(TrueTime now) override {
    if (link_ && (link_->control_bell().has_hung_up() || (watch_.has_fired() && link_->has_hung_up()))) {
      drop_link();
      // Fresh memory is dear, and hundreds of nodes of another version would each ask for it again at once.
      pause_ = now - plugged_in_at_ < kLongestPause ? std::clamp(2 * pause_, Plug::kRetryInterval, kLongestPause)
                                                    : Plug::kRetryInterval;
      return call_again(now + pause_);
    }
    if (!watch_.has_fired()) return;
    if (link_) {
      jack_->refuse();
    } else {
      Result<std::shared_ptr<MemoryLink>> link = jack_->accept(is_enabled_, latency_);
      note(link ? "" : link.error().message);
      if (link && *link) take_up(std::move(*link));
      plugged_in_at_ = now;
    }
    watch_.resume();
  }

  static constexpr Duration kLongestPause = 500ms;

  std::unique_ptr<Jack> jack_;
  Poller::Watch watch_;
  Duration latency_{};
  TrueTime plugged_in_at_;
  Duration pause_{};  ///< between the last two plugs
};

class PlugPort final : public MemoryPort {
 public:
  PlugPort(Poller& poller, const std::filesystem::path& path) : MemoryPort(poller), plug_(path) { call_again({}); }

 private:
  void attend(TrueTime now) override {
    if (link_ && !link_->control_bell().has_hung_up()) return;
    if (plug_.attend()) plug_.link() ? take_up(plug_.link()) : drop_link();
    note(plug_.trouble());
    if (!link_) call_again(now + Plug::kRetryInterval);
  }

  Plug plug_;
};

}  // namespace

Result<std::unique_ptr<Port>> open_jack_port(Poller& poller, const std::filesystem::path& path, JackOptions options) {
  return Jack::open(path, std::move(options)).map([&](std::unique_ptr<Jack> jack) -> std::unique_ptr<Port> {
    return std::make_unique<JackPort>(poller, std::move(jack));
  });
}

std::unique_ptr<Port> open_plug_port(Poller& poller, const std::filesystem::path& path) {
  return std::make_unique<PlugPort>(poller, path);
}

}  // namespace corvane::ports
