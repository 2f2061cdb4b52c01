// Decides when each entry of a mailbox may be sent, or must be refused, and says what an entry waits for.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "control/leader/link_room.hpp"
#include "control/leader/show_time_estimator.hpp"

namespace corvane::control {

inline constexpr char kAsksKeepers[] =
    "the controller is asking the show's keepers; if most of them are off, switch them on, or run `corvane show apply "
    "FILE --switched-off '*'`";

/// The refusals that other stores' leaders have left with the keepers.
class RecordedRefusals {
 public:
  virtual ~RecordedRefusals() = default;
  /// True until a new leader has read the outcomes that the keepers hold, or the crew has named those as off.
  virtual bool is_asking_keepers() const = 0;
  /// Another store may have refused the request of `op`, and left that with the keepers.
  virtual std::optional<proto::Op::End> recorded_refusal(const proto::Op& op, LocalTime now) const = 0;
};

class MailboxGate {
 public:
  MailboxGate(const Plant& plant, const Mirrors& mirrors, const ServedVersion& version, const Freshness& freshness,
              const ShowTimeEstimator& time, LinkRoom& links, const RecordedRefusals& refusals);

  /// Says whether the names of a sender's streams are known to be current. An edit that uses one waits until they are.
  void set_name_check(std::function<bool(Uid sender)> check) { vouches_for_names_ = std::move(check); }

  /// Clears for sending, in their order, the entries that need wait no longer.
  void clear_entries(Mirror& mirror, LocalTime now);

  /// Whether the entry waits until the keepers have said if another store refused it. It holds up no emergency.
  bool awaits_keepers(const Mailbox::Entry& entry, const Mailbox& mailbox) const;
  /// The same, for any entry.
  bool awaits_keepers(const Mailbox& mailbox) const;
  /// What `op` waits for on account of its names, if anything.
  std::string doubt_of_names(const proto::Op& op) const;
  /// Why that receiver has not taken its entries, for people.
  std::string waits_for(const Mirror& mirror, LocalTime now) const;

 private:
  std::optional<Result<>> admit(const Mirror& mirror, const Mailbox::Entry& entry, LocalTime now) const;

  const Plant& plant_;
  const Mirrors& mirrors_;
  const ServedVersion& version_;
  const Freshness& freshness_;
  const ShowTimeEstimator& time_;
  LinkRoom& links_;
  const RecordedRefusals& refusals_;
  std::function<bool(Uid)> vouches_for_names_;
};

}  // namespace corvane::control
