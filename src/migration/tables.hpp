// Converts one receiver's table, and the operations that waited for it.
#pragma once

#include <string>
#include <vector>

#include "control/table/table.hpp"
#include "migration/format3.pb.h"

namespace corvane::migration {

/// Thrown where something would be lost. converted() catches it, and refuses the whole disk or store.
struct Unconvertible {
  std::string what;
};

/// Format 3 names streams by their ids.
class Sources {
 public:
  void add(const control::Source& source) { by_id_[source.stream.id] = source; }
  void add(const google::protobuf::RepeatedPtrField<control::mapped::Source>& sources);

  const control::Source* find(const format3::Feed& feed) const;
  /// Throws Unconvertible if the stream is not known.
  const control::Source& at(const format3::Feed& feed) const;
  /// Its stream is zero if that is not known.
  control::proto::Route route_of(const format3::Feed& feed) const;
  const std::map<StreamId, control::Source>& all() const { return by_id_; }

 private:
  std::map<StreamId, control::Source> by_id_;
};

/// `ledger` has the table, its fired cues and its outgoing routes. `archived` are its older receipts, oldest first.
/// `show` gains any outputs and displays that the table uses and it lacks.
control::Table converted_table(const format3::Ledger& ledger, const std::vector<std::uint64_t>& archived,
                               control::proto::ShowPart show);

/// Empty for a part of an apply, and for a request of which only the outcome was awaited.
std::optional<control::proto::Op> converted_op(const format3::Operation& operation, Sources sources);

}  // namespace corvane::migration
