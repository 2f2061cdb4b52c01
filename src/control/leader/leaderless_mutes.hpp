// Sends mutes that no mailbox has: from a controller that does not lead, or past a leader's long work.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/leader/backoff.hpp"
#include "control/leader/mailbox.hpp"
#include "control/plant.hpp"
#include "control/request.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

/// No table is changed, so this needs no fence. An unmute takes back only mutes that are not saved.
class LeaderlessMutes {
 public:
  LeaderlessMutes(const Plant& plant, KeyServer& sender, Life life) : plant_(plant), sender_(sender), asked_{life, 0} {}

  /// Returns how many receivers the request names. Zero unless it only mutes and unmutes, and all its edits fit.
  std::size_t submit(const Request& request, std::optional<ShowVersion> up_to, LocalTime now);

  void hear(Uid receiver, const Status& status, const StoredShow& show, LocalTime now);
  /// For a caller that has the receiver's status already, and so needs no run(). False if nothing was sent.
  bool send(Uid receiver, const Status& status, bool is_behind, LocalTime now);
  LocalTime run(LocalTime now);

 private:
  struct Entry {
    RequestKey request = 0;
    std::uint64_t digest = 0;
    Given given{};
    std::vector<bool> outputs{};  ///< that it mutes, less those that later entries unmute
    std::vector<bool> unmuted{};
    std::set<std::string> names{};  ///< by which it means the receiver
    LocalTime until{};              ///< it is sent no later
    std::optional<ShowVersion> up_to{};
    Life sent_to = 0;
    int copies = 0;  ///< to that life of the receiver
  };

  struct Delivery {
    LocalTime until;
    int answers = 0;
    Backoff poll;
  };

  void add(const Plant::Device& device, Entry entry, const std::vector<const OutputEdit*>& edits, LocalTime now);

  const Plant& plant_;
  KeyServer& sender_;
  Challenge asked_;
  std::optional<bool> is_crowded_;
  LocalTime next_burst_ = Backoff::kAtOnce;
  std::map<Uid, std::deque<Entry>> entries_;  ///< the oldest first
  std::map<Uid, Delivery> deliveries_;
};

}  // namespace corvane::control
