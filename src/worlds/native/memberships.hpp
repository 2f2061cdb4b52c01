// The kernel's multicast memberships on one interface, however many.
#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "wire/igmp.hpp"
#include "worlds/native/system.hpp"

namespace corvane::native {

/// A socket may hold only 20 groups, but what an interface has joined reaches every socket on the right port.
/// So these sockets only hold memberships and are never read, and one other socket reads all the streams.
class Memberships {
 public:
  /// Joining what is held already changes nothing.
  Result<> join(wire::Membership membership);
  void leave(wire::Membership membership);

  /// Joins everything afresh on the interface `index`, which is zero while there is none.
  Result<> move_to(int index);

 private:
  struct Holder {
    Descriptor socket;
    boost::container::static_vector<wire::Membership, 20> held;
  };

  bool tell_kernel(const Holder& holder, wire::Membership membership, bool wanted) const;

  int index_ = 0;
  std::vector<Holder> holders_;
};

}  // namespace corvane::native
