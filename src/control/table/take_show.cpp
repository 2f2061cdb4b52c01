#include "control/table/take_show.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "control/codec.hpp"
#include "control/table/backup_edit.hpp"
#include "media/packetiser.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

/// What is left of a table's streams and outputs in the next version of the show.
class Remains {
 public:
  Remains(const Table& table, const proto::Op& op) : show_(op.show()) {
    for (const auto& [key, source] : table.sources()) {
      if (is_foreign_key(key)) streams_[key] = source.stream;
    }
    for (const mapped::Source& each : op.sources()) {
      const std::optional<Source> next = from_mapped<Source>(each);
      const Source* old = next ? table.source(stream_key(next->stream)) : nullptr;
      if (!old || old->stream.birth != next->stream.birth) continue;
      if (old->stream.format.index() != next->stream.format.index()) continue;
      streams_[stream_key(old->stream)] = next->stream;
      if (channels_of(next->stream) < channels_of(old->stream)) narrowed_.insert(stream_key(old->stream));
    }
  }

  /// How many of a route's first channels still fit.
  std::uint32_t fitting(const proto::Route& route, std::uint32_t most) const {
    std::uint32_t count = 0;
    while (count < most && fits(route.stream(), route.channel() + count, route.output() + count)) ++count;
    return count;
  }

  void cut(Outputs& outputs) const {
    outputs.resize(show_.outputs());
    for (std::uint32_t index = 0; index < outputs.size(); ++index) {
      if (!fits(outputs[index].stream(), outputs[index].channel(), index)) silence(outputs[index]);
      if (!fits(outputs[index].backup(), outputs[index].backup_channel(), index)) set_backup(outputs[index]);
    }
  }

  void cut(proto::Share& share) const {
    auto& routes = *share.mutable_routes();
    for (proto::Route& route : routes) {
      route.set_count(fitting(route, route.count()));
      cut_backup(route);
    }
    routes.erase(std::remove_if(routes.begin(), routes.end(), [](const proto::Route& it) { return it.count() == 0; }),
                 routes.end());
  }

  /// An edit whose stream is gone still silences the outputs that it was to feed.
  void cut(proto::Edit& edit) const {
    proto::Route& route = *edit.mutable_route();
    if (names_stream(edit)) {
      const std::uint32_t count = fitting(route, media::kMaxChannels);
      const std::uint32_t end = route.channel() + count;
      if (count == 0 || count < route.count() || (route.count() == 0 && narrowed_.contains(route.stream())))
        edit.set_cut_to(edit.has_cut_to() ? std::min(edit.cut_to(), end) : end);
      if (count == 0) route.clear_stream();
    }
    if (route.output() < show_.outputs() && route.count() != kAllOutputs.count)
      route.set_count(std::min(route.count(), show_.outputs() - route.output()));
    if (edit.verb() == proto::Edit::BACKUP && !streams_.contains(route.stream())) route.clear_stream();
    if (names_stream(edit)) cut_backup(route);
  }

  void cut_backup(proto::Route& route) const {
    if (fits(route.backup(), route.backup_channel() + route.count() - 1, route.output())) return;
    route.clear_backup();
    route.clear_backup_channel();
  }

 private:
  bool fits(StreamKey key, std::uint32_t channel, std::uint32_t output) const {
    const auto found = streams_.find(key);
    if (found == streams_.end() || channel >= channels_of(found->second) || output >= show_.outputs()) return false;
    const bool is_display = output >= show_.first_display() && output < show_.first_display() + show_.displays();
    return is_display == std::holds_alternative<media::VideoFormat>(found->second.format);
  }

  const proto::ShowPart& show_;
  std::map<StreamKey, media::Stream> streams_;
  std::set<StreamKey> narrowed_;
};

/// The receipts stay, so that no request runs twice.
void empty(Table& table) {
  for (const proto::Cue* cue : table.cues()) {
    const proto::Receipt* open = table.receipt(cue->request());
    if (!open || is_closed(*open)) continue;
    proto::Receipt receipt = *open;
    receipt.set_result(proto::Receipt::SUPERSEDED);
    receipt.set_reason("the show was begun afresh");
    receipt.set_revocable(false);
    table.put(receipt);
  }
  for (const Kind kind : {Kind::kOutputs, Kind::kOutgoing, Kind::kCue, Kind::kShare, Kind::kShow}) {
    for (const proto::Row* row : table.rows(kind)) table.erase(kind, row->id());
  }
}

auto fields_of(const proto::Route& it) {
  return std::tuple(it.output(), it.count(), it.stream(), it.channel(), it.delay());
}

std::vector<proto::Route> only_in(const proto::ShowPart& one, const proto::ShowPart& other) {
  std::set<decltype(fields_of({}))> others;
  for (const proto::Route& route : other.routes()) others.insert(fields_of(route));
  std::vector<proto::Route> routes;
  for (const proto::Route& route : one.routes()) {
    if (!others.contains(fields_of(route))) routes.push_back(route);
  }
  return routes;
}

bool plays(const proto::Route& route, const Outputs& outputs, std::size_t index) {
  return outputs[index].stream() == route.stream() &&
         outputs[index].channel() == route.channel() + index - route.output();
}

std::uint32_t end_of(const proto::Route& route, const Outputs& outputs) {
  return static_cast<std::uint32_t>(std::min(std::size_t{route.output()} + route.count(), outputs.size()));
}

proto::Route one_output(std::uint32_t index) { return make_route({static_cast<media::OutputId>(index), 1}); }

/// The outputs that still play a route which the next file drops.
std::vector<bool> dropped_outputs(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs) {
  std::vector<bool> dropped(outputs.size());
  for (const proto::Route& route : only_in(old, next)) {
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index) {
      if (route.stream() != 0 && plays(route, outputs, index)) dropped[index] = true;
    }
  }
  return dropped;
}

bool came_after(const Table& table, std::uint32_t tag, const proto::Precedence& apply) {
  if (tag == 0 || std::ranges::count(apply.earlier(), tag) > 0) return false;
  if (apply.earlier_until() == ~Version{}) return false;
  return std::ranges::none_of(table.rows(Kind::kReceipt), [&](const proto::Row* row) {
    const proto::Receipt& it = row->receipt();
    return tag_of(it.request()) == tag && std::max(it.version(), version_at({it.at()})) <= apply.earlier_until();
  });
}

/// The parts of `routes` that lie on other outputs than `spared`.
std::vector<proto::Route> around(const std::vector<proto::Route>& routes, const std::set<std::uint32_t>& spared) {
  std::vector<proto::Route> parts;
  for (const proto::Route& route : routes) {
    for (std::uint32_t first = 0, end = 0; first < route.count(); first = ++end) {
      while (end < route.count() && !spared.contains(route.output() + end)) ++end;
      if (end == first) continue;
      proto::Route& part = parts.emplace_back(route);
      part.set_output(route.output() + first);
      part.set_channel(route.channel() + first);
      part.set_count(end - first);
    }
  }
  return parts;
}

/// A stream and a channel, or zeros.
using BackupChannel = std::pair<StreamKey, std::uint32_t>;

BackupChannel backup_on(const proto::Route& route, std::uint32_t output) {
  return {route.backup(), route.backup() == 0 ? 0 : route.backup_channel() + output - route.output()};
}

/// Follows `edits`, which are those of the routes. A backup that the crew has set stays, unless the file has a new one.
void add_backup_edits(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs, Edits& edits) {
  std::vector<const proto::Route*> olds(outputs.size());
  for (const proto::Route& route : old.routes()) {
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index) olds[index] = &route;
  }
  std::vector<bool> added(outputs.size());
  for (const proto::Edit& edit : edits) {
    for (std::uint32_t index = edit.route().output(); names_stream(edit) && index < end_of(edit.route(), outputs);
         ++index)
      added[index] = true;
  }
  for (const proto::Route& route : next.routes()) {
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index) {
      if (!plays(route, outputs, index)) continue;
      const BackupChannel own{outputs[index].backup(), outputs[index].backup_channel()};
      const BackupChannel was =
          olds[index] && plays(*olds[index], outputs, index) ? backup_on(*olds[index], index) : BackupChannel{};
      const BackupChannel is = backup_on(route, index);
      const BackupChannel wanted = is != was && (is.first != 0 || own == was) ? is : own;
      if (wanted == own && (!added[index] || (wanted.first == 0 && is.first == 0))) continue;
      edits.Add(make_edit(wanted.first == 0 ? proto::Edit::REMOVE_BACKUP : proto::Edit::BACKUP,
                          make_route({static_cast<media::OutputId>(index), 1}, wanted.first, wanted.second)));
    }
  }
}

}  // namespace

proto::ShowPart fit_to_show(Table& table, const proto::Op& op, Outputs& sounding) {
  const proto::ShowPart& next = op.show();
  if (next.birth() != table.show().birth()) {
    empty(table);
    sounding.clear();
  }
  proto::ShowPart old = table.show();
  const Remains remains(table, op);
  // A stream that has been born again under its old key is new to the file too.
  for (proto::Route& route : *old.mutable_routes()) {
    if (table.source(route.stream()) && remains.fitting(route, 1) == 0) route.clear_stream();
    if (table.source(route.backup())) remains.cut_backup(route);
  }
  Outputs outputs = table.pages(Kind::kOutputs);
  remains.cut(outputs);
  remains.cut(sounding);
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    const bool has_default = outputs[index].stream() == 0 && outputs[index].delay() == old.delay();
    if (has_default || index >= old.outputs()) outputs[index].set_delay(next.delay());
  }
  table.put_pages(Kind::kOutputs, outputs);
  for (const Kind kind : {Kind::kCue, Kind::kShare}) {
    for (const proto::Row* each : table.rows(kind)) {
      proto::Row row = *each;
      if (row.has_share()) remains.cut(*row.mutable_share());
      for (int index = 0; index < row.cue().edits_size(); ++index)
        remains.cut(*row.mutable_cue()->mutable_edits(index));
      row.has_share() && next.outputs() == 0 ? table.erase(kind, row.id()) : table.put(std::move(row));
    }
  }
  proto::Row row;
  *row.mutable_show() = next;
  table.put(std::move(row));
  return old;
}

std::vector<bool> outputs_between(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs) {
  std::vector<bool> changed(outputs.size());
  for (const auto& routes : {only_in(old, next), only_in(next, old)}) {
    for (const proto::Route& route : routes) {
      for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index) changed[index] = true;
    }
  }
  return changed;
}

LaterChanges later_changes(const Table& table, const proto::ShowPart& old, const proto::Op& op,
                           const Outputs& outputs) {
  // A table lacks an apply that has ended only if both its copies went back. What it has taken since that apply stays.
  proto::Precedence ended;
  ended.set_earlier_until(op.accepted() > 0 ? version_at({op.accepted()}) : ~Version{});
  const std::vector<bool> changed = outputs_between(old, op.show(), outputs);
  std::vector<const proto::Precedence*> last_applies(outputs.size(), &ended);
  for (const proto::Precedence& apply : op.precedences()) {
    for (const std::uint32_t index : apply.outputs()) {
      if (index < outputs.size()) last_applies[index] = &apply;
    }
  }
  LaterChanges later;
  for (std::uint32_t index = 0; index < outputs.size(); ++index) {
    const proto::Precedence* apply = last_applies[index];
    if (!changed[index]) continue;
    if (came_after(table, outputs[index].patched_by(), *apply)) later.patched.insert(index);
    if (came_after(table, outputs[index].delayed_by(), *apply)) later.delayed.insert(index);
  }
  return later;
}

Edits edits_between(const Table& table, const proto::ShowPart& old, const proto::Op& op, const Outputs& outputs) {
  const proto::ShowPart& next = op.show();
  Edits edits;
  std::vector<std::uint32_t> old_delays(outputs.size(), old.delay());
  for (const proto::Route& route : old.routes()) {
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index)
      old_delays[index] = route.delay();
  }
  const LaterChanges later = later_changes(table, old, op, outputs);
  const std::vector<bool> removed = dropped_outputs(old, next, outputs);
  for (std::uint32_t index = 0; index < removed.size(); ++index) {
    if (removed[index] && !later.patched.contains(index)) edits.Add(make_edit(proto::Edit::REMOVE, one_output(index)));
  }
  for (proto::Route route : around(only_in(next, old), later.patched)) {
    const std::uint32_t delay = route.delay();
    route.clear_delay();
    // A file's route that plays already, as a part of a wider one, leaves that whole.
    bool is_playing = true;
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index)
      is_playing &= !removed[index] && plays(route, outputs, index);
    if (!is_playing) edits.Add(make_edit(proto::Edit::ADD, route));
    // A route that has only the device's default names no delay, so one that the crew has set stays.
    for (std::uint32_t index = route.output(); index < end_of(route, outputs); ++index) {
      if (outputs[index].delay() == delay || later.delayed.contains(index)) continue;
      if (delay == next.delay() && outputs[index].delay() != old_delays[index]) continue;
      proto::Route output = one_output(index);
      output.set_delay(delay);
      edits.Add(make_edit(proto::Edit::DELAY, output));
    }
  }
  add_backup_edits(old, next, outputs, edits);
  return edits;
}

}  // namespace corvane::control
