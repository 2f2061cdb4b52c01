// What the control plane needs of a device's media engine.
#pragma once

#include <optional>
#include <span>

#include "control/output_settings.hpp"
#include "media/route.hpp"

namespace corvane::control {

/// media::Receiver documents each call.
class Playout {
 public:
  virtual ~Playout() = default;

  virtual void prepare(std::span<const media::Route> routes) = 0;
  virtual media::SampleTime patch(std::span<const media::Route> routes, media::SampleTime from) = 0;
  virtual void expect_patch(std::optional<media::SampleTime> /*from*/) {}
  virtual LocalTime heard_until() const { return LocalTime::never(); }
  /// How often the engine may have news of arrivals and patches. To look more often would only take time from it.
  virtual Duration news_interval() const { return 1ms; }
  virtual void set_lacks_table(bool /*lacks*/) {}
  virtual void begin_regardless(const media::Route& route) = 0;
  virtual bool patched() const = 0;
  /// Once patched(). It is later than patch() said if the engine had played past that. Empty if that cannot happen.
  virtual std::optional<media::SampleTime> patch_stamp() const { return std::nullopt; }
  virtual std::optional<LocalTime> last_arrival(const media::Stream& stream, Leg leg) const = 0;
  virtual std::optional<LocalTime> steady_since(const media::Stream& /*stream*/, Leg /*leg*/) const { return {}; }
  /// True if both legs are known to have brought the same packet last.
  virtual bool has_same_last_packet(const media::Stream& /*stream*/) const { return false; }
  virtual std::optional<LocalTime> last_refusal(const media::Stream& stream) const = 0;
  virtual bool unselected_lacks_input(const media::Route& /*route*/) const { return false; }

  /// The route's outputs were silent for these stamps, before it began.
  virtual void report_wait(const media::Route& /*route*/, media::SampleSpan /*stamps*/) {}

  virtual bool is_muted_for_want_of_lock() const { return false; }

  // platform::Converters documents these.
  virtual void set_output(media::OutputId /*output*/, const OutputSettings& /*settings*/, bool /*is_ramped*/) {}
  virtual void set_tone(media::OutputId /*output*/, const media::Tone& /*tone*/) {}
  /// How long after such a call it is heard.
  virtual Duration output_lead() const { return {}; }
  virtual Duration latency() const { return {}; }
};

}  // namespace corvane::control
