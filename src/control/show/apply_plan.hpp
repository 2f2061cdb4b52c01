// Works out what the next version of a show does to the routes and scenes, and what each receiver must prove.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "control/leader/mirror.hpp"
#include "control/show/box_directory.hpp"
#include "control/show/losses.hpp"

namespace corvane::control {

/// What an apply is judged by.
struct ApplyFacts {
  const CompiledShow& show;
  const Mirrors& mirrors;
  const BoxDirectory& boxes;
  std::optional<ShowTime> time;
  LocalTime now;
  bool may_have_rival = false;  ///< a controller with another store could lead the nodes that this one cannot hear
};

/// A receiver whose table is not known, and routes of it that the next version would cut.
struct PossibleLoss {
  std::string receiver;
  std::string routes;  ///< for people: "from talk"
};

struct ApplyPlan {
  proto::ShowReceipt receipt;  ///< its parts and altered streams
  std::vector<Loss> losses;
  std::optional<PossibleLoss> on_a_fork;  ///< to which the crew has not consented
  Result<> room;                          ///< on every link
  Result<> room_beside_unheard;           ///< even for the routes that the store may have lost
};

/// The removed receivers that may still be playing these streams, and so keep their room on the links.
using Leaving = std::map<Uid, Streams>;

/// It changes nothing. `asked` gives the routes of a restore.
ApplyPlan plan_apply(const ApplyFacts& facts, const CompiledShow& next,
                     const std::vector<std::string>& switched_off = {}, const Leaving& leaving = {},
                     bool ends_a_fork = false, const ApplyShow& asked = {});

/// What `next` takes from the routes that the receivers on another side of a fork say they play.
std::vector<Loss> losses_on_fork(const ApplyFacts& facts, const ShowId& fork, const CompiledShow& theirs,
                                 const CompiledShow& next);

/// The first that `may_remove` does not cover, among the receivers of `plant` whose table `is_unknown`.
std::optional<PossibleLoss> possible_loss(const Plant& plant, const Plant& next,
                                          const std::vector<std::string>& may_remove,
                                          const std::function<bool(const Plant::Device&)>& is_unknown);

/// The same for the receivers that may have been on the `side` of a fork that runs `id`. Only a leader of their own
/// side is told of their scenes, armed changes and backup sources.
std::optional<PossibleLoss> possible_loss_on_fork(const ApplyFacts& facts, const Plant& side, const ShowId& id,
                                                  const Plant& next, const std::vector<std::string>& may_remove);

/// Whether `next` leaves the receiver in the show, but takes a route or a part of a scene that `table` may have been
/// given after its version `since`.
bool removes_later_work(const Plant::Device& device, const Table& table, Version since, const Plant& next);

/// Has each receiver keep its routes, if a `side` of the fork that `next` ends has a file that gives it others.
void keep_routes_of(const CompiledShow& side, const CompiledShow& next, proto::ShowReceipt& receipt);

/// The same thing in another version: null if that has removed it, or has given its uid to another.
const Plant::Device* same_in(const Plant& plant, const Plant::Device& device);
const Plant::Stream* same_in(const Plant& plant, const media::Stream& stream);

/// The outputs to which `next` gives a route with another backup source than they have in the file of `plant`.
std::set<std::uint32_t> outputs_with_other_backups(const Plant& plant, const Plant::Device& device, const Plant& next);

/// Whether some route that fits the thing at present would not fit it in `next`.
bool shrinks(const Plant::Device& device, const Plant& next);
bool shrinks(const Plant::Stream& stream, const Plant& next);

}  // namespace corvane::control
