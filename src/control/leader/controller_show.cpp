#include "control/leader/controller_show.hpp"

#include <algorithm>
#include <iterator>
#include <set>

#include "control/show/show_leader.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

/// A file that has lost its `was` gives a renamed controller a uid that the plant has never had.
Uid uid_in(const CompiledShow& stored, const CompiledShow& before, Uid uid) {
  const auto own = std::ranges::find(before.members, uid, &Member::uid);
  if (own == before.members.end() || std::ranges::count(stored.members, uid, &Member::uid) > 0) return uid;
  for (const Member& member : stored.members) {
    if (member.role == own->role && member.name == own->name && !member.removed) return member.uid;
  }
  return uid;
}

/// A standby's copy of the store may be older than its file. So mutes go to the devices whose names only the file has,
/// too. Returns the members that it must then hear. They get no position, since the stored show has none for them.
std::vector<Member> add_devices_of(const CompiledShow& file, CompiledShow& stored) {
  std::set<std::string> names;
  std::set<Uid> uids;
  for (const Member& member : stored.members) {
    names.insert(member.name);
    names.insert(member.former_names.begin(), member.former_names.end());
    uids.insert(member.uid);
  }
  std::set<Uid> added;
  for (Plant::Device device : file.plant.devices) {
    if (device.outputs == 0 || names.contains(device.name)) continue;
    if (!uids.contains(device.uid)) added.insert(device.uid);
    device.to_root = {};
    device.feeds.clear();
    stored.plant.devices.push_back(std::move(device));
  }
  std::vector<Member> members = stored.members;
  std::ranges::copy_if(file.members, std::back_inserter(members),
                       [&](const Member& it) { return added.contains(it.uid); });
  return members;
}

}  // namespace

ControllerShow::ControllerShow(ControllerSettings settings, ControlTransport& transport, KeyServer& key_server,
                               SapDirectory& directory)
    : transport_(transport),
      key_server_(key_server),
      directory_(directory),
      uid_(settings.uid),
      show_(std::move(settings.show)),
      compiler_(std::move(settings.compiler)),
      has_foreign_switches_(settings.has_foreign_switches),
      file_{show_.uid, kFirstShowVersion, show_.document},
      file_name_(show_.name),
      stored_(std::make_shared<const StoredShow>(StoredShow{show_.uid, 0, show_.document})) {
  index_show();
  key_server_.set_members(show_, uid_, has_foreign_switches_);
}

Result<> ControllerShow::open(const Contents& store) {
  Result<CompiledShow> show = ShowLeader::open(store, compiler_, file_, file_name_);
  if (!show) return tl::unexpected(show.error());
  show_ = std::move(*show);
  return {};
}

void ControllerShow::follow(const std::shared_ptr<const StoredShow>& stored) {
  if (stored == stored_) return;
  stored_ = stored;
  index_show();
}

void ControllerShow::follow_store(const Contents& store) {
  const auto record = from_stored<proto::RegisterRecord>(store.at(ShowLeader::kRegisterKey));
  if (!record || !record->has_running()) return;
  const proto::ShowVersion& version = record->running().version();
  const ShowId id = id_of(version.id());
  if (id.digest == stored_->digest) return;
  Result<CompiledShow> show = ShowLeader::open(store, compiler_, file_, file_name_);
  if (!show) return;
  transport_.set_self(uid_ = uid_in(*show, show_, uid_));
  show_ = std::move(*show);
  stored_ = std::make_shared<const StoredShow>(StoredShow{
      .uid = id.uid, .version = id.version, .document = show_.document, .digest = id.digest, .model = show_.model});
  index_show();
  const Result<CompiledShow> file = compiler_.compile(file_.document);
  CompiledShow heard;
  heard.uid = show_.uid;
  heard.members = file ? add_devices_of(*file, show_) : show_.members;
  key_server_.set_members(heard, uid_, has_foreign_switches_);
  key_server_.stop_serving();
}

void ControllerShow::index_show() {
  transport_.set_show(show_.uid);
  for (const Plant::Device& device : show_.plant.devices)
    transport_.set_link_rate(device.uid, show_.plant.slowest_link_to(device), show_.plant.byte_time_to(device));

  nodes_.clear();
  boxes_.clear();
  colleagues_.clear();
  for (const Member& member : show_.members) {
    if (member.removed) continue;
    nodes_[member.uid] = member.node;
    for (const std::string& name : member.boxes) boxes_.try_emplace(holder_of(name), member.uid);
    if (member.role == Member::Role::controller && member.uid != uid_) colleagues_.push_back(member.uid);
  }

  std::vector<wire::Endpoint> groups;
  for (const Plant::Stream& own : show_.plant.streams) {
    for (const Leg leg : kLegs) groups.push_back(own.source.stream.flows[leg].group);
  }
  directory_.set_own_groups(std::move(groups));
}

Uid ControllerShow::node_of(Uid sender) const {
  const auto box = boxes_.find(sender);
  return nodes_.contains(sender) ? sender : box == boxes_.end() ? 0 : box->second;
}

const Member* ControllerShow::member_at(NodeId node) const {
  const auto found = std::ranges::lower_bound(show_.members, node, {}, &Member::node);
  return found != show_.members.end() && found->node == node && !found->removed ? &*found : nullptr;
}

}  // namespace corvane::control
