#include "patch_files/csv.hpp"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/assert.hpp"
#include "base/text.hpp"

namespace corvane::patch_files {
namespace {

/// What libcsv's callbacks share.
struct Rows {
  const std::function<bool(int, Cells&)>& take;
  Cells cells{};
  int row = 1;
  int last_end = 0;
  bool is_wanted = true;

  static void end_cell(void* text, std::size_t size, void* self) {
    Rows& rows = *static_cast<Rows*>(self);
    if (rows.cells.size() <= kMostColumns)
      rows.cells.emplace_back(std::string_view(static_cast<const char*>(text), size));
  }

  static void end_row(int end, void* self) {
    Rows& rows = *static_cast<Rows*>(self);
    const bool ends_crlf = std::exchange(rows.last_end, end) == '\r' && end == '\n' && rows.cells.empty();
    if (ends_crlf || !rows.is_wanted || rows.cells.size() > kMostColumns) return;
    rows.is_wanted = rows.take(rows.row++, rows.cells);
    rows.cells.clear();
  }
};

/// A spreadsheet converts digits that have no words beside them but these.
bool is_word_of_a_value(std::string_view word) {
  constexpr std::array<std::string_view, 12> kMonths = {"january",   "february", "march",    "april",
                                                        "may",       "june",     "july",     "august",
                                                        "september", "october",  "november", "december"};
  const auto is_begun = [&](std::string_view month) { return word.size() >= 3 && month.starts_with(word); };
  return word == "e" || word == "am" || word == "pm" || std::ranges::any_of(kMonths, is_begun);
}

bool needs_escape(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of('\''), text.size()));
  for (const std::string_view sign : {"=", "+", "-", "@", "＝", "＋", "－", "＠"}) {
    if (text.starts_with(sign)) return true;
  }
  std::string words;
  for (const unsigned char letter : text)
    words += static_cast<char>(letter >= 0x80 || std::isalpha(letter) != 0 ? std::tolower(letter) : ' ');
  if (words == "true" || words == "false") return true;
  return text.find_first_of("0123456789") != text.npos && std::ranges::all_of(split(words, ' '), is_word_of_a_value);
}

}  // namespace

Result<std::string> decode_text(std::string_view bytes) {
  if (bytes.starts_with("PK\3\4") || bytes.starts_with("\xd0\xcf\x11\xe0"))
    return fail("this is a workbook; save its sheet as \"CSV UTF-8\"");
  const bool is_utf16 = bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff");
  const char* encoding = is_utf16 ? "UTF-16" : "UTF-8";
  iconv_t opened = iconv_open("UTF-8", encoding);
  if (reinterpret_cast<std::intptr_t>(opened) == -1) return fail("this system cannot read {}", encoding);
  const std::unique_ptr<void, decltype(&iconv_close)> converter(opened, iconv_close);

  std::string input(bytes.substr(bytes.starts_with("\xef\xbb\xbf") ? 3 : 0));
  std::string text(2 * input.size(), '\0');
  char* from = input.data();
  char* to = text.data();
  std::size_t left = input.size();
  std::size_t room = text.size();
  iconv(converter.get(), &from, &left, &to, &room);
  text.resize(text.size() - room);
  if (left == 0 && text.find('\0') == text.npos) return text;
  return fail("line {} is not {}; save the sheet as \"CSV UTF-8\"",
              1 + std::ranges::count(std::string_view(text.c_str()), '\n'), encoding);
}

Result<> read_csv(std::string_view text, char separator, const std::function<bool(int row, Cells&)>& take) {
  csv_parser state{};
  CORVANE_ASSERT(csv_init(&state, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
  const std::unique_ptr<csv_parser, decltype(&csv_free)> parser(&state, csv_free);
  constexpr std::size_t kPiece = 64 << 10;
  csv_set_delim(&state, separator);
  csv_set_blk_size(&state, kPiece);

  Rows rows{take};
  bool is_sound = true;
  for (std::size_t at = 0; at < text.size() && is_sound && rows.is_wanted; at += kPiece) {
    const std::string_view piece = text.substr(at, kPiece);
    is_sound = csv_parse(&state, piece.data(), piece.size(), Rows::end_cell, Rows::end_row, &rows) == piece.size();
  }
  const bool is_closed = !is_sound || csv_fini(&state, Rows::end_cell, Rows::end_row, &rows) == 0;
  if (!rows.is_wanted) return {};
  if (rows.cells.size() > kMostColumns) return fail("row {}: a sheet has {} columns at most", rows.row, kMostColumns);
  if (!is_closed) return fail("row {}: a quotation mark is never closed", rows.row);
  if (!is_sound)
    return fail("row {}: a quotation mark is out of place; put the cell in quotes, and double any inside it", rows.row);
  return {};
}

std::string csv_line(const Cells& cells, char separator) {
  std::string line;
  for (const std::string& cell : cells) {
    if (&cell != cells.data()) line += separator;
    if (cell.find_first_of("\",;\t\r\n") == cell.npos && !cell.starts_with(' ') && !cell.ends_with(' ')) {
      line += cell;
      continue;
    }
    std::string quoted(2 * cell.size() + 2, '\0');
    line.append(quoted, 0, csv_write(quoted.data(), quoted.size(), cell.data(), cell.size()));
  }
  return line + "\r\n";
}

std::string escaped(std::string_view text) { return (needs_escape(text) ? "'" : "") + std::string(text); }

std::string_view unescaped(std::string_view cell) {
  return cell.substr(cell.starts_with('\'') && needs_escape(cell) ? 1 : 0);
}

}  // namespace corvane::patch_files
