// Holds the accounts of a real show's nodes against each other. A judge breaks a promise only on what is certain, and
// says what it could not judge.
#pragma once

#include <span>

#include "checker/field/account.hpp"
#include "checker/field/allowances.hpp"

namespace corvane::checker::field {

struct Inquiry {
  std::span<const Account> accounts;
  const std::map<StreamId, std::string>& stream_names;
  bool has_every_controller = false;
  Report& report;
  const Allowances* allowances = nullptr;  ///< if the faults were recorded

  std::string name_of(StreamId stream) const;
  Coverage& coverage(Promise promise) const { return report.field->promises.at(static_cast<std::size_t>(promise)); }
};

/// `play` and `gaps`.
void judge_media(const Inquiry& inquiry);

/// `time`, `align`, `election`, `slew`, `status` and `rejoin`.
void judge_clocks(const Inquiry& inquiry);

/// `ack` and `keep`.
void judge_routes(const Inquiry& inquiry);

}  // namespace corvane::checker::field
