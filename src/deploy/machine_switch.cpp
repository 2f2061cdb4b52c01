#include "deploy/machine_switch.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "os/key_file.hpp"
#include "show/added_block.hpp"
#include "show/file/parse.hpp"
#include "show/identity.hpp"
#include "wire/address_text.hpp"

namespace corvane::deploy {
namespace {

using show::in_quotes;
using show::file::Table;
using show::file::Value;

constexpr show::Word<Leg> kNetworks[] = {{"red", Leg::red}, {"blue", Leg::blue}};
constexpr std::int64_t kFastest = 1'000'000'000'000;

wire::Ipv4 read_address(Table& table) {
  const Value value = table.need("address");
  const std::optional<wire::Ipv4> address = wire::parse_ipv4(value.text());
  if (!address) value.expected("an IPv4 address");
  return *address;
}

MachineSwitch::Trunk read_trunk(Table& block) {
  MachineSwitch::Trunk trunk{.lower = block.need("lower").text()};
  block.read("host", trunk.host);
  if (!trunk.host.empty()) block.need("port").put(trunk.port, 1, 65'535);
  block.need("bits_per_second").put(trunk.bits_per_second, 1'000'000, kFastest);
  for (const Value& key : block.need("keys").list(false)) {
    const std::string digits = key.text();
    if (digits.size() != 2 * sizeof(control::Key) || digits.find_first_not_of("0123456789abcdef") != std::string::npos)
      key.reject("a trunk's key is 64 hexadecimal digits; run `corvane deploy` again");
    boost::algorithm::unhex(digits, trunk.keys.emplace_back().begin());
  }
  if (trunk.keys.empty()) block.reject("this trunk has no key; run `corvane deploy` again");
  return trunk;
}

MachineSwitch read_switch(Table& top, const std::filesystem::path& file) {
  MachineSwitch read{top.need("name").text(), top.need("network").choice(kNetworks), read_address(top)};
  top.need("port").put(read.port, 1, 65'535);
  top.need("mtu").put(read.mtu, 576, 65'535);
  top.read("bandwidth", read.bandwidth, 0, kFastest);
  const Result<control::Keyring> keys = os::parse_keys(top.need("keys").text(), file);
  if (!keys) throw show::file::Mistake{keys.error()};
  if (keys->box != read.name) top.reject("its keys are not those of {}; run `corvane deploy` again", read.name);
  read.keys = *keys;
  for (Table& block : top.blocks("node")) {
    MachineSwitch::Node& node = read.nodes.emplace_back();
    node = {block.need("name").text(), read_address(block)};
    block.read("bits_per_second", node.bits_per_second, 1'000'000, kFastest);
    block.read("controller", node.is_controller);
    block.finish();
  }
  for (Table& block : top.blocks("controller")) {
    const auto uid = static_cast<Uid>(block.need("uid").integer(show::kLeastUid, show::kGreatestUid));
    read.controllers.push_back({uid, read_address(block)});
    block.finish();
  }
  for (Table& block : top.blocks("trunk")) {
    read.trunks.push_back(read_trunk(block));
    block.finish();
  }
  top.finish();
  return read;
}

}  // namespace

std::string text_of(const MachineSwitch& it) {
  std::string text = fmt::format(
      "name = {}\nnetwork = \"{}\"\naddress = \"{}\"\nport = {}\nmtu = {}\nbandwidth = {}\nkeys = '''\n{}'''\n",
      in_quotes(it.name), name(it.network), wire::dotted(it.address), it.port, it.mtu, it.bandwidth,
      os::text_of(it.keys));
  for (const MachineSwitch::Node& node : it.nodes) {
    text +=
        fmt::format("\n[[node]]\nname = {}\naddress = \"{}\"\nbits_per_second = {}\n{}", in_quotes(node.name),
                    wire::dotted(node.address), node.bits_per_second, node.is_controller ? "controller = true\n" : "");
  }
  for (const auto& [uid, address] : it.controllers)
    text += fmt::format("\n[[controller]]\nuid = {:#010x}\naddress = \"{}\"\n", uid, wire::dotted(address));
  for (const MachineSwitch::Trunk& trunk : it.trunks) {
    text += fmt::format("\n[[trunk]]\nlower = {}\n", in_quotes(trunk.lower));
    if (!trunk.host.empty()) text += fmt::format("host = {}\nport = {}\n", in_quotes(trunk.host), trunk.port);
    text += fmt::format("bits_per_second = {}\nkeys = [\n", trunk.bits_per_second);
    for (const control::Key& key : trunk.keys) text += fmt::format("  \"{:02x}\",\n", fmt::join(key, ""));
    text += "]\n";
  }
  return text;
}

Result<MachineSwitch> load_machine_switch(const std::filesystem::path& file) {
  return show::read_text(file).and_then([&](const std::string& text) {
    return show::parse_with(text, file, [&](Table& top) { return read_switch(top, file); });
  });
}

}  // namespace corvane::deploy
