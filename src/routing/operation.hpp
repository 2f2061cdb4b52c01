// One receiver's part of a request, before it has a version, and what it does to a table.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.hpp"
#include "routing/plant.hpp"

namespace corvane::routing {

/// An Edit with its names looked up. No outputs means the whole route that feeds the first.
struct Step {
  Verb verb = Verb::add;
  Feed feed;

  /// An addition or a removal that acts only on those outputs that play `feed` when its turn comes. An apply plans its
  /// steps on the table that it expects, which may prove to be out of date. With kAllOutputs it acts on every route of
  /// the stream.
  bool only_if_playing = false;
};

struct Steps {
  std::vector<Step> list;
};

struct SaveShare {
  std::string scene;
  std::optional<Feeds> feeds;  ///< else the live patch
};

/// Stands for a timed request whose own operation the store has lost. The receiver may be armed for that request, so
/// only its table can give the outcome.
struct Lost {};

/// Where a request stands in the log, and how it is to be judged.
struct Ticket {
  RequestKey request = 0;
  std::uint32_t part = 0;  ///< which of the request's receivers
  std::optional<media::SampleTime> at;
  bool scheduled = false;
  bool emergency = false;
  ShowVersion show = 0;  ///< of an apply: the receiver must have saved its settings of this version
};

struct Operation {
  std::variant<Steps, SaveShare, RecallScene, DeleteScene, Withdrawal, Lost> deed;
  Ticket ticket;
  bool admitted = false;          ///< against a table that had been reconciled
  bool inherited = false;         ///< it was found in the store, rather than accepted by this leader
  std::vector<Source> foreign{};  ///< the foreign streams that it names, for a leader that finds it in the store
  std::string id{};               ///< of its request, if that is scheduled
};

/// What `step` comes to on these routes.
std::vector<Step> unconditional(const Step& step, const Feeds& feeds);

/// Whether what it does turns on the table that it meets, as a swap keeps the delay that it finds.
bool is_relative(const Operation& operation);

/// Whether `device` can play `feed`.
Result<> check_fit(const Feed& feed, const Plant::Device& device, const Plant& plant);

/// What `operation` would do to the outputs, given this table. Nothing, if it only saves or deletes a scene.
Result<Change> resolve(const Operation& operation, const Table& table, const Plant::Device& device, const Plant& plant);

/// Makes the change that resolve() gave, now or as a cue.
void enact(const Operation& operation, const Change& change, Table& table);

}  // namespace corvane::routing
