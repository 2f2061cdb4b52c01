// A native device's inputs and outputs as the ports of a JACK client.
#pragma once

#include <jack/jack.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "base/published.hpp"
#include "base/result.hpp"
#include "control/show/show_messages.hpp"
#include "media/block.hpp"
#include "native/card_bridge.hpp"
#include "native/input_ports.hpp"
#include "native/wake_event.hpp"
#include "recording/converters.hpp"
#include "show/show.hpp"

namespace corvane::native {

struct CardOptions {
  /// Joins the ports to the sound card's, in order, which saves patching them by hand; there is nothing to measure.
  /// Off, because a server that is already running may have its own patch. Turn it on when output N should be the
  /// card's channel N. The journal has no entry on this choice; the nearest is journal/sound-card-delay.md.
  bool connect = false;
  /// The card's word clock comes from show time. Once the card is seen to keep to it, nothing is resampled, so the path
  /// is bit-exact. Off, because a free crystal that is nearly right would then wander by two samples. Turn it on where
  /// the card is clocked from the grandmaster. See journal/short-way-to-the-card.md.
  bool word_clock = false;
  // In samples: the delay that the sound system does not report, such as its converters'.
  int input_trim = 0;
  int output_trim = 0;
};

/// An input for each channel of the device's audio streams that have no `wav`, and a port for each of its outputs.
class JackPorts {
 public:
  /// With `must_start`, a show that the server cannot meet is logged, and is no error.
  static Result<std::unique_ptr<JackPorts>> open(const show::Show& show, NodeId node, const CardOptions& options,
                                                 bool must_start);

  /// Which ports each stream is taken from.
  struct Feeds {
    std::map<Uid, std::vector<std::size_t>> inputs;  ///< for each of its channels
    std::set<Uid> files;                             ///< the streams that have a `wav` instead
  };

  /// For each lane, before the lanes run. Control publishes there whenever the feeds change.
  Published<Feeds>& add_reader();

  /// Raised whenever a period's inputs can be captured. Only the first caller is given it.
  WakeEvent* take_wake_event() { return std::exchange(is_wake_taken_, true) ? nullptr : &wake_; }

  /// Whether some of the packet's samples are in a period that is still to come. Safe in real time.
  bool is_awaited(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet) const;

  /// The ports are silent until the device's clock has been set.
  void set_time(recording::WordClock::Tick tick);

  /// Leaves a picture or a file as it is. A channel is silent until its port has been made. Safe in real time.
  /// False if the server gave no channel some sample of the packet.
  bool capture(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet, MutableBytes content);

  /// Whether packets were lost between the last two calls of report().
  bool has_starved_inputs() const { return has_starved_inputs_; }

  control::SoundSystem sound_system() const { return {input_wait_, output_lead_}; }
  Duration capture_delay(const Feeds& feeds, const media::Stream& stream) const;

  /// False when the server has taken the block's first sample already. Safe in real time.
  bool play(const media::Block& block);

  bool may_be_out_of_step() const { return bridge_->may_be_out_of_step(); }

  media::SampleTime set_muted(bool muted, media::SampleTime from) {
    for (std::size_t output = 0; output < outputs_.size(); ++output) from = std::max(from, bridge_->horizon(output));
    bridge_->set_muted(muted, from);
    return from;
  }

  std::optional<media::SampleSpan> take_outage(media::SampleTime now) {
    return outputs_.size() == 0 ? std::nullopt : bridge_->take_outage(now);
  }

  /// Adds and renames ports to suit, on a thread of its own. The other ports lose no sample.
  void follow(const control::NodeSettings& settings);

  /// Logs what has changed or gone wrong since the last call.
  void report();

 private:
  struct Wanted {
    std::vector<std::string> inputs;
    std::size_t outputs = 0;
    std::vector<std::optional<std::size_t>> card_inputs{};  ///< for each of `inputs` that is in use
  };

  /// Only grows, so that other threads can read it meanwhile.
  class PortList {
   public:
    std::size_t size() const { return size_; }
    jack_port_t* operator[](std::size_t index) const { return ports_[index]; }
    std::span<jack_port_t* const> all() const { return std::span(ports_).first(size_); }
    void add(jack_port_t* port) {
      ports_[size_] = port;
      ++size_;
    }

   private:
    std::array<jack_port_t*, CardBridge::kMostChannels> ports_{};
    std::atomic<std::size_t> size_ = 0;
  };

  Wanted assign(const std::vector<control::Input>& inputs, std::size_t outputs);
  Result<> make_ports(const Wanted& wanted);
  Result<> add_port(const std::string& name, JackPortFlags direction);
  void make_later_ports(const std::stop_token& stop);
  bool activate();
  void connect_to_card(const Wanted& wanted, std::size_t first_output);
  void read_delays();
  void report_delays();
  Duration input_wait(std::size_t input) const { return bridge_->input_wait(input) + usual_callback_.load(); }
  void process(jack_nframes_t frames);

  CardOptions options_;
  Duration latency_{};
  std::atomic<Duration> input_wait_{};
  std::atomic<Duration> output_lead_{};
  std::array<Duration, 3> delays_told_{};  ///< the inputs' wait, the outputs' lead and the latency
  InputPorts input_ports_;
  bool is_from_file_ = true;
  Feeds feeds_;
  std::list<Published<Feeds>> readers_;
  std::map<std::size_t, std::size_t> joined_;             ///< the card's input that each port was last joined to
  std::size_t card_outputs_ = CardBridge::kMostChannels;  ///< the first output that could not be joined to the card
  std::array<std::atomic<bool>, CardBridge::kMostChannels> goes_nowhere_{};  ///< of those, the ones that are unjoined
  PortList inputs_;
  PortList outputs_;
  std::array<const float*, CardBridge::kMostChannels> input_buffers_{};
  std::array<float*, CardBridge::kMostChannels> output_buffers_{};
  boost::lockfree::spsc_queue<Wanted> wanted_{64};
  std::optional<CardBridge> bridge_;
  WakeEvent wake_;
  bool is_wake_taken_ = false;
  std::atomic<Duration> quickest_callback_ = Duration::max();  ///< from its period's start, since the last report
  std::atomic<Duration> usual_callback_{100us};

  std::atomic<Duration> show_ahead_{};  ///< of the crystal. Zero until the clock is set
  std::atomic<bool> server_left_ = false;
  std::array<std::atomic<bool>, CardBridge::kMostChannels> has_begun_{};  ///< the inputs that have given a sample
  std::atomic<int> reports_with_time_ = 0;                                ///< since the ports were last assigned
  std::atomic<std::uint64_t> lost_packets_ = 0;
  bool has_starved_inputs_ = false;
  std::uint64_t jumps_told_ = 0;
  bool exact_told_ = false;

  /// Last, so that their threads have ended before the rest goes.
  std::unique_ptr<jack_client_t, decltype(&jack_client_close)> client_{nullptr, jack_client_close};
  std::jthread thread_;
};

/// Converters whose sound comes from and goes to JACK, where there are `ports`. Pictures and files pass through.
class JackConverters final : public platform::Converters {
 public:
  JackConverters(platform::Converters& rest, JackPorts* ports)
      : rest_(rest), ports_(ports), feeds_(ports ? &ports->add_reader() : nullptr) {}

  /// Takes up what control has published.
  void update() {
    if (feeds_) feeds_->update();
  }

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override {
    has_lost_capture_ = false;
    if (ports_ && ports_->is_awaited(feeds_->get(), stream, packet)) return false;
    if (!rest_.capture(stream, packet, content)) return false;
    has_lost_capture_ = ports_ && !ports_->capture(feeds_->get(), stream, packet, content);
    return !has_lost_capture_;
  }

  bool has_lost_capture() const override { return has_lost_capture_; }

  std::string_view source_trouble() const override {
    return ports_ && ports_->has_starved_inputs() ? "its sound server has stalled or gone" : "";
  }

  control::SoundSystem sound_system() const override {
    return ports_ ? ports_->sound_system() : control::SoundSystem{};
  }
  Duration capture_delay(const media::Stream& stream) const override {
    return ports_ ? ports_->capture_delay(feeds_->get(), stream) : 0ns;
  }

  bool play(const media::Block& block) override {
    if (!ports_) return rest_.play(block);
    media::Block marked = block;
    marked.unlocked |=
        ports_->may_be_out_of_step() && std::holds_alternative<media::AudioFormat>(block.route.stream.format);
    return ports_->play(block) && rest_.play(marked);
  }

  media::SampleTime set_muted(bool muted, media::SampleTime from) override {
    return rest_.set_muted(muted, ports_ ? ports_->set_muted(muted, from) : from);
  }

  std::optional<ShowTime> read_clock() override { return rest_.read_clock(); }

  std::optional<media::SampleSpan> take_outage(media::SampleTime now) override {
    return ports_ ? ports_->take_outage(now) : std::nullopt;
  }

 private:
  platform::Converters& rest_;
  JackPorts* ports_;
  Published<JackPorts::Feeds>* feeds_;
  bool has_lost_capture_ = false;
};

}  // namespace corvane::native
