// The version of the show that a leader serves: which receivers run it, and the operation that brings it to a table.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/controller_api.hpp"
#include "control/leader/mirror.hpp"

namespace corvane::control {

class ServedVersion {
 public:
  /// See Applies::add_precedences().
  using AddPrecedences = std::function<void(Uid receiver, std::uint64_t after, proto::Op& version)>;

  explicit ServedVersion(const Plant& plant) : plant_(plant) {}

  void set_precedences(AddPrecedences add) { add_precedences_ = std::move(add); }
  /// See ShowLeader::is_first_night().
  void note_first_night(bool is_first_night) { is_first_night_ = is_first_night; }

  /// Whether `next` also descends from a version that is on another side of a fork than this one.
  bool would_end_fork(const StoredShow& next) const;
  /// A descendant that may never be followed, and is no other side of a fork.
  void note_descendant(const ShowId& version) { ancestors_.insert(version.digest); }
  /// The plant is now that of `show`.
  void follow(const StoredShow& show, bool is_founded);
  struct Former {
    std::vector<Source> reshaped;
    std::vector<Source> removed;
  };
  /// The sources, as they were, that the plant has changed since the last call.
  Former take_former();

  bool is_founded() const { return is_founded_; }
  const std::optional<media::SampleTime>& accepted() const { return accepted_; }
  bool is_run_by(const Mirror& mirror) const;
  bool may_attach(const Mirror& mirror) const;
  /// An earlier life of the leader may have queued requests by another file, before it had founded any show.
  bool is_of_another_file(const Mailbox& mailbox) const;

  /// The operation that brings this version to a receiver's table. Empty if the table has it, or it is queued.
  std::optional<proto::Op> op_for(const Mirror& mirror) const;
  /// Makes each queued version name the streams that the receiver's table has proved to have.
  void name_sources_in_mailbox(Mirror& mirror) const;

 private:
  struct Removed {
    Source source;
    ShowVersion by = 0;
  };

  void name_sources(proto::Op& version, const Mirror& mirror) const;

  const Plant& plant_;
  AddPrecedences add_precedences_;
  ShowId show_;
  std::optional<media::SampleTime> accepted_;
  std::set<std::uint64_t> ancestors_;
  std::map<StreamKey, Source> sources_;
  std::map<StreamKey, Removed> removed_;  ///< which the versions that were queued before that must not cut
  std::uint64_t file_ = 0;                ///< see proto::Op
  bool is_founded_ = false;
  bool is_first_night_ = false;
};

}  // namespace corvane::control
