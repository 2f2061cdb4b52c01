// The log of who changed what, which is also the controller's memory of each request's outcome.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/key_value.hpp"
#include "control/controller_api.hpp"
#include "control/table/operation.hpp"

namespace corvane::control {

/// Gives a reply the outcome and the reason that its receivers' add up to.
void sum_up(Reply& reply);

class History {
 public:
  static constexpr std::string_view kPrefix = "log/";

  struct Entry {
    Reply reply;  ///< with no reasons for the receivers that are still pending
    std::optional<ShowTime> time;
    std::string who;
    std::string what;
    std::uint64_t digest = 0;                ///< of what was asked, to tell a retry from a reused id
    std::vector<ReceiverOutputs> patched{};  ///< by a patch or a recall
    std::optional<ShowTime> patched_at{};    ///< the time that the crew gave, or else when it was accepted
  };

  /// False if the record is damaged.
  bool load(Bytes stored);

  /// Gives it the next order, and forgets the oldest that are final if there are too many.
  const Entry& add(Entry entry);

  /// Records one receiver's outcome. True if that was the last, and the request now waits only for a commit.
  bool complete(const Ticket& ticket, Progress progress);

  /// Gives a receiver that is still pending its new name. The old one would not tell it from a removed node.
  void rename(const Ticket& ticket, const std::string& name);

  /// Gives a pending request another sample.
  void postpone(RequestKey request, media::SampleTime at);

  /// An earlier try of a pending request has switched somewhere, so those that switch on its present sample are late.
  void note_earlier_switch(RequestKey request);

  /// Keeps a last word untold although it is saved, or ends that.
  void withhold(RequestKey request, bool withheld);

  /// A last word is told only once the store holds it, or a successor could give another. Until then it is pending.
  Reply as_told(const Entry& entry) const;

  /// Gives `time` to the patches that were accepted before the controller knew the time.
  void date_patches(ShowTime time);

  const Entry* find(RequestKey request) const;
  const std::map<std::uint64_t, Entry>& entries() const { return entries_; }
  std::vector<LogEntry> log(std::uint64_t after, std::size_t most) const;

  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction);

  /// The last words that may now be told.
  std::vector<Reply> end_save();

 private:
  bool is_withheld(const Reply& reply) const;
  const Entry& insert(Entry entry);

  std::map<std::uint64_t, Entry> entries_;  ///< by order
  std::unordered_map<RequestKey, std::uint64_t> orders_;
  std::size_t weight_ = 0;
  std::set<std::uint64_t> unsaved_;
  std::set<std::uint64_t> saving_;
  std::set<std::uint64_t> withheld_;
};

}  // namespace corvane::control
