// A keeper's record of what each device's disk must hold. A leader writes it, and devices that start ask for it.
//
// The answer is the whole record, to all at once. So its cost does not depend on how many ask, and a keeper needs no
// device's address.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/show/show.pb.h"
#include "nodes/notice.hpp"
#include "platform/disk.hpp"

namespace corvane::nodes {

class LatestStateKeeper {
 public:
  static constexpr char kDiskPrefix[] = "latest/";
  /// The first change after a rest is saved at once.
  static constexpr Duration kBetweenSaves = 500ms;
  static constexpr Duration kBetweenAnswers = 200ms;

  explicit LatestStateKeeper(platform::Disk& disk) : disk_(disk) {}

  /// A directive from a leader, which answers the report with that `sequence`.
  void take(const control::proto::LatestStates& part, std::uint64_t sequence);
  control::proto::LatestReceipt receipt() const;

  /// Or has found that it cannot.
  bool has_read_disk() const { return has_read_disk_; }
  bool keeps(Uid show) const { return !states_.empty() && head_.show() == show; }

  /// The last jump of show time that a sender of files has saved. See nodes/file_place_check.hpp.
  const control::proto::FilePlace& file_place() const { return head_.file_place(); }
  void keep(const control::proto::FilePlace& place);

  void hear_question();

  /// Gives `send` each page that is due, if the record is of the `show` that the box runs.
  template <class Send>
  LocalTime run(Uid show, LocalTime now, const Send& send) {
    if (now >= due_ || disk_.next_poll(now) <= now) {
      due_ = run_disk(now);
      if (const auto page = next_page(show, now)) send(*page);
      if (is_asked_ || next_node_) due_ = std::min(due_, page_due_);
    }
    return due_;
  }

 private:
  enum class Disk : std::uint8_t { opening, idle, writing };

  void merge(control::proto::LatestState state);
  void erase(Uid node);
  void load(const Contents& contents);
  LocalTime run_disk(LocalTime now);
  std::optional<control::proto::LatestStates> next_page(Uid show, LocalTime now);

  platform::Disk& disk_;
  control::proto::LatestHead head_;
  std::map<Uid, control::proto::LatestState> states_;

  std::uint64_t list_ = 0;
  std::uint64_t revision_ = 0;
  std::uint64_t list_sequence_ = 0;  ///< of the report that the list's last part answered
  std::set<Uid> unnamed_;            ///< by the list, so far

  bool has_read_disk_ = false;
  Disk state_ = Disk::opening;
  Transaction unsaved_;
  Transaction saving_;
  LocalTime save_after_;

  bool is_asked_ = false;
  std::optional<Uid> next_node_;  ///< of the answer that is under way
  LocalTime answer_began_;
  LocalTime page_due_;
  LocalTime due_;
};

}  // namespace corvane::nodes
