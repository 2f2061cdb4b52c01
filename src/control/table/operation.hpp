// One receiver's part of a request, before it has a version, and what it does to a table.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.hpp"
#include "control/plant.hpp"

namespace corvane::control {

struct Steps {
  std::vector<Step> list;
};

struct SaveShare {
  std::string scene;
  std::optional<Feeds> feeds;  ///< else the live patch
};

/// Stands for a request whose own operation the store has lost, or can no longer read. It changes nothing: the
/// receiver's table gives the outcome, by its cue or its receipt.
struct Lost {};

/// Where a request stands in the log, and how it is to be judged.
struct Ticket {
  /// As `part`: of an apply that came back with the show, and for whose outcome nobody waits.
  static constexpr std::uint32_t kUnasked = ~std::uint32_t{};

  RequestKey request = 0;
  std::uint32_t part = 0;  ///< which of the request's receivers
  std::optional<media::SampleTime> at;
  bool scheduled = false;
  bool emergency = false;
  ShowVersion show = 0;      ///< of an apply: the receiver must have saved its settings of this version
  std::uint64_t digest = 0;  ///< of what was asked
  std::uint32_t parts = 0;   ///< how many receivers the request has. Zero for an apply, whose receipt gets no outcome

  Receipt receipt(Outcome outcome) const { return {request, outcome, short_digest(digest), parts}; }
};

struct Operation {
  std::variant<Steps, SaveShare, RecallScene, DeleteScene, Withdrawal, Lost> deed;
  Ticket ticket;
  bool admitted = false;               ///< against a table that had been reconciled
  bool inherited = false;              ///< it was found in the store, rather than accepted by this leader
  std::vector<Source> foreign{};       ///< the foreign streams that it names, for a leader that finds it in the store
  std::string id{};                    ///< of its request, if that is scheduled
  std::optional<ShowTime> accepted{};  ///< gives it its place among the scheduled cues, however long it waits
};

/// What came before an apply at one receiver. It travels with the show, so that any store can tell whether that
/// receiver's table has taken a later request, whatever the table's number.
struct Prelude {
  RequestKey apply = 0;
  RequestKey last_ended = 0;       ///< the last request that had taken effect there. Zero if there was none
  std::vector<RequestKey> open{};  ///< those that were still pending
  std::vector<Cue> cues{};         ///< those that were armed, with only the outputs that they set
};

/// What `step` comes to on these routes.
std::vector<Step> unconditional(const Step& step, const Feeds& feeds);

/// Whether what it does turns on the table that it meets, as a swap keeps the delay that it finds.
bool is_relative(const Operation& operation);

/// Whether `device` can play `feed`.
Result<> check_fit(const Feed& feed, const Plant::Device& device, const Plant& plant);

/// What `operation` would do to the outputs, given this table. Nothing, if it only saves or deletes a scene.
Result<Change> resolve(const Operation& operation, const Table& table, const Plant::Device& device, const Plant& plant);

/// Works out afresh what each cue's steps come to, on what plays at its time. Returns the requests that have a step
/// which cannot be carried out in full.
std::vector<RequestKey> resolve_cues(Table& table, const Plant::Device& device, const Plant& plant);

/// Makes the change that resolve() gave, now or as a cue.
void enact(const Operation& operation, const Change& change, Table& table);

}  // namespace corvane::control
