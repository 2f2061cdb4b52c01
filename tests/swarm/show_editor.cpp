#include "swarm/show_editor.hpp"

#include <algorithm>
#include <sstream>

#include "show/export.hpp"
#include "swarm/plant.hpp"

namespace corvane::swarm {
namespace {

std::string text_at(const toml::node& block, std::string_view key) { return block.at_path(key).value_or(""); }
int number_at(const toml::node& block, std::string_view key) { return block.at_path(key).value_or(0); }
std::string first_name(const toml::node& block) { return block.at_path("was").value_or(text_at(block, "name")); }

bool is_audio(const toml::table& stream) { return stream.contains("channels"); }

/// Some sort before the plant's own names, and some after.
std::string new_name(std::string_view kind, Dice& dice) {
  return fmt::format("{}-{}-{}", dice.one_of<std::string>({"a", "new"}), kind, dice.below(1'000'000));
}

void erase_blocks(toml::array& blocks, auto unwanted) {
  for (auto block = blocks.begin(); block != blocks.end();) block = unwanted(*block) ? blocks.erase(block) : block + 1;
}

void shuffle(toml::array& blocks, Dice& dice) {
  for (std::size_t left = blocks.size(); left > 1; --left) {
    std::swap(*blocks[left - 1].as_table(), *blocks[dice.below(left)].as_table());
  }
}

}  // namespace

ShowEditor::ShowEditor(const show::Show& show) : file_(toml::parse(to_toml(show))) {
  for (const show::Node& node : show.nodes) {
    if (node.votes()) voters_.insert(node.name);
  }
  voters_left_ = voters_;
  // Half the crews edit an export, which has ids, and half a file of their own.
  if (show.nodes.size() % 2 == 0) return;
  for (const char* kind : {"switch", "grandmaster", "controller", "device", "stream", "wall"}) {
    if (!file_.contains(kind)) continue;
    for (toml::node& block : blocks(kind)) block.as_table()->erase("id");
  }
}

void ShowEditor::edit(Dice& dice) {
  using Edit = void (ShowEditor::*)(Dice&);
  const std::vector<Edit> edits{&ShowEditor::add_device,      &ShowEditor::add_stream,
                                &ShowEditor::add_stream,      &ShowEditor::add_route,
                                &ShowEditor::add_route,       &ShowEditor::drop_route,
                                &ShowEditor::rename_anything, &ShowEditor::swap_names_of_streams,
                                &ShowEditor::rename_anything, &ShowEditor::change_channels,
                                &ShowEditor::change_sender,   &ShowEditor::change_outputs,
                                &ShowEditor::remove_stream,   &ShowEditor::remove_device};
  just_added_.clear();
  for (int n = dice.between(1, 5); n > 0; --n) (this->*dice.one_of(edits))(dice);
  change_backups(dice);
  for (const char* kind : {"device", "stream"}) shuffle(blocks(kind), dice);
}

void ShowEditor::rename_and_reuse(Dice& dice) {
  toml::table& stream = any("stream", dice);
  if (stream.contains("was")) return;
  rename("stream", stream, new_name("name", dice));
  if (dice.chance(0.5)) reuse_old_name(stream, dice);
}

std::vector<std::string> ShowEditor::forget_renames(Dice& dice) {
  std::set<std::string> ends;
  for (std::size_t each = 0, count = blocks("stream").size(); each < count; ++each) {
    toml::table& stream = *blocks("stream")[each].as_table();
    if (!stream.contains("was")) continue;
    if (dice.chance(0.7)) reuse_old_name(stream, dice);
    ends.insert(text_at(stream, "from"));
    for (const toml::node& route : blocks("route")) {
      const std::string name = text_at(route, "stream");
      if (name == text_at(stream, "name") || name == text_at(stream, "was")) ends.insert(text_at(route, "to"));
    }
    stream.erase("was");
  }
  std::vector<std::string> devices;
  for (const toml::node& device : blocks("device")) {
    if (ends.contains(text_at(device, "name"))) devices.push_back(first_name(device));
  }
  return devices;
}

/// The new stream has the same sender and format, so its SSRC is the old stream's in a file that lacks the `was`.
void ShowEditor::reuse_old_name(toml::table renamed, Dice& dice) {
  const std::string name = text_at(renamed, "name");
  const std::string old = text_at(renamed, "was");
  if (std::ranges::any_of(blocks("stream"), [&](const toml::node& it) { return text_at(it, "name") == old; })) return;
  renamed.insert_or_assign("name", old);
  renamed.erase("was");
  renamed.erase("id");
  renamed.erase("card_inputs");
  blocks("stream").push_back(std::move(renamed));
  for (toml::node& route : blocks("route")) {
    if (text_at(route, "stream") == name && dice.chance(0.3)) route.as_table()->insert_or_assign("stream", old);
  }
}

void ShowEditor::change_own_latency(Dice& dice) {
  toml::table& device = any("device", dice);
  if (device.erase("latency") == 0 || dice.chance(0.5)) device.insert("latency", random_own_latency(dice));
}

void ShowEditor::set_box(const std::string& first_name_of_device, const std::string& box) {
  for (toml::node& device : blocks("device")) {
    if (first_name(device) == first_name_of_device) device.as_table()->insert_or_assign("box", box);
  }
}

std::vector<std::string> ShowEditor::first_names_of_devices() {
  std::vector<std::string> names;
  for (const toml::node& device : blocks("device")) names.push_back(first_name(device));
  return names;
}

std::vector<std::string> ShowEditor::nodes_added_since(ShowEditor& earlier) {
  std::vector<std::string> names;
  for (const char* kind : {"switch", "device"}) {
    for (const toml::node& node : blocks(kind)) {
      const auto is_same = [&](const toml::node& other) { return first_name(other) == first_name(node); };
      if (std::ranges::none_of(earlier.blocks(kind), is_same)) names.push_back(text_at(node, "name"));
    }
  }
  return names;
}

std::string ShowEditor::text() const { return (std::ostringstream() << file_ << '\n').str(); }

toml::array& ShowEditor::blocks(std::string_view kind) {
  return *file_.emplace<toml::array>(kind).first->second.as_array();
}

toml::table& ShowEditor::any(std::string_view kind, Dice& dice) {
  return *blocks(kind)[dice.below(blocks(kind).size())].as_table();
}

void ShowEditor::rename(std::string_view kind, toml::table& block, const std::string& to) {
  const std::string from = text_at(block, "name");
  block.emplace("was", from);
  block.insert_or_assign("name", to);
  const auto follow = [&](std::string_view in, std::string_view key, const std::string& suffix = "") {
    for (toml::node& other : blocks(in)) {
      if (text_at(other, key) == from + suffix) other.as_table()->insert_or_assign(key, to + suffix);
    }
  };
  if (kind == "stream") follow("route", "backup");
  if (kind == "stream") return follow("route", "stream");
  follow("stream", "from");
  follow("route", "to");
  follow("switch", "uplink");
  for (const char* suffix : {".red", ".blue", ".up"}) follow("link", "name", suffix);
  for (const char* host : {"device", "grandmaster", "controller", "wall"}) {
    if (!file_.contains(host)) continue;
    for (const char* leg : {"red", "blue"}) follow(host, leg);
  }
}

void ShowEditor::remove_where(std::string_view kind, std::string_view key, const std::string& value) {
  erase_blocks(blocks(kind), [&](const toml::node& block) { return text_at(block, key) == value; });
}

// ---- The edits

void ShowEditor::add_device(Dice& dice) {
  toml::table device{{"name", new_name("box", dice)}, {"kind", "amplifier"}, {"outputs", 4}};
  for (const char* leg : {"red", "blue"}) {
    std::string above = text_at(any("device", dice), leg);
    if (dice.chance(0.2)) {
      blocks("switch").push_back(toml::table{{"name", new_name("switch", dice)}, {"network", leg}, {"uplink", above}});
      above = text_at(blocks("switch").back(), "name");
    }
    device.insert(leg, above);
  }
  const std::string name = text_at(device, "name");
  just_added_.insert(name);
  blocks("device").push_back(std::move(device));
  if (const toml::table* stream = dice.chance(0.6) ? &any("stream", dice) : nullptr; stream && is_audio(*stream)) {
    blocks("route").push_back(toml::table{
        {"stream", text_at(*stream, "name")}, {"to", name}, {"output", 1}, {"first_channel", 1}, {"channels", 1}});
  }
  if (dice.chance(0.5))
    blocks("stream").push_back(toml::table{{"name", new_name("feed", dice)}, {"from", name}, {"channels", 2}});
}

/// It may have the name of one that was removed, and is another stream all the same.
void ShowEditor::add_stream(Dice& dice) {
  std::string name = new_name("feed", dice);
  if (!removed_streams_.empty() && dice.chance(0.5)) {
    name = removed_streams_.back();
    removed_streams_.pop_back();
  }
  const auto has_it = [&](const toml::node& stream) { return text_at(stream, "name") == name; };
  if (std::ranges::any_of(blocks("stream"), has_it)) name += "-again";
  const std::string sender = text_at(any("device", dice), "name");
  blocks("stream").push_back(
      toml::table{{"name", name}, {"from", sender}, {"channels", dice.one_of<int>({1, 1, 2, 4})}});
}

void ShowEditor::add_route(Dice& dice) {
  const toml::table& device = any("device", dice);
  const toml::table& stream = any("stream", dice);
  if (!is_audio(stream)) return;
  const int output = dice.between(1, number_at(device, "outputs"));
  if (text_at(device, "kind") == "led-processor") return;
  erase_blocks(blocks("route"), [&](const toml::node& route) {
    return text_at(route, "to") == text_at(device, "name") && number_at(route, "output") == output;
  });
  blocks("route").push_back(toml::table{{"stream", text_at(stream, "name")},
                                        {"to", text_at(device, "name")},
                                        {"output", output},
                                        {"first_channel", dice.between(1, number_at(stream, "channels"))},
                                        {"channels", 1}});
}

/// Of the routes that have one, so a file with none uses up no draw. A backup that no longer fits is dropped.
void ShowEditor::change_backups(Dice& dice) {
  for (toml::node& node : blocks("route")) {
    toml::table& route = *node.as_table();
    if (!route.contains("backup")) continue;
    if (dice.chance(0.2)) route.insert_or_assign("backup", text_at(any("stream", dice), "name"));
    const auto fits = [&](const toml::node& stream) {
      return text_at(stream, "name") == text_at(route, "backup") &&
             text_at(stream, "name") != text_at(route, "stream") && is_audio(*stream.as_table());
    };
    if (std::ranges::any_of(blocks("stream"), fits) && dice.chance(0.9)) continue;
    route.erase("backup");
    route.erase("backup_first_channel");
  }
}

void ShowEditor::drop_route(Dice& dice) {
  toml::array& routes = blocks("route");
  if (!routes.empty()) routes.erase(routes.begin() + dice.between(0, static_cast<int>(routes.size()) - 1));
}

void ShowEditor::rename_anything(Dice& dice) {
  const auto kind = dice.one_of<std::string>({"device", "device", "stream", "stream", "switch", "grandmaster"});
  toml::table& block = any(kind, dice);
  if (!block.contains("was") && !just_added_.contains(text_at(block, "name")))
    rename(kind, block, new_name("name", dice));
}

void ShowEditor::swap_names_of_streams(Dice& dice) {
  toml::table& one = any("stream", dice);
  toml::table& other = any("stream", dice);
  if (&one == &other || one.contains("was") || other.contains("was")) return;
  rename("stream", one, "for-a-moment");
  rename("stream", other, text_at(one, "was"));
  rename("stream", one, text_at(other, "was"));
}

void ShowEditor::change_channels(Dice& dice) {
  toml::table& stream = any("stream", dice);
  if (!is_audio(stream) || stream.contains("sdp") || stream.contains("wav")) return;
  const int channels = dice.one_of<int>({1, 2, 4, 8});
  if (stream.contains("card_inputs")) {
    stream.insert_or_assign("card_inputs", fmt::format("{}-{}", free_input_, free_input_ + channels - 1));
    free_input_ += channels;
  }
  stream.insert_or_assign("channels", channels);
  erase_blocks(blocks("route"), [&](const toml::node& route) {
    return text_at(route, "stream") == text_at(stream, "name") && number_at(route, "first_channel") > channels;
  });
}

void ShowEditor::change_sender(Dice& dice) {
  any("stream", dice).insert_or_assign("from", text_at(any("device", dice), "name"));
}

void ShowEditor::change_outputs(Dice& dice) {
  toml::table& device = any("device", dice);
  const int outputs = dice.between(2, 6);
  device.insert_or_assign("outputs", outputs);
  erase_blocks(blocks("route"), [&](const toml::node& route) {
    return text_at(route, "to") == text_at(device, "name") && number_at(route, "output") > outputs;
  });
}

void ShowEditor::remove_stream(Dice& dice) {
  if (blocks("stream").size() < 2) return;
  const toml::table& stream = any("stream", dice);
  const std::string name = text_at(stream, "name");
  if (!stream.contains("was")) removed_streams_.push_back(name);
  remove_where("route", "stream", name);
  remove_where("stream", "name", name);
}

/// A removed voter still counts, so removing one could rightly leave the plant unlocked. A file with no voter is
/// refused.
void ShowEditor::remove_device(Dice& dice) {
  const toml::table& device = any("device", dice);
  const std::string name = text_at(device, "name");
  const auto sends = [&](const toml::node& stream) { return text_at(stream, "from") == name; };
  if ((is_voter(first_name(device)) && (!may_remove_voters_ || voters_left_.size() == 1)) ||
      std::ranges::all_of(blocks("stream"), sends))
    return;
  voters_left_.erase(first_name(device));
  for (const toml::node& stream : blocks("stream")) {
    if (sends(stream)) remove_where("route", "stream", text_at(stream, "name"));
  }
  remove_where("stream", "from", name);
  remove_where("route", "to", name);
  for (const char* suffix : {".red", ".blue"}) remove_where("link", "name", name + suffix);
  remove_where("device", "name", name);
}

}  // namespace corvane::swarm
