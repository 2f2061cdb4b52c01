// The controller's part in keys: which box may speak for which node, and moving the plant to a new generation.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "control/controller_api.hpp"
#include "control/show/compiled_show.hpp"
#include "control/transport.hpp"

namespace corvane::control {

/// The switches that `corvane deploy` gives each machine are in no show. They sign PTP, so they need its keys too.
Uid uid_of_machine_switch(const std::string& name);

/// The generations in use are those of the running version, so a box that it has removed never gets a later one.
class KeyServer {
 public:
  struct Generations {
    Generation in_use = 0;
    Generation oldest_accepted = 0;
    std::uint64_t mark = 0;  ///< names the key of `in_use`, and does not give it away. Zero stands for any key
  };

  KeyServer(KeyStore& keys, ControlTransport& courier, LocalTime now,
            const std::vector<std::string>& machine_switches = {});

  bool has_machine_switches() const { return !machine_switches_.empty(); }
  const std::map<Uid, std::string>& machine_switches() const { return machine_switches_; }
  bool is_machine_switch(Uid uid) const { return machine_switches_.contains(uid); }

  /// `own` is this controller. Other makers' switches have no keys.
  void set_members(const CompiledShow& show, Uid own, bool has_foreign_switches);

  /// The show's switches that have ever reported, where they might have been other makers'. The store keeps them.
  const std::set<Uid>& own_switches() const { return own_switches_; }
  void note_own_switch(Uid uid) { own_switches_.insert(uid); }

  /// Hands out the generations of the version that set_members() was given, until stop_serving().
  void serve(Generations committed);
  void stop_serving() { serving_ = false; }

  /// What the key file and the nodes' reports call for, if that is more than is served.
  std::optional<Generations> wanted(LocalTime now) const;

  /// The file's word counts too, since the store may have lost a retirement.
  Generation oldest_accepted() const;

  enum class Standing : std::uint8_t {
    member,    ///< the signer may speak for the node that it names
    retired,   ///< the same, but with a retired key. It is sent the new one, unless it was removed
    stranger,  ///< the box has a key of this show, but fills no such place in it
  };

  /// Call it for every authentic delivery, before acting on it. It sends the box whatever keys it lacks.
  /// Of a status report that `is_stale`, only the life is used.
  Standing hear(Leg leg, const ControlTransport::Delivery& delivery, bool is_stale, LocalTime now);

  /// To a member, with the key of the box that last spoke for it; or to everyone. Returns the bytes sent on each leg.
  std::size_t send(Uid to, const Message& message);

  void run(LocalTime now);
  std::uint32_t plant_id() const { return keys_.ring().plant_id; }
  KeyProgress progress() const;

  /// A number that no box's key can give.
  std::uint64_t secret_for(std::string_view purpose) const { return mark_of(keys_.ring().newest().secret, purpose); }

  /// Whether a generation has been retired since the last call.
  bool take_retirement() { return std::exchange(has_retired_, false); }

  const ControlTransport& transport() const { return transport_; }

 private:
  struct Speaker {
    std::vector<Holder> holders;  ///< the boxes that may speak for it, the likeliest first
    bool is_optional = false;     ///< it may never speak, so it is waited for only once it has been heard
    bool may_be_foreign = false;  ///< a boundary switch on real gear
    bool is_removed = false;      ///< it may have been stolen, so it is neither sent new keys nor waited for
    bool is_device = false;       ///< its keys come by way of its RouteClient, which has a life of its own

    bool is_controller() const { return holders.front() == kControllers; }
  };

  struct Peer {
    Speaker member;
    ControlTransport::Signer signer;  ///< of its last datagram
    Leg leg = Leg::red;
    std::optional<LocalTime> heard{};
    Life life = 0;  ///< that its updates name
    KeyState reported{};
    LocalTime newest_since{};  ///< when it first reported its newest generation
  };

  struct Offer {
    Generation signed_with = 0;
    Generation given = 0;
    Generation oldest = 0;  ///< that the box is to keep
  };

  void retire_before(Generation oldest);
  Generation common_to_controllers(LocalTime now) const;
  bool should_be_given_oldest(const Peer& peer) const;
  void update(Uid node, const Peer& peer, const Offer& offer);
  void recall_retirements();
  bool is_known_to_have_keys(Uid node, const Peer& peer) const;
  std::vector<Uid> switches_in_doubt() const;
  bool have_all_saved(Generation generation, LocalTime now) const;

  KeyStore& keys_;
  ControlTransport& transport_;
  std::map<Uid, std::string> machine_switches_;
  std::map<Uid, Peer> peers_;
  std::set<Uid> own_switches_;
  Uid show_ = 0;
  Generation in_use_;
  Generation oldest_accepted_ = 0;
  Generation heard_in_use_ = 0;  ///< the latest that a box has signed with since the last review
  bool serving_ = false;
  bool has_retired_ = false;
  LocalTime started_;
  LocalTime review_at_;
  std::string trouble_;
};

}  // namespace corvane::control
