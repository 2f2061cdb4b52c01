// Carries messages of any size in datagrams, each authenticated with the key between one box and the controllers.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "routing/keyring.hpp"
#include "routing/messages.hpp"
#include "routing/outlet.hpp"

namespace corvane::routing {

/// It knows nothing of freshness: the messages themselves defeat replay. In a box it also applies each KeyUpdate.
class Courier {
 public:
  /// The recipient of what a controller says to all. Any box could forge such a message, so it must command nothing.
  static constexpr Uid kEveryone = 0xffff'ffff;

  /// `show` is zero in a box that has not been told its show. The keys are the outlet's.
  Courier(Uid self, Outlet& outlet, std::uint32_t show = 0);

  void set_show(Uid show) { show_ = show; }

  /// What a datagram's header claims, unchecked. Zero if it has none.
  static Uid sender_of(Bytes datagram);
  static Uid recipient_of(Bytes datagram);

  /// The key that signs a datagram.
  struct Signer {
    Holder holder = kControllers;
    Generation generation = 0;
  };

  /// On both legs, or `only` on one. Returns the bytes sent on each. It allocates only for a message larger than any
  /// before. Nothing is sent with a key that this node lacks.
  std::size_t send(Uid to, const Message& message, Signer signer, std::optional<Leg> only = {});

  /// From a box, with its newest key.
  std::size_t send(Uid to, const Message& message);

  struct Delivery {
    bool authentic = false;
    Uid from = 0;                    ///< as claimed. A controller must check that `signer` may speak for it
    std::optional<Message> message;  ///< if this datagram completed one
    bool lacks_pieces = false;       ///< its message is not whole yet
    Signer signer{};
    std::optional<Drop> dropped{};  ///< why a control datagram, or its whole message, was dropped
    bool is_for_everyone = false;
  };

  /// The pieces of a message add up over both legs, and over repeats of it. Once whole, it is delivered again
  /// with each copy of its last piece, so that it arrives by each leg as a short one does.
  Delivery receive(Bytes datagram);

 private:
  struct Header;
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

  std::optional<Key> key_for(const Header& header) const;
  std::optional<Blob> assemble(const Header& header, Bytes piece, Delivery& delivery);
  void make_room(const Header& header);
  void open(const Header& header, Bytes encoded, Delivery& delivery);
  void apply(const KeyUpdate& update, const Key& key);

  Uid self_;
  std::uint32_t show_;
  Outlet& outlet_;
  Blob encoded_;
  /// By signer, so that no box can add a piece to another's message.
  std::map<Holder, Assemblies> assemblies_;
  std::map<std::uint64_t, Holder> by_last_piece_;
  std::uint64_t pieces_received_ = 0;
  std::size_t assembled_bytes_ = 0;
};

}  // namespace corvane::routing
