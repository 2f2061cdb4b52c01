// What every stream of a show carries.
#pragma once

#include <memory>
#include <vector>

#include "base/result.hpp"
#include "media/cadence.hpp"
#include "physics/source.hpp"
#include "show/show.hpp"

namespace corvane::physics {

/// Read once at start-up and never changed, so one serves every node of a process.
class Sources {
 public:
  /// Fails when a stream's WAV file cannot be used.
  static Result<Sources> load(const show::Show& show);

  const Source& source(StreamId stream) const { return *sources_.at(stream); }
  const media::Cadence& cadence(StreamId stream) const { return cadences_.at(stream); }

 private:
  std::vector<std::shared_ptr<const Source>> sources_;
  std::vector<media::Cadence> cadences_;
};

}  // namespace corvane::physics
