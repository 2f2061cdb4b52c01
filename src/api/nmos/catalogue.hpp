// The show as IS-04 v1.3 resources: one node, its devices, a sender for each stream and a receiver for each output.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "api/json.hpp"
#include "control/controller_api.hpp"
#include "show/show.hpp"

namespace corvane::api::nmos {

/// In the order in which a registry must be told of them.
enum class Kind : std::uint8_t { node, device, source, flow, sender, receiver };
inline constexpr std::array<std::string_view, 6> kKindNames = {"node", "device", "source",
                                                               "flow", "sender", "receiver"};

constexpr std::string_view name(Kind kind) { return kKindNames[static_cast<int>(kind)]; }

/// "seconds:nanoseconds".
std::string tai_text(std::int64_t ns);

/// A sender or a receiver.
struct Terminal {
  Kind kind = Kind::receiver;
  NodeId node = 0;
  std::uint32_t index = 0;  ///< a sender's stream, or a receiver's output
  std::string id;
  std::uint16_t pairing_port = 0;  ///< of a sender's device. Zero until the controller has heard that on both legs
};

class Catalogue {
 public:
  using Listener = std::function<void(Kind, const Json&)>;

  /// `listener` is told of each resource now, and whenever it gets a new version.
  Catalogue(const show::Show& show, const http::Address& address, Listener listener);

  /// Publishes what has changed. True if any resource is gone. A Terminal stays valid even then.
  bool follow_show();

  /// Made from uids alone, so that it is the same after a restart or a rename, and at every controller.
  std::string id_of(Kind kind, Uid uid, std::uint32_t output = 0) const;
  const std::string& node_id() const { return all(Kind::node).begin()->first; }

  const std::map<std::string, Json>& all(Kind kind) const { return resources_[static_cast<int>(kind)]; }
  const Terminal* terminal(Kind kind, const std::string& id) const;
  const Terminal& receiver(NodeId node, media::OutputId output) const;

  /// Gives it a new version if that is a change, or if it has been `activated`.
  void subscribe(const Terminal& terminal, const Json& subscription, bool activated);

  void follow_clocks(const std::vector<control::ListedDevice>& devices);

  /// Gives a new version to each sender whose source port has changed.
  void follow_addresses(const std::vector<control::ListedDevice>& devices);

 private:
  /// All that a device's receivers are made from.
  struct Outputs {
    NodeId node = 0;
    std::string device;
    int count = 0;
    int first_display = 0;
    int displays = 0;
    std::vector<std::string> labels;

    bool operator==(const Outputs&) const = default;
  };

  Json& add(Kind kind, const std::string& id, std::string_view label, const Json& body);
  void add_node(const http::Address& address);
  Json& add_device(NodeId node, const std::string& url);
  void add_receivers(NodeId node);
  void add_stream(const show::Stream& stream, const std::string& url);
  void add_terminal(const Terminal& terminal, const std::string& label, Json body);
  bool has_new_sdp(const std::string& sender);
  void publish(Kind kind, Json& resource);

  const show::Show& show_;
  http::Address address_;
  Listener listener_;
  std::array<std::map<std::string, Json>, kKindNames.size()> resources_;
  std::map<std::string, Terminal> terminals_;
  std::map<std::string, std::string> sdps_;  ///< by sender, as far as the show decides them
  std::map<std::string, Outputs> devices_;
  std::int64_t version_ = 0;
};

}  // namespace corvane::api::nmos
