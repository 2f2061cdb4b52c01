#include "show/boxes.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "show/box_names.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

Result<> check_unused(const Show& show, std::string_view box) {
  const auto boxes = box_names_of(show);
  for (NodeId id = 0; id < boxes.size(); ++id) {
    if (std::ranges::count(boxes[id], box) > 0)
      return fail("{} is in the show already, as {}", box, show.nodes[id].name);
  }
  return {};
}

}  // namespace

Result<Show> with_spare(const Show& running, std::string_view node, std::string_view spare) {
  Show file = without_removed(running);
  const std::optional<NodeId> place = find_node(file, node);
  if (!place) return fail("the show has no node named \"{}\"; {}", node, suggestion(node, names_of(file.nodes)));
  Node& replaced = file.nodes[*place];
  if (replaced.role != Role::device && replaced.role != Role::grandmaster) {
    return fail("only a device or a grandmaster can be replaced, and {} is neither", node);
  }
  return check_unused(file, spare).map([&] {
    replaced.box = spare;
    return std::move(file);
  });
}

/// By way of the file's text, so that the new node gets every default and every check that a file's would.
Result<Show> with_adopted(const Show& running, const Adoption& adoption) {
  Show file = without_removed(running);
  if (const Result<> unused = check_unused(file, adoption.box); !unused) return tl::unexpected(unused.error());
  const std::string& name = adoption.name.empty() ? adoption.box : adoption.name;
  if (name.find('{') != std::string::npos) return fail("a box can have only one name, and not a pattern");

  std::string block = adoption.is_grandmaster ? "\n[[grandmaster]]\n" : "\n[[device]]\n";
  const auto put = [&](std::string_view key, const std::string& text) {
    const std::string quoted = nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    if (!text.empty()) block += fmt::format("{} = {}\n", key, quoted);
  };
  put("name", name);
  put("box", name == adoption.box ? "" : adoption.box);
  put("kind", adoption.kind);
  // The text lists each switch of a pair by itself.
  const std::string& pair = adoption.network_switch;
  put("red", adoption.red.empty() && !pair.empty() ? pair + "-red" : adoption.red);
  put("blue", adoption.blue.empty() && !pair.empty() ? pair + "-blue" : adoption.blue);
  if (adoption.outputs) block += fmt::format("outputs = {}\n", *adoption.outputs);

  const LoadOptions options{.latency = running.latency, .sent_to = &running};
  Result<Show> adopted = parse_show(to_toml(file) + block, "adopted", options);
  if (adopted) adopted->written_latency = running.written_latency;
  return std::move(adopted).map_error([](const Error& error) {
    const std::size_t place_ends = error.message.starts_with("adopted:") ? error.message.find(": ") + 2 : 0;
    return Error{error.message.substr(place_ends)};
  });
}

}  // namespace corvane::show
