#include "physics/orders.hpp"

namespace corvane::physics {

// Each new key follows from the last, so that controllers agree on it in any process and on any machine.
routing::Keyring edited(routing::Keyring ring, std::uint32_t newest_given, const EditKeys& edit) {
  while (ring.newest().number < newest_given + edit.changes) {
    const routing::Key secret = routing::derive_key(ring.newest().secret, "next");
    ring.generations.push_back(routing::KeyGeneration::of_show(ring.newest().number + 1, secret));
  }
  for (routing::KeyGeneration& each : ring.generations) {
    each.retired |= edit.retired > 0 && each.number < newest_given + edit.retired;
  }
  return ring;
}

}  // namespace corvane::physics
