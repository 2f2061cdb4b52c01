// The edits that give outputs a backup source, take it away, and select one source or the other.
#pragma once

#include "control/table/edit.hpp"

namespace corvane::control {

inline bool is_backup_edit(const proto::Edit& edit) {
  return edit.verb() >= proto::Edit::BACKUP && edit.verb() <= proto::Edit::FAIL_OVER;
}

inline bool same_backup(const OutputState& one, const OutputState& other) {
  return one.backup() == other.backup() && one.backup_channel() == other.backup_channel();
}

/// Zero is none. The first source is then selected.
void set_backup(OutputState& output, StreamKey stream = 0, std::uint32_t channel = 0);

/// Runs such an edit on the outputs of `span` that it applies to, and marks those in `set`. It does all or nothing.
Result<> run_backup_edit(const proto::Edit& edit, Span span, const Table& table, Outputs& outputs,
                         std::vector<bool>& set);

/// An output keeps the source that it has selected through any edits, such as a recall, that leave it the same two.
class BackupSelection {
 public:
  explicit BackupSelection(const Outputs& before);
  void revert(Span span);

  /// An output that has just been `sourced` with another pair plays the backup if any output of its route stays there.
  void restore(Outputs& after, const std::vector<bool>& sourced) const;

 private:
  std::vector<std::pair<std::size_t, OutputState>> with_backups_;
};

/// A version of the show is narrowing the stream of a cue's BACKUP edit, which is still to mean the same channels.
/// Such an edit has no other use for `backup_channel`, and earlier builds refuse a table with a new field.
inline void note_former_width(proto::Edit& edit, std::uint32_t channels) {
  if (edit.route().backup_channel() == 0) edit.mutable_route()->set_backup_channel(channels);
}

/// Where a disk that has no table says that this route is on its backup. A new delay or width keeps the key.
std::string failover_key(const media::Route& route);
inline constexpr char kFailoverPrefix[] = "on-backup/";

}  // namespace corvane::control
