// One output of a table as plain data. Every change copies and compares all of a receiver's, so that must be cheap.
#pragma once

#include <cstdint>
#include <vector>

#include "control/output_settings.hpp"
#include "control/table/feed.hpp"
#include "control/table/table.pb.h"

namespace corvane::control {

/// A proto::Output, which documents the fields, with the same accessors.
class OutputState {
 public:
  constexpr OutputState() = default;
  /// `stored` must be valid.
  explicit OutputState(const proto::Output& stored);
  void write_to(proto::Output& stored) const;

  StreamKey stream() const { return stream_; }
  std::uint32_t channel() const { return channel_; }
  bool continues() const { return continues_; }
  std::uint32_t delay() const { return delay_; }
  StreamKey backup() const { return backup_; }
  std::uint32_t backup_channel() const { return backup_channel_; }
  bool on_backup() const { return on_backup_; }
  std::uint32_t patched_by() const { return patched_by_; }
  std::uint32_t delayed_by() const { return delayed_by_; }
  std::uint32_t unmuted_by() const { return unmuted_by_; }

  void set_stream(StreamKey stream) { stream_ = stream; }
  void set_channel(std::uint32_t channel) { channel_ = channel; }
  void set_continues(bool continues) { continues_ = continues; }
  void set_delay(std::uint32_t samples) { delay_ = samples; }
  void set_backup(StreamKey stream) { backup_ = stream; }
  void set_backup_channel(std::uint32_t channel) { backup_channel_ = channel; }
  void set_on_backup(bool is_on) { on_backup_ = is_on; }
  void set_patched_by(std::uint32_t tag) { patched_by_ = tag; }
  void set_delayed_by(std::uint32_t tag) { delayed_by_ = tag; }
  void set_unmuted_by(std::uint32_t tag) { unmuted_by_ = tag; }

  const OutputSettings& settings() const { return settings_; }
  OutputSettings& settings() { return settings_; }

  bool operator==(const OutputState&) const = default;

 private:
  StreamKey stream_ = 0;
  StreamKey backup_ = 0;
  std::uint32_t channel_ = 0;
  std::uint32_t backup_channel_ = 0;
  std::uint32_t delay_ = 0;
  std::uint32_t patched_by_ = 0;
  std::uint32_t delayed_by_ = 0;
  std::uint32_t unmuted_by_ = 0;
  OutputSettings settings_;
  bool continues_ = false;
  bool on_backup_ = false;
};

inline constexpr OutputState kBlankOutput;

/// One for each output of the receiver.
using Outputs = std::vector<OutputState>;

}  // namespace corvane::control
