// Real traffic: all that each node of a small plant was given during its first seconds in the sim.
#pragma once

#include <variant>

#include "fuzz/target.hpp"
#include "platform/ports.hpp"
#include "show/show.hpp"
#include "wire/frame.hpp"

namespace corvane::fuzz {

struct Tape {
  struct Arrival {
    Blob frame;
    LocalTime at;
  };
  struct Departure {
    platform::StampTag tag = 0;
    LocalTime at;
  };
  struct Carrier {
    bool up = false;
  };
  struct Event {
    PortId port = 0;
    std::variant<Arrival, Departure, Carrier> what;
  };
  struct Turn {
    LocalTime now;
    std::vector<Event> events;
    bool spoke = false;  ///< it sent something other than media
  };

  std::uint64_t entropy = 0;
  Duration calendar{};      ///< less local time
  std::vector<Turn> turns;  ///< most media is left out, and with it the turns that were only for media
  Contents disk;            ///< at the end
};

struct Recording {
  show::Show show;
  std::vector<Tape> tapes;  ///< by NodeId
  std::filesystem::path folder;

  NodeId node(std::string_view name) const;
};

/// Made at the first call.
const Recording& recording();

/// One of each kind and size that any node received.
Inputs sample_frames();
Inputs sample_payloads(const std::function<bool(const wire::Frame&)>& wanted);

}  // namespace corvane::fuzz
