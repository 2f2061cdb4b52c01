#include "control/leader/served_version.hpp"

#include <algorithm>

#include "control/codec.hpp"
#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

std::map<StreamKey, Source> sources_of(const Plant& plant) {
  std::map<StreamKey, Source> sources;
  for (const Plant::Stream& each : plant.streams) {
    if (!each.removed) sources.emplace(stream_key(each.source.stream), each.source);
  }
  return sources;
}

/// Those of the `former` sources that have other channels in `next`, or have changed between sound and pictures. Any
/// other change but a removal leaves the same routes whichever version brings it.
std::vector<Source> reshaped(const std::map<StreamKey, Source>& former, const std::map<StreamKey, Source>& next) {
  const auto shape = [](const Source& it) { return std::pair(channels_of(it.stream), it.stream.format.index()); };
  std::vector<Source> found;
  for (const auto& [key, source] : former) {
    if (next.contains(key) && shape(next.at(key)) != shape(source)) found.push_back(source);
  }
  return found;
}

bool ends_on_version(const Mailbox& mailbox, const ShowId& version) {
  const Mailbox::Entries& entries = mailbox.entries();
  const auto last =
      std::find_if(entries.rbegin(), entries.rend(), [](const auto& it) { return it.second.op.has_show(); });
  return last != entries.rend() && last->second.op.show().id() == version.digest;
}

}  // namespace

bool ServedVersion::would_end_fork(const StoredShow& next) const {
  const auto is_another_side = [&](std::uint64_t it) { return it != show_.digest && !ancestors_.contains(it); };
  return is_founded_ && std::ranges::any_of(next.ancestors, is_another_side);
}

void ServedVersion::follow(const StoredShow& show, bool is_founded) {
  ancestors_ = {show.ancestors.begin(), show.ancestors.end()};
  show_ = show.id();
  accepted_ = show.accepted;
  is_founded_ = is_founded;
  file_ = is_founded ? 0 : key_of(std::string(show.document.begin(), show.document.end()));
}

ServedVersion::Former ServedVersion::take_former() {
  const std::map<StreamKey, Source> before = std::exchange(sources_, sources_of(plant_));
  Former former{.reshaped = reshaped(before, sources_), .removed = {}};
  for (const auto& [key, source] : before) {
    if (sources_.contains(key)) continue;
    removed_.insert_or_assign(key, Removed{source, show_.version});
    former.removed.push_back(source);
  }
  return former;
}

bool ServedVersion::is_run_by(const Mirror& mirror) const {
  return is_founded_ && mirror.link().status() && mirror.link().status()->show == show_;
}

/// A session costs a sync of the store and one of the device's disk. On a first night the leader must listen for a
/// second before it founds the show, so blank devices are given their sessions meanwhile. Such a device is not live,
/// and is sent no entry, until it runs the show and has reported.
bool ServedVersion::may_attach(const Mirror& mirror) const {
  const std::optional<Status>& status = mirror.link().status();
  return is_run_by(mirror) || (is_first_night_ && mirror.table().head().ByteSizeLong() == 0 && status &&
                               status->show.uid == show_.uid && status->show.version == 0);
}

bool ServedVersion::is_of_another_file(const Mailbox& mailbox) const {
  return !is_founded_ && std::ranges::any_of(mailbox.entries(), [&](const auto& it) {
    return it.second.op.has_show() && it.second.op.file() != file_;
  });
}

/// A version cuts out every stream that it does not name. The outlook may be wrong about which those will be, so this
/// names all that the table has, and all that any queued entry can bring it.
void ServedVersion::name_sources(proto::Op& version, const Mirror& mirror) const {
  Streams streams;
  for (const auto& [key, source] : mirror.table().sources()) streams.insert(key);
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (&entry.op == &version) break;
    for (const mapped::Source& each : entry.op.sources()) {
      if (const std::optional<Source> source = from_mapped<Source>(each)) streams.insert(stream_key(source->stream));
    }
  }
  for (const StreamKey key : streams) {
    const Plant::Stream* stream = is_foreign_key(key) ? nullptr : plant_.find(key);
    if (stream) name_source(version, stream->source);
    const auto gone = stream ? removed_.end() : removed_.find(key);
    if (gone != removed_.end() && version.show().number() < gone->second.by) name_source(version, gone->second.source);
  }
}

std::optional<proto::Op> ServedVersion::op_for(const Mirror& mirror) const {
  // An outlook is dear, and as a plant starts every receiver has this version waiting.
  if (is_founded_ && ends_on_version(mirror.mailbox(), show_)) return std::nullopt;
  const Table& outlook = mirror.outlook();
  if ((is_founded_ && outlook.show().id() == show_.digest) ||
      (mirror.device().removed && outlook.show().outputs() == 0))
    return std::nullopt;
  proto::Op op;
  set_show(op, show_.digest, show_.version, plant_, mirror.device(), {});
  // Only now does the plant have the streams as this version has them.
  name_sources(op, mirror);
  op.set_file(file_);
  add_precedences_(mirror.device().uid, outlook.show().number(), op);
  if (has_run(outlook, op)) return std::nullopt;
  return op;
}

void ServedVersion::name_sources_in_mailbox(Mirror& mirror) const {
  mirror.edit_versions([&](proto::Op& version) { name_sources(version, mirror); });
}

}  // namespace corvane::control
