// Reads shows, scenarios and single events. Every error names the file, the line and the fix.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"
#include "show/voters.hpp"

namespace corvane::show {

struct LoadOptions {
  std::optional<Duration> latency;   ///< from --latency-ms; checked like the file's own, which it replaces
  std::optional<std::size_t> sites;  ///< from --sites: only the first so many
  /// From --narrow (narrow.hpp): the same packet rates with far fewer bytes, so that a big show fits the paths between
  /// machines: Stenholt on eight needs over 3 Gb/s at one without it. Off, because the rehearsal then carries neither
  /// the show's content nor its load. Turn it on when those paths cannot carry the full show. See journal/machines.md,
  /// which has the runs, and journal/scale.md.
  bool narrow = false;
  std::optional<Duration> grace;      ///< from --grace-ms
  bool any_address = false;           ///< for real interfaces: see Show::any_address
  std::optional<Voters> voters;       ///< from --voters
  bool wall_clock_rehearsal = false;  ///< the show's `rehearsal_latency` then replaces its `latency`
  bool wavs_may_be_missing = false;   ///< if their streams give `channels`. For a box, which needs only its own
  bool is_for_apply = false;  ///< a route from another show's clock is then refused. A box must start with any file

  /// Asked about a WAV file that is missing here, if the text names it by its whole path as an export does.
  std::function<bool(const std::filesystem::path&)> plant_has_wav{};

  /// The running show, if the text has come to its controller from a client. No file that the text names is opened.
  const Show* sent_to = nullptr;
  std::filesystem::path sent_from{};  ///< the folder in which that client read the text, if it says
  /// The WAV files in that folder which are not those that the running show has under their names.
  std::vector<std::string> other_wavs{};
};

Result<Show> load_show(const std::filesystem::path& file, const LoadOptions& options = {});

/// For a file with a mistake: a show with only the `name`, `was` and `id` that its first lines still give.
Show identity_in(const std::filesystem::path& file);

/// `file` names the text in errors, and WAV files are found beside it.
Result<Show> parse_show(std::string_view text, const std::filesystem::path& file = "show.toml",
                        const LoadOptions& options = {});

}  // namespace corvane::show
