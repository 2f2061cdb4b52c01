#include "show/file/sites.hpp"

#include "show/file/document.hpp"
#include "show/file/limits.hpp"
#include "show/file/node_keys.hpp"

namespace corvane::show::file {
namespace {

/// There is one show time and one patch, so these are the whole show's to provide.
bool stays_behind(const std::pair<Role, Table>& block) {
  return block.first != Role::network_switch && block.first != Role::device;
}

Part read_part(Table& top) {
  if (!top.blocks("site").empty()) top.reject("a site cannot have sites of its own; list them all in the outer show");
  Show overruled;
  read_settings(top, overruled);
  Part part(top);
  top.finish();
  std::erase_if(part.nodes, stays_behind);
  return part;
}

}  // namespace

std::vector<Part> Sites::read(std::span<Table> blocks, const Part& outer, std::optional<std::size_t> first) {
  std::vector<Part> parts;
  for (Table& block : blocks) {
    const std::vector<std::string> names = names_defined(block);
    const Document& document = open(block);
    for (std::size_t member = 0; member < names.size(); ++member) {
      Table top(document.top, document.path, prefix_for(names[member], block));
      Part part = read_part(top);
      block.speak_for(member);
      Link cable = outer.defaults.at("switch").link;
      block.within("link", [&](Table& keys) { read_link_keys(keys, cable); });
      part.uplink = {block.need("uplink"), member, names.size(), cable};
      if (prefixes_.size() <= first.value_or(prefixes_.size())) parts.push_back(std::move(part));
    }
    block.finish();
  }
  if (first > prefixes_.size()) {
    outer.place.reject("the show has {} sites, not {}; lower --sites", prefixes_.size(), *first);
  }
  return parts;
}

const Sites::Document& Sites::open(Table& block) {
  const Value named = block.need("show");
  const std::string path = (std::filesystem::path(block.file).parent_path() / named.text()).string();
  const Result<std::string> text = read_text(path);
  if (!text) named.reject("{}", text.error().message);
  WorkLimit::count(2 * text->size() * WorkLimit::kStepsPerByte, named);
  Result<toml::table> top = parse_toml(*text, path);
  if (!top) throw Mistake{top.error()};
  return documents_.emplace_back(Document{path, std::move(*top)});
}

/// A site's patterns reach whatever begins with its prefix, so no prefix may begin with another.
std::string_view Sites::prefix_for(const std::string& name, const Place& place) {
  if (prefixes_.size() == kMostSites) place.reject("a show can have {} sites at most; split it", kMostSites);
  const std::string prefix = name + '-';
  for (const std::string& taken : prefixes_) {
    if (!taken.starts_with(prefix) && !prefix.starts_with(taken)) continue;
    place.reject("the sites \"{}*\" and \"{}*\" would share names; rename one of them", taken, prefix);
  }
  return prefixes_.emplace_back(prefix);
}

}  // namespace corvane::show::file
