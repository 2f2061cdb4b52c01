// What IS-05 must remember of a sender or a receiver beyond the routes, and its form in the controller's store.
#pragma once

#include "api/json.hpp"
#include "control/controller_api.hpp"

namespace corvane::api::nmos {

inline std::optional<media::Stream> stream_of(const media::Route* route) {
  return route ? std::optional(route->stream) : std::nullopt;
}

/// Whether `feed` is `part`, or the beginning of it, whatever its delay.
bool is_same_part(const control::Feed& feed, const control::Feed& part);

/// A route that the activation of another receiver has cut short, which is no choice of the crew's.
struct Cut {
  control::Feed left;
  std::uint16_t channels = 0;  ///< that it had

  bool has_left(const media::Route& route) const;
};

/// Of a scheduled activation.
struct Failure {
  ShowTime at;
  std::string reason;
};

struct Notes {
  Json staged;
  Json active;                           ///< as last activated
  std::optional<media::Stream> stream;   ///< what that played. With any other, the crew has patched since
  std::optional<media::Route> disabled;  ///< what a client switched off, whose channels come back with it
  bool has_staged_since = false;         ///< the last activation. If not, `staged` follows the crew's patches
  std::uint16_t channels = 0;            ///< that the last activation patched
  std::optional<Cut> cut{};
  std::vector<control::ListedRoute> disabled_parts{};  ///< of `disabled`, with their names and backups
  std::optional<Failure> failure{};                    ///< until the next activation, or a patch of another stream
  std::vector<std::uint32_t> tags{};                   ///< of its activations, as ListedOutput::patched_by has them
};

/// Empty if there is nothing to keep. A scheduled activation is left out, since the diary has that.
std::optional<std::string> stored_text(const Notes& notes);

/// Gives empty notes for a text that cannot be read.
Notes read_notes(const std::string& text);

}  // namespace corvane::api::nmos
