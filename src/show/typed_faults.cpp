#include "show/typed_faults.hpp"

#include <algorithm>

#include "show/file/fault_reader.hpp"
#include "show/file/parse.hpp"

namespace corvane::show {
namespace {

TargetedFault read_targeted(file::Table& table, const Show& show, std::uint64_t draw) {
  TargetedFault found{file::read_fault(table, show), file::read_target(table, show, draw)};
  std::optional<Duration> length;
  table.read("for", length, 1ns, file::kLongestRun);
  table.find("note");
  const auto* on_node = std::get_if<NodeFault>(&found.fault);
  if (length && on_node && std::holds_alternative<PowerOff>(*on_node)) file::read_return(table);
  file::check_target(table, show, found.target, on_node == nullptr);
  table.finish();
  return found;
}

}  // namespace

Result<std::vector<TargetedFault>> parse_faults(std::span<const std::string> words, const Show& show) {
  const std::vector<std::string_view> verbs = file::fault_verbs();
  std::vector<TargetedFault> faults;
  while (!words.empty() || faults.empty()) {
    std::size_t length = words.empty() ? 0 : 1;
    while (length < words.size() && std::ranges::count(verbs, words[length]) == 0) ++length;
    Result<TargetedFault> fault = file::typed_event(words.first(length)).and_then([&](const toml::table& keys) {
      return catching(keys, words.front(),
                      [&](file::Table& table) { return read_targeted(table, show, faults.size()); });
    });
    if (!fault) return tl::unexpected(fault.error());
    faults.push_back(std::move(*fault));
    words = words.subspan(length);
  }
  return faults;
}

}  // namespace corvane::show
