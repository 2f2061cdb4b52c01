// A native device's inputs and outputs on a sound card, whichever driver runs it.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "base/published.hpp"
#include "base/result.hpp"
#include "control/show/show_messages.hpp"
#include "media/route_group.hpp"
#include "native/card_driver.hpp"
#include "native/input_ports.hpp"
#include "recording/converters.hpp"
#include "show/show.hpp"

namespace corvane::native {

/// An input for each channel of the device's audio streams that have no `wav`, and a port for each of its outputs.
class SoundCard {
 public:
  using MakeDriver = std::function<std::unique_ptr<CardDriver>(CardLink&)>;

  /// With `must_start`, a show that the card cannot meet is logged, and is no error. Without `make_driver`, the options
  /// choose the driver.
  static Result<std::unique_ptr<SoundCard>> open(const show::Show& show, NodeId node, const CardOptions& options,
                                                 bool must_start, const MakeDriver& make_driver = {});

  /// Which ports each stream is taken from.
  struct Feeds {
    std::map<Uid, std::vector<std::size_t>> inputs;  ///< for each of its channels
    std::set<Uid> files;                             ///< the streams that have a `wav` instead
  };

  /// For each lane, before the lanes run. Control publishes there whenever the feeds change.
  Published<Feeds>& add_reader();

  /// Raised whenever a period's inputs can be captured. Only the first caller is given it.
  WakeEvent* take_wake_event() { return std::exchange(is_wake_taken_, true) ? nullptr : &link_.wake; }

  /// Whether some of the packet's samples are in a period that is still to come. Safe in real time.
  bool is_awaited(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet) const;

  /// The ports are silent until the device's clock has been set.
  void set_time(recording::WordClock::Tick tick);

  /// Leaves a picture or a file as it is. A stream is not sent until its ports have been made. Safe in real time.
  /// False if the card gave no channel some sample of the packet, or has stopped short of its end on any.
  /// Also if it lacks all of the stream's inputs. If it has some, those are sent.
  bool capture(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet, MutableBytes content);

  /// See platform::Converters. Safe in real time.
  std::uint64_t missing_channels(const Feeds& feeds, const media::Stream& stream) const;

  /// What was wrong with its inputs between the last two calls of report(). Empty if nothing was.
  std::string_view input_trouble() const { return input_trouble_; }

  /// The same for its pace.
  std::string_view card_trouble() const { return card_trouble_; }

  control::SoundSystem sound_system() const { return {input_wait_, output_lead_}; }
  Duration capture_delay(const Feeds& feeds, const media::Stream& stream) const;

  /// False when the card has taken the block's first sample already. Safe in real time.
  bool play(const media::Block& block);

  std::vector<media::OutputId> outputs_short_of_a_card() const {
    std::vector<media::OutputId> outputs;
    for (std::size_t output = 0; output < bridge_.outputs(); ++output) {
      if (link_.is_short_of_a_card[output]) outputs.push_back(static_cast<media::OutputId>(output));
    }
    return outputs;
  }

  CardLevels& levels() { return bridge_.levels(); }

  /// For people: which card, at what rate and period.
  std::string description() const;

  TrueTime next_period() const { return bridge_.next_period(); }
  Duration period_time() const { return bridge_.period_time(); }
  bool may_be_out_of_step() const { return bridge_.may_be_out_of_step(); }

  media::SampleTime set_muted(bool muted, media::SampleTime from) {
    for (std::size_t output = 0; output < bridge_.outputs(); ++output) from = std::max(from, bridge_.horizon(output));
    bridge_.set_muted(muted, from);
    return from;
  }

  std::optional<media::Outage> take_outage(media::SampleTime now) {
    return bridge_.outputs() == 0 ? std::nullopt : bridge_.take_outage(now);
  }

  /// Adds and renames ports to suit, on a thread of its own. The other ports lose no sample.
  void follow(const control::NodeSettings& settings);

  /// Logs what has changed or gone wrong since the last call.
  void report();

 private:
  WantedPorts assign(const std::vector<control::Input>& inputs, std::size_t outputs,
                     const std::vector<std::string>& output_labels);
  Result<> start_driver(const WantedPorts& wanted, std::optional<Duration> must_fit_in);
  void run_driver(WantedPorts wanted, const std::stop_token& stop);
  void write(std::span<const media::RouteGroup::Member> routes, const media::Block& block, std::size_t stride);
  void report_delays();
  void report_trouble();
  Duration input_wait(std::size_t input) const { return bridge_.input_wait(input) + usual_callback_.load(); }

  CardLink link_;
  CardBridge& bridge_ = link_.bridge;
  std::string name_;
  Duration latency_{};
  std::atomic<Duration> input_wait_{};
  std::atomic<Duration> output_lead_{};
  std::array<Duration, 3> delays_told_{};  ///< the inputs' wait, the outputs' lead and the latency
  InputPorts input_ports_;
  std::atomic<std::uint64_t> parted_serial_ = 0;  ///< see InputPorts::note_parted()
  bool is_from_file_ = true;
  Feeds feeds_;
  std::list<Published<Feeds>> readers_;
  Published<WantedPorts> wanted_;
  bool is_wake_taken_ = false;
  std::atomic<Duration> usual_callback_{100us};

  std::array<std::atomic<bool>, CardBridge::kMostChannels> has_begun_{};  ///< the inputs that have given a sample
  std::atomic<int> reports_with_time_ = 0;                                ///< since the ports were last assigned
  std::atomic<std::uint64_t> lost_packets_ = 0;
  std::atomic<bool> has_lacked_input_ = false;
  std::atomic<bool> has_lacked_port_ = false;
  std::string_view input_trouble_;
  std::string card_trouble_;
  bool refusal_told_ = false;
  std::uint64_t jumps_told_ = 0;
  bool exact_told_ = false;
  int reports_until_exact_ = 0;  ///< left for a card on word clock to prove it

  /// Last, so that their threads have ended before the rest goes.
  std::unique_ptr<CardDriver> driver_;
  std::jthread thread_;
};

/// Converters whose sound comes from and goes to a `card`, where there is one. Pictures and files pass through.
class CardConverters final : public platform::Converters {
 public:
  CardConverters(platform::Converters& rest, SoundCard* card)
      : rest_(rest), card_(card), feeds_(card ? &card->add_reader() : nullptr) {}

  /// Takes up what control has published.
  void update() {
    if (feeds_) feeds_->update();
  }

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override {
    has_lost_capture_ = false;
    if (card_ && card_->is_awaited(feeds_->get(), stream, packet)) return false;
    if (!rest_.capture(stream, packet, content)) return false;
    has_lost_capture_ = card_ && !card_->capture(feeds_->get(), stream, packet, content);
    return !has_lost_capture_;
  }

  bool has_lost_capture() const override { return has_lost_capture_; }

  std::uint64_t missing_channels(const media::Stream& stream) const override {
    return card_ ? card_->missing_channels(feeds_->get(), stream) : 0;
  }

  std::string_view source_trouble() const override { return card_ ? card_->input_trouble() : ""; }

  control::SoundSystem sound_system() const override { return card_ ? card_->sound_system() : control::SoundSystem{}; }
  Duration capture_delay(const media::Stream& stream) const override {
    return card_ ? card_->capture_delay(feeds_->get(), stream) : 0ns;
  }

  bool play(const media::Block& block) override {
    if (!card_) return rest_.play(block);
    media::Block marked = block;
    marked.unlocked |=
        card_->may_be_out_of_step() && std::holds_alternative<media::AudioFormat>(block.route.stream.format);
    return card_->play(block) && rest_.play(marked);
  }

  bool takes_groups() const override { return rest_.takes_groups(); }

  media::SampleTime set_muted(bool muted, media::SampleTime from) override {
    return rest_.set_muted(muted, card_ ? card_->set_muted(muted, from) : from);
  }

  std::optional<ShowTime> read_clock() override { return rest_.read_clock(); }

  std::optional<media::Outage> take_outage(media::SampleTime now) override {
    return card_ ? card_->take_outage(now) : std::nullopt;
  }

 private:
  platform::Converters& rest_;
  SoundCard* card_;
  Published<SoundCard::Feeds>* feeds_;
  bool has_lost_capture_ = false;
};

}  // namespace corvane::native
