#include "deploy/folder.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "deploy/switches.hpp"
#include "deploy/tree.hpp"
#include "deploy/written_trees.hpp"
#include "os/key_file.hpp"
#include "show/export.hpp"
#include "show/file/document.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"
#include "show/wav_place.hpp"
#include "show/words.hpp"

namespace corvane::deploy {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr char kIndex[] = "deployment.json";
constexpr char kKeys[] = "show.key";
constexpr char kTokens[] = "tokens";

Result<> check_names(const show::Show& show, const show::Machines& machines) {
  std::vector<std::string_view> names;
  for (const show::Machine& machine : machines.list) {
    names.insert(names.end(), {machine.name, machine.host});
    if (!machine.outside_host.empty()) names.emplace_back(machine.outside_host);
    for (const Leg leg : kLegs) {
      if (joining_of(machines) != Joining::trunks || !show::find_box(show, switch_name(machine, leg))) continue;
      return fail("a node and a switch of the machine {} would both be called {}; rename one", machine.name,
                  switch_name(machine, leg));
    }
  }
  for (const show::Node& node : show.nodes) names.emplace_back(node.name);
  for (const std::string_view name : names) {
    if (Result<> plain = check_name(name); !plain) return plain;
  }
  return {};
}

/// An empty index, for a folder that holds at most the keys, tokens and authority to use.
Result<Json> earlier_index(const fs::path& out, bool is_first) {
  if (fs::exists(out / kIndex)) return Json::parse(std::ifstream(out / kIndex));
  const auto is_foreign = [](const fs::path& it) {
    return it.filename() != kKeys && it.filename() != kTokens && it.stem() != kAuthority;
  };
  if (fs::exists(out) && std::any_of(fs::directory_iterator(out), {}, is_foreign)) {
    return fail("{} holds other files; choose a new folder", out.string());
  }
  if (fs::exists(out / kKeys) && !is_first) {
    return fail(
        "{} has a plant's keys but no {}, which says which box has had which name; use that plant's whole folder, or "
        "add --first if these keys have never been deployed",
        out.string(), kIndex);
  }
  return Json{{"machines", Json::array()}};
}

auto damaged_index(const fs::path& out) {
  return fail(
      "{} is damaged; put back a copy, or if no node was ever renamed, move show.key, tokens and authority.* to a new "
      "folder and use that with --first",
      (out / kIndex).string());
}

template <class Read>
auto with_index(const fs::path& out, Read read) -> decltype(read(Json())) {
  std::ifstream file(out / kIndex);
  if (!file) return fail("{} has no {}; name the --out of `corvane deploy`", out.string(), kIndex);
  try {
    return read(Json::parse(file));
  } catch (const Json::exception&) {
    return damaged_index(out);
  }
}

using Names = std::vector<std::string>;

/// One node of the last deployment.
struct Service {
  std::string name;
  std::string machine;
  Names former_names;  ///< of its node, oldest first
  std::optional<std::uint32_t> number{};
};
using Services = std::map<std::string, Service>;  ///< by their nodes' names

/// What the nodes of a show have from the last deployment.
struct Earlier {
  Homes homes;
  show::Show installed;                  ///< see Deployment::show
  std::vector<Names> former_names;       ///< by node
  std::vector<std::uint32_t> numbers{};  ///< see Deployment::numbers
};

/// The index of f7a7247f lists no former names, but the controller's copy of the show has each node's last.
void add_former_names(Json& index, const fs::path& out) {
  for (const Json& holder : index.at("machines")) {
    const fs::path file = out / holder.at("name").get<std::string>() / "etc/corvane/show.toml";
    const Result<toml::table> show = show::file::read_text(file).and_then(
        [&](const std::string& text) { return show::file::parse_toml(text, file); });
    if (!show) continue;
    std::map<std::string, Names> former_names;
    for (const char* role : {"device", "grandmaster", "controller"}) {
      for (std::size_t n = 0; const auto node = (*show)[role][n]; ++n) {
        if (node["was"]) former_names[node["name"].value_or("")] = {node["was"].value_or("")};
      }
    }
    for (Json& machine : index.at("machines")) {
      for (Json& node : machine.at("nodes"))
        node.emplace("former_names", former_names[node.value("renamed_to", node.at("name").get<std::string>())]);
    }
    return;
  }
}

/// Without its history, a name that has passed from one node to another may be either's box.
Result<> check_history(const Json& index, const show::Show& show, const fs::path& out) {
  const auto has_history = [](const Json& machine) { return machine.contains("/nodes/0/former_names"_json_pointer); };
  if (!fs::exists(out / kKeys) || std::ranges::any_of(index.at("machines"), has_history)) return {};
  for (const show::Node& node : show.nodes) {
    const std::optional<NodeId> heir = node.was == node.name ? std::nullopt : show::find_node(show, node.was);
    if (!heir || !show.nodes[*heir].box.empty()) continue;
    return fail(
        "{} has a plant's keys, but does not say which box is called {}; use that plant's whole folder, or for a new "
        "plant remove the `was` of {}",
        out.string(), node.was, node.name);
  }
  return {};
}

/// A `was` stays in the file long after its rename, and that name may have gone to another node since. As in
/// show::revise(), it renames unless the node of this name has it already.
bool is_newly_renamed(const show::Node& node, const Services& services) {
  if (node.was == node.name || !services.contains(node.was)) return false;
  if (!services.contains(node.name)) return true;
  const Service& namesake = services.at(node.name);
  return namesake.former_names.empty() || namesake.former_names.back() != node.was;
}

/// Those whose nodes are still in the show, by the names that it gives them now.
Services kept_services(const Json& index, const show::Show& show) {
  Services services;
  for (const Json& machine : index.at("machines")) {
    for (const Json& node : machine.at("nodes")) {
      const std::string name = node.at("name");
      Service& service = services[node.value("renamed_to", name)];
      service = {name, machine.at("name"), node.value("former_names", Names{})};
      if (node.contains("number")) service.number = node.at("number");
    }
  }
  Services unclaimed = services;
  Services kept;
  for (const show::Node& node : show.nodes) {
    if (is_newly_renamed(node, services) && unclaimed.erase(node.was) > 0) kept[node.name] = services.at(node.was);
  }
  for (const show::Node& node : show.nodes) kept.insert(unclaimed.extract(node.name));
  return kept;
}

/// A new node gets the least that is free, so that it changes no other's addresses.
std::vector<std::uint32_t> numbers_of(const show::Show& show, const Services& kept) {
  std::set<std::uint32_t> taken;
  for (const auto& [name, service] : kept) {
    if (service.number) taken.insert(*service.number);
  }
  std::vector<std::uint32_t> numbers;
  std::uint32_t next = 0;
  for (const show::Node& node : show.nodes) {
    const auto own = kept.find(node.name);
    while (taken.contains(next)) ++next;
    numbers.push_back(own != kept.end() && own->second.number ? *own->second.number : next++);
  }
  return numbers;
}

/// A service, its keys and its disk go by its name, so they keep that when the show renames the node. The plant takes a
/// box with any name that a node has had for that node's, so no new box may get one of those.
Result<Earlier> read_earlier(const Json& index, const show::Show& show) {
  const Services kept = kept_services(index, show);
  Earlier earlier{{}, show, {}, numbers_of(show, kept)};
  std::map<std::string, std::string> holders;
  for (const show::Node& node : show.nodes) {
    const auto own = kept.find(node.name);
    Names& former = earlier.former_names.emplace_back(own == kept.end() ? Names{} : own->second.former_names);
    if (!node.was.empty() && (former.empty() || former.back() != node.was)) former.push_back(node.was);
    if (own == kept.end()) continue;
    earlier.homes[node.name] = own->second.machine;
    holders[own->second.name] = node.name;
    for (const std::string& name : former) holders[name] = node.name;
  }
  for (show::Node& node : earlier.installed.nodes) {
    if (kept.contains(node.name)) {
      node.name = kept.at(node.name).name;
    } else if (holders.contains(node.name)) {
      if (node.box.empty() || holders.contains(node.box) || show::find_node(show, node.box)) {
        return fail(
            "a box called {0} would take the place of {1}, which had that name; give the new {0} another name, "
            "or a `box` of its own",
            node.name, holders.at(node.name));
      }
      node.name = node.box;
    }
  }
  return earlier;
}

/// A renamed node may now have another machine's name. Only the crew knows whether the machines were renamed too.
Result<> check_renamed(const show::Show& show, const show::Machines& machines, const Earlier& earlier) {
  const auto is_listed = [&](const std::string& name) {
    return std::ranges::count(machines.list, name, &show::Machine::name) > 0;
  };
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const std::string& name = show.nodes[id].name;
    const auto home = earlier.homes.find(name);
    const bool is_renamed =
        earlier.installed.nodes[id].name != name || std::ranges::count(earlier.former_names[id], name) > 0;
    if (home == earlier.homes.end() || home->second == name || !is_renamed) continue;
    const auto holds_it = [&](const show::Machine& it) { return show::matches_any(it.holds, name); };
    if (is_listed(name) && is_listed(home->second) && std::ranges::none_of(machines.list, holds_it)) {
      return fail(
          "{0} has been renamed, and its disk is on the machine {1}, not {0}; give the one that is to run it `holds = "
          "[\"{0}\"]`",
          name, home->second);
    }
  }
  return {};
}

Json index_of(const show::Show& original, const std::vector<Names>& former_names, const Deployment& deployment) {
  Json machines = Json::array();
  for (const show::Machine& machine : deployment.machines.list) {
    Json nodes = Json::array();
    for (const NodeId id : deployment.placement[machines.size()]) {
      const show::Node& node = deployment.show.nodes[id];
      nodes.push_back({{"name", node.name}, {"role", show::word_for(node.role, show::kRoleWords)}});
      if (original.nodes[id].name != node.name) nodes.back()["renamed_to"] = original.nodes[id].name;
      nodes.back()["former_names"] = former_names[id];
      if (joining_of(deployment.machines) == Joining::trunks) nodes.back()["number"] = deployment.numbers[id];
    }
    machines.push_back({{"name", machine.name}, {"host", machine.host}, {"nodes", nodes}});
  }
  return {
      {"controllers", deployment.controller_urls()}, {"etcd", deployment.etcd_members() > 0}, {"machines", machines}};
}

Result<> keep_secrets(const fs::path& out, Deployment& deployment) {
  const auto keep = [](const fs::path& file, const std::string& fresh) {
    return fs::exists(file) ? Result<>() : os::write_secret_file(file, fresh);
  };
  // A file with nothing in it would pass for an accident.
  const std::string first_tokens = fmt::format("operator crew {:02x}\n# To revoke a token for good, delete its line.\n",
                                               fmt::join(os::random_key(), ""));
  return keep(out / kKeys, os::text_of(new_show_keys()))
      .and_then([&] { return keep(out / kTokens, first_tokens); })
      .and_then([&] { return os::read_key_file(out / kKeys); })
      .and_then([&](control::Keyring keys) {
        deployment.keys = std::move(keys);
        return show::file::read_text(out / kTokens);
      })
      .and_then([&](std::string tokens) {
        deployment.tokens = std::move(tokens);
        return keep_authority(out);
      })
      .map([&](KeyPair authority) { deployment.authority = std::move(authority); });
}

/// Services run as users of their own, so no mode may depend on the writer's umask.
void make_folders(const fs::path& root, const fs::path& file) {
  fs::path folder = root.parent_path();
  for (const fs::path& part : root.filename() / file.parent_path()) {
    folder /= part;
    if (fs::create_directory(folder)) fs::permissions(folder, fs::perms(0755));
  }
}

Result<> write_file(const fs::path& path, const File& file) {
  return os::write_secret_file(path, file.text).map([&] {
    if (file.kind != File::Kind::secret)
      fs::permissions(path, fs::perms(file.kind == File::Kind::script ? 0755 : 0644));
  });
}

/// A sender needs its own WAV files, and a controller checks them all. So does a receiver in a rehearsal.
void copy_wavs(const Deployment& deployment, show::MachineId machine, const fs::path& root) {
  for (const show::Stream& stream : deployment.show.streams) {
    const auto needs_it = [&](NodeId it) {
      return it == stream.sender || deployment.has_test_signal ||
             deployment.show.nodes[it].role == show::Role::controller;
    };
    if (stream.wav.empty() || std::ranges::none_of(deployment.placement[machine], needs_it)) continue;
    const fs::path copy = "etc/corvane" / show::deployed_name(stream.wav_name);
    make_folders(root, copy);
    fs::copy_file(stream.wav, root / copy, fs::copy_options::skip_existing);
    fs::permissions(root / copy, fs::perms(0644));
  }
}

/// A controller with an empty store has only its file to tell which node a service's name means.
show::Show with_former_names(show::Show show, const Earlier& earlier) {
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    show::Node& node = show.nodes[id];
    for (const std::string& name : earlier.former_names[id]) {
      if (name != node.name && name != node.was && std::ranges::count(node.earlier_names, name) == 0)
        node.earlier_names.push_back(name);
    }
  }
  return show;
}

Result<std::string> text_with_wavs_beside_it(show::Show show, const fs::path& out) {
  std::map<fs::path, fs::path> originals;
  for (show::Stream& stream : show.streams) {
    if (stream.wav.empty()) continue;
    const fs::path original = fs::weakly_canonical(std::exchange(stream.wav, show::deployed_name(stream.wav_name)));
    if (*original.lexically_relative(fs::weakly_canonical(fs::absolute(out))).begin() != "..")
      return fail("{} is in the folder that is written afresh; keep the show and its files elsewhere",
                  original.string());
    if (const fs::path& other = originals.try_emplace(stream.wav, original).first->second; other != original)
      return fail("{} and {} would be the same file on a machine; rename one", other.string(), original.string());
  }
  return show::to_toml(show);
}

std::string switches_in(const fs::path& root) {
  const fs::path folder = root / "etc/corvane/switches";
  return show::file::read_text(folder / "red.toml").value_or("") +
         show::file::read_text(folder / "blue.toml").value_or("");
}

/// A machine's folder may be copied again long after a token was revoked, so where it can it has the plant's own file.
void share_tokens(const fs::path& out, const fs::path& copy) {
  if (!fs::exists(copy)) return;
  const fs::path link = copy.string() + ".link";
  std::error_code cannot;
  fs::create_hard_link(fs::canonical(out / kTokens), link, cannot);
  if (!cannot) fs::permissions(link, fs::status(copy).permissions(), cannot);
  cannot ? void(fs::remove(link)) : fs::rename(link, copy);
}

Result<> write_machine(Deployment& deployment, show::MachineId machine, const fs::path& out) {
  const fs::path root = out / deployment.machines.list[machine].name;
  const KeyPair earlier = read_key_pair(root / "etc/corvane" / kMachine);
  const std::string earlier_switches = switches_in(root);
  const bool had_overlays = fs::exists(root / "etc/corvane/network");
  const bool has_trunks = joining_of(deployment.machines) == Joining::trunks;
  deployment.was_joined_otherwise |= had_overlays || (!has_trunks && !earlier_switches.empty());
  fs::remove_all(root / "etc/corvane");
  fs::remove(root / "etc/systemd/system/corvane_network.service");
  copy_wavs(deployment, machine, root);
  for (const auto& [path, file] : files_of(deployment, machine, earlier)) {
    make_folders(root, path);
    if (Result<> written = write_file(root / path, file); !written) return written;
  }
  share_tokens(out, root / "etc/corvane" / kTokens);
  if (!earlier_switches.empty() && switches_in(root) != earlier_switches)
    deployment.changed_switches.push_back(deployment.machines.list[machine].name);
  return {};
}

Result<Deployment> write_all(const show::Show& show, const show::Machines& machines, const fs::path& out,
                             const Choices& choices) {
  Result<Json> index = check_names(show, machines).and_then([&] { return earlier_index(out, choices.is_first); });
  if (!index) return tl::unexpected(index.error());
  add_former_names(*index, out);
  if (const Result<> known = check_history(*index, show, out); !known) return tl::unexpected(known.error());
  Result<Earlier> earlier = read_earlier(*index, show);
  if (!earlier) return tl::unexpected(earlier.error());
  const Result<std::string> show_file = text_with_wavs_beside_it(with_former_names(show, *earlier), out);
  if (!show_file) return tl::unexpected(show_file.error());
  if (!check_names(earlier->installed, machines)) return damaged_index(out);
  const Result<Placement> placement =
      check_renamed(show, machines, *earlier).and_then([&] { return place(show, machines, earlier->homes); });
  if (!placement) return tl::unexpected(placement.error());
  const bool had_etcd = index->value("etcd", index->value("controllers", Names{}).size() > 1);
  Deployment deployment{std::move(earlier->installed), *show_file, machines, *placement, had_etcd};
  deployment.numbers = earlier->numbers;
  deployment.has_test_signal = choices.has_test_signal;
  for (const show::Node& node : show.nodes) {
    Result<std::vector<std::string>> options = options_of(machines, node.name);
    if (!options) return tl::unexpected(options.error());
    deployment.options.push_back(std::move(*options));
  }
  if (deployment.controller_urls().empty())
    return fail("{} has no controller to give its nodes their settings", show.name);
  if (deployment.etcd_members() > 0 && (machines.list.size() < 3 || machines.list[2].is_remote)) {
    return fail(
        "the controllers share etcd, which needs three machines to outlive one; list another that is not remote");
  }
  fs::create_directories(out);
  Result<> written = keep_secrets(out, deployment).and_then([&] {
    return write_file(out / kIndex, {index_of(show, earlier->former_names, deployment).dump(2) + "\n"});
  });
  for (std::size_t machine = 0; written && machine < machines.list.size(); ++machine) {
    written = write_machine(deployment, static_cast<show::MachineId>(machine), out);
  }
  return written.map([&] { return std::move(deployment); });
}

}  // namespace

Result<Deployment> write_deployment(const show::Show& show, const show::Machines& machines, const fs::path& out,
                                    const Choices& choices) {
  try {
    return write_all(show, with_hubs_kept(machines, out), out, choices);
  } catch (const fs::filesystem_error& error) {
    return fail("{}: {}", error.path1().string(), error.code().message());
  } catch (const Json::exception&) {
    return damaged_index(out);
  }
}

Result<std::map<std::string, Names>> read_placement(const fs::path& out) {
  return with_index(out, [](const Json& index) -> Result<std::map<std::string, Names>> {
    std::map<std::string, Names> placement;
    for (const Json& machine : index.at("machines")) {
      Names& nodes = placement[machine.at("name")];
      for (const Json& node : machine.at("nodes")) nodes.push_back(node.value("renamed_to", node.at("name")));
    }
    return placement;
  });
}

Result<CrewAccess> read_crew_access(const fs::path& out) {
  return with_index(out, [&](const Json& index) -> Result<CrewAccess> {
    for (const Json& machine : index.at("machines")) {
      const fs::path show = out / machine.at("name").get<std::string>() / "etc/corvane/show.toml";
      if (std::ifstream(show))
        return CrewAccess{index.at("controllers"), out / kTokens, (out / kAuthority).string() + ".crt", show};
    }
    return fail("no machine's folder in {} has a show.toml; run `corvane deploy` again", out.string());
  });
}

}  // namespace corvane::deploy
