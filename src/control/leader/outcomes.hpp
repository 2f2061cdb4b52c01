// Works out each request's outcome from its receipts, and tells it once the store has it.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "control/leader/receivers.hpp"
#include "control/leader/request_log.hpp"
#include "control/show/show_leader.hpp"

namespace corvane::control {

inline constexpr char kShowChangedFirst[] = "the show was changed before the request had reached it";
inline constexpr char kIfItIsAbsent[] = "switch it on, replace its box, or remove it from the show";
inline constexpr char kRemovedUnheard[] = "has been removed unheard, and may have taken an earlier try";

/// As a device reports it, which may be any number.
Refusal refusal_in(const proto::Receipt& receipt);

/// The outcome of a request that had no other receiver.
Reply reply_of(const proto::Receipt& receipt);

class Outcomes final : public Receivers::Listener {
 public:
  /// It uses neither `receivers` nor `show` yet.
  Outcomes(Receivers& receivers, ShowLeader& show, std::vector<Event>& events, Random random);

  /// Returns how many records were damaged.
  std::size_t load(const Contents& store, LocalTime now);

  Ticket ticket() const { return ticket_; }
  void set_capacity(RequestLog::Capacity capacity) {
    accepted_ = {RequestLog::Kind::accepted, capacity};
    refused_ = {RequestLog::Kind::refused, capacity};
  }

  const RequestLog& log() const { return accepted_; }
  const RequestLog& refusals() const { return refused_; }
  std::vector<RequestKey> sorted_keys_in_register() const { return std::as_const(show_).applies().sorted_keys(); }
  void forget_inherited_recalls() { accepted_.forget_inherited_recalls(); }

  /// How a request stands, with what it waits for. Empty if neither log has it.
  std::optional<Reply> reply(RequestKey request, std::optional<std::uint64_t> digest, LocalTime now) const;

  /// The log has answered a try with the present ticket, and copies of that try may follow.
  void note_try(RequestKey request, std::uint64_t digest) const;
  /// For a possible repeat of which nothing else has a trace.
  std::optional<Reply> evicted_outcome(RequestKey request, std::uint64_t digest) const;

  /// Whether the id stands for other contents. A refusal leaves it free, once that has been told.
  bool is_taken(RequestKey request, std::uint64_t digest) const;

  /// For a request that came with an earlier ticket, under which it may have run.
  void note_retry(RequestKey request);
  bool is_retry(RequestKey request) const { return retried_.contains(request); }
  /// Whether it is a retry, and may have had its outcome from another store.
  bool may_have_ended(RequestKey request) const;

  /// Whether a removed receiver is still worth waiting for.
  bool may_yet_be_heard(const Mirror& removed, LocalTime now) const;

  /// For a request that is in its receivers' mailboxes or receipts.
  Reply add(RequestLog::Entry entry, bool has_ticket, LocalTime now);

  /// For a request whose outcome the register keeps. `reply` is how it stands there.
  Reply add_recorded(RequestLog::Entry entry, Reply reply, LocalTime now);
  void on_recorded(RequestKey request, std::uint64_t digest, Reply reply);

  void on_receipt(const Mirror& mirror, const proto::Receipt& receipt) override;
  void on_live(const Mirror& mirror) override;
  void on_forgotten() override;
  void on_moved(RequestKey request, std::uint64_t digest, media::SampleTime at) override;
  bool is_asking_keepers() const override;
  std::optional<proto::Op::End> recorded_refusal(const proto::Op& op, LocalTime now) const override;

  /// Call it when the show has changed.
  void review_all();
  LocalTime run(LocalTime now);

  bool has_unsaved() const { return accepted_.has_unsaved() || refused_.has_unsaved(); }
  void begin_save(Transaction& transaction);
  void end_save();

 private:
  using Entry = RequestLog::Entry;
  using Key = std::pair<RequestKey, std::uint64_t>;

  /// An entry, with the log that has it.
  struct Found {
    RequestLog* log = nullptr;
    const Entry* entry = nullptr;

    Entry& edit() const { return log->edit(*entry); }
  };

  const Entry& append(RequestLog& log, Entry entry);
  Found find_open(Key key);
  std::vector<Key> open_keys() const;
  Reply tell(const RequestLog& log, const Entry& entry, LocalTime now) const;
  void take_receipt(Key key, const Mirror& mirror, const proto::Receipt& receipt);
  void follow_list(Key key, const Found& found, const Table& table, const proto::Receipt& receipt);
  void pass_on_withdrawals(const Mirror& mirror);
  void disarm(const Mirror& mirror, RequestKey target);
  std::string review_parts(Key key, const Found& found, LocalTime now);
  void note_doubts(Key key, const Found& found);
  bool awaits_keepers(const RequestLog& log, const Entry& entry) const;
  bool awaits_witness(Key key, const Entry& entry, LocalTime now);
  void review(Key key, LocalTime now);
  void conclude(Key key, const Found& found);
  void list_if_half_done(const Found& found);
  void give_up(const Found& found, std::string reason);

  Receivers& receivers_;
  ShowLeader& show_;
  std::vector<Event>& events_;
  Random random_;
  Ticket ticket_;
  RequestLog accepted_{RequestLog::Kind::accepted};
  RequestLog refused_{RequestLog::Kind::refused};
  std::set<Key> ticketed_;  ///< the open requests that came with a ticket, whose clients have had no outcome yet
  std::map<RequestKey, proto::Op> withdrawals_;  ///< that tables had when they attached, by their targets
  std::set<RequestKey> retried_;
  std::deque<RequestKey> retried_in_order_;
  std::set<Key> stirred_;
  std::set<Key> watched_;       ///< these wait for something that no report tells of
  std::set<Key> awaiting_all_;  ///< and these only for the last receiver to be heard
  LocalTime opened_;
  LocalTime now_;  ///< of the last turn
  LocalTime review_at_;
};

}  // namespace corvane::control
