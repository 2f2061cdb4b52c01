// Sorts a link's delay exchanges by their round trips, and learns how noisy the link's stamps are.
#pragma once

#include <optional>

#include "timing/delay_filter.hpp"
#include "timing/noise_meter.hpp"

namespace corvane::timing {

/// One delay exchange, in nanoseconds.
struct LinkSample {
  LocalTime at;
  double offset = 0;  ///< from the link's origin, were the path symmetric
  double round_trip = 0;
  double slack = 0;  ///< how far an uncertain rate may have put the round trip out
  NoiseMeter::Point inward;
  NoiseMeter::Point outward;
};

enum class ExchangeKind : std::uint8_t {
  too_short,   ///< shorter than the link's shortest round trip, so probably a bad stamp
  direct,      ///< at the shortest round trip
  delayed,     ///< well above the shortest
  weighted,    ///< under the `lucky` filter, which weighs each by its excess
  unfiltered,  ///< under no filter
};

struct Classification {
  ExchangeKind kind = ExchangeKind::direct;
  double excess = 0;           ///< of the round trip over the shortest, in ns
  bool voids_earlier = false;  ///< the exchanges so far have proved to be delayed, so the model must start again
};

class ExchangeClassifier {
 public:
  /// A stamp is declared to be wrong by up to `noise`, at each end and at each transparent switch between.
  ExchangeClassifier(Duration noise, int switches_between, FilterKind filter, double drift_ppb);

  /// Replaces the declared noise, and forgets the learned noise.
  void declare_noise(Duration noise, int switches_between);
  void restart_noise_meter() { noise_ = NoiseMeter(declared_variance_, drift_ppb_); }
  void forget_origin() { noise_.forget_origin(); }
  void forget_round_trips(FilterKind filter) { delay_ = DelayFilter(declared_error_, filter); }

  /// `last` is the sample before, if any. Returns how many times the variance has grown, once it has more than doubled.
  std::optional<double> learn_noise(const LinkSample& sample, const LinkSample* last);

  /// Adds the sample's round trip to the filter.
  Classification classify(const LinkSample& sample);
  bool is_short(const LinkSample& sample) const { return delay_.is_outlier(sample.round_trip + sample.slack); }

  /// The variance of this sample's offset.
  double variance_of(const LinkSample& sample) const;

  /// The error of a stamp and the variance of an offset, as the show and the hardware declare them.
  double declared_error() const { return declared_error_; }
  double declared_variance() const { return declared_variance_; }
  /// The same two, with the noise that has been learned.
  double stamp_error() const { return stamp_error_; }
  double variance() const { return variance_; }
  /// The variance of an offset, going by the last few round trips alone.
  double scatter() const { return scatter_; }
  /// How much longer heat can hide in the learned noise than in the declared noise.
  Duration heat_lag() const { return heat_lag_; }
  /// How much longer still it can hide in noise that has only just begun.
  Duration unlearned_heat_lag() const;

  const NoiseMeter& noise() const { return noise_; }
  const DelayFilter& delay() const { return delay_; }
  DelayFilter& delay() { return delay_; }

 private:
  double unlearned_variance() const;

  double declared_error_;
  double declared_variance_;
  double stamp_error_;
  double variance_;
  double scatter_ = 0;
  double ratio_told_ = 1;  ///< the noise that learn_noise() last told of
  Duration heat_lag_{};
  double drift_ppb_;
  NoiseMeter noise_;
  DelayFilter delay_;
};

}  // namespace corvane::timing
