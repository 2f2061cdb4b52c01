// Turns the show's takes, which are in show time, into the stretches of the sample count that a recorder writes.
#pragma once

#include <deque>
#include <optional>

#include "media/transport.hpp"
#include "native/sample_map.hpp"

namespace corvane::native {

/// Each command is placed in the count as soon as it is known, so neither a slow disk nor a later jump can move it.
class TakeSchedule {
 public:
  /// What one file is to hold.
  struct Part {
    media::Take take;
    SampleMap map;
    std::size_t channels = 0;
    media::SampleTime from;
    std::optional<media::SampleTime> until{};
  };

  /// `version` is the show's. The takes are placed by the next update().
  void follow(const std::vector<media::Take>& takes, std::uint64_t version);

  /// A take goes on in a new part when `map` or `channels` changes.
  void update(media::SampleTime now, SampleMap map, std::size_t channels);

  std::optional<Part> first_part() const { return parts_.empty() ? std::nullopt : std::optional(parts_.front()); }
  void drop_first_part() { parts_.pop_front(); }

  // For people. Both last until another take is asked for.
  std::string failure;  ///< why a take has ended early
  std::string loss;     ///< what a take lacks

 private:
  struct Known {
    enum class Stage : std::uint8_t { asked, begun, ended };

    media::Take take;
    bool is_history = false;  ///< it was over in the first version of the show that this recorder had
    Stage stage = Stage::asked;
  };

  void begin(Known& known, const Part& present);
  void end_open_part(media::SampleTime until);

  std::vector<Known> takes_;
  bool has_had_a_version_ = false;
  std::optional<media::SampleTime> started_;
  std::deque<Part> parts_;
};

}  // namespace corvane::native
