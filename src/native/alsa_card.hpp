// Drives an ALSA card with no sound server between.
#pragma once

#include <thread>

#include "native/alsa_pcm.hpp"
#include "native/card_driver.hpp"

namespace corvane::native {

/// Output N is the card's channel N. A period is handed to the card one period before it is heard.
class AlsaCard final : public CardDriver {
 public:
  AlsaCard(CardOptions options, CardLink& link) : options_(std::move(options)), link_(link) {
    link.bridge.expect_receipts();
  }

  std::string name() const override { return "the sound card"; }
  Result<> open() override;
  Result<> make_ports(const WantedPorts& wanted) override;
  Result<> start() override;
  void connect(const WantedPorts& /*wanted*/) override {}
  Result<> check() override;
  void close() override;

 private:
  /// In frames: how long before its period began an input was at the socket, and how long after that an output will be.
  struct Delays {
    long in = 0;
    long out = 0;
  };

  /// The direction whose periods wake the thread.
  AlsaPcm& leader() { return capture_ ? *capture_ : *playback_; }

  auto refusal(int error) const;
  bool has_gained_a_direction();
  void run(const std::stop_token& stop);
  int start_streams();
  int run_period();
  void note_delays(Delays seen);
  void give_delays(std::size_t inputs, std::size_t outputs);

  CardOptions options_;
  CardLink& link_;
  std::optional<AlsaPcm> capture_;
  std::optional<AlsaPcm> playback_;
  std::map<snd_pcm_stream_t, int> unopened_;  ///< the direction that it runs without, and why
  std::optional<snd_pcm_stream_t> awaited_;   ///< that direction, if the show needs it
  TrueTime next_try_;
  bool is_linked_ = false;  ///< the two start and stop as one
  std::vector<float> silence_;
  std::vector<float> unheard_;
  std::array<std::atomic<const float*>, CardBridge::kMostChannels> sources_{};  ///< of each input
  std::array<const float*, CardBridge::kMostChannels> input_buffers_{};
  std::array<float*, CardBridge::kMostChannels> output_buffers_{};
  std::atomic<int> error_ = 0;  ///< which ended the thread

  // The thread's own.
  Delays delays_;
  std::array<Delays, 15> seen_{};  ///< in the first periods after a start
  std::size_t periods_ = 0;        ///< since then
  TrueTime started_;

  std::jthread thread_;  ///< last, so that it has ended before the rest goes
};

}  // namespace corvane::native
