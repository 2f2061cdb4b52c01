// The report of breaks in the sound: one entry for each fault, with the outputs that it hit.
#pragma once

#include <string>

#include "control/controller_api.hpp"
#include "report/finding.hpp"

namespace corvane::report {

/// What some outputs of one receiver lacked, for one reason. Its times are those at which the sound was due.
struct Break {
  Uid receiver = 0;
  std::uint32_t output = 0;
  std::uint32_t channels = 1;
  std::optional<control::ObservedStream> stream{};
  Stretch when{};
  Duration lag{};  ///< by which `when` is later than the stamps
  Duration lost{};
  std::uint32_t count = 1;
  Finding finding{};
  bool is_ongoing = false;
  bool is_estimate = false;  ///< its receiver could not tell of it, so it runs from when that was last heard
};

struct Entry {
  Cause cause = Cause::unknown;
  std::string summary;             ///< for people: one or two sentences
  std::vector<std::string> names;  ///< of the nodes and cables at fault
  Stretch when;
  bool is_ongoing = false;
  std::vector<Break> breaks;  ///< in order of time
};

/// A time of which a receiver has not told. It may have had breaks then.
struct Untold {
  Uid node = 0;
  Stretch when;
  bool is_ongoing = false;
};

/// What the store says that a receiver plays, for one that is not heard.
struct StoredRoute {
  Uid receiver = 0;
  std::uint32_t output = 0;
  std::uint32_t channels = 1;
  control::ObservedStream stream{};
};

/// Of every receiver.
std::vector<StoredRoute> stored_routes(const std::vector<control::ListedDevice>& devices);

struct Report {
  Duration now{};
  Duration kept_from{};        ///< nothing is known of what came before
  std::vector<Entry> entries;  ///< in order of time
  std::vector<Untold> untold;
};

/// `account` is of that `log`. Only what touches `range` is listed.
Report make_report(const Account& account, const control::BreakSnapshot& log, std::span<const StoredRoute> routes,
                   Stretch range = {Duration::min(), Duration::max()});

/// Fills in an entry's cause, summary and names, from its breaks.
void describe(const Account& account, Entry& entry);

/// As the show names it: after its lower end.
std::string cable_name(const Account& account, Uid lower_end, Leg leg, Duration at);

}  // namespace corvane::report
