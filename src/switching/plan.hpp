// What one switch process holds: its switches, and where each of their ports leads.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <variant>

#include "fabric/port_spec.hpp"
#include "fabric/switch.hpp"
#include "ports/poller.hpp"
#include "ports/port.hpp"

namespace corvane::switching {

/// A link to another switch of the process. The lower switch comes later in the plan, and this is its port 0.
struct InnerLink {
  std::size_t to = 0;  ///< a position in the plan
  PortId port = 0;
};

/// A link to anything outside the process.
struct OuterLink {
  std::function<Result<std::unique_ptr<ports::Port>>(ports::Poller&)> open;  ///< null leaves the port empty

  /// True for a host on a memory link. Nothing has held its frames to the line's rate, so the switch queues them first.
  bool queues_input = false;
  bool is_paced = true;  ///< false for a controller, which may speak to every device at once
};

struct PortPlan {
  std::string name;  ///< of the link, for the log
  std::variant<std::monostate, InnerLink, OuterLink> link{};
};

struct SwitchPlan {
  std::string name;
  NodeId node = 0;  ///< in the show, if there is one
  nodes::SwitchConfig config{};
  std::vector<PortPlan> ports{};
  control::Keyring keys = control::Keyring::none();  ///< its box's own
  std::filesystem::path disks{};  ///< the folder of NAME.disk and the files beside it. With none it keeps nothing
  bool is_of_machine = false;

  /// Of a port, under the file's settings or under later ones.
  fabric::PortSpec spec_of(PortId port, const control::Forwarding& forwarding) const;
  fabric::PortSpec spec_of(PortId port) const { return spec_of(port, config.forwarding); }

  /// How long a frame of media may wait for the switch's next turn.
  Duration tick(const control::Forwarding& forwarding) const;
};

/// What the links that leave a process are made of. Each is known by its lower end: HOST.red, HOST.blue or SWITCH.
struct Cabling {
  std::filesystem::path sockets;  ///< a folder, with a socket of that name for each link that has no interface
  std::vector<uid_t> users{};     ///< who may plug in there
  std::map<std::string, std::string> interfaces{};  ///< a wall socket's are NAME-red and NAME-blue, unless given here
  std::optional<gid_t> group{};                     ///< whose programs may plug in too
};

/// The lines that a switch starts with.
class Lines {
 public:
  explicit Lines(const show::Show& show);

  /// Above the node that has or had this name. One that the show lacks has the defaults.
  control::SwitchLine of(const std::string& lower, Leg network) const;

 private:
  PerLeg<std::map<Uid, control::SwitchLine>> lines_;
};

/// The switches `nodes` of a show, from the root down. Fails if they are of both networks.
Result<std::vector<SwitchPlan>> plan_switches(const show::Show& show, std::span<const NodeId> nodes, Cabling cabling);

}  // namespace corvane::switching
