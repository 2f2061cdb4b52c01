// The receiver's end of mirroring: it attaches to a leader, stamps each change of the table, and reports those that
// the mirror lacks.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/random.hpp"
#include "base/time.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

class Attachment {
 public:
  Attachment(Table& table, std::uint64_t entropy) : table_(table), random_(entropy) { detach(); }

  /// Zero until it has attached since power-up.
  std::uint64_t session() const { return report_.session(); }

  /// The table has been read from the disk.
  void detach();

  std::optional<proto::Hello> answer(const proto::Invite& invite);

  /// Whether to attach() by this grant. If so, the table has become the mirror if that is ahead.
  enum class Verdict : std::uint8_t { ignored, keeps_table, took_mirror };
  Verdict consider(const proto::Grant& grant);
  void attach(const proto::Grant& grant);
  /// Of a grant that has no session yet. True if the table has become the mirror, which it does if that loses nothing.
  bool take_offer(const proto::Grant& offer);

  /// The copy that lost, if consider() has found a fork since the last call.
  std::optional<proto::TableDelta> take_set_aside() { return std::exchange(set_aside_, std::nullopt); }

  /// Gives the table's latest changes a stamp. Returns their rows.
  std::set<Table::Key> stamp_changes();

  /// The mirror has reached this `seq` of the session.
  void note_mirrored(std::uint64_t seq);

  /// A report may tell of the table as it was at snapshot() once publish() is called: when the disk has it, or cannot.
  void snapshot();
  void publish();
  bool is_as_at_snapshot() const { return session() != 0 && !has_news_; }
  bool has_news() const { return session() != 0 && (has_news_ || snapshot_); }

  std::uint64_t reports_sent() const { return report_.sequence(); }
  /// The report needs several datagrams.
  bool is_long() const;
  void hurry();
  void set_held(std::uint64_t batch) { report_.set_held(batch); }

  /// In each turn. A leader that was slow to answer is busy, so the next report waits as long to be repeated.
  void time_answers(LocalTime now);

  /// When to call report(). One with nothing new is sent again only while it `is_wanted`.
  LocalTime report_due(bool is_wanted) const;
  const proto::TableReport& report(LocalTime now);

 private:
  Table& table_;
  Random random_;
  std::uint64_t challenge_ = 0;
  std::optional<proto::TableDelta> set_aside_;

  /// The rows that have changed since the table had the stamp `base_`, each with its `seq` in this session.
  std::map<Table::Key, std::uint64_t> unreported_;
  std::optional<proto::TableStamp> base_;  ///< empty if the mirror needs the whole table

  std::optional<proto::TableDelta> snapshot_;
  bool has_news_ = false;  ///< since the last snapshot
  proto::TableReport report_;
  bool is_hurried_ = false;
  LocalTime repeat_at_;
  Duration backoff_{};

  bool has_said_hello_ = false;  ///< these two are of the present turn
  bool is_answered_ = false;
  std::optional<LocalTime> asked_at_;
  Duration answer_time_{};
};

}  // namespace corvane::control
