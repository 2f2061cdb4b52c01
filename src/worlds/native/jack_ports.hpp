// A native device's inputs and outputs as the ports of a JACK client.
#pragma once

#include <jack/jack.h>

#include <map>
#include <set>

#include "base/result.hpp"
#include "media/block.hpp"
#include "physics/converters.hpp"
#include "show/show.hpp"
#include "worlds/native/card_bridge.hpp"

namespace corvane::native {

/// An input for each channel of the device's audio streams that have no `wav`, and a port for each of its outputs.
class JackPorts {
 public:
  static Result<std::unique_ptr<JackPorts>> open(const show::Show& show, NodeId node);

  /// The ports are silent until the device's clock has been set.
  void set_time(physics::WordClock::Tick tick);

  /// Leaves a picture or a file as it is. A stream that was added after the start is silent. Safe in real time.
  void capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content);

  /// False when the server has taken the block's first sample already. Safe in real time.
  bool play(const media::Block& block);

  /// Logs what has gone wrong since the last call.
  void report();

 private:
  struct Feed {
    std::size_t first_input;
    media::AudioFormat format;
  };

  Result<> register_ports(const show::Show& show, NodeId node);
  Result<> add_port(const std::string& name, JackPortFlags direction);
  void process(jack_nframes_t frames);

  std::map<Uid, Feed> feeds_;
  std::set<Uid> files_;
  std::vector<jack_port_t*> inputs_;
  std::vector<jack_port_t*> outputs_;
  std::vector<const float*> input_buffers_;
  std::vector<float*> output_buffers_;
  std::optional<CardBridge> bridge_;

  std::atomic<Duration> show_ahead_{};  ///< of the crystal. Zero until the clock is set
  std::atomic<bool> server_left_ = false;
  bool inputs_began_ = false;
  std::uint64_t missed_ = 0;
  std::uint64_t jumps_told_ = 0;

  /// Last, so that its thread has ended before the rest goes.
  std::unique_ptr<jack_client_t, decltype(&jack_client_close)> client_{nullptr, jack_client_close};
};

/// Converters whose sound comes from and goes to JACK, where there are `ports`. Pictures and files pass through.
class JackConverters final : public platform::Converters {
 public:
  JackConverters(platform::Converters& rest, JackPorts* ports) : rest_(rest), ports_(ports) {}

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override {
    if (!rest_.capture(stream, packet, content)) return false;
    if (ports_) ports_->capture(stream, packet, content);
    return true;
  }

  bool play(const media::Block& block) override { return (!ports_ || ports_->play(block)) && rest_.play(block); }

 private:
  platform::Converters& rest_;
  JackPorts* ports_;
};

}  // namespace corvane::native
