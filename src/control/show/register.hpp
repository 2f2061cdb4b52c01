// The leader's end of the register that holds the show. Its quorum is the store and most keepers.
// models/register.cpp checks these rules: change the model before you change one.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "control/show/version.hpp"

namespace corvane::control {

/// What the leader knows of one keeper.
struct KeeperView {
  enum class Standing : std::uint8_t {
    silent,   ///< it counts against a quorum, unless it has answered already
    present,  ///< it is in reach
    forked,   ///< it runs a version that the leader's does not include, so its answers count for nothing
    excused,  ///< it is left out of the count: it was given no disk, or it is silent and the crew says that it is off
  };

  Standing standing = Standing::silent;
  Holder box = 0;
  const proto::KeeperState* state = nullptr;  ///< null if it has not reported any for this show
};

class Register {
 public:
  using Keepers = std::function<KeeperView(const proto::Keeper&)>;

  /// `record` has no running version if the store is empty.
  Register(proto::RegisterRecord record, Keepers keepers, const KeyStore& keys, Random random);

  bool is_founded() const { return running_.has_version(); }

  /// The value that acts. A write shows here only once the store has recorded its commit.
  const proto::RegisterValue& running() const { return running_; }

  /// The same, with every write that has been asked for.
  const proto::RegisterValue& latest() const { return latest_; }

  /// Runs a first version, or one that is known to have committed, and attaches again.
  void start_from(proto::RegisterValue value);

  /// For writes that no keeper has, and that must not outrank what the keepers do have. Call start_from() next.
  void forget_writes();

  /// Takes the next step that the keepers' answers allow.
  void update();

  /// The same for a write that is to have the forks as parents, so that their keepers count.
  void update_for_merge();

  /// Whether latest() is known to follow every commit, so that it may be edited.
  bool may_write() const { return has_chosen_; }

  /// The edit is written when the write before it has committed.
  proto::RegisterValue& edit();

  /// For a leader that may not act yet. Its store takes the edits, so that the next leader completes them.
  void save_edits();

  /// Takes back a version that has not committed. Its apply is superseded.
  void abandon_version();

  bool is_changing_version() const { return id_of(latest_) != id_of(running_); }

  /// Whether the version that is being committed only moves the running one's sample. See VersionTimer.
  bool is_postponing() const;

  /// False if the running version was learnt from a keeper.
  bool is_own_version() const { return id_of(running_) != learnt_; }

  /// Whether the version that is being committed was learnt from a keeper.
  bool is_completing_learnt_version() const {
    return has_chosen_ && id_of(latest_) == learnt_ && learnt_ != id_of(record_.running());
  }

  /// Whether a write of this round has committed.
  bool has_committed() const { return has_committed_; }

  /// The keepers of `version` or of its parent, if too few are in reach for a commit. Otherwise empty.
  std::vector<std::string> missing_keepers(const proto::ShowVersion& version, bool is_merge = false) const;

  /// Versions that keepers have accepted, and that neither include the running one nor are included in it.
  std::vector<ShowId> forked_values() const;

  // ---- What is to be sent

  struct Fetch {
    Holder box = 0;
    proto::CopyId copy;
  };
  /// A keeper's value, which must be read before the leader can choose.
  const std::optional<Fetch>& wanted() const { return wanted_; }
  /// `value` is empty if no key opens it.
  void take_wanted(std::optional<proto::RegisterValue> value);

  /// Adds a Prepare or an Accept, if that box is a keeper and lacks one. `report` is the box's last.
  bool direct(Holder box, const proto::ShowReport& report, proto::ShowDirective& directive) const;

  /// The value of the last write, of which an Accept has a chunk.
  const proto::Copy& written() const { return written_; }

  /// While it is held back, direct() adds nothing.
  void hold_back(bool is_held) { choices_ += std::exchange(is_held_, is_held) != is_held ? 1 : 0; }

  /// Changes whenever direct() may have something new to say.
  std::uint64_t revision() const { return saved_revision_ + choices_; }

  // ---- The store

  const proto::RegisterRecord& record() const { return record_; }
  void dispute(const ShowId& version);
  void note_own_switch(Uid uid);
  void abandon_first_version() { record_.set_abandoned(id_of(running_).digest); }
  bool is_saved() const { return saved_revision_ == revision_; }
  void begin_save();
  void end_save();

 private:
  using Test = std::function<bool(const KeeperView&)>;

  void begin_round(std::uint64_t highest_promise);
  void choose(bool is_merge);
  void merge_receipts();
  void begin_write();
  void for_each_keeper(const std::function<void(const KeeperView&)>& visit) const;
  KeeperView view_of(const proto::Keeper& keeper) const;
  bool has_promised(const KeeperView& keeper) const;
  std::vector<std::string> short_of_quorum(const proto::ShowVersion& version, const Test& counts) const;

  Keepers keepers_;
  const KeyStore& keys_;
  Random random_;

  proto::RegisterRecord record_;
  proto::RegisterValue running_;
  proto::RegisterValue latest_;
  proto::RegisterStamp highest_;  ///< before the choice: the stamp that `latest_` had
  proto::Copy written_;           ///< the value of the last write
  ShowId learnt_;
  std::uint64_t nonce_ = 0;
  bool has_chosen_ = false;
  bool has_committed_ = false;
  bool is_edited_ = false;
  bool is_held_ = false;
  std::optional<Fetch> wanted_;
  proto::RegisterStamp wanted_stamp_;
  std::map<std::uint64_t, ShowId> forked_values_;  ///< by the digest of the version
  std::uint64_t choices_ = 0;

  std::uint64_t revision_ = 0;  ///< of `record_`
  std::uint64_t saving_revision_ = 0;
  std::uint64_t saved_revision_ = 0;
  std::uint64_t sendable_from_ = 0;  ///< the revision that has the present promise and stamp
  std::uint64_t committed_in_ = 0;   ///< the nonce of the round
  bool has_unsaved_commit_ = false;
  std::optional<proto::RegisterValue> saving_commit_;
};

}  // namespace corvane::control
