// Rig time that advances only when every running node has finished its turn and read what was sent to it.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"

namespace corvane::rig {

/// The datagrams that were sent to one node and that it has read, over all its boots. The kernel may deliver a datagram
/// after the sender's system call has returned, so an empty socket does not prove that all have been read.
struct DatagramCount {
  std::atomic<std::uint64_t> sent;
  std::atomic<std::uint64_t> read;
};

/// A barrier in shared memory. The launcher sets the time and starts the turns that are due; each node then reports
/// when it needs its next turn. A node that dies in mid-turn holds up no other. The launcher itself kills only between
/// turns.
class Lockstep {
 public:
  static std::size_t footprint(std::size_t nodes);

  /// `memory` was all zeros before any process first used it.
  explicit Lockstep(MutableBytes memory);

  const std::atomic<TrueTime>& time() const { return head_->time; }
  DatagramCount& datagrams(NodeId node) const { return slots_[node].datagrams; }

  /// Asks for `node` to have a turn at `time` or soon after, because a frame or an order reaches it then.
  void request_turn(NodeId node, TrueTime time) const;

  // ---- For a node

  /// Ends the node's turn, and blocks until its next one, which is no later than the first step at or after `due`.
  void await_turn(NodeId node, TrueTime due) const;

  /// Has the next two milliseconds pass a hundred times more slowly than the wall clock.
  void crawl() const { head_->crawl_until = head_->time.load() + 2ms; }

  // ---- For the launcher

  /// How much more wall time a `step` from now on is to take than its own length.
  Duration slowing_of(Duration step) const { return head_->time.load() < head_->crawl_until.load() ? 99 * step : 0ns; }

  /// The node is booting, which counts as a turn.
  void expect_boot(NodeId node) const;

  TrueTime next_turn(NodeId node) const;
  bool is_in_turn(NodeId node) const { return slots_[node].state.load() != kIdle; }
  void set_time(TrueTime time) const { head_->time = time; }
  void start_turns(std::span<const NodeId> nodes) const;

  /// Blocks until the turns last started may have ended. False after `timeout` of wall time. Ask is_in_turn() to be
  /// sure.
  bool await_turns(std::span<const NodeId> nodes, Duration timeout) const;

  /// Starts the node's turn if whoever should have done so died first.
  void wake(NodeId node) const;

 private:
  enum State : std::uint32_t { kIdle, kQueued, kRunning };

  struct Head {
    alignas(64) std::atomic<TrueTime> time;
    std::atomic<TrueTime> crawl_until;
    alignas(64) std::atomic<std::int32_t> unfinished;  ///< a futex. Only a hint: the slots' states are the truth
    alignas(64) std::atomic<std::int32_t> unwoken;     ///< how many entries of the queue are left
  };
  struct alignas(64) Slot {
    std::atomic<std::uint32_t> state;  ///< a futex
    std::atomic<NodeId> queue_entry;   ///< of the queue of nodes to wake, which is unrelated to this slot's node
    std::atomic<TrueTime> due;         ///< as the node itself asked
    std::atomic<TrueTime> requested;   ///< as others asked
    DatagramCount datagrams;
  };

  bool wake_next() const;

  Head* head_;
  Slot* slots_;
};

}  // namespace corvane::rig
