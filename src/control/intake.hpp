// Checks a request at the door, and splits it into one operation for each receiver.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/station.hpp"

namespace corvane::control {

/// By position in Plant::devices.
using Operations = std::map<std::size_t, Operation>;

/// Requests that one receiver can have pending.
inline constexpr std::size_t kMostWaiting = 1000;

struct Rejection {
  Refusal refusal = Refusal::invalid;  ///< none, if it is only unavailable for now
  std::string reason;
  bool for_ever = true;  ///< no patch, time or version of the show could grant it
  std::vector<Loss> losses{};
};

class Intake {
 public:
  Intake(const Plant& plant, const std::vector<Station>& stations, const Admission& admission);

  /// Call it when the plant has changed.
  void index_names();

  /// It changes nothing. `lead` is how far ahead the earliest safe sample is, for one receiver.
  tl::expected<Operations, Rejection> check(const Request& request, std::optional<ShowTime> time, Duration lead) const;

  /// The same request, with each unknown name replaced by that of the node or stream that last had it.
  Request with_present_names(Request request) const;

  /// The receivers that `request` names, or that are in its scene, whether or not it makes sense.
  Operations receivers_of(const Request& request) const;

  /// Whether it is a withdrawal, or a patch that names what is no receiver yet.
  bool may_gain_receivers(const Request& request) const;

  std::optional<std::size_t> device_named(std::string_view name) const;

 private:
  template <class T>
  using Checked = tl::expected<T, Rejection>;

  Checked<std::size_t> receiver_named(const std::string& name) const;
  Checked<StreamId> stream_of(const Edit& edit) const;
  Checked<Step> step_of(const Edit& edit, const Plant::Device& device) const;
  Checked<Operations> split(const std::vector<Edit>& edits) const;
  Checked<Operations> split(const SaveScene& save) const;
  Checked<Operations> split(const std::string& scene, const Operation& operation, RequestKey request) const;
  Checked<Operations> split(const Withdraw& withdraw, RequestKey request, std::optional<ShowTime> time,
                            Duration lead) const;
  Operations holders_of(const std::string& scene, const Operation& operation) const;
  Checked<std::optional<media::SampleTime>> sample_for(const Request& request, const Operations& operations,
                                                       std::optional<ShowTime> time, Duration lead) const;
  Checked<void> vet(Operations& operations, std::optional<ShowTime> time) const;
  bool is_retry(RequestKey request, const Operations& operations) const;
  Rejection unless_taken(Rejection rejection, const Operations& operations) const;

  const Plant& plant_;
  const std::vector<Station>& stations_;
  const Admission& admission_;
  std::map<std::string, std::size_t, std::less<>> devices_;
  std::map<std::string, StreamId, std::less<>> streams_;
};

/// Makes an id's alias: see Term::inner_id(). No client's id has this character.
inline constexpr char kAliasSuffix = '\x7f';

/// The id that the client gave.
inline std::string outer_id(std::string id) {
  if (id.ends_with(kAliasSuffix)) id.pop_back();
  return id;
}

/// Whether its id and its author are fit for the log.
tl::expected<void, Rejection> check_names(const Request& request);

/// One line for the log.
std::string describe(const Request& request);

}  // namespace corvane::control
