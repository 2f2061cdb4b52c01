// Carries messages of any size in datagrams, each authenticated with the show's key.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "routing/messages.hpp"
#include "routing/outlet.hpp"

namespace corvane::routing {

using Key = std::array<std::uint8_t, 32>;

Key key_from(std::string_view show_key);

/// It knows nothing of freshness: the messages themselves defeat replay.
class Courier {
 public:
  Courier(NodeId self, const Key& key, Outlet& outlet);

  /// On both legs. Returns the bytes sent on each. It allocates only for a message larger than any before.
  std::size_t send(NodeId to, const Message& message);

  struct Delivery {
    bool authentic = false;
    NodeId from = 0;
    std::optional<Message> message;  ///< if this datagram completed one
    bool lacks_pieces = false;       ///< its message is not whole yet
  };

  /// The pieces of a message add up over both legs, and over repeats of it. Once whole, it is delivered again
  /// with each copy of its last piece, so that it arrives by each leg as a short one does.
  Delivery receive(Bytes datagram);

 private:
  struct Header;
  struct Assembly {
    std::uint64_t digest = 0;
    std::map<std::uint16_t, Blob> pieces;
  };

  Delivery assemble(const Header& header, Bytes piece);

  NodeId self_;
  Key key_;
  Outlet& outlet_;
  Blob encoded_;
  std::map<NodeId, std::vector<Assembly>> assemblies_;  ///< the one that grew last comes last
};

}  // namespace corvane::routing
