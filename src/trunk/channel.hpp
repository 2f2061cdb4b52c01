// An encrypted, authenticated channel of datagrams between two ends that share a key. One end calls, and may be behind
// NAT. The other listens, and answers wherever the caller's newest datagram came from.
//
//   header:   the trunk's number (4)  type (1)
//   hello:    header  key's name (8)  suite (1)  token (16)  Noise's first message, with  MTU (2)
//   retry:    header  the start of the hello's ephemeral key (16)  token (16)  the listener's best suite (1)
//   welcome:  header  the start of the hello's ephemeral key (16)  Noise's second message, with  MTU (2)
//   data:     header  counter (8)  encrypted content  tag (16)
//
// A hello counts only with the listener's token, which is drawn again each time that one has. So a recorded hello gets
// a short retry and changes nothing, and neither end needs a calendar or a disk.
#pragma once

#include <vector>

#include "base/time.hpp"
#include "trunk/noise.hpp"
#include "trunk/replay_window.hpp"
#include "wire/datagram.hpp"

namespace corvane::trunk {

inline constexpr std::size_t kLeastMtu = 576;
inline constexpr std::size_t kMostMtu = 65'535;

/// What IP, UDP and the channel add to a datagram's content.
inline constexpr std::size_t kDatagramOverhead = 28 + 13 + kTagBytes;

/// It is no secret. Trunks that listen on one UDP port are told apart by it.
using Number = std::uint32_t;

/// Where datagrams leave.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Ahead of all that is queued.
  virtual void send_now(wire::Endpoint to, Bytes datagram) = 0;

  /// Room for a datagram, which the caller fills at once.
  virtual MutableBytes queue(wire::Endpoint to, std::size_t size) = 0;
};

class Channel {
 public:
  struct Counts {
    std::uint64_t sessions = 0;
    std::uint64_t forged = 0;    ///< malformed, or not made with this channel's key or this session's
    std::uint64_t replayed = 0;  ///< or duplicated on the way
    std::uint64_t moves = 0;     ///< of the caller's address, within a session
    std::uint64_t rivals = 0;    ///< from a second caller with the key, while the first was heard
  };

  /// With a `listener`, this end calls that address, and tries its `keys` in turn. `mtu` includes the IP header.
  Channel(Number number, std::vector<Key> keys, std::optional<wire::Endpoint> listener, std::size_t mtu,
          Transport& transport, Suite best = best_suite());

  /// The content of an authentic datagram that has not come before, until the next call. It may begin a session.
  std::optional<Bytes> receive(Bytes datagram, wire::Endpoint from, LocalTime arrived);

  /// Both need a session.
  void send_now(Bytes content);
  void queue(Bytes content);

  /// Calls, while this end is the caller and hears nothing.
  void tend(LocalTime now);

  /// For a caller. It calls nobody while the listener's address is zero.
  void set_listeners_address(wire::Ipv4 address) { peer_->address = address; }

  /// For a caller, which then begins a new session with that MTU.
  void narrow_to(std::size_t mtu) { mtu_ = std::clamp(mtu, kLeastMtu, mtu_); }

  /// For a listener: how long its caller must be silent before another machine may have the channel.
  void hold_for(Duration silence) { hold_ = silence; }

  bool has_session() const { return session_.has_value(); }

  /// The most content that fits the MTUs of both ends. Needs a session.
  std::size_t content_bytes() const { return session_->mtu - kDatagramOverhead; }

  std::size_t mtu() const { return session_ ? session_->mtu : mtu_; }
  bool calls() const { return calls_; }
  std::optional<wire::Endpoint> peer() const { return peer_; }
  const Counts& counts() const { return counts_; }

 private:
  using Token = std::array<std::uint8_t, 16>;
  using Hello = std::array<std::uint8_t, 14 + Handshake::kOverhead + sizeof(Token) + 2>;
  using Welcome = std::array<std::uint8_t, 21 + Handshake::kOverhead + 2>;

  struct Session {
    Handshake::Ciphers ciphers;
    std::size_t mtu = 0;
    std::uint64_t sent = 0;
    ReplayWindow window;
  };

  /// The caller's hello that has had no answer.
  struct Call {
    Handshake handshake;
    Hello hello{};
    LocalTime began;
    LocalTime again_at;
  };

  /// The listener's session, until the caller's first datagram in it shows that the welcome has arrived.
  struct Offer {
    Hello hello{};
    Welcome welcome{};
    Session session;
  };

  void call(Suite suite, const Token& token, LocalTime now);
  bool hear_hello(Bytes hello, wire::Endpoint from, LocalTime arrived);
  bool hear_answer(Bytes answer, LocalTime arrived);
  std::optional<Bytes> hear_data(Bytes datagram, wire::Endpoint from, LocalTime arrived);
  bool gives_way_to(wire::Endpoint caller, LocalTime now);
  bool must_narrow() const { return session_ && session_->mtu > mtu_; }
  void seal(Bytes content, MutableBytes datagram);

  Number number_;
  std::vector<Key> keys_;  ///< a caller uses the first
  Suite best_;
  bool calls_;
  std::size_t mtu_;
  Transport& transport_;
  std::optional<wire::Endpoint> peer_;
  std::optional<Session> session_;
  std::optional<LocalTime> heard_at_;
  std::optional<Call> call_;
  std::optional<Offer> offer_;
  Duration hold_ = 1s;
  std::optional<LocalTime> rival_since_;  ///< it has called again and again since then
  LocalTime rival_heard_at_;
  Token token_;
  std::optional<LocalTime> false_hello_at_;
  std::vector<std::uint8_t> opened_;
  std::vector<std::uint8_t> sealed_;
  Counts counts_;
};

}  // namespace corvane::trunk
