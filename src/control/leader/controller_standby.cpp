// A standby follows the stored show: it needs the present names, zones and boxes, to send mutes if nobody can lead.
#include "control/leader/controller.hpp"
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

}  // namespace

void Controller::on_followed(const Contents& contents) {
  const auto record = from_stored<proto::RegisterRecord>(contents.at(ShowLeader::kRegisterKey));
  if (has_store_ || !record || !record->has_running()) return;
  const proto::ShowVersion& version = record->running().version();
  const ShowId id = id_of(version.id());
  if (id.digest == stored_->digest) return;
  Result<CompiledShow> show = ShowLeader::open(contents, compiler_, file_, file_name_);
  if (!show) return;
  transport_.set_self(uid_ = uid_in(*show, show_, uid_));
  show_ = std::move(*show);
  stored_ = std::make_shared<const StoredShow>(StoredShow{id.uid, id.version, show_.document, id.digest});
  index_show();
  key_server_.set_members(show_, uid_, has_foreign_switches_);
  key_server_.stop_serving();
}

}  // namespace corvane::control
