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

/// `first` and `end` count from the route's first output.
proto::Route part_of(proto::Route route, std::uint32_t first, std::uint32_t end) {
  route.set_output(route.output() + first);
  route.set_channel(route.channel() + first);
  if (route.backup() != 0) route.set_backup_channel(route.backup_channel() + first);
  route.set_count(end - first);
  return route;
}

/// A channel that a later version brings back is a new one.
void cut_to(proto::Edit& edit, std::uint32_t end) {
  edit.set_cut_to(edit.has_cut_to() ? std::min(edit.cut_to(), end) : end);
}

/// What is left of a table's streams and outputs in the next version of the show.
class Remains {
 public:
  Remains(const Table& table, const proto::Op& op) : show_(op.show()) {
    for (const auto& [key, source] : table.sources()) {
      if (is_foreign_key(key)) streams_[key] = source->stream;
    }
    for (const mapped::Source& each : op.sources()) {
      const std::optional<Source> next = from_mapped<Source>(each);
      const Source* old = next ? table.source(stream_key(next->stream)) : nullptr;
      if (!old || old->stream.birth != next->stream.birth) continue;
      if (old->stream.format.index() != next->stream.format.index()) continue;
      streams_[stream_key(old->stream)] = next->stream;
      if (channels_of(next->stream) < channels_of(old->stream))
        narrowed_[stream_key(old->stream)] = channels_of(old->stream);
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
    for (proto::Route route : std::exchange(*share.mutable_routes(), {})) {
      route.set_count(fitting(route, route.count()));
      for (const proto::Route& part : split_at_lost_backup(route, 0)) {
        if (part.count() > 0) *share.add_routes() = part;
      }
    }
  }

  void cut(proto::Cue& cue) const {
    for (proto::Edit edit : std::exchange(*cue.mutable_edits(), {})) {
      // An output that a later version brings back is a new one, so what has been done to this one is forgotten.
      if (cue.fired() > 0 && edit.route().output() >= show_.outputs()) continue;
      cut(edit);
      for (const proto::Route& part : split_at_lost_backup(edit.route(), kCut)) {
        *edit.mutable_route() = part;
        *cue.add_edits() = edit;
      }
    }
  }

  bool fits(StreamKey key, std::uint32_t channel, std::uint32_t output) const {
    const auto found = streams_.find(key);
    if (found == streams_.end() || channel >= channels_of(found->second) || output >= show_.outputs()) return false;
    const bool is_display = output >= show_.first_display() && output < show_.first_display() + show_.displays();
    return is_display == std::holds_alternative<media::VideoFormat>(found->second.format);
  }

 private:
  /// An edit whose stream is gone stays, since a later edit of its cue may swap the outputs that it was to feed.
  void cut(proto::Edit& edit) const {
    proto::Route& route = *edit.mutable_route();
    if (names_stream(edit)) {
      const std::uint32_t count = fitting(route, media::kMaxChannels);
      const std::uint32_t end = route.channel() + count;
      if (count == 0 || count < route.count() || (route.count() == 0 && narrowed_.contains(route.stream())))
        cut_to(edit, end);
      if (count == 0) route.clear_stream();
    }
    if (route.output() < show_.outputs() && route.count() != kAllOutputs.count) {
      const std::uint32_t left = show_.outputs() - route.output();
      if (edit.verb() == proto::Edit::SET && route.count() > left) cut_to(edit, left);
      route.set_count(std::min(route.count(), left));
    }
    if (edit.verb() != proto::Edit::BACKUP) return;
    if (narrowed_.contains(route.stream())) {
      note_former_width(edit, narrowed_.at(route.stream()));
      cut_to(edit, channels_of(streams_.at(route.stream())));
    }
    if (!streams_.contains(route.stream())) route.clear_stream();
  }

  /// The outputs of `route` that keep their backup, and then those that get `lost` for it, if there are any.
  std::vector<proto::Route> split_at_lost_backup(const proto::Route& route, StreamKey lost) const {
    std::uint32_t kept = 0;
    while (kept < route.count() && fits(route.backup(), route.backup_channel() + kept, route.output() + kept)) ++kept;
    if (route.backup() == 0 || kept == route.count()) return {route};
    proto::Route rest = part_of(route, kept, route.count());
    rest.set_backup(lost);
    rest.clear_backup_channel();
    if (kept == 0) return {rest};
    return {part_of(route, 0, kept), rest};
  }

  const proto::ShowPart& show_;
  std::map<StreamKey, media::Stream> streams_;
  std::map<StreamKey, std::uint32_t> narrowed_;  ///< from so many channels
};

void end_cue(Table& table, RequestKey request, std::string reason) {
  if (const proto::Receipt* open = table.receipt(request); open && !is_closed(*open)) {
    proto::Receipt receipt = *open;
    receipt.set_result(proto::Receipt::SUPERSEDED);
    receipt.set_reason(std::move(reason));
    receipt.set_revocable(false);
    // So a withdrawal, which other receivers may still need, is not refused here as too late.
    if (table.cue(request)->fired() == 0) receipt.clear_outputs();
    table.put(receipt);
  }
  table.erase(Kind::kCue, request);
}

/// The receipts stay, so that no request runs twice.
void empty(Table& table) {
  for (const proto::Cue* cue : table.cues()) end_cue(table, cue->request(), "the show was begun afresh");
  for (const Kind kind : {Kind::kOutputs, Kind::kOutgoing, Kind::kShare, Kind::kShow}) {
    for (const proto::Row* row : table.rows(kind)) table.erase(kind, row->id());
  }
}

void cut_cues_and_shares(Table& table, const Remains& remains, bool has_outputs) {
  for (const Kind kind : {Kind::kCue, Kind::kShare}) {
    for (const proto::Row* each : table.rows(kind)) {
      proto::Row row = *each;
      if (row.has_share()) remains.cut(*row.mutable_share());
      if (row.has_cue()) remains.cut(*row.mutable_cue());
      row.has_share() && !has_outputs ? table.erase(kind, row.id()) : table.put(std::move(row));
    }
  }
  const auto is_void = [](const proto::Edit& it) { return names_stream(it) && it.route().stream() == 0; };
  for (const proto::Cue* cue : table.cues()) {
    if (cue->scheduled() && cue->fired() == 0 && std::ranges::all_of(cue->edits(), is_void))
      end_cue(table, cue->request(), "an edit of the show took away what it was to play");
  }
}

proto::Route one_output(std::size_t index, StreamKey stream = 0, std::uint32_t channel = 0) {
  return make_route({static_cast<media::OutputId>(index), 1}, stream, channel);
}

proto::Edit delay_edit(std::size_t index, const OutputState& wanted) {
  proto::Edit edit = make_edit(proto::Edit::DELAY, one_output(index));
  edit.mutable_route()->set_delay(wanted.delay());
  return edit;
}

proto::Edit backup_edit(std::size_t index, const OutputState& wanted) {
  return make_edit(wanted.backup() == 0 ? proto::Edit::REMOVE_BACKUP : proto::Edit::BACKUP,
                   one_output(index, wanted.backup(), wanted.backup_channel()));
}

/// The edits that give `found` the sources, delays and backups of `wanted`.
Edits edits_towards(const Outputs& found, const Outputs& wanted) {
  Edits edits;
  for (std::size_t first = 0, end = 0; first < wanted.size(); first = end) {
    bool differs = !same_source(found[first], wanted[first]);
    for (end = first + 1; end < wanted.size() && wanted[end].continues(); ++end) {
      if (wanted[end].stream() != wanted[first].stream() || wanted[end].channel() != wanted[end - 1].channel() + 1)
        break;
      differs |= !same_source(found[end], wanted[end]);
    }
    proto::Route route = one_output(first, wanted[first].stream(), wanted[first].channel());
    route.set_count(end - first);
    if (differs) edits.Add(make_edit(route.stream() == 0 ? proto::Edit::REMOVE : proto::Edit::ADD, route));
  }
  for (std::size_t index = 0; index < wanted.size(); ++index) {
    if (found[index].delay() != wanted[index].delay() ||
        has_named_delay(found[index]) != has_named_delay(wanted[index]))
      edits.Add(delay_edit(index, wanted[index]));
    if (!same_backup(found[index], wanted[index]) || !same_source(found[index], wanted[index]))
      edits.Add(backup_edit(index, wanted[index]));
  }
  return edits;
}

/// A cue that has fired is worked out again until it is closed. Once the route that it swapped or delayed has been cut
/// from under it, it needs more edits to come to `result`, as it did.
void keep_result(Table& table, RequestKey request, const Outputs& result) {
  proto::Cue cue = *table.cue(request);
  for (proto::Edit& edit : edits_towards(table.outputs_before(cue.fired() + 1), result)) {
    const OutputState& output = result[edit.route().output()];
    edit.set_tag(edit.verb() == proto::Edit::DELAY ? output.delayed_by() : output.patched_by());
    edit.set_overrides_lock(true);
    *cue.add_edits() = std::move(edit);
  }
  table.put(cue);
}

/// What a file gives one output.
struct FileOutput {
  OutputState output;
  Span route{};  ///< all the outputs of the file's route that feeds it
  bool names_delay = false;
};

/// Whether the next file gives the output a delay of its own, where the last gave it another or none.
bool names_new_delay(const FileOutput& was, const FileOutput& is) {
  return is.names_delay && (!was.names_delay || was.output.delay() != is.output.delay());
}

using FileOutputs = std::vector<FileOutput>;

FileOutputs outputs_in(const proto::ShowPart& file, std::size_t count) {
  FileOutputs outputs(count);
  for (FileOutput& each : outputs) each.output.set_delay(file.delay());
  for (const proto::Route& route : file.routes()) {
    for (std::uint32_t each = 0; each < route.count() && std::size_t{route.output()} + each < count; ++each) {
      auto& [output, span, names_delay] = outputs[route.output() + each];
      names_delay = route.pins_delay() != (route.delay() != file.delay());
      span = {static_cast<media::OutputId>(route.output()), static_cast<std::uint16_t>(route.count())};
      output.set_stream(route.stream());
      output.set_channel(route.channel() + each);
      output.set_delay(route.delay());
      set_backup(output, route.backup(), route.backup_channel() + each);
    }
  }
  return outputs;
}

bool is_same_route(const FileOutput& was, const FileOutput& is) {
  return was.route == is.route && same_source(was.output, is.output);
}

bool plays(const OutputState& own, const FileOutput& file) {
  return own.stream() != 0 && same_source(own, file.output);
}

/// Whether the table took that request in after the sample. Nothing comes after a sample that is not known.
bool came_after(const Table& table, std::uint32_t tag, std::int64_t sample) {
  return sample > 0 && std::ranges::none_of(table.rows(Kind::kReceipt), [&](const proto::Row* row) {
           const proto::Receipt& it = row->receipt();
           return tag_of(it.request()) == tag && std::max(it.version(), version_at({it.at()})) <= version_at({sample});
         });
}

/// The outputs that were changed by the applies which followed the last keep.
std::set<std::uint32_t> applied_since_keep(const proto::Op& op) {
  std::set<std::uint32_t> outputs;
  for (const proto::Precedence& apply : op.precedences())
    apply.keeps_routes() ? outputs.clear() : outputs.insert(apply.outputs().begin(), apply.outputs().end());
  return outputs;
}

/// Compares two files output by output and field by field. What they agree on keeps the value that the crew gave it.
class FileEdits {
 public:
  FileEdits(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs, LaterChanges later)
      : old_(old),
        next_(next),
        own_(outputs),
        was_(outputs_in(old, outputs.size())),
        is_(outputs_in(next, outputs.size())),
        later_(std::move(later)),
        added_(outputs.size()) {}

  void leave_playing_outputs(const std::set<std::uint32_t>& except) {
    for (std::size_t index = 0; index < own_.size(); ++index) {
      if (own_[index].stream() == 0 || except.contains(index)) continue;
      was_[index] = is_[index];
      later_.delayed.insert(index);
    }
  }

  Edits make() && {
    for (std::uint32_t index = 0; index < own_.size(); ++index) {
      if (plays(own_[index], was_[index]) && is_[index].route.count == 0 && !later_.patched.contains(index))
        edits_.Add(make_edit(proto::Edit::REMOVE, one_output(index)));
    }
    for (const proto::Route& route : next_.routes()) add_route(route);
    for (std::uint32_t index = 0; index < own_.size(); ++index) {
      if (takes_new_delay(index)) edits_.Add(delay_edit(index, is_[index].output));
      if (plays(own_[index], is_[index])) add_backup(index);
    }
    return std::move(edits_);
  }

 private:
  /// The outputs that play a new route already are added with the rest, so that they make one route with those.
  bool joins_new_route(std::uint32_t index) const {
    if (index >= own_.size() || is_same_route(was_[index], is_[index]) || later_.patched.contains(index)) return false;
    return !same_source(was_[index].output, is_[index].output) || plays(own_[index], is_[index]);
  }

  void add_route(proto::Route route) {
    route.clear_delay();
    route.clear_pins_delay();
    for (std::uint32_t first = 0, end = 0; first < std::min<std::size_t>(route.count(), own_.size()); first = ++end) {
      // A file's route that the crew has patched already, as a part of a wider one, leaves that whole.
      bool is_the_crews = true;
      for (; end < route.count() && joins_new_route(route.output() + end); ++end) {
        const std::uint32_t index = route.output() + end;
        is_the_crews &= plays(own_[index], is_[index]) && !plays(own_[index], was_[index]);
      }
      if (is_the_crews) continue;
      edits_.Add(make_edit(proto::Edit::ADD, part_of(route, first, end)));
      std::fill_n(added_.begin() + route.output() + first, end - first, true);
    }
  }

  bool takes_new_delay(std::uint32_t index) const {
    const OutputState& own = own_[index];
    const OutputState& was = was_[index].output;
    const OutputState& is = is_[index].output;
    if (own.delay() == is.delay() || later_.delayed.contains(index)) return false;
    if (is_[index].route.count == 0) return own.delay() == old_.delay() && (own.stream() == 0 || !has_named_delay(own));
    if (names_new_delay(was_[index], is_[index])) return true;
    if (was_[index].route.count > 0 && was.delay() == is.delay()) return false;
    const bool has_lost_its_delay = same_source(was, is) && was.delay() != old_.delay();
    const bool is_a_dropped_routes = was_[index].route.count == 0 && own.stream() == 0 && own.delayed_by() == 0;
    return has_lost_its_delay || own.delay() == was.delay() || is_a_dropped_routes;
  }

  /// A backup that the crew has set stays, unless the file has a new one.
  void add_backup(std::uint32_t index) {
    const OutputState& own = own_[index];
    const OutputState& was = plays(own, was_[index]) ? was_[index].output : kBlankOutput;
    const OutputState& is = is_[index].output;
    const OutputState& wanted = !same_backup(is, was) && (is.backup() != 0 || same_backup(own, was)) ? is : own;
    if (same_backup(wanted, own) && (!added_[index] || (wanted.backup() == 0 && is.backup() == 0))) return;
    edits_.Add(backup_edit(index, wanted));
  }

  const proto::ShowPart& old_;
  const proto::ShowPart& next_;
  const Outputs& own_;
  FileOutputs was_;
  FileOutputs is_;
  LaterChanges later_;
  std::vector<bool> added_;
  Edits edits_;
};

}  // namespace

proto::ShowPart fit_to_show(Table& table, const proto::Op& op, std::uint64_t rank, Outputs& sounding) {
  const proto::ShowPart& next = op.show();
  Outputs before_reset;
  if (next.birth() != table.show().birth()) {
    before_reset = table.outputs();
    empty(table);
    sounding.clear();
  }
  proto::ShowPart old = table.show();
  const Remains remains(table, op);
  // A stream that has been born again under its old key is new to the file too.
  for (proto::Route& route : *old.mutable_routes()) {
    if (table.source(route.stream()) && remains.fitting(route, 1) == 0) route.clear_stream();
    if (table.source(route.backup()) && !remains.fits(route.backup(), route.backup_channel(), route.output()))
      route.clear_backup();
  }
  std::vector<std::pair<RequestKey, Outputs>> results;
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() > 0 && cue->fired() < rank)
      remains.cut(results.emplace_back(cue->request(), table.outputs_before(cue->fired() + 1)).second);
  }
  Outputs outputs = table.pages(Kind::kOutputs);
  remains.cut(outputs);
  remains.cut(sounding);
  for (std::size_t index = old.outputs(); index < outputs.size(); ++index) outputs[index].set_delay(next.delay());
  // Settings belong to the outputs, and no file has them. Without them a muted output would sound, at full level.
  for (std::size_t index = 0; index < std::min(before_reset.size(), outputs.size()); ++index)
    outputs[index].settings().values = before_reset[index].settings().values;
  table.put_pages(Kind::kOutputs, outputs);
  cut_cues_and_shares(table, remains, next.outputs() > 0);
  proto::Row row;
  *row.mutable_show() = next;
  table.put(std::move(row));
  for (const mapped::Source& each : op.sources()) {
    if (const std::optional<Source> source = from_mapped<Source>(each)) table.put(*source);
  }
  for (const auto& [request, result] : results) keep_result(table, request, result);
  return old;
}

std::vector<bool> outputs_between(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs) {
  std::vector<bool> changed(outputs.size());
  const FileOutputs was = outputs_in(old, outputs.size());
  const FileOutputs is = outputs_in(next, outputs.size());
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    changed[index] = !is_same_route(was[index], is[index]) || names_new_delay(was[index], is[index]) ||
                     (is[index].route.count > 0 && was[index].output.delay() != is[index].output.delay());
  }
  return changed;
}

std::vector<bool> outputs_altered(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs) {
  std::vector<bool> altered = outputs_between(old, next, outputs);
  const FileOutputs was = outputs_in(old, outputs.size());
  const FileOutputs is = outputs_in(next, outputs.size());
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (was[index].output.delay() != is[index].output.delay() || !same_backup(was[index].output, is[index].output))
      altered[index] = true;
  }
  return altered;
}

bool is_unseen_by(const proto::Precedence& apply, std::uint32_t tag) {
  return tag != 0 && std::ranges::count(apply.earlier(), tag) == 0;
}

LaterChanges later_changes(const Table& table, const proto::ShowPart& old, const proto::Op& op,
                           const Outputs& outputs) {
  const std::vector<bool> changed = outputs_between(old, op.show(), outputs);
  std::vector<std::vector<const proto::Precedence*>> open_applies(outputs.size());
  for (const proto::Precedence& apply : op.precedences()) {
    for (const std::uint32_t index : apply.outputs()) {
      if (index < outputs.size()) open_applies[index].push_back(&apply);
    }
  }
  LaterChanges later;
  for (std::uint32_t index = 0; index < outputs.size(); ++index) {
    if (!changed[index]) continue;
    // A table lacks an apply that has ended only if both its copies went back. What it has taken since that stays.
    const auto stays = [&, &applies = open_applies[index]](std::uint32_t tag) {
      if (applies.empty()) return tag != 0 && came_after(table, tag, op.accepted());
      return std::ranges::all_of(applies, [&](const proto::Precedence* it) { return is_unseen_by(*it, tag); });
    };
    if (stays(outputs[index].patched_by())) later.patched.insert(index);
    if (stays(delay_tag(outputs[index]))) later.delayed.insert(index);
  }
  return later;
}

Edits edits_between(const Table& table, const proto::ShowPart& old, const proto::Op& op, const Outputs& outputs) {
  if (old.routes().empty() && op.show().routes().empty() && old.delay() == op.show().delay()) return {};
  FileEdits edits(old, op.show(), outputs, later_changes(table, old, op, outputs));
  if (keeps_routes(op)) edits.leave_playing_outputs(applied_since_keep(op));
  return std::move(edits).make();
}

bool has_version_that_alters_streams(const Table& table, const std::deque<proto::Op>& ops) {
  if (std::ranges::none_of(ops, &proto::Op::has_show)) return false;
  std::map<StreamKey, Source> known;
  for (const auto& [key, source] : table.sources()) known.emplace(key, *source);
  for (const proto::Op& op : ops) {
    std::map<StreamKey, Source> named;
    for (const mapped::Source& each : op.sources()) {
      if (const std::optional<Source> source = from_mapped<Source>(each))
        named.emplace(stream_key(source->stream), *source);
    }
    if (!op.has_show()) {
      known.merge(named);
      continue;
    }
    for (const auto& [key, source] : known) {
      if (named.contains(key) ? named.at(key) != source : !is_foreign_key(key)) return true;
    }
  }
  return false;
}

bool has_version_that_matters(const Table& table, const std::deque<proto::Op>& ops) {
  const auto has_other_part = [&](const proto::Op& op) {
    if (!op.has_show()) return false;
    proto::ShowPart show = op.show();
    show.set_id(table.show().id());
    show.set_number(table.show().number());
    return show.SerializeAsString() != table.show().SerializeAsString();
  };
  return std::ranges::any_of(ops, has_other_part) || has_version_that_alters_streams(table, ops);
}

bool keeps_routes(const proto::Op& op) {
  return std::ranges::any_of(op.precedences(), &proto::Precedence::keeps_routes);
}

}  // namespace corvane::control
