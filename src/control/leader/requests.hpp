// The one path of every request: look its id up, else queue it or its refusal, and answer from the receipts.
#pragma once

#include <vector>

#include "control/leader/intake.hpp"
#include "control/leader/late_unmutes.hpp"
#include "control/leader/outcomes.hpp"

namespace corvane::control {

class NodeStatuses;

class Requests {
 public:
  Requests(const CompiledShow& show, Receivers& receivers, const NodeStatuses& statuses, ShowLeader& show_leader,
           Outcomes& outcomes)
      : receivers_(receivers), statuses_(statuses), show_(show_leader), outcomes_(outcomes), intake_(show, receivers) {}

  /// Call it when the show has changed.
  void follow_show() { intake_.index_names(); }

  /// If there is an `obstacle`, only the log can answer, and anything else is unavailable for that reason.
  /// A mute that `was_sent` has gone ahead of its request, and its receivers hold it.
  Reply submit(const Request& request, bool was_sent, const std::string& obstacle, LocalTime now);

 private:
  /// One try of a request.
  struct Try {
    const Request& request;
    RequestKey key = 0;
    std::uint64_t digest = 0;
    LocalTime now;
    bool was_sent = false;
  };

  /// What the mirrors and the mailboxes have of an id.
  struct Traces {
    bool is_found = false;
    bool is_reused = false;  ///< the id stands for other contents
    std::vector<Uid> listed{};
    std::optional<proto::Op::End> ending{};  ///< for the receivers that lack it, if it was refused or withdrawn
    std::optional<std::int64_t> at{};
    Version accepted = ~Version{};     ///< the earliest time that is known of it, as a table's version
    bool is_converted = false;         ///< its receipts count more receivers than are known
    std::optional<Reply> inherited{};  ///< by the receipt that a box has kept from a node which has been removed
    bool has_lost_list = false;        ///< see unpack_receivers()
  };

  Traces trace(const Try& asked) const;
  Reply apply(const Try& asked);
  Reply begin(const Try& asked);
  Reply resume(const Try& asked, const Traces& traces);
  Reply reject(const Try& asked, const Rejection& rejection, bool is_by_the_show);
  Reply record(const Try& asked, Reply outcome);
  std::string who_must_be_heard(const Try& asked, const Parts& parts) const;
  Checked<> make_room(const Parts& parts, LocalTime now);
  std::string obstacle_to(const Parts& parts) const;
  RequestLog::Entry entry_for(const Try& asked) const;
  Reply queue(const Try& asked, const std::vector<Uid>& listed, Parts parts, bool is_vetted,
              const std::optional<proto::Op::End>& refusal = {}, Version first_tried = 0);

  Receivers& receivers_;
  const NodeStatuses& statuses_;
  ShowLeader& show_;
  Outcomes& outcomes_;
  Intake intake_;
  LateUnmutes late_unmutes_;
};

}  // namespace corvane::control
