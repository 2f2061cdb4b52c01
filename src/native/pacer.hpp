// Decides when a device looks for media, since to be woken costs more than to play a packet.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"
#include "platform/wake_grid.hpp"

namespace corvane::native {

/// Where the latency has room for it, a lane sleeps through its packets for a tick at a time. Otherwise it is woken by
/// each, unless it has very many. See journal/cheap-nodes.md.
class Pacer {
 public:
  /// Who takes the sound that the lane plays.
  enum class Reader : std::uint8_t {
    none,        ///< so a packet is in time until it fires
    program,     ///< which may take it at any time before it fires
    sound_card,  ///< likewise. Its senders send a period's packets at once
  };

  static constexpr Duration kLongLatency = 80ms;

  Pacer(Duration latency, Reader reader) : reader_(reader) { set_latency(latency); }

  void set_latency(Duration latency);

  /// Whether packets have time to spare for its rests.
  bool is_leisurely() const { return is_leisurely_ || follows_card_; }

  /// Whether each rest ends just before a sound card's period.
  bool follows_card() const { return follows_card_; }

  /// All zero if there is no card, or if it has yet to say.
  struct Card {
    Duration period{};
    Duration lead{};      ///< how long before its time a sample can be taken
    LocalTime last_call;  ///< for playing what one of the next periods needs
  };

  /// What one turn found.
  struct Turn {
    LocalTime now;
    std::size_t packets = 0;
    bool is_drained = true;                   ///< so there may be none left to read
    bool has_rested = false;                  ///< before the turn, and not watched for media
    Duration least_margin = Duration::max();  ///< from a played packet's arrival until it fires
    LocalTime millisecond_began{};            ///< of show time
    Card card{};
    platform::WakeGrid grid{};
  };
  void note(const Turn& turn);

  /// Until when media is to be left where it is. Never, if it is to be watched for now.
  LocalTime rest_ends(LocalTime now) const { return resting_ && now < tick_ends_ ? tick_ends_ : LocalTime::never(); }

 private:
  Duration note_margin(const Turn& turn);
  void note_at_leisure(const Turn& turn);
  void note_by_card(const Turn& turn);
  void note_in_haste(const Turn& turn);

  Reader reader_;
  bool is_leisurely_ = false;
  bool follows_card_ = false;
  Duration tick_{};
  LocalTime tick_ends_;
  bool resting_ = false;

  // At leisure.
  LocalTime last_packet_;
  Duration least_margin_ = Duration::max();    ///< in this window
  Duration earlier_margin_ = Duration::max();  ///< in the one before
  LocalTime window_ends_;

  // In haste.
  std::size_t packets_ = 0;  ///< in this tick
  std::size_t turns_ = 0;    ///< that found those
  std::size_t packets_in_rest_ = 0;
  bool has_gathered_ = false;
};

}  // namespace corvane::native
