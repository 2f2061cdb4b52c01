// Fits a line to a link's classified exchanges, and keeps count of the asymmetry that may have got into that line.
#pragma once

#include <optional>

#include "timing/estimate.hpp"
#include "timing/exchange_classifier.hpp"
#include "timing/kalman.hpp"

namespace corvane::timing {

class LinkEstimator {
 public:
  /// `classifier` must outlive it.
  LinkEstimator(const ExchangeClassifier& classifier, const Profile& profile);

  /// Tunes the Kalman filter to the classifier's delay filter, after that has changed.
  void retune();

  /// The next exchange starts the model again.
  void stop() { started_ = false; }
  bool has_started() const { return started_; }

  // For each exchange, in this order. The first only before a start, and the second only after noise was learned.
  void reset_origin(LocalTime at) { kalman_.restart({at, 0, classifier_.variance()}); }
  void note_noise(std::optional<double> growth);
  void learn_rate_if_short(const LinkSample& sample);
  void add(const LinkSample& sample, const Classification& verdict);

  /// Holds the model against an offset that one direction alone gives. That never moves the model, since a delay would
  /// pass for heat. But the model is no further out than the two are apart, so its bound need not grow.
  void check(LocalTime at, double offset);
  bool is_contradicted() const { return suspected_ > 0; }

  /// Admits at once what check() found, if no delay or bad stamp in this exchange can explain it.
  void confirm_contradiction(const LinkSample& sample);

  /// Admits it without an exchange.
  void admit_contradiction() { contradiction_ = std::max(contradiction_, suspected_); }

  void add_doubt(double ns) { doubt_ += ns; }

  const Fit& fit() const { return kalman_.fit(); }
  const LinkSample& last() const { return last_; }
  double residual(const LinkSample& sample) const { return sample.offset - fit().offset_at(sample.at); }

  /// The asymmetry that may have got into the model, as of as_of().
  double doubt() const { return doubt_ + (check_ ? check_->error : 0); }
  double rate_variance() const { return fit().rate_variance + (check_ ? check_->rate_variance : 0); }
  /// How far the latest measurements say that the model may be out, beyond its variances.
  double surprise() const { return std::max({surprise_, unconfirmed_jump(), contradiction_}) + hidden_by_noise(); }
  /// The latest time up to which heat would have been seen.
  LocalTime as_of() const { return (check_ ? check_->at : measured_at_) - classifier_.heat_lag(); }
  /// The bound on the model's own error.
  double error_at(LocalTime time) const { return uncertainty().distance_at(time, drift_ppb_); }

 private:
  void start(const LinkSample& sample, double excess);
  void take_short(const LinkSample& sample, bool afresh);
  void take_direct(const LinkSample& sample, double excess);
  void take_delayed(const LinkSample& sample, double excess);
  void follow_detour(const LinkSample& sample);
  void take_by_luck(const LinkSample& sample, double excess);
  void take_on_trust(const LinkSample& sample, double excess);
  void take_stray(const LinkSample& sample, double excess);
  void measure(const LinkSample& sample, double skew, double variance, double doubt);
  void update(const Measurement& measurement);
  double hidden_by_noise() const;
  double unconfirmed_jump() const;
  Uncertainty uncertainty() const;
  const DelayFilter& delay() const { return classifier_.delay(); }

  const ExchangeClassifier& classifier_;
  double drift_ppb_;
  double wander_ppb_;
  Kalman kalman_;

  bool started_ = false;
  bool has_repeated_ = false;  ///< the last round trip was that of the one before
  LinkSample last_;
  LocalTime started_at_;
  LocalTime measured_at_;

  double doubt_ = 0;
  double surprise_ = 0;  ///< of the latest measurement
  double lag_ = 0;       ///< of the model behind the latest measurement, as far as heat could explain that
  double lately_ = 0;    ///< a short average of the small excesses, which no single sample shows
  double lasting_ = 0;   ///< a long average of the same, in which noise has cancelled

  /// What check() has shown since the last exchange.
  struct Check {
    LocalTime at;
    double error = 0;
    double rate_variance = 0;
  };
  std::optional<Check> check_;
  double suspected_ = 0;      ///< how far out the model is by the last check(), if that is beyond its bound
  double contradiction_ = 0;  ///< how far out the model may be, if that has been confirmed or cannot be

  /// A longer round trip that holds still, and what it did to the offset as it came.
  struct Detour {
    double round_trip = 0;
    double skew = 0;
    int samples = 1;  ///< that have agreed with it, one after the other
  };
  std::optional<Detour> detour_;

  /// The model as it was before it took in any exchange of a detour. It is kept until the next direct exchange.
  struct Undelayed {
    Fit fit;
    Uncertainty uncertainty;
  };
  std::optional<Undelayed> undelayed_;

  /// A change of course that the model has followed, and that too few measurements have confirmed yet.
  struct Jump {
    Fit from;
    int confirmations = 0;
  };
  std::optional<Jump> jump_;
};

}  // namespace corvane::timing
