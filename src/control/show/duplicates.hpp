// Tells a box that has restarted from a second box with the same name and key, and decides which of two keeps the
// place.
#pragma once

#include <map>
#include <optional>

#include "base/random.hpp"
#include "base/time.hpp"
#include "control/keyring.hpp"
#include "control/show/show.pb.h"

namespace corvane::control {

/// A new life is taken for a restart at once. If the earlier one still runs, it says so with its next report, and
/// gets its place back by echoing a challenge. A recording cannot do that, so no recording can silence a box.
class DuplicateDetector {
 public:
  explicit DuplicateDetector(Random random) : random_(random) {}

  struct Verdict {
    bool has_the_place = false;
    bool is_duplicate = false;  ///< another box of that name is known to be running, and has the place
    std::optional<proto::ShowDirective> answer{};  ///< for the box that sent this very report
  };

  Verdict judge(Holder holder, const proto::ShowReport& report, LocalTime now);

 private:
  struct Place {
    std::uint64_t life = 0;  ///< of the box that has it
    LocalTime heard;
    std::optional<LocalTime> in_service_since;
    std::uint64_t challenge = 0;
    std::uint64_t beaten = 0;  ///< the life that had it, until a box that was longer in service took it back
  };

  Random random_;
  std::map<Holder, Place> places_;
};

}  // namespace corvane::control
