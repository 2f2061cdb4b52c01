// What the faults on one direction of a cable do to each frame that enters it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "base/random.hpp"
#include "fabric/frame_pool.hpp"
#include "physics/echo_limit.hpp"
#include "physics/orders.hpp"

namespace corvane::physics {

struct Fate {
  bool dropped = false;
  Duration delay{};
  std::optional<std::uint64_t> corruption;             ///< a random number that says where
  boost::container::small_vector<Duration, 4> echoes;  ///< how long after the frame each further copy comes
};

/// Floods act on the queue and not on the cable, so they are no business of this class.
class LinkFaults {
 public:
  LinkFaults() { faults_.reserve(4); }

  void begin(const BeginLinkFault& order, Random random) { faults_.push_back({order, random}); }
  void end(evidence::FaultId id);

  bool empty() const { return faults_.empty(); }
  Fate judge(const fabric::Frame& frame, TrueTime leaves);

 private:
  struct Fault {
    BeginLinkFault order;
    Random random;
    std::uint64_t frames = 0;
    bool in_burst = false;

    void act(const fabric::Frame& frame, Duration age, Fate& fate);
    bool loses(const show::RandomLoss& loss);
  };

  std::vector<Fault> faults_;
  std::unique_ptr<EchoLimit> echo_limit_;  ///< from the first copy on, as few cables ever need one
};

/// A copy of `frame` with one bit wrong.
fabric::Frame corrupted(const fabric::Frame& frame, std::uint64_t where, fabric::FramePool& pool);

}  // namespace corvane::physics
