// A patch sheet: a row for each output, in a CSV file.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "control/request.hpp"

namespace corvane::patch_files {

inline constexpr std::size_t kMostSheetBytes = 16 << 20;
inline constexpr std::size_t kMostRows = control::kMostEdits;

/// What a row leaves unsaid stays as it is.
struct SheetRow {
  std::string receiver;
  media::OutputId output = 0;
  std::string stream{};  ///< empty for silence
  std::optional<std::uint16_t> channel{};
  std::optional<std::string> label{};  ///< of the output
  std::optional<std::int32_t> delay_samples{};
  std::string channel_label{};

  bool operator==(const SheetRow&) const = default;
};

struct Sheet {
  std::vector<SheetRow> rows;
  std::vector<int> numbers;  ///< of `rows`, as a spreadsheet shows them
  std::vector<std::string> ignored_columns;
};

/// Safe on any bytes. An error names the row and the fix.
Result<Sheet> read_sheet(std::string_view bytes);

std::string write_sheet(const std::vector<SheetRow>& rows, char separator = ',');

/// As a sheet writes it: "12.5ms". Reading that gives the same number of samples.
std::string delay_text(std::int32_t samples);

}  // namespace corvane::patch_files
