#include "physics/orders.hpp"

namespace corvane::physics {

// Each new key follows from the last, so that controllers agree on it in any process and on any machine.
control::Keyring edited(control::Keyring ring, std::uint32_t newest_given, const EditKeys& edit) {
  while (ring.newest().number < newest_given + edit.changes) {
    const control::Key secret = control::derive_key(ring.newest().secret, "next");
    ring.generations.push_back(control::KeyGeneration::of_show(ring.newest().number + 1, secret));
  }
  for (control::KeyGeneration& each : ring.generations) {
    each.retired |= edit.retired > 0 && each.number < newest_given + edit.retired;
  }
  return ring;
}

}  // namespace corvane::physics
