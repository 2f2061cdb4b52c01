// Which receivers may know of a request, so that looking an id up does not visit every mirror.
#pragma once

#include <set>
#include <utility>

#include "control/leader/mirror.hpp"

namespace corvane::control {

class RequestIndex {
 public:
  /// Notes all that a mirror has just loaded.
  void add(const Mirror& mirror) {
    for (const proto::Row* row : mirror.table().rows(Table::Kind::kReceipt)) receipts_.insert(key(row->id(), mirror));
    note_mail(mirror);
  }

  void note_mail(const Mirror& mirror) { with_mail_.insert(&mirror); }

  /// For a delta that the mirror has merged.
  void follow(const Mirror& mirror, const proto::TableDelta& delta) {
    for (const proto::RowKey& erased : delta.erased()) {
      if (erased.kind() == Table::Kind::kReceipt) receipts_.erase(key(erased.id(), mirror));
    }
    for (const proto::Row& row : delta.rows()) {
      if (row.has_receipt()) receipts_.insert(key(row.id(), mirror));
    }
  }

  /// Every receiver for which Table::receipt() or Mailbox::find() would find something, and perhaps a few others.
  std::set<Uid> find(RequestKey request, std::uint64_t digest) const {
    std::set<Uid> found;
    for (const std::uint64_t id :
         {request, request ^ digest, request & Table::kLegacyBits, (request ^ digest) & Table::kLegacyBits}) {
      for (auto each = receipts_.lower_bound({id, 0}); each != receipts_.end() && each->first == id; ++each)
        found.insert(each->second);
    }
    std::erase_if(with_mail_, [&](const Mirror* mirror) {
      if (mirror->mailbox().find(request, digest)) found.insert(mirror->device().uid);
      return mirror->mailbox().empty();
    });
    return found;
  }

 private:
  static std::pair<std::uint64_t, Uid> key(std::uint64_t row, const Mirror& at) { return {row, at.device().uid}; }

  std::set<std::pair<std::uint64_t, Uid>> receipts_;
  mutable std::set<const Mirror*> with_mail_;
};

}  // namespace corvane::control
