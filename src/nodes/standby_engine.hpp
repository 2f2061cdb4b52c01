// The media engine's second lane: it looks in now and then, and sends and plays whatever the first lane has left.
#pragma once

#include "media/change_hold.hpp"
#include "media/standby_player.hpp"
#include "nodes/sending.hpp"

namespace corvane::nodes {

/// Like the first lane, it never allocates, frees, locks or waits. Either may stall at any instruction.
class StandbyEngine final : public platform::MediaTask, private media::StandbyPlayer::Outputs {
 public:
  struct Stream {
    Sending sending;
    SendProgress progress;
    std::shared_ptr<media::Meter> meter{};  ///< of audio
    media::PacketNumber left_from = 0;      ///< what the first lane has left to the standby, and has yet to see sent
    media::PacketNumber left_until = 0;
  };

  /// Control's switches, which both lanes obey.
  struct Modes {
    const Relaxed<bool>& mutes_when_unlocked;
    const Relaxed<bool>& meters_outputs;
    const Relaxed<bool>& meters_inputs;
  };

  StandbyEngine(platform::MediaPlatform& platform, const Shared<std::uint64_t>& patches_posted,
                const media::ChangeHold& hold, const SendBatch& first_lanes_batch, Modes modes)
      : platform_(platform),
        hold_(hold),
        first_lanes_batch_(first_lanes_batch),
        modes_(modes),
        player_(patches_posted, *this) {}

  void begin_turn(LocalTime now) override { player_.move_to(now); }
  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void foresee(std::span<const Bytes> payloads) override { player_.foresee(payloads); }
  LocalTime run() override;
  platform::Hold hold() override;
  void send_on(const platform::WakeGrid& grid) override { grid_ = grid; }

  // For control.

  media::StandbyPlayer& player() { return player_; }
  void set_senders(std::vector<Stream> streams) { streams_.publish(std::move(streams)); }
  void set_feeds(std::vector<std::shared_ptr<media::FeedInput>> feeds) { feeds_.publish(std::move(feeds)); }
  void set_latency(Duration latency) { latency_.set(latency); }

  /// How many times it has found the first lane overdue, and done its work. A long stall counts once.
  std::uint64_t takeovers() const { return takeovers_.get(); }

 private:
  media::HandOver play(media::Block block) override;
  bool is_metered() const override { return modes_.meters_outputs.get(); }
  void send_overdue(const Stream& stream, ShowTime now);
  bool pass_claimed(const Stream& stream, const media::SenderInfo& info, const media::Renumbering& renumbering,
                    media::PacketNumber from, ShowTime now);
  Duration first_lanes_wait(const Sending& sending, ShowTime now) const;
  Duration latency() const;
  Duration interval() const;
  Duration patience() const;

  platform::MediaPlatform& platform_;
  SendBatch batch_{platform_, media::FeedInput::Lane::standby};
  const media::ChangeHold& hold_;
  const SendBatch& first_lanes_batch_;
  Modes modes_;
  Relaxed<Duration> latency_;
  Relaxed<std::uint64_t> takeovers_;
  bool has_covered_ = false;  ///< in this turn
  Duration look_again_in_{};
  LocalTime takeover_ends_;
  platform::WakeGrid grid_;
  media::StandbyPlayer player_;
  Published<std::vector<Stream>> streams_;
  Published<std::vector<std::shared_ptr<media::FeedInput>>> feeds_;
};

}  // namespace corvane::nodes
