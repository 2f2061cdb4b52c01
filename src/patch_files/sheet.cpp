#include "patch_files/sheet.hpp"

#include <fmt/ranges.h>

#include <array>
#include <cmath>

#include "base/text.hpp"
#include "patch_files/csv.hpp"
#include "show/delay_text.hpp"
#include "show/labels.hpp"

namespace corvane::patch_files {
namespace {

enum Column : std::uint8_t { kReceiver, kOutput, kStream, kChannel, kLabel, kDelay, kChannelLabel };
constexpr std::array<std::string_view, 7> kHeadings = {"receiver", "output", "stream",       "channel",
                                                       "label",    "delay",  "channel label"};
constexpr std::size_t kNeeded = 4;  ///< the first so many columns
constexpr int kLastHeaderRow = 100;

/// A cell may be wrapped over several lines.
Result<std::string> text_in(std::string cell) {
  std::erase(cell, '\r');
  std::ranges::replace_if(
      cell, [](char letter) { return letter == '\n' || letter == '\t'; }, ' ');
  const std::string_view text = unescaped(cell);
  return show::checked_label(text);
}

/// "Delay (ms)" and "delay_ms" are both "delay ms".
std::string words_in(const std::string& heading) {
  std::string text = show::folded(text_in(heading).value_or(""));
  // After "delay", these are units: feet, inches and per cent.
  const std::string_view kept = text.starts_with(kHeadings[kDelay]) ? "'\"%" : "";
  std::ranges::replace_if(
      text,
      [&](char letter) {
        return std::ispunct(static_cast<unsigned char>(letter)) != 0 && kept.find(letter) == kept.npos;
      },
      ' ');
  return fmt::format("{}", fmt::join(split(text, ' '), " "));
}

bool is_a_unit(const Cells& cells, std::optional<std::size_t> position) {
  constexpr std::array<std::string_view, 12> kUnits = {"ms", "msec", "milliseconds", "s",      "sec", "seconds",
                                                       "us", "m",    "metres",       "meters", "ft",  "feet"};
  return position && *position < cells.size() && std::ranges::count(kUnits, words_in(cells[*position])) > 0;
}

constexpr char kUnitOutOfPlace[] = "a delay's unit belongs in its own cell or in its heading, as in \"delay (ms)\"";

struct Header {
  Header() = default;

  Header(char its_separator, int its_row, const Cells& cells)
      : separator(its_separator), row(its_row), width(cells.size()) {
    for (std::size_t each = 0; each < cells.size(); ++each) {
      std::string words = words_in(cells[each]);
      if (constexpr std::string_view kWithUnit = "delay "; words.starts_with(kWithUnit))
        delay_unit = std::exchange(words, kHeadings[kDelay]).substr(kWithUnit.size());
      const auto* known = std::ranges::find(kHeadings, words);
      if (known == kHeadings.end()) {
        if (!words.empty()) ignored.push_back(*text_in(cells[each]));
      } else if (std::exchange(positions[known - kHeadings.begin()], each)) {
        repeated = *known;
      }
    }
    if (delay_unit == "samples") delay_unit.clear();
  }

  std::size_t found() const {
    return kNeeded - std::count(positions.begin(), positions.begin() + kNeeded, std::nullopt);
  }

  char separator = ',';
  int row = 0;
  std::size_t width = 0;
  std::array<std::optional<std::size_t>, kHeadings.size()> positions;
  std::string delay_unit;
  std::string repeated;
  std::vector<std::string> ignored;
};

/// The headings decide the separator, so nothing is guessed from the rows.
Result<Header> find_header(std::string_view text) {
  Header best;
  Result<> read;
  for (const char separator : {'\t', ';', ','}) {
    read = read_csv(text, separator, [&](int row, const Cells& cells) {
      if (Header header(separator, row, cells); header.found() > best.found()) best = std::move(header);
      return best.found() < kNeeded && row < kLastHeaderRow;
    });
  }
  constexpr auto kFix = "a sheet needs the headings receiver, output, stream and channel";
  if (best.found() == 0 && !read) return tl::unexpected(read.error());
  if (best.found() == 0)
    return fail("there is no header in the first {} rows; {}, with commas, semicolons or tabs between", kLastHeaderRow,
                kFix);
  if (best.found() < kNeeded) {
    const std::string_view missing =
        kHeadings[std::find(best.positions.begin(), best.positions.end(), std::nullopt) - best.positions.begin()];
    return fail("row {}: there is no column \"{}\"; {}", best.row, missing, kFix);
  }
  if (!best.repeated.empty()) return fail("row {}: there are two columns \"{}\"; rename one", best.row, best.repeated);
  if (!show::parse_delay("0" + best.delay_unit) || std::isdigit(static_cast<unsigned char>(best.delay_unit[0])) != 0)
    return fail("row {}: a delay cannot be in \"{}\"; write ms, m, ft or samples", best.row, best.delay_unit);
  return best;
}

/// Throws Error.
class RowReader {
 public:
  RowReader(const Header& header, const Cells& cells) : header_(header), cells_(cells) {}

  /// An empty row, a note in a column of its own, or the header again.
  bool says_nothing() const {
    if (words_in(text(kOutput)) == kHeadings[kOutput]) {
      const Header again(header_.separator, 0, cells_);
      if (again.positions == header_.positions && again.delay_unit == header_.delay_unit) return true;
      throw Error{fmt::format("its headings differ from those of row {}; make them the same", header_.row)};
    }
    const auto is_empty = [&](Column column) { return text(column).empty(); };
    if (!std::ranges::all_of(std::array{kReceiver, kOutput, kStream, kChannel}, is_empty)) return false;
    if (is_empty(kDelay) || words_in(text(kDelay)) == (header_.delay_unit.empty() ? "samples" : header_.delay_unit))
      return true;
    throw Error{fmt::format("it has \"{}\" as a delay, and no output; {}", text(kDelay), kUnitOutOfPlace)};
  }

  /// Some programs quote nothing between tabs, so two ditto marks look like quotes round all that lies between.
  void check_quotes() const {
    const std::string ends{header_.separator, '\r', '\n'};
    for (const std::string& cell : cells_) {
      if (cell.find(header_.separator) == cell.npos) continue;
      const bool has_lines = cell.find_first_of("\r\n") != cell.npos;
      const bool has_whole_cells = cell.find_first_of(ends) == cell.find_first_not_of(' ') &&
                                   cell.find_last_of(ends) == cell.find_last_not_of(' ');
      if (header_.separator == '\t' ? has_lines || has_whole_cells : has_lines && has_whole_cells)
        throw Error{"a quotation mark takes in the cells after it; take out any ditto marks, or save as \"CSV UTF-8\""};
    }
  }

  SheetRow read() const {
    const auto last = std::find_if_not(cells_.rbegin(), cells_.rend(), std::mem_fn(&std::string::empty));
    if (std::cmp_greater(cells_.rend() - last, header_.width))
      throw Error{"it has more cells than the header; put quotes round a cell that has the separator in it"};
    for (const Column column : {kReceiver, kOutput}) {
      if (text(column).empty()) throw Error{fmt::format("it has no {}", kHeadings[column])};
    }
    // A row that has been cut short must not silence its output.
    if (header_.positions[kStream] >= cells_.size()) throw Error{"it ends before its stream"};
    SheetRow row{text(kReceiver), index(kOutput), text(kStream)};
    if (!text(kChannel).empty()) row.channel = index(kChannel);
    if (row.channel && row.stream.empty())
      throw Error{"it has a channel and no stream; to silence the output, empty both"};
    if (header_.positions[kLabel]) row.label = text(kLabel);
    if (!text(kDelay).empty()) row.delay_samples = delay();
    row.channel_label = text(kChannelLabel);
    return row;
  }

 private:
  std::string text(Column column) const {
    const std::size_t position = header_.positions[column].value_or(cells_.size());
    const Result<std::string> text = text_in(position < cells_.size() ? cells_[position] : "");
    if (!text) throw Error{fmt::format("in the column \"{}\", {}", kHeadings[column], text.error().message)};
    return *text;
  }

  /// A spreadsheet may have given it decimals, which are zeros.
  std::uint16_t index(Column column) const {
    const std::string cell = text(column);
    const std::size_t point = std::min(cell.find_first_of(".,"), cell.size());
    const auto number = whole_number<std::uint16_t>(cell.substr(0, point));
    if (number > 0 && cell.size() - point <= 3 && cell.find_first_not_of('0', point + 1) == cell.npos)
      return *number - 1;
    throw Error{fmt::format("the {} must be one number, counting from 1, and not \"{}\"", kHeadings[column], cell)};
  }

  std::int32_t delay() const {
    const std::string cell = text(kDelay);
    std::string plain = show::folded(cell);
    std::erase(plain, ' ');
    const std::size_t unit = std::min(plain.find_first_not_of("0123456789.,"), plain.size());
    const std::size_t mark = plain.find_last_of(".,");
    if (mark >= 1 && mark <= 3 && unit == mark + 4 && !plain.starts_with('0'))
      throw Error{
          fmt::format("the delay \"{}\" may mean thousands or decimals; write it with two decimals, or none", cell)};
    std::ranges::replace(plain, ',', '.');
    const std::size_t next = header_.positions[kDelay].value() + 1;
    if (unit == plain.size() && header_.delay_unit.empty() && std::ranges::count(header_.positions, next) == 0 &&
        is_a_unit(cells_, next))
      throw Error{kUnitOutOfPlace};
    if (unit == plain.size()) plain += header_.delay_unit;
    if (plain.substr(unit) == "samples") plain.resize(unit);
    const Result<std::int32_t> samples = show::parse_delay(plain);
    if (!samples) throw Error{samples.error()};
    return *samples;
  }

  const Header& header_;
  const Cells& cells_;
};

Result<Sheet> read_rows(std::string_view text, const Header& header) {
  Sheet sheet{.ignored_columns = header.ignored};
  std::string mistake;
  const Result<> read = read_csv(text, header.separator, [&](int number, const Cells& cells) {
    try {
      const RowReader reader(header, cells);
      if (number + 1 == header.row && header.delay_unit.empty() && is_a_unit(cells, header.positions[kDelay]))
        throw Error{kUnitOutOfPlace};
      if (number <= header.row || cells.empty()) return true;
      reader.check_quotes();
      if (reader.says_nothing()) return true;
      if (sheet.rows.size() == kMostRows)
        throw Error{fmt::format("a sheet holds {} rows at most; split it", kMostRows)};
      sheet.rows.push_back(reader.read());
      sheet.numbers.push_back(number);
    } catch (const Error& error) {
      mistake = fmt::format("row {}: {}", number, error.message);
    }
    return mistake.empty();
  });
  if (!read) return tl::unexpected(read.error());
  if (!mistake.empty()) return fail("{}", mistake);
  if (sheet.rows.empty()) return fail("there is no row under the header");
  return sheet;
}

}  // namespace

Result<Sheet> read_sheet(std::string_view bytes) {
  if (bytes.size() > kMostSheetBytes) return fail("a sheet holds {} MiB at most; split it", kMostSheetBytes >> 20);
  return decode_text(bytes).and_then([](const std::string& text) {
    return find_header(text).and_then([&](const Header& header) { return read_rows(text, header); });
  });
}

std::string write_sheet(const std::vector<SheetRow>& rows, char separator) {
  std::string text = csv_line({kHeadings.begin(), kHeadings.end()}, separator);
  for (const SheetRow& row : rows) {
    text += csv_line({escaped(row.receiver), std::to_string(row.output + 1), escaped(row.stream),
                      row.channel ? std::to_string(*row.channel + 1) : "", escaped(row.label.value_or("")),
                      row.delay_samples ? delay_text(*row.delay_samples) : "", escaped(row.channel_label)},
                     separator);
  }
  // Excel reads UTF-8 only after a byte order mark, which other programs would rather not have.
  const bool is_ascii = std::ranges::all_of(text, [](unsigned char letter) { return letter < 0x80; });
  return is_ascii ? text : "\xef\xbb\xbf" + text;
}

std::string delay_text(std::int32_t samples) {
  return fmt::format("{}ms", std::round(samples * 1e5 / media::kSampleRate) / 100);
}

}  // namespace corvane::patch_files
