// The show as a controller has it, whether it leads or stands by, and who its members are.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/leader/request_log.hpp"
#include "control/leader/sap_directory.hpp"
#include "control/show/compiled_show.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

struct ControllerSettings {
  Uid uid = 0;
  CompiledShow show;  ///< from its file. It counts only until the store has one
  ShowCompiler compiler;
  bool sends_beacons = false;         ///< because addresses are not fixed
  bool has_foreign_switches = false;  ///< which have no keys
  bool is_first = true;               ///< of its file's controllers. No other leads unasked from a store of its own
  std::vector<std::string> machine_switches{};
  std::optional<RequestLog::Capacity> log_capacity{};  ///< in place of the usual, so that a short test can fill it
};

class ControllerShow {
 public:
  /// It keeps the transport, the key server and the directory in step with the show.
  ControllerShow(ControllerSettings settings, ControlTransport& transport, KeyServer& key_server,
                 SapDirectory& directory);

  /// Takes the show that the store holds, or else the file's. The store outranks the file, which counts only when it is
  /// applied. Call follow() once a term has begun.
  Result<> open(const Contents& store);
  /// The leader has brought compiled() to this version.
  void follow(const std::shared_ptr<const StoredShow>& stored);
  /// For a standby, which needs the present names, zones and boxes to send mutes if nobody can lead.
  void follow_store(const Contents& store);

  /// Of this controller.
  Uid own_uid() const { return uid_; }
  CompiledShow& compiled() { return show_; }
  const CompiledShow& compiled() const { return show_; }
  const Plant& plant() const { return show_.plant; }
  const std::shared_ptr<const StoredShow>& stored() const { return stored_; }
  const StoredShow& file() const { return file_; }
  const ShowCompiler& compiler() const { return compiler_; }
  bool has_foreign_switches() const { return has_foreign_switches_; }

  /// Each member that is not removed, and its position in the show.
  const std::map<Uid, NodeId>& nodes() const { return nodes_; }
  /// The other controllers.
  const std::vector<Uid>& colleagues() const { return colleagues_; }
  bool is_colleague(Uid node) const { return std::ranges::count(colleagues_, node) > 0; }
  /// A datagram names its sender by uid, or by the name on its box. Zero if the show has neither.
  Uid node_of(Uid sender) const;
  /// Null if there is none, or it is removed.
  const Member* member_at(NodeId node) const;

 private:
  void index_show();

  ControlTransport& transport_;
  KeyServer& key_server_;
  SapDirectory& directory_;
  Uid uid_;
  CompiledShow show_;
  ShowCompiler compiler_;
  bool has_foreign_switches_;
  StoredShow file_;
  std::string file_name_;  ///< of the show
  std::shared_ptr<const StoredShow> stored_;
  std::map<Uid, NodeId> nodes_;
  std::map<Holder, Uid> boxes_;  ///< the node that each box of the show fills
  std::vector<Uid> colleagues_;
};

}  // namespace corvane::control
