// The report of breaks in the sound as JSON, and as a page that needs nothing else.
#pragma once

#include "api/json.hpp"
#include "api/time_of_day.hpp"
#include "report/report.hpp"

namespace corvane::api {

struct ReportForm {
  std::string show;
  TimeZone time_zone;
  ShowTime origin;  ///< of the log's time
  report::Stretch range;
  std::size_t most_entries = 0;  ///< the latest
  std::size_t most_outputs = 0;  ///< of each entry
  std::string margins;           ///< a pattern for the receivers whose histograms are wanted
};

Json view_of(const report::Account& account, const report::Report& report,
             const std::vector<control::ReceiverMargins>& margins, const ReportForm& form);

std::string page_of(const Json& report);

/// These two are for people, and take parts of that view.
std::string length_in_words(const Json& entry_or_output);
std::string outputs_in_words(const Json& output);

}  // namespace corvane::api
