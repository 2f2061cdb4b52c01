#include "control/table/inherited_receipts.hpp"

#include <set>

namespace corvane::control {

void InheritedReceipts::load(const Contents& disk, const std::string& table_prefix, const std::string& name) {
  constexpr std::string_view kOthers = kPrefix;
  std::set<std::string> nodes;
  for (auto each = disk.lower_bound(kPrefix); each != disk.end() && each->first.starts_with(kOthers); ++each)
    nodes.insert(each->first.substr(0, each->first.find('/', kOthers.size()) + 1));
  tables_.clear();
  for (const std::string& node : nodes) {
    Table table;
    if (table.load(disk, node + table_prefix) && table.show().name() == name) tables_.push_back(std::move(table));
  }
}

void InheritedReceipts::add_to(Table& table) const {
  for (const Table& earlier : tables_) {
    for (const proto::Row* each : earlier.rows(Table::Kind::kReceipt)) {
      const proto::Receipt& old = each->receipt();
      const proto::Row* list = earlier.find(Table::Kind::kReceivers, old.receivers());
      if (!list || table.find(Table::Kind::kReceipt, each->id()) || table.may_have_dropped_receipt(old.version()))
        continue;
      proto::Row row = *each;
      proto::Receipt& receipt = *row.mutable_receipt();
      if (old.result() == proto::Receipt::PENDING) {
        receipt.set_result(proto::Receipt::SUPERSEDED);
        receipt.set_reason("it has been removed from the show");
      }
      receipt.clear_revocable();
      receipt.clear_unsaved();
      receipt.set_is_inherited(true);
      table.put(*list);
      table.put(std::move(row));
    }
  }
}

}  // namespace corvane::control
