// Carries messages of any size in datagrams, each authenticated with the key between one box and the controllers.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "control/keyring.hpp"
#include "control/messages.hpp"
#include "control/outlet.hpp"

namespace corvane::control {

/// It knows nothing of freshness: the messages themselves defeat replay. In a box it also applies each KeyUpdate.
class ControlTransport {
 public:
  /// The recipient of what a controller says to all. Any box could forge such a message, so it must command nothing.
  static constexpr Uid kEveryone = 0xffff'ffff;
  /// The same, but boxes drop it unread.
  static constexpr Uid kAllControllers = 0xffff'fffe;
  static constexpr bool is_multicast(Uid to) { return to >= kAllControllers; }

  /// `show` is zero in a box that has not been told its show. The keys are the outlet's.
  ControlTransport(Uid self, Outlet& outlet, std::uint32_t show = 0);

  void set_self(Uid self) { self_ = self; }
  void set_show(Uid show) { show_ = show; }

  /// The life that its owner tells the controllers, and that a KeyUpdate must name from now on.
  void set_life(std::uint64_t life) { life_ = life; }

  /// What a datagram's header claims, unchecked. Zero if it has none.
  static Uid sender_of(Bytes datagram);
  static Uid recipient_of(Bytes datagram);

  /// The key that signs a datagram.
  struct Signer {
    Holder holder = kControllers;
    Generation generation = 0;
  };

  /// Of a message in every queue, beside audio.
  enum class Place : std::uint8_t { ahead, behind };

  /// On both legs, or `only` on one. Returns the bytes sent on each. It allocates only for a message larger than any
  /// before. Nothing is sent with a key that this node lacks.
  std::size_t send(Uid to, const Message& message, Signer signer, std::optional<Leg> only = {},
                   Place place = Place::ahead);

  /// From a box, with its newest key.
  std::size_t send(Uid to, const Message& message, Place place = Place::ahead);

  /// A burst would overflow a slow link. From now on a long message only joins a queue for its recipient,
  /// and counts as no bytes sent. A repeat of one in that queue is dropped, and a later one of its kind replaces any
  /// that has not begun.
  void pace_long_messages() { paces_ = true; }

  /// Of the slowest link on the way. A recipient that has none is paced for a link of 100 Mb/s.
  void set_link_rate(Uid to, double bits_per_second, Duration byte_time = {});

  /// How long the pieces of a message of that size take, if it has the line to itself; and how long they hold up those
  /// of other recipients. Both are zero unless it is paced.
  std::pair<Duration, Duration> pace_of(Uid to, std::size_t bytes) const;

  /// When the recipient will have had time to take in the long messages that it has been sent, at the soonest. To
  /// repeat one before then would only redo work.
  LocalTime taken_in_by(Uid to, LocalTime now) const;

  /// Sends the pieces that are due, and says when more will be.
  LocalTime run(LocalTime now);

  struct Delivery {
    bool authentic = false;
    Uid from = 0;                    ///< as claimed. A controller must check that `signer` may speak for it
    std::optional<Message> message;  ///< if this datagram completed one
    bool lacks_pieces = false;       ///< its message is not whole yet
    Signer signer{};
    std::optional<Drop> dropped{};  ///< why a control datagram, or its whole message, was dropped
    bool is_for_everyone = false;
    std::uint64_t digest = 0;  ///< of its message
    bool is_known = false;     ///< that is whole, and was not decoded. See pass_over()
  };

  /// The pieces of a message add up over both legs, and over repeats of it. Once whole, it is delivered again
  /// with each copy of its last piece, so that it arrives by each leg as a short one does.
  Delivery receive(Bytes datagram);

  /// A message for which this is true is not decoded, since its owner has it already.
  void pass_over(std::function<bool(Uid from, std::uint64_t digest)> is_known) { is_known_ = std::move(is_known); }

  /// The same as receive(), but a message that the other leg has just brought is authentic and empty. A box answers
  /// nearly all that it hears, on both legs, so it would else send four datagrams for each.
  Delivery receive_once(Leg leg, Bytes datagram);

 private:
  struct Header {
    Uid from = 0;
    Uid to = 0;
    std::uint32_t show = 0;
    Signer signer;
    std::uint64_t digest = 0;  ///< of the whole message
    std::uint16_t index = 0;
    std::uint16_t count = 0;

    static Header read(const std::uint8_t* at);
    void write(std::uint8_t* at) const;
  };

  struct Outgoing {
    Header header;  ///< of its next piece
    Key key;
    std::optional<Leg> only;
    std::size_t kind = 0;
    Blob encoded;
    bool is_bulk = false;
    bool is_repeat = false;  ///< all of it has been sent before
  };

  struct Queue {
    std::vector<Outgoing> messages;
    std::uint64_t last_digest = 0;  ///< of the last message that was sent to its end
    LocalTime due;
    LocalTime taken_in_by{std::numeric_limits<std::int64_t>::min()};
    Duration piece_time = 500us;
    Duration shared_time{};  ///< for which each piece holds up those of other recipients
  };

  struct Assembly {
    Uid from = 0;
    std::uint64_t digest = 0;
    std::map<std::uint16_t, Blob> pieces{};
    std::size_t bytes = 0;  ///< of memory, roughly
  };

  /// The messages that one key has signed. The one that grew last comes last.
  struct Assemblies {
    std::vector<Assembly> messages;
    std::uint64_t last_piece = 0;  ///< its key in `by_last_piece_`
  };

  /// A message that has come by one leg only.
  struct FirstCopy {
    Leg leg = Leg::red;
    Uid from = 0;
    std::uint64_t digest = 0;
  };

  void send_piece(const Header& header, Bytes encoded, const Key& key, std::optional<Leg> only, bool is_bulk);
  void enqueue(Outgoing&& message);
  std::optional<Key> key_for(const Header& header) const;
  std::optional<Blob> assemble(const Header& header, Bytes piece, Delivery& delivery);
  void make_room(const Header& header);
  void open(const Header& header, Bytes encoded, Delivery& delivery);
  void apply(const KeyUpdate& update, const Key& key);

  Uid self_;
  std::uint32_t show_;
  std::optional<std::uint64_t> life_;
  Outlet& outlet_;
  Blob encoded_;
  /// By signer, so that no box can add a piece to another's message.
  std::map<Holder, Assemblies> assemblies_;
  std::map<std::uint64_t, Holder> by_last_piece_;
  std::uint64_t pieces_received_ = 0;
  std::size_t assembled_bytes_ = 0;
  std::array<FirstCopy, 4> first_copies_{};  ///< the latest first
  std::function<bool(Uid, std::uint64_t)> is_known_;
  bool paces_ = false;
  std::map<Uid, Queue> queues_;  ///< by recipient
  std::vector<Uid> busy_;        ///< the recipients whose queues are not empty
  LocalTime line_free_;
};

}  // namespace corvane::control
