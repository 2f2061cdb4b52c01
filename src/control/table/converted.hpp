// What a table that was converted from format 3 does not know of its show, and takes from the first version it meets.
#pragma once

#include "control/codec.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

// These stand for the id of the version that the table has taken in. No version has either, so the leader sends its
// own.

/// A disk of format 3 has the file's routes only of the show that it ran last.
inline constexpr std::uint64_t kConvertedWithoutFileRoutes = 1;
inline constexpr std::uint64_t kConvertedWithFileRoutes = 2;

/// Format 3 had no births. A show that is founded from its file gives them, and its streams are still the table's.
inline void take_births_of_streams(Table& table, const proto::Op& founding) {
  for (const mapped::Source& each : founding.sources()) {
    const std::optional<Source> next = from_mapped<Source>(each);
    const Source* old = next ? table.source(stream_key(next->stream)) : nullptr;
    if (!old) continue;
    Source born = *old;
    born.stream.birth = next->stream.birth;
    table.put(born);
  }
}

/// Makes `version` differ from the table's own in nothing that the table never knew, so no output changes for
/// that. No disk of format 3 has its device's delay.
inline void complete_converted_show(Table& table, const proto::Op& version) {
  const proto::ShowPart& next = version.show();
  const std::uint64_t id = table.show().id();
  if (table.show().number() != 0 || (id != kConvertedWithoutFileRoutes && id != kConvertedWithFileRoutes)) return;
  Outputs outputs = table.pages(Table::Kind::kOutputs);
  for (OutputState& output : outputs) {
    if (output.stream() == 0 && output.delay() == table.show().delay()) output.set_delay(next.delay());
  }
  table.put_pages(Table::Kind::kOutputs, outputs);
  proto::Row row;
  proto::ShowPart& show = *row.mutable_show() = table.show();
  show.set_delay(next.delay());
  if (id == kConvertedWithoutFileRoutes) *show.mutable_routes() = next.routes();
  if (next.number() <= kFirstShowVersion) {
    show.set_birth(next.birth());
    take_births_of_streams(table, version);
  }
  table.put(std::move(row));
}

}  // namespace corvane::control
