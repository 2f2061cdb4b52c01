// Keeps a stream to one sender on both legs, where more than one may send to its groups.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <utility>

#include "base/bytes.hpp"
#include "base/forecast.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/stream.hpp"

namespace corvane::media {

/// The UDP port from which a sender with these addresses sends on both legs. Linux gives out none of them by itself.
inline constexpr std::uint16_t kFirstPairingPort = 61000;
std::uint16_t pairing_port(const PerLeg<wire::Ipv4>& addresses);

/// Only their content, and the pairing port of our own senders, tie a sender's red address to its blue one.
/// So a new source on one leg is played only once it agrees with the other leg, and only for as long as it does.
/// docs/design/media.md gives the rules. Safe in real time.
class SourceFilter {
 public:
  SourceFilter(const Stream& stream, Duration latency);

  struct Source {
    wire::Ipv4 address;
    std::uint32_t ssrc = 0;

    bool operator==(const Source&) const = default;
  };

  struct Packet {
    Leg leg = Leg::red;
    Source source;
    std::uint64_t key = 0;  ///< equal in the two copies of a packet
    Bytes content;
    LocalTime arrived;
    std::uint16_t port = 0;                   ///< that it came from, if its sender is one of ours
    std::optional<std::uint16_t> sequence{};  ///< if it is not
    std::optional<std::uint32_t> digest{};    ///< of `content`, if every packet of the stream has one already
    bool may_take_over = true;                ///< else its source is taken only as a copy of the other leg's
  };

  /// When each leg last brought a packet that could be played.
  using Arrivals = PerLeg<std::optional<LocalTime>>;

  bool takes(const Packet& packet, const Arrivals& playable);

  bool is_chosen(Leg leg, const Source& source) const { return chosen_[leg] == source; }

  /// Whether the sender has that address on either leg.
  bool has_address(wire::Ipv4 address) const;

  /// The chosen source is heard, and cannot be played until it has been timed. No rival may take its place meanwhile.
  void note_on_trial(Leg leg, LocalTime now) { chosen_at_[leg] = now; }

  /// For a turn like the last.
  void forecast(Forecast& forecast) { forecast.will_read(this, probes_.data() + std::exchange(most_used_, 1) - 1); }

 private:
  static constexpr LocalTime kSpent{std::numeric_limits<std::int64_t>::min()};
  static constexpr std::size_t kProbes = 8;

  /// A packet that waits to be compared with the other leg's copy.
  struct Probe {
    std::uint64_t key = 0;
    std::uint64_t digest = 0;
    LocalTime expires = kSpent;
    Source source;
  };

  /// A source whose content has differed from the other leg's.
  struct Ban {
    Source source;
    LocalTime ends;
  };

  bool consider(const Packet& packet, const Arrivals& playable);
  bool carries_on(const Packet& packet, const Arrivals& playable) const;
  bool may_take_over(LocalTime now, LocalTime last_heard);
  LocalTime last_heard(Leg leg, const Arrivals& playable) const;
  void choose(Leg leg, Source source, LocalTime now);
  void compare(const Packet& packet);
  Probe* find_free_probe(const Packet& packet);
  void judge(const PerLeg<Source>& pair, bool agrees, LocalTime now);

  // What every packet reads comes first.
  PerLeg<std::optional<Source>> chosen_;
  PerLeg<std::optional<Source>> proved_;            ///< the last pair that agreed
  PerLeg<std::optional<std::uint16_t>> sequences_;  ///< of the chosen sources' last packets
  Duration probe_life_;
  PerLeg<std::uint8_t> probes_used_;  ///< the rest are spent
  std::uint8_t most_used_ = 1;        ///< since the last forecast()
  std::array<PerLeg<Probe>, kProbes> probes_;

  Duration timeout_;
  PerLeg<wire::Ipv4> fixed_;  ///< by the show or the SDP
  PerLeg<LocalTime> chosen_at_;
  Leg newer_ = Leg::blue;  ///< whose source was chosen last, and so gives way if the legs differ
  PerLeg<std::optional<Ban>> banned_;
  std::optional<LocalTime> last_stranger_;  ///< a packet from a source that was not chosen
  LocalTime strangers_since_;               ///< without a pause
  bool has_rival_ = false;
};

}  // namespace corvane::media
