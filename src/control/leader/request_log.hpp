// The log of who changed what, which is also the leader's memory of each request's outcome.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/key_value.hpp"
#include "control/controller_api.hpp"

namespace corvane::control {

/// As the `recalls` of an entry that replaces the patch by no known scene. It is not a valid name.
inline constexpr char kNoScene[] = "\n";

/// A leader has two: one of the requests that it accepted, and one of those that it refused.
class RequestLog {
 public:
  enum class Kind : std::uint8_t { accepted, refused };

  struct Entry {
    Reply reply;  ///< with no reasons for the receivers that are still pending
    std::optional<ShowTime> time;
    std::string who;
    std::string what;
    std::uint64_t digest = 0;
    std::vector<ReceiverOutputs> patched{};  ///< by a patch or a recall
    std::optional<ShowTime> patched_at{};    ///< the time that the crew gave, or else when it was accepted
    std::vector<Uid> receivers{};            ///< one for each of the reply's, while it is pending
    bool awaits_all = false;                 ///< no answer until every receiver has been live under this leader
    std::string recalls{};                   ///< as in LogEntry
    std::string withdraws{};
    bool is_half_done = false;    ///< as in Request
    bool awaits_keepers = false;  ///< another store may have ended it, or may yet
    bool may_have_run = false;    ///< and so has any trace of that try at its receivers
  };

  /// How much it keeps of the requests that have ended. Pending ones are bounded by their mailboxes, and do not count.
  struct Capacity {
    std::size_t entries = 10'000;
    std::size_t parts = 100'000;     ///< one for each receiver. The oldest entries lose theirs first
    std::size_t outcomes = 200'000;  ///< of evicted entries, in memory only
  };

  explicit RequestLog(Kind kind)
      : RequestLog(kind, kind == Kind::accepted ? Capacity{} : Capacity{1000, 10'000, 20'000}) {}
  RequestLog(Kind kind, Capacity capacity) : kind_(kind), capacity_(capacity) {}

  /// The store's key for an entry. They count from 1, and an accepted request's number is its order.
  std::string key(std::uint64_t number) const;

  /// Returns how many records were damaged.
  std::size_t load(const Contents& store);

  /// Appends the entry. Finished requests are evicted when the log is full.
  Entry& add(Entry entry);

  /// A copy of the entry's request that has this ticket may be on its way.
  static void note_ticket(const Entry& entry, Ticket ticket) { static_cast<const Numbered&>(entry).ticket = ticket; }
  /// Whether an entry with that ticket noted has been evicted since the last call.
  bool take_eviction_under(Ticket ticket) { return std::exchange(evicted_tickets_, {}).contains(ticket); }
  /// How an evicted request ended. It is a slow search, so ask only of a possible repeat.
  std::optional<Reply> evicted_outcome(RequestKey request, std::uint64_t digest) const;

  /// The latest with that id and, if it is given, that digest.
  const Entry* find(RequestKey request, std::optional<std::uint64_t> digest = {}) const;

  std::vector<RequestKey> sorted_keys() const;

  /// Gives an entry from find() or pending() to be changed, and has the next commit save it.
  Entry& edit(const Entry& entry);

  /// Whether an earlier leader logged it.
  bool is_inherited(const Entry& entry) const { return number_of(entry) <= last_inherited_; }

  /// Whether the store has the latest entry with that id, though perhaps not how it stands now.
  bool has_stored(RequestKey request) const;

  /// Those that have no outcome yet, oldest first.
  std::vector<const Entry*> pending() const;

  /// An outcome is told only once the store holds it. Until then the request reads as pending.
  Reply as_told(const Entry& entry) const;

  /// Gives `time` to the patches that were accepted before the controller knew the time.
  void date_patches(ShowTime time);

  /// For a store that is old: others may have followed the recalls that were loaded, so they name no scene any more.
  void forget_inherited_recalls();

  std::vector<LogEntry> list(std::uint64_t after, std::size_t most) const;

  std::uint64_t last_number() const { return entries_.empty() ? 0 : entries_.rbegin()->first; }

  bool has_unsaved() const { return !unsaved_.empty() || !saving_.empty() || !dated_.empty() || !dating_.empty(); }

  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction);

  /// The outcomes that may now be told.
  std::vector<Reply> end_save();

 private:
  struct Numbered : Entry {
    std::uint64_t number = 0;
    bool has_ended = false;  ///< it is in `ended_`
    mutable Ticket ticket = 0;
  };
  struct Evicted {
    std::uint64_t request_and_digest = 0;
    Outcome outcome = Outcome::pending;
    Refusal refusal = Refusal::none;
  };

  static std::uint64_t number_of(const Entry& entry) { return static_cast<const Numbered&>(entry).number; }
  bool is_unsaved(std::uint64_t number) const { return unsaved_.contains(number) || saving_.contains(number); }
  Numbered& insert(std::uint64_t number, Entry entry);
  void note_if_ended(Numbered& entry);
  bool may_evict(const Numbered& entry) const;
  void evict_entries();
  void evict(const Numbered& old);
  void evict_parts();

  Kind kind_;
  Capacity capacity_;
  std::map<std::uint64_t, Numbered> entries_;
  std::set<std::pair<RequestKey, std::uint64_t>> numbers_;
  mutable std::set<std::uint64_t> maybe_pending_;
  std::deque<std::uint64_t> ended_;                               ///< in the order of their ends
  std::deque<std::pair<std::uint64_t, std::size_t>> with_parts_;  ///< likewise, each with how many it has
  std::set<std::uint64_t> spared_;  ///< the last that tell of a scene, which stay beyond the capacity
  std::size_t parts_ = 0;
  std::deque<Evicted> evicted_;
  std::set<Ticket> evicted_tickets_;
  std::uint64_t last_inherited_ = 0;
  std::uint64_t last_stored_ = 0;
  std::set<std::uint64_t> unsaved_;
  std::set<std::uint64_t> saving_;
  /// The same two, for entries that have only gained a date, or lost a scene's name or their parts. Their outcomes may
  /// have been told already.
  std::set<std::uint64_t> dated_;
  std::set<std::uint64_t> dating_;
};

}  // namespace corvane::control
