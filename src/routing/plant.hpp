// What the controller knows of the show: its devices and streams, and the links between them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "routing/table.hpp"

namespace corvane::routing {

struct Plant {
  struct Device {
    NodeId node = 0;
    std::string name;
    std::uint16_t outputs = 0;
    std::int32_t delay_samples = 0;  ///< for routes that name no delay of their own
    PerLeg<std::vector<LinkId>> to_root;
    Feeds feeds;  ///< the show file's
  };

  struct Stream {
    Source source;
    std::size_t sender = 0;  ///< in `devices`
    double bits_per_second = 0;
  };

  struct Link {
    std::string name;
    double bits_per_second = 0;  ///< that media may use, each way
  };

  std::vector<Device> devices;
  std::vector<Stream> streams;  ///< by StreamId
  std::vector<Link> links;      ///< by LinkId

  SourceOf source_of() const {
    return [this](StreamId stream) { return streams[stream].source; };
  }

  /// The successor of a table that was made under another show file: it follows streams by name, and drops the
  /// routes that no longer fit. Empty if the table fits as it is.
  std::optional<Table> refit(const Table& table, const Device& device) const;

  /// Differs when a stream's id has come to mean something else.
  std::uint64_t fingerprint() const;
};

}  // namespace corvane::routing
