// Keeps a steady fault from filling the show log: of a long outage it lets the first seconds and then the rest through.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "api/json.hpp"

namespace corvane::api {

/// A device tells of an outage piece by piece, for each of its outputs. Times are on any steady clock.
class OutageJoiner {
 public:
  /// The entries to write in the place of this one. The last before any are held back is marked `goes_on`.
  std::vector<Json> add(Json entry, Duration now);

  /// The rest of each outage that has ended, in one entry.
  std::vector<Json> take_ended(Duration now);
  std::vector<Json> take_all();

 private:
  struct Outage {
    Json stream;
    Json cause;
    std::int64_t next_packet = 0;
    Duration began{};
    Duration unbroken_since{};
    Duration heard{};
    bool is_joined = false;
    Json rest{};  ///< null if nothing is held back
  };

  struct Device {
    std::map<int, Outage> outputs;
    Duration heard{};
  };

  static void release(Outage& outage, std::vector<Json>& entries);

  std::map<std::string, Device> devices_;
};

}  // namespace corvane::api
