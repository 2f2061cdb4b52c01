// What a sound system must do for a device: JACK, or an ALSA card.
#pragma once

#include <map>
#include <string>

#include "base/result.hpp"
#include "native/card_bridge.hpp"
#include "native/wake_event.hpp"

namespace corvane::native {

struct CardOptions {
  /// Sound comes from and goes to JACK ports, and so to a real card. Two racks were then 0.04 samples apart on the fake
  /// clock. Off, because it needs a sound server. Turn it on, or give `device`, on a box that is to make or take real
  /// sound. See journal/sound-card-delay.md.
  bool jack = false;
  std::string device;  ///< an ALSA card, such as "hw:0", to drive without JACK
  int period = 128;    ///< frames, of that card
  /// Joins the ports to the sound card's, in order, which saves patching them by hand; there is nothing to measure.
  /// Off, because a server that is already running may have its own patch. Turn it on when output N should be the
  /// card's channel N. The journal has no entry on this choice; the nearest is journal/sound-card-delay.md.
  bool connect = false;
  /// The card's word clock comes from show time. Until the card is seen to drift, nothing is resampled, so the path is
  /// bit-exact and 0.46 ms shorter. Off, because a free crystal that is nearly right would then wander by two samples.
  /// Turn it on where the card is clocked from the grandmaster. See journal/xruns-and-word-clock.md.
  bool word_clock = false;
  // In samples: the delay that the sound system does not report, such as its converters'.
  int input_trim = 0;
  int output_trim = 0;

  bool has_sound() const { return jack || !device.empty(); }

  /// Whether its streams are joined to the card's inputs by their numbers.
  bool has_fixed_inputs() const { return connect || !device.empty(); }
};

/// The ports that the show gives a device. Their numbers only grow.
struct WantedPorts {
  std::vector<std::string> inputs;
  std::size_t outputs = 0;
  std::vector<std::optional<std::size_t>> card_inputs{};  ///< for each of `inputs` that is in use
  std::map<std::size_t, std::string> input_labels{};
  std::vector<std::string> output_labels{};
  std::vector<std::size_t> given_up{};  ///< inputs that are to be parted from everything, for a later stream to have
  std::uint64_t serial = 0;             ///< see InputPorts
};

/// What a driver shares with the device's lanes.
struct CardLink {
  /// Whether its periods come at a pace that is no use.
  bool is_refused() const { return is_freewheeling || bridge.wrong_rate(); }

  /// One period, which `began` by the machine's crystal. For the card's thread. Safe in real time.
  void process(TrueTime began, std::size_t frames, std::span<const float* const> in, std::span<float* const> out);

  CardBridge bridge{media::kSampleRate, 0, 0, 0};
  std::atomic<Duration> show_ahead{};         ///< of the crystal. Zero until the clock is set
  std::atomic<bool> is_freewheeling = false;  ///< the server has left its card, and runs as fast as it can
  WakeEvent wake;                             ///< raised whenever a period's inputs can be captured
  std::atomic<Duration> quickest_callback = Duration::max();  ///< from a period's start until its inputs were ready
  std::array<std::atomic<bool>, CardBridge::kMostChannels> goes_nowhere{};        ///< outputs that the card lacks
  std::array<std::atomic<bool>, CardBridge::kMostChannels> lacks_input{};         ///< ports whose zeros are no sound
  std::array<std::atomic<bool>, CardBridge::kMostChannels> is_short_of_a_card{};  ///< outputs, that have another
};

/// Its methods are called by one thread at a time, and may block.
class CardDriver {
 public:
  virtual ~CardDriver() = default;

  /// For the log.
  virtual std::string name() const = 0;

  /// Takes the card, and tells the bridge its rate and period. It may be called again after close().
  virtual Result<> open() = 0;

  /// Adds channels to the bridge. The ports that exist lose no sample.
  virtual Result<> make_ports(const WantedPorts& wanted) = 0;

  /// Begins to call CardLink::process(), on a thread of the card's own.
  virtual Result<> start() = 0;

  /// Joins the ports to the card's channels, once it has started.
  virtual void connect(const WantedPorts& wanted) = 0;

  /// Called many times a second while it runs. An error means that the card has gone.
  virtual Result<> check() = 0;

  virtual void close() = 0;
};

}  // namespace corvane::native
