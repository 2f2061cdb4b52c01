#include "show/matching.hpp"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>
#include <utility>

namespace corvane::show {
namespace {

std::pair<Uid, std::uint32_t> id_of(const Node& node) { return {node.uid, node.birth}; }
std::pair<Uid, std::uint32_t> id_of(const Stream& stream) { return {stream.media.uid, stream.media.birth}; }

template <class Thing>
Positions match_things(const std::vector<Thing>& current, const std::vector<Thing>& file) {
  std::unordered_map<std::string_view, std::uint32_t> unclaimed;
  for (std::uint32_t position = 0; position < current.size(); ++position) {
    if (!current[position].removed) unclaimed[current[position].name] = position;
  }
  Positions positions(file.size(), kUnmatched);
  std::map<std::pair<Uid, std::uint32_t>, std::uint32_t> by_id;
  for (const auto& [name, position] : unclaimed) by_id[id_of(current[position])] = position;
  for (std::size_t each = 0; each < file.size(); ++each) {
    const auto found = by_id.find(id_of(file[each]));
    if (!file[each].has_written_id || found == by_id.end() || !can_become(current[found->second], file[each])) continue;
    unclaimed.erase(current[positions[each] = found->second].name);
  }
  const auto claim_by = [&](std::string Thing::*name, bool only_if_renamed_already) {
    for (std::size_t each = 0; each < file.size(); ++each) {
      const Thing& next = file[each];
      const auto found = unclaimed.find(next.*name);
      if (positions[each] != kUnmatched || found == unclaimed.end()) continue;
      const Thing& old = current[found->second];
      const bool is_used =
          !next.was.empty() && next.restored_was.value_or(next.was) == old.restored_was.value_or(old.was);
      if (!can_become(old, next) || (only_if_renamed_already && !is_used)) continue;
      positions[each] = found->second;
      unclaimed.erase(found);
    }
  };
  // A `was` may stay in the file, and must not rename anything a second time.
  claim_by(&Thing::name, true);
  // Where two things say that they were one, the file does not say which it has become.
  std::unordered_set<std::string_view> former_names;
  for (std::size_t each = 0; each < file.size(); ++each) {
    if (positions[each] == kUnmatched && !former_names.insert(file[each].was).second) unclaimed.erase(file[each].was);
  }
  claim_by(&Thing::was, false);
  claim_by(&Thing::name, false);
  // A file from before a rename means the same box, which keeps its first name. A stream's old name may mean any sound.
  if constexpr (std::is_same_v<Thing, Node>) {
    std::unordered_map<Uid, std::uint32_t> by_uid;
    for (const auto& [name, position] : unclaimed) {
      if (!current[position].was.empty()) by_uid[current[position].uid] = position;
    }
    // A controller speaks under the uid of its own file, so one that is put back must be the same node again.
    for (std::uint32_t position = 0; position < current.size(); ++position) {
      const Node& node = current[position];
      if (node.removed && node.role == Role::controller) by_uid[node.uid] = position;
    }
    for (std::size_t each = 0; each < file.size(); ++each) {
      const auto found = by_uid.find(file[each].uid);
      if (positions[each] == kUnmatched && found != by_uid.end() && can_become(current[found->second], file[each]))
        positions[each] = found->second;
    }
  }

  auto end = static_cast<std::uint32_t>(current.size());
  for (std::uint32_t& position : positions) {
    if (position == kUnmatched) position = end++;
  }
  return positions;
}

template <class Thing>
bool reuses_a_name(const std::vector<Thing>& current, const std::vector<Thing>& next) {
  std::unordered_multimap<std::string_view, const Thing*> holders;
  for (const Thing& thing : current) {
    for (const std::string* name : {&thing.name, &thing.was}) holders.emplace(*name, &thing);
    for (const std::string& name : thing.earlier_names) holders.emplace(name, &thing);
  }
  return std::ranges::any_of(next, [&](const Thing& thing) {
    const auto [first, last] = holders.equal_range(thing.name);
    const auto is_another = [&](const auto& it) { return id_of(*it.second) != id_of(thing); };
    const auto has_it_already = [&](const auto& it) { return !is_another(it) && it.second->name == thing.name; };
    return !thing.removed && std::any_of(first, last, is_another) && std::none_of(first, last, has_it_already);
  });
}

}  // namespace

Positions match(const std::vector<Node>& current, const std::vector<Node>& file) { return match_things(current, file); }

Positions match(const std::vector<Stream>& current, const std::vector<Stream>& file) {
  return match_things(current, file);
}

bool can_become(const Node& old, const Node& next) {
  return old.role == next.role && old.may_lead == next.may_lead && old.network == next.network;
}
bool can_become(const Stream& /*old*/, const Stream& /*next*/) { return true; }

bool reuses_a_name(const Show& current, const Show& next) {
  return reuses_a_name(current.nodes, next.nodes) || reuses_a_name(current.streams, next.streams);
}

}  // namespace corvane::show
