// The operations that wait for one receiver, first in, first out. The store has each before the receiver is sent it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/leader/leader.pb.h"
#include "control/table/table.hpp"

namespace corvane::control {

/// When the crew gave a request. See Request::age.
struct Given {
  LocalTime at;
  bool is_exact = false;

  /// As a receiver is told it.
  void add_to(proto::EarlyMutes& early, RequestKey request, LocalTime now) const;
};

class Mailbox {
 public:
  /// Requests that one receiver can have waiting.
  static constexpr std::size_t kCapacity = 1000;
  /// Of one mailbox, and of all together. See weight_of().
  static constexpr std::size_t kMostWeight = 32 << 20;
  static constexpr std::size_t kMostWeightOfAll = std::size_t{2} << 30;  ///< a festival's 256 scenes take over half

  struct Entry {
    proto::Op op;
    bool admitted = false;               ///< the links were found to have room for it while its receiver was live
    bool awaits_timer = false;           ///< the SceneTimer has yet to let it go
    bool inherited = false;              ///< this leader found it in the store
    std::optional<LocalTime> undated{};  ///< when it came, if show time was not known then
    Version first_tried = 0;             ///< as in proto::MailEntry
    std::size_t weight = 0;
    bool is_armed_elsewhere = false;  ///< another receiver has taken its part of the same scene
    std::optional<Given> given{};     ///< of mutes and unmutes. It is not saved
  };
  using Entries = std::map<std::uint64_t, Entry>;

  explicit Mailbox(std::string prefix) : prefix_(std::move(prefix)) {}

  /// Whether an entry with this operation must wait for the SceneTimer.
  static bool is_timed(const proto::Op& op) { return op.has_at() || op.withdraw().has_at(); }

  /// Returns how many records were damaged. It is an error if a later build wrote one.
  Result<std::size_t> load(const Contents& store, std::size_t outputs, LocalTime now);

  const Entries& entries() const { return entries_; }
  /// Whether any entry is a patch or a recall, or was queued as one.
  bool has_changes() const { return !changes_.empty(); }
  bool empty() const { return entries_.empty(); }

  /// The entries that mean the same under any version of the show, and are safe to run without the others.
  std::vector<Entry> entries_for_any_show(std::span<const OutputState> saved) const;
  /// The other entries are versions of the show.
  std::size_t requests() const { return requests_; }
  std::size_t weight() const { return weight_; }

  /// Null if that request has no entry. The closing of its cue does not count as one.
  const Entry* find(RequestKey request, std::uint64_t digest) const;
  bool is_closing(RequestKey request) const { return numbers_.contains({request, kClosing}); }

  /// For a receiver with so many `outputs`.
  void push(Entry entry, std::size_t outputs);

  /// A change that is made through this is not saved: any later leader would work it out afresh.
  Entry& at(std::uint64_t number) { return entries_.at(number); }
  void save_again(std::uint64_t number) { unsaved_.insert(number); }
  std::optional<std::uint64_t> number_of(RequestKey request, std::uint64_t digest) const;

  /// Looks only at those before the number `end`. Returns how many it erased.
  std::size_t erase_if(auto chosen, std::uint64_t end = ~std::uint64_t{}) {
    const std::size_t before = entries_.size();
    for (auto each = entries_.begin(); each != entries_.end() && each->first < end;)
      each = chosen(each->second) ? erase(each) : std::next(each);
    return before - entries_.size();
  }

  bool is_saved(std::uint64_t number) const { return number < saved_end_; }
  bool has_unsaved() const { return !unsaved_.empty() || !saving_.empty(); }

  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction);
  void end_save();

 private:
  static constexpr std::uint64_t kClosing = 0;  ///< in place of a digest

  static std::pair<RequestKey, std::uint64_t> identity(const proto::Op& op) {
    return {op.request(), op.has_close() ? kClosing : op.digest()};
  }
  void insert(std::uint64_t number, Entry entry, std::size_t outputs);
  Entries::iterator erase(Entries::iterator entry);

  std::string prefix_;
  Entries entries_;
  std::map<std::pair<RequestKey, std::uint64_t>, std::uint64_t> numbers_;
  std::set<std::uint64_t> changes_;
  std::size_t requests_ = 0;
  std::size_t weight_ = 0;
  std::uint64_t end_ = 1;  ///< the next entry's number
  std::uint64_t saving_end_ = 1;
  std::uint64_t saved_end_ = 1;
  std::set<std::uint64_t> unsaved_;
  std::set<std::uint64_t> saving_;
};

}  // namespace corvane::control
