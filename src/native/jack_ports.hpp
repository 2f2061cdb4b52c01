// A native device's inputs and outputs as the ports of a JACK client.
#pragma once

#include <jack/jack.h>

#include <set>

#include "native/card_driver.hpp"
#include "native/jack_connections.hpp"

namespace corvane::native {

/// After close() and another open(), the same ports are made and joined as they were.
class JackPorts final : public CardDriver {
 public:
  JackPorts(std::string client_name, CardOptions options, CardLink& link)
      : client_name_(std::move(client_name)), options_(std::move(options)), link_(link) {}

  std::string name() const override { return "JACK"; }
  Result<> open() override;
  Result<> make_ports(const WantedPorts& wanted) override;
  Result<> start() override;
  void connect(const WantedPorts& wanted) override;
  Result<> check() override;
  void close() override;

 private:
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
    void clear() { size_ = 0; }

   private:
    std::array<jack_port_t*, CardBridge::kMostChannels> ports_{};
    std::atomic<std::size_t> size_ = 0;
  };

  Result<> add_port(const std::string& name, JackPortFlags direction);
  void label(jack_port_t* port, const std::string& text);
  std::vector<std::string> ports_of_card(JackPortFlags direction) const;
  const std::vector<std::string>& card_channels(JackPortFlags direction, std::size_t needed = 0);
  void follow_replaced_card(JackPortFlags direction);
  bool join(jack_port_t* port, const std::string& channel, JackConnections& connections);
  void join_late_ports();
  void note_unjoined_ports();
  /// PipeWire can change it under a running client.
  bool has_rate_changed() const { return jack_get_sample_rate(client_.get()) != link_.bridge.card_rate(); }
  void read_delays();
  void process(jack_nframes_t frames);

  std::string client_name_;
  CardOptions options_;
  CardLink& link_;
  std::map<std::size_t, std::size_t> joined_;             ///< the card's input that each port was last joined to
  std::size_t outputs_offered_ = 0;                       ///< those that connect() has dealt with
  std::size_t card_outputs_ = CardBridge::kMostChannels;  ///< the first output that could not be joined to the card
  std::size_t lacking_told_ = 0;                          ///< the outputs that the log last said that the card lacks
  std::set<std::size_t> unjoined_inputs_;                 ///< the ports whose input the card has never had
  std::map<JackPortFlags, std::vector<std::string>> card_channels_;
  PortList inputs_;
  PortList outputs_;
  std::map<std::size_t, JackConnections> input_connections_;
  std::map<std::size_t, JackConnections> output_connections_;
  std::map<jack_port_t*, std::string> labels_;
  std::array<const float*, CardBridge::kMostChannels> input_buffers_{};
  std::array<float*, CardBridge::kMostChannels> output_buffers_{};
  std::atomic<std::uint64_t> periods_ = 0;
  std::atomic<bool> server_left_ = false;
  bool has_opened_ = false;

  /// Last, so that its threads have ended before the rest goes.
  std::unique_ptr<jack_client_t, decltype(&jack_client_close)> client_{nullptr, jack_client_close};
};

}  // namespace corvane::native
