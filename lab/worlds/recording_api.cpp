#include "worlds/recording_api.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "base/pattern.hpp"
#include "control/plant.hpp"
#include "control/table/settings.hpp"
#include "media/description.hpp"
#include "patch_files/file_steps.hpp"
#include "show/box_names.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "worlds/label_records.hpp"

namespace corvane::worlds {
namespace {

using evidence::Deed;

/// Twice as many as a desk remembers.
constexpr std::uint64_t kOrdersKept = 20'000;
constexpr std::uint64_t kOrdersBetweenSweeps = 1000;

bool is_being_refused(const control::Reply& reply) {
  return reply.outcome == control::Outcome::pending && reply.order == 0;
}

using Nodes = std::vector<const show::Node*>;

Nodes receivers_in(const show::Show& show, const std::string& pattern) {
  Nodes receivers;
  for (const show::Node& node : show.nodes) {
    if (node.removed || node.outputs == 0) continue;
    if (is_pattern(pattern) ? matches(pattern, node.name) : pattern == node.name) receivers.push_back(&node);
  }
  return receivers;
}

Deed deed_of(const control::ApplyShow& apply) {
  using Kind = control::ApplyShow::Kind;
  if (apply.kind != Kind::apply) return apply.kind == Kind::keep ? Deed::keep : Deed::reset;
  return apply.may_remove.empty() ? Deed::apply : Deed::apply_removing;
}

}  // namespace

RecordingApi::RecordingApi(const show::Show& hardware, const show::Inventory& inventory, control::ControllerApi& desk,
                           evidence::Sink& evidence, std::function<TrueTime()> now)
    : show_records_(hardware, inventory, evidence), desk_(desk), evidence_(evidence), now_(std::move(now)) {
  desk.subscribe([this](const control::Event& event) {
    if (holds_alternative<control::ShowChanged>(event) || holds_alternative<control::Leadership>(event)) follow_show();
    if (const auto* reply = std::get_if<control::Reply>(&event)) record(*reply);
    if (std::holds_alternative<control::KeysRetired>(event)) write(evidence::KeysRetired{});
    if (const auto* role = std::get_if<control::Leadership>(&event)) {
      const bool stands_by = role->standby != control::Leadership::Standby::none;
      if (std::exchange(stands_by_, stands_by) != stands_by) write(evidence::StandsBy{stands_by});
    }
  });
}

control::Reply RecordingApi::submit(const control::Request& request) {
  const std::optional<control::Reply> before = desk_.reply(request.id);
  const control::Reply earlier = before.value_or(control::Reply{});
  control::Reply reply = desk_.submit(request);
  follow_show();
  // A refusal that the desk remembers was judged when it was first given, and says nothing of how things stand now.
  const bool known = (earlier.order > 0 && earlier.outcome != control::Outcome::unavailable) ||
                     (earlier.outcome == control::Outcome::refused && earlier.reason == reply.reason);
  if (reply.outcome == control::Outcome::unavailable) return reply;
  if (is_being_refused(reply)) {
    const bool is_new = !(before && is_being_refused(*before)) && !reply.reason.ends_with(control::kRefusedBefore);
    if (!is_new) return reply;
    // It has been judged on how things stand now, though it is told only later, and perhaps by another leader.
    record(request, false);
    write(evidence::Replied{key_of(request.id), 0, control::Outcome::pending, control::Refusal::none, std::nullopt});
    return reply;
  }
  if (!known || (reply.refusal == control::Refusal::id_reused && earlier.refusal != reply.refusal)) {
    said_.erase({key_of(request.id), reply.order});
    record(request, reply.order > 0);
  }
  record(reply);
  return reply;
}

bool RecordingApi::lead() {
  if (desk_.leadership().standby == control::Leadership::Standby::awaits_command) write(evidence::Commanded{});
  return desk_.lead();
}

void RecordingApi::run_long_work_with(control::LongWorkRunner runner) {
  if (!runner) return desk_.run_long_work_with({});
  desk_.run_long_work_with([this, runner = std::move(runner)](const std::function<void()>& work) {
    is_at_long_work_ = true;
    runner(work);
    is_at_long_work_ = false;
  });
}

std::size_t RecordingApi::mute_ahead(const control::Request& request, std::optional<control::ShowVersion> up_to) {
  const std::size_t receivers = desk_.mute_ahead(request, up_to);
  if (receivers == 0) return 0;
  if (!is_at_long_work_) follow_show();
  for (const control::OutputEdit& edit : std::get<control::Patch>(request.action).settings) record(edit);
  return receivers;
}

std::optional<control::Reply> RecordingApi::reply(std::string_view id) const {
  std::optional<control::Reply> reply = desk_.reply(id);
  if (reply) record(*reply);
  return reply;
}

void RecordingApi::follow_show() const {
  const std::shared_ptr<const control::StoredShow> stored = desk_.show();
  if (std::exchange(stored_, stored) != stored) {
    show_ = show::from_document(stored->document).value();
    for (const show::Node& node : show_.nodes) {
      if (const auto number = show_records_.box_of(node, show_); number && !node.removed) nodes_[node.name] = *number;
    }
  }
  const evidence::VersionId leads = stored->version > 0 && desk_.leadership().leading ? stored->digest : 0;
  if (const control::Ticket ticket = desk_.ticket(); ticket != 0 && std::exchange(ticket_, ticket) != ticket)
    write(evidence::Ticketed{0, ticket});
  if (std::exchange(leads_, leads) == leads) return;
  next_confirmation_ = {};
  if (leads == 0) return write(evidence::Leads{});
  const bool is_first = stored->request == 0 && show_records_.is_first(show_);
  show_records_.write_version(*stored, show_, is_first ? evidence::kFirstShow : show_records_.write(show_, now_()),
                              now_());
}

control::ControllerApi::Backing RecordingApi::show_backing() const {
  const Backing backing = desk_.show_backing();
  follow_show();
  if (backing == Backing::confirmed && leads_ != 0 && now_() >= next_confirmation_) {
    next_confirmation_ = now_() + 1s;
    write(evidence::Confirmed{leads_});
  }
  return backing;
}

bool RecordingApi::order(NodeId node, control::Order order) {
  follow_show();
  const std::optional<NodeId> number = show_records_.box_of(show_.nodes.at(node), show_);
  if (number && orders_.emplace(*number, order.id).second)
    write(evidence::Ordered{*number, static_cast<platform::Button>(order.button), order.port});
  return desk_.order(node, order);
}

/// What the show will be once `apply` is committed, if no other comes first.
evidence::NameKey RecordingApi::record_show_of(const control::ApplyShow& apply) const {
  const Result<show::Show> next =
      show::from_document(apply.file).and_then([this](const show::Show& file) { return revise(show_, file); });
  return show_records_.write(next.value_or(show_), now_());
}

void RecordingApi::record_asked(const control::Request& request) const {
  const auto* apply = std::get_if<control::ApplyShow>(&request.action);
  const bool names_any_as_off = apply && !apply->switched_off.empty();
  write(evidence::Asked{digest_of_request(request), request.ticket.has_value(), names_any_as_off});
  if (request.ticket) write(evidence::Ticketed{key_of(request.id), *request.ticket});
  if (!names_any_as_off || std::ranges::count(apply->switched_off, control::ApplyShow::kEverything) > 0) return;
  const auto is_named = [&](const std::string& name) { return std::ranges::count(apply->switched_off, name) > 0; };
  const std::vector<std::vector<std::string>> boxes = box_names_of(show_);
  for (const auto& [name, number] : nodes_) {
    const auto node = std::ranges::find(show_.nodes, name, &show::Node::name);
    if (is_named(name) ||
        (node != show_.nodes.end() && std::ranges::any_of(boxes[node - show_.nodes.begin()], is_named)))
      write(evidence::SwitchedOff{number});
  }
}

void RecordingApi::record(const control::Request& request, bool accepted) const {
  evidence::Requested head{.request = key_of(request.id), .emergency = request.emergency};
  if (request.at) head.ahead = *request.at - desk_.show_time().value_or(*request.at);
  const auto write_head = [&](Deed deed, std::string_view scene) {
    head.deed = deed;
    if (!scene.empty()) head.scene = key_of(scene);
    write(head);
    record_asked(request);
  };
  const auto write_edits = [&](const std::vector<control::Edit>& edits) {
    for (const control::Edit& edit : edits) {
      for (const show::Node* receiver :
           accepted&& is_pattern(edit.receiver) ? receivers_in(show_, edit.receiver) : Nodes{}) {
        control::Edit own = edit;
        own.receiver = receiver->name;
        record(std::move(own));
      }
      if (accepted) record(edit);
    }
  };
  const auto write_scene = [&](const control::SaveScene& save) {
    if (save.routes) write_edits(*save.routes);
    for (const std::string& name : save.receivers) {
      if (nodes_.contains(name)) write(evidence::Included{nodes_.at(name)});
    }
  };
  std::visit(Overloaded{[&](const control::Patch& patch) {
                          write_head(Deed::patch, {});
                          write_edits(patch.edits);
                          for (const control::OutputEdit& edit : patch.settings) {
                            if (accepted) record(edit);
                          }
                          if (patch.restores) write(evidence::Restores{});
                          for (const control::SaveScene& scene : patch.scenes) {
                            write(evidence::RestoredScene{key_of(scene.name)});
                            write_scene(scene);
                          }
                        },
                        [&](const control::SaveScene& save) {
                          write_head(save.routes ? Deed::save_routes : Deed::save_live, save.name);
                          write_scene(save);
                        },
                        [&](const control::Withdraw& withdraw) { write_head(Deed::withdraw, withdraw.request); },
                        [&](const control::RecallScene& recall) {
                          write_head(Deed::recall, recall.name);
                          if (recall.keeps_delays) write(evidence::KeepsDelays{});
                        },
                        [&](const control::DeleteScene& deletion) { write_head(Deed::forget, deletion.name); },
                        [&](const control::ApplyShow& apply) {
                          head.scene = accepted ? record_show_of(apply) : 0;
                          write_head(deed_of(apply), {});
                          if (request.id.starts_with(patch_files::kEditIdPrefix)) write(evidence::Restores{});
                          for (const evidence::Labelled& label : labels_asked(apply, show_)) write(label);
                        }},
             request.action);
}

void RecordingApi::record(control::Edit edit) const {
  const evidence::Named named{key_of(edit.receiver), edit.foreign || edit.stream.empty() ? 0 : key_of(edit.stream)};
  // A retry may be accepted under the names of its first try. The checker holds any other request to today's.
  const auto renamed_node = std::ranges::find(show_.nodes, edit.receiver, &show::Node::was);
  if (!show::find_node(show_, edit.receiver) && renamed_node != show_.nodes.end()) edit.receiver = renamed_node->name;
  const auto has_the_name = [&](const show::Stream& own) { return !own.removed && own.name == edit.stream; };
  const auto renamed = std::ranges::find(show_.streams, edit.stream, &show::Stream::was);
  if (!edit.foreign && !edit.stream.empty() && renamed != show_.streams.end() &&
      std::ranges::none_of(show_.streams, has_the_name))
    edit.stream = renamed->name;

  const std::optional<NodeId> receiver = show::find_node(show_, edit.receiver);
  if (!receiver || !nodes_.contains(edit.receiver)) return;
  const auto is_meant = [&](const show::Stream& own) {
    return !own.removed && (edit.foreign ? shares_a_group(*edit.foreign, own.media) : own.name == edit.stream);
  };
  const auto own = std::ranges::find_if(show_.streams, is_meant);
  std::optional<media::Stream> stream;
  if (edit.foreign) stream = control::foreign_source(edit.stream, *edit.foreign).stream;
  if (own != show_.streams.end()) stream = own->media;
  evidence::Edited edited{edit.verb,
                          nodes_.at(edit.receiver),
                          edit.output,
                          edit.channels.value_or(0),
                          stream ? show_records_.number_of(*stream) : 0,
                          edit.first_channel,
                          edit.delay_samples.value_or(show_.nodes[*receiver].delay_samples)};
  if (edit.verb == control::Verb::add && !edit.channels && stream) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream->format);
    edited.channels = static_cast<std::uint16_t>(audio ? audio->channels - edit.first_channel : 1);
  }
  write(edited);
  if (!edit.delay_samples && edit.verb != control::Verb::delay) write(evidence::KeepsDelay{});
  write(named);
}

void RecordingApi::record(const control::OutputEdit& edit) const {
  bool fits = false;
  for (const show::Node* node : receivers_in(show_, edit.receiver)) {
    for (const control::Span span : spans_set_by(edit, node->outputs, {node->first_display, node->displays})) {
      fits |= is_pattern(edit.receiver) || edit.output + edit.channels.value_or(1) <= node->outputs;
      if (nodes_.contains(node->name))
        write(evidence::Adjusted{nodes_.at(node->name), span.first, span.count, edit.setting, edit.value, edit.tone});
    }
  }
  if (!fits && edit.setting == control::Setting::mute)
    write(evidence::Adjusted{.channels = 0, .setting = edit.setting});
}

// The newest is not touched, nor is one that is still open.
void RecordingApi::forget_before(std::uint64_t newest) const {
  std::erase_if(said_, [newest](const auto& said) {
    return said.first.second + kOrdersKept < newest && said.second != control::Outcome::pending;
  });
}

void RecordingApi::record(const control::Reply& reply) const {
  if (is_being_refused(reply) || reply.outcome == control::Outcome::unavailable) return;
  follow_show();
  const evidence::NameKey request = key_of(reply.id);
  const auto [said, first] = said_.try_emplace({request, reply.order}, reply.outcome);
  if (!first && std::exchange(said->second, reply.outcome) == reply.outcome) return;
  if (first && reply.order % kOrdersBetweenSweeps == 0) forget_before(reply.order);
  if (reply.order == 0) said_.erase(said);  // it was turned away, and may come again with other contents

  write(evidence::Replied{request, reply.order, reply.outcome, reply.refusal,
                          reply.at ? std::optional(reply.at->n) : std::nullopt});
  for (const control::Progress& progress : reply.receivers) {
    if (progress.outcome == control::Outcome::pending || !nodes_.contains(progress.receiver)) continue;
    write(evidence::Settled{nodes_.at(progress.receiver), progress.outcome, progress.late});
  }
}

}  // namespace corvane::worlds
