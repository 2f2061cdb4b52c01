// Another clock at the far end of a port: the model of its oscillator, and the latest that it has said.
#pragma once

#include <optional>

#include "timing/extensions.hpp"

namespace corvane::timing {

using wire::ptp::PortIdentity;

class Neighbour {
 public:
  Neighbour(const Settings& settings, PortId port);

  /// Makes this the record of a clock that has not been heard before.
  void become(PortIdentity identity, const Settings& settings);

  void reconfigure(const Settings& settings);

  /// Whether the neighbour, in this life, has shown that it is live and not a recording.
  bool is_proven(Life life) const { return proven_ && life == life_; }

  /// Takes a message that repeats what our oscillator read at `asked_at`, which proves that `life` was live then.
  void prove(Life life, LocalTime asked_at, LocalTime arrived);

  /// Notes a message that is believed to be from the neighbour's present life.
  void greet(const Extensions& said, LocalTime arrived);

  /// True, and then not again for a while, when the neighbour may be asked for proof.
  bool take_challenge(LocalTime now);

  /// Whether a Sync that carries this estimate of its own departure is a recent one.
  bool is_recent(ShowTime estimate) const;

  /// Takes the claim, path and ballot of one of our own clocks, unless they are older than the ones in hand.
  void hear(const wire::ptp::Message& message, const Extensions& said);

  /// Takes a stock clock's Announce as a claim that the time which it serves is show time.
  void hear_stock(const wire::ptp::Message& announce, Bytes path_trace, LocalTime arrived);

  /// Notes how often a stock clock sends its Syncs.
  void hear_sync(const wire::ptp::Message& sync);

  /// Notes how often a stock clock allows Delay_Reqs.
  void hear_delay_resp(const wire::ptp::Message& response);

  /// The least mean time between Delay_Reqs to a stock clock.
  Duration request_interval() const;

  /// Takes one of our exchanges with the neighbour, as its follower.
  void measure(const Exchange& exchange);

  /// When a stock clock last stepped the time that it serves.
  std::optional<LocalTime> stepped_at() const { return stepped_at_; }

  void lose_carrier();

  /// Whether `said` is the latest that a neighbour which hears us has written, and so is no recording.
  bool has_just_said(const Extensions& said, LocalTime now) const {
    return answers(now) && said.reading && written_at_ == said.reading->oscillator;
  }

  /// Whether it is heard at all, which a one-way link allows.
  bool speaks(LocalTime now) const { return spoke_at_ && now - *spoke_at_ < kLeaderTimeout + grace_ + patience_; }

  /// Whether it has missed no more than one pulse.
  bool speaks_steadily(LocalTime now) const {
    return spoke_at_ && now - *spoke_at_ < 2 * kInterval + grace_ + patience_;
  }

  /// True while the neighbour's Announces arrive.
  bool announces(LocalTime now) const {
    return announced_at_ && speaks(now) && now - *announced_at_ < 2 * kInterval + 30ms + grace_;
  }

  /// Whether it is heard and hears us.
  bool answers(LocalTime now) const;

  /// Notes a Delay_Req that was meant for the neighbour.
  void note_request() { ++unanswered_; }

  /// True once several Delay_Reqs in a row have gone unanswered.
  bool ignores_us() const { return unanswered_ * kInterval > kLeaderTimeout + 2 * grace_; }

  /// True if its Syncs come, and the last Delay_Reqs had no answer, however seldom they are sent.
  bool leaves_requests_unanswered() const { return unanswered_ > 2; }

  /// True if the latest exchanges, however long ago, all left the link too uncertain for a lock. A new link's first
  /// few always do.
  bool measures_poorly() const { return poor_exchanges_ * kInterval > kLinkTimeout; }

  /// Its estimate in terms of our oscillator, if it answers, its leader is alive and its time did not come through us.
  std::optional<Estimate> offer(LocalTime now) const;

  /// Of following it: its own cost, the step, and more than any way round if the link has been failing.
  std::uint16_t cost(LocalTime now) const;

  PortId port() const { return port_; }
  PortIdentity identity() const { return identity_; }
  Life life() const { return life_; }
  LocalTime last_seen() const { return seen_at_; }
  bool is_stock() const { return stock_; }
  bool serves() const { return serves_; }  ///< its latest claim came from a master port
  bool follows_us() const { return looped_; }
  bool has_just_followed_us(LocalTime now) const { return looped_at_ && now - *looped_at_ < kInterval; }
  const AnnounceData& claim() const { return claim_; }
  LocalTime claimed_as_of() const { return {written_at_.value_or(PeerTime{}).ns}; }  ///< by its own oscillator
  const PathTrace& path() const { return path_; }
  const Ballot& ballot() const { return ballot_; }
  std::uint32_t declaration() const { return declaration_; }  ///< the serial of the one that came with its ballot
  Link& link() { return link_; }
  const Link& link() const { return link_; }

 private:
  void begin_life(Life life, LocalTime now);
  void take_path(Bytes path_trace);

  ClockIdentity own_identity_;
  PortId port_;
  Duration grace_;
  PortIdentity identity_;
  Life life_ = 0;
  LocalTime life_since_;  ///< when we took it for the present one
  bool proven_ = false;
  std::optional<LocalTime> challenged_at_;
  Link link_;

  LocalTime seen_at_;
  std::optional<LocalTime> spoke_at_;
  std::optional<LocalTime> announced_at_;
  std::optional<PeerTime> written_at_;  ///< of the claim
  LocalTime claimed_at_;                ///< when a newer claim last came
  std::int64_t unanswered_ = 0;
  std::int64_t poor_exchanges_ = 0;
  LocalTime poor_at_;  ///< when the link was last poor
  bool stock_ = false;
  std::optional<LocalTime> lengthened_at_;  ///< when it last said Extensions::has_lengthened_link
  std::optional<LocalTime> stepped_at_;
  Duration patience_{};  ///< for a stock clock with a slower profile
  Duration sync_interval_ = kInterval;
  Duration allowed_interval_ = kInterval;  ///< between Delay_Reqs
  int first_exchanges_ = 0;                ///< since the link's model began, up to a few
  AnnounceData claim_;
  PathTrace path_;
  bool looped_ = false;
  std::optional<LocalTime> looped_at_;
  bool serves_ = false;
  Ballot ballot_;
  std::uint32_t declaration_ = 0;
};

}  // namespace corvane::timing
