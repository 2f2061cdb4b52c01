#include "show/file/table.hpp"

#include "show/file/limits.hpp"

namespace corvane::show::file {

Table::Table(const toml::table& table, std::string_view path, std::string_view prefix)
    : Place{path, table.source().begin.line}, table_(&table), prefix_(prefix) {}

const toml::node* Table::ask(std::string_view key) {
  asked_.push_back(key);
  return table_->get(key);
}

bool Table::was_asked(std::string_view key) const { return std::ranges::find(asked_, key) != asked_.end(); }

std::optional<Value> Table::find(std::string_view key) {
  const toml::node* node = ask(key);
  return node ? std::optional(Value(*node, key, file, member_, prefix_)) : std::nullopt;
}

Value Table::need(std::string_view key) {
  if (const auto value = find(key)) return *value;
  for (const auto& [other, node] : *table_) {
    if (!was_asked(other) && is_near(other, key)) reject_unknown(other);
  }
  reject("`{0}` is missing; add `{0} = ...`", key);
}

void Table::within(std::string_view key, const std::function<void(Table&)>& reader) {
  const toml::node* node = ask(key);
  if (!node) return;
  if (!node->is_table()) Value(*node, key, file).expected("a table, written { key = value, ... }");
  Table inner(*node->as_table(), file, prefix_);
  inner.member_ = member_;
  reader(inner);
  inner.finish();
}

std::vector<Table> Table::blocks(std::string_view key) {
  const toml::node* node = ask(key);
  if (!node) return {};
  const toml::array* list = node->as_array();
  if (!list || !(list->empty() || list->is_array_of_tables())) {
    Value(*node, key, file).expected(fmt::format("blocks, each headed [[{}]]", key));
  }
  WorkLimit::count(list->size() * (WorkLimit::kStepsPerName + sizeof(Table) * WorkLimit::kStepsPerByte), *this);
  std::vector<Table> tables;
  for (const toml::node& each : *list) tables.emplace_back(*each.as_table(), file, prefix_);
  return tables;
}

std::string Table::as_typed(std::string_view verb, const std::vector<std::string_view>& omitted) const {
  std::string words = (*table_)[verb].value_or("");
  for (const auto& [key, node] : *table_) {
    if (key == verb || std::ranges::count(omitted, key.str()) > 0) continue;
    words += fmt::format(" {}={}", key.str(), Value(node, key, file).as_typed());
  }
  return words;
}

void Table::finish() const {
  for (const auto& [key, node] : *table_) {
    if (!was_asked(key)) reject_unknown(key);
  }
}

void Table::reject_unknown(const toml::key& key) const {
  std::vector<std::string_view> known;
  for (const std::string_view each : asked_) {
    if (std::ranges::find(known, each) == known.end()) known.push_back(each);
  }
  Place{file, key.source().begin.line}.reject("unknown key `{}`; {}", key.str(), suggestion(key, known));
}

}  // namespace corvane::show::file
