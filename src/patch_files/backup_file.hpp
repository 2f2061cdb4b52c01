// The file that `corvane backup` writes. docs/design/formats.md describes it.
#pragma once

#include <string>
#include <string_view>

#include "base/result.hpp"
#include "patch_files/feed_senders.hpp"
#include "patch_files/snapshot.hpp"

namespace corvane::patch_files {

inline constexpr int kBackupFormat = 1;
inline constexpr std::size_t kMostBackupBytes = 28 << 20;

/// By the name of a device or a stream.
using FileLabels = std::map<std::string, std::vector<std::string>>;
/// Likewise, the places whose labels are the crew's though the file has them too.
using CrewsLabels = std::map<std::string, std::vector<std::uint16_t>>;

/// What the crew's last show file said, where the running show has something else.
struct AsWritten {
  FileLabels output_labels;
  FileLabels channel_labels;
  std::map<std::string, std::string> wavs{};        ///< by stream
  std::map<std::string, std::string> nodes_were{};  ///< the `was` lines that a restore has left in force, by name
  std::map<std::string, std::string> streams_were{};
  CrewsLabels crews_outputs{};
  CrewsLabels crews_channels{};
  bool may_name_delays = false;  ///< it was applied by 0.2.0, which did not record which delays it named
};

struct Backup {
  std::string made;  ///< for people: when
  std::string show;  ///< as a show file, with its labels and the routes of its own file
  Snapshot tables{};
  std::vector<std::string> unheard{};     ///< receivers that may have held more than the store knew
  std::optional<AsWritten> as_written{};  ///< the first builds did not save this
  FeedSenders senders{};
  /// False if an earlier build wrote it, which gave each route of `show` a delay and marked none in `tables` as named.
  bool knows_named_delays = true;
  std::string checksum{};  ///< once it has been read
};

std::string write_backup(const Backup& backup);

/// Safe on any bytes. It refuses a file that has been cut, damaged or edited, or is of a later format.
Result<Backup> read_backup(std::string_view bytes);

}  // namespace corvane::patch_files
