// Patch sheets and backups. What is read is the same when written and read again.
#include <xxhash.h>

#include "fuzz/target.hpp"
#include "patch_files/backup_file.hpp"
#include "patch_files/restore.hpp"
#include "patch_files/sheet_patch.hpp"
#include "show/load.hpp"

namespace corvane::fuzz {
namespace {

using namespace patch_files;

const Backup& sample() {
  static const Backup backup =
      read_backup(text_of(read_file(CORVANE_SOURCE_DIR "/tests/samples/backup-1/room.backup"))).value();
  return backup;
}

const show::Show& room() {
  static const show::Show show = show::parse_show(sample().show).value();
  return show;
}

void feed_sheet(Bytes input) {
  Result<Sheet> sheet = read_sheet(text_of(input));
  if (!sheet) return;
  for (SheetRow& row : sheet->rows) row.label = row.label.value_or("");  // a written sheet always has that column
  for (const char separator : {',', ';', '\t'}) {
    const Result<Sheet> again = read_sheet(write_sheet(sheet->rows, separator));
    CORVANE_ASSERT(again && again->rows == sheet->rows);
  }
  const Result<Import> made = import_of(*sheet, room(), sample().tables, {}, false);
  CORVANE_ASSERT(made || made.error().message.starts_with("row "));
}

Inputs sheets() {
  const std::vector<SheetRow> rows = rows_of(room(), sample().tables, false);
  Blob wide{0xff, 0xfe};
  for (const char letter : std::string_view("title\nreceiver;output;stream;channel;delay (ms)\narray;1;main;1;2,5\n"))
    wide.insert(wide.end(), {static_cast<std::uint8_t>(letter), 0});
  return {blob_of(write_sheet(rows)), blob_of(write_sheet(rows, '\t')), wide};
}

/// The input is also given a first line with its checksum, or nothing would reach the reader behind that.
void feed_backup(Bytes input) {
  std::string rest(text_of(input));
  std::ignore = read_backup(rest);
  std::erase(rest, '\r');
  rest.erase(rest.find_last_not_of(" \n") + 1);
  const Result<Backup> backup = read_backup(
      fmt::format("{{\"corvane_backup\":1,\"checksum\":\"{:016x}\",\n{}", XXH3_64bits(rest.data(), rest.size()), rest));
  if (!backup) return;
  CORVANE_ASSERT(restore_of({{}, sample().show, backup->tables}, room(), {}).has_value());
  const Result<Backup> again = read_backup(write_backup(*backup));
  CORVANE_ASSERT(again && differences(backup->tables, again->tables).empty());
}

Inputs backups() {
  Backup small = sample();
  small.show.clear();
  const std::string file = write_backup(small);
  return {blob_of(file), blob_of(file.substr(file.find('\n') + 1))};
}

const Enlist kSheet("sheet", {feed_sheet, sheets});
const Enlist kBackup("backup", {feed_backup, backups});

}  // namespace
}  // namespace corvane::fuzz
