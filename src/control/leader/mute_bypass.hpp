// Keeps mutes going while the leader does long work, such as an edit of the show. See journal/mutes-past-long-work.md.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "control/leader/mirror.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

class Outcomes;

/// A mute goes as from a controller that does not lead: the receiver holds it until the request itself has run there.
class MuteBypass {
 public:
  explicit MuteBypass(KeyServer& sender) : sender_(sender) {}

  void set_runner(LongWorkRunner runner) { runner_ = std::move(runner); }

  /// `work` may run on another thread, beside send(). So it must send nothing, and alter neither the plant's devices,
  /// nor their statuses and tables, nor the keys.
  void run(const Plant& plant, const Mirrors& mirrors, const Outcomes& outcomes, const std::function<void()>& work);

  /// Only during run(), and only a request that does nothing but mute. One waits if its id is known, or if it has an
  /// earlier leader's ticket: it may never run, and a receiver would hold it. Returns to how many receivers it went.
  std::size_t send(const Request& request, std::optional<ShowVersion> up_to);

  /// Until the leader has taken the request.
  bool has_sent(RequestKey request, std::uint64_t digest) const;

  /// Gives a request to the leader. A refusal says that nothing changed, so the leader is told if send() has sent it,
  /// and no other request may take such a mute's id first.
  Reply submit(const Request& request, const std::function<Reply(bool was_sent)>& to_leader);

 private:
  struct Heard {
    const Plant::Device* device;
    const Status* status;
    const Table* table;
  };

  bool is_known(RequestKey request, std::uint64_t digest) const;

  KeyServer& sender_;
  LongWorkRunner runner_;
  Ticket ticket_ = 0;
  std::array<std::vector<RequestKey>, 3>
      known_;               ///< sorted copies, since the work may add to the logs and the register
  RequestKey in_hand_ = 0;  ///< during submit()
  std::deque<std::pair<RequestKey, std::uint64_t>> sent_;  ///< with their digests, until the leader has taken them
  const Plant* plant_ = nullptr;                           ///< during run()
  std::vector<Heard> heard_;
};

}  // namespace corvane::control
