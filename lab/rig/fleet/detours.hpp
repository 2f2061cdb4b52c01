// The tunnel between two machines of a fleet, which keep one time. Detours by way of third machines relieve a path that
// is behind. Besides the pieces and wants of trunk/tunnel.hpp, it has:
//
//   plea:   a want, from a receiver whose direct path has stalled
//   tally:  kind (1)  pieces sent so far (8)  sent (8)
#pragma once

#include <algorithm>

#include "trunk/tunnel.hpp"

namespace corvane::fleet {

using trunk::Kind;
using trunk::kSilence;
using trunk::TunnelCounts;
using trunk::TunnelSpec;

inline constexpr Kind kPlea{3};
inline constexpr Kind kTally{4};

enum class Way : std::uint8_t { direct, detour };

using Dispatch = std::function<void(Bytes, Way)>;

class DetourSender {
 public:
  DetourSender(const TunnelSpec& spec, Dispatch post);
  DetourSender(DetourSender&&) = delete;

  void send(Bytes batch, LocalTime now);

  /// It answers by the way that the want came. While pleas come, new pieces go that way too, and only that way: to send
  /// them by both would keep a machine choked that had once fallen behind.
  void hear_want(Bytes content, LocalTime now, Way way);

  /// Sends a tally when it has been idle, so that silence means a stall.
  void tend(LocalTime now);

  std::uint64_t pieces_sent() const { return sender_.pieces_sent(); }

 private:
  TunnelSpec spec_;
  Dispatch post_;
  LocalTime spoke_;
  std::optional<LocalTime> diverts_until_;
  Way way_ = Way::direct;  ///< of the pieces that are being sent
  trunk::TunnelSender sender_;
};

class DetourReceiver {
 public:
  /// `deliver` gets each batch once at most. `ask` posts a want.
  DetourReceiver(const TunnelSpec& spec, trunk::Post deliver, Dispatch ask);

  /// For a piece that is news, gives its arrival less the time at which its sender says that it first left.
  std::optional<Duration> hear_piece(Bytes content, LocalTime arrived, Way way);
  void hear_tally(Bytes content, LocalTime arrived, Way way);

  /// The sender has sent so many. Nothing else would show that the last was lost.
  void hear_count(std::uint64_t pieces, LocalTime now, Way way = Way::direct);

  /// Asks for what is missing, and gives up what is too old.
  void tend(LocalTime now);

  bool is_stalled(LocalTime now) const;

  /// The sender has begun another life.
  void restart();

  const TunnelCounts& counts() const { return totals_; }
  std::uint64_t detoured() const { return detoured_; }

 private:
  struct Hole {
    std::uint64_t number;
    LocalTime missed;  ///< about when it should have come
    bool in_silence;
    bool overtaken;  ///< by one that went another way, so that it may yet come
    bool filled = false;
    int asks = 0;
    LocalTime asked;
  };
  /// So many pieces a second, saved up for a while at most.
  struct Allowance {
    double pace;
    Duration saved_for;
    double left = 0;

    double most() const { return pace * seconds(saved_for); }
    void earn(Duration elapsed) { left = std::min(left + pace * std::max(0.0, seconds(elapsed)), most()); }
    void owe() { left = std::max(left - 1, -most() / 4); }
    bool spend(double pieces = 1) { return left >= pieces && (left -= pieces, true); }
  };

  bool is_news(std::uint64_t number, LocalTime now, Way way);
  void note_pace(LocalTime sent, LocalTime arrived, Way way);
  bool is_due(const Hole& hole, LocalTime now) const;
  void ask(Way way, LocalTime now);
  void give_up_before(LocalTime limit);

  TunnelSpec spec_;
  trunk::BatchAssembler batches_;
  Dispatch ask_;
  std::optional<std::uint64_t> next_;
  LocalTime heard_;
  std::optional<LocalTime> latest_direct_;  ///< when the newest datagram that came straight was sent
  std::optional<Duration> quickest_;
  LocalTime tended_;
  std::optional<LocalTime> pleaded_;
  std::optional<LocalTime> rests_until_;  ///< the direct path, which has lost too much
  Allowance first_asks_;
  Allowance later_asks_;
  Allowance waste_;
  Allowance losses_;
  std::vector<Hole> holes_;  ///< in order
  std::vector<std::uint8_t> want_;
  TunnelCounts totals_;
  std::uint64_t detoured_ = 0;
};

}  // namespace corvane::fleet
