#include "control/request.hpp"

#include <functional>

#include "base/overloaded.hpp"
#include "control/stored.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

constexpr std::size_t kMostNamed = 3;

std::string describe_source(const Edit& edit) {
  if (edit.first_channel == kSameChannels) return edit.stream;
  const int first = edit.first_channel + 1;
  if (edit.channels.value_or(kAllOutputs.count) == kAllOutputs.count)
    return first == 1 ? edit.stream : fmt::format("{} from channel {}", edit.stream, first);
  if (*edit.channels == 1) return fmt::format("{} channel {}", edit.stream, first);
  return fmt::format("{} channels {}-{}", edit.stream, first, first + *edit.channels - 1);
}

/// With no count, an edit takes the whole route that is on its output.
std::string describe_outputs(const Edit& edit) {
  if (edit.channels == kAllOutputs.count) return edit.receiver;
  const int first = edit.output + 1;
  if (edit.channels > 1) return fmt::format("{} outputs {}-{}", edit.receiver, first, first + *edit.channels - 1);
  const bool is_part = edit.channels == 1 && edit.verb != Verb::add && edit.verb != Verb::swap;
  return fmt::format("{} output {}{}", edit.receiver, first, is_part ? " alone" : "");
}

std::string describe(const Edit& edit) {
  const std::string output = describe_outputs(edit);
  const std::string source = describe_source(edit);
  const std::string delay = edit.delay_samples ? fmt::format(", with a delay of {} samples", *edit.delay_samples) : "";
  switch (edit.verb) {
    case Verb::add:
      return fmt::format("add {} to {}{}", source, output, delay);
    case Verb::remove:
      return fmt::format("remove the route on {}{}", output, delay);
    case Verb::swap:
      return fmt::format("swap {} to {}", output, source);
    case Verb::backup:
      return fmt::format("back up {} with {}", output, source);
    case Verb::remove_backup:
      return "remove the backup source of " + output;
    case Verb::revert:
      return fmt::format("revert {} to its first source", output);
    case Verb::delay:
      break;
  }
  return fmt::format("set the delay of {} to {} samples", output, edit.delay_samples.value_or(0));
}

template <class Kind>
std::string describe(const std::vector<Kind>& edits) {
  constexpr std::size_t kMostTold = 8;
  std::string text;
  for (std::size_t i = 0; i < std::min(edits.size(), kMostTold); ++i) text += (i > 0 ? "; " : "") + describe(edits[i]);
  return edits.size() > kMostTold ? fmt::format("{}; and {} more", text, edits.size() - kMostTold) : text;
}

template <class Chosen, class Describe>
std::string some_of(const std::vector<Progress>& receivers, std::string_view separator, Chosen chosen,
                    Describe describe) {
  std::string text;
  std::size_t count = 0;
  for (const Progress& each : receivers) {
    if (chosen(each) && ++count <= kMostNamed) text += fmt::format("{}{}", count > 1 ? separator : "", describe(each));
  }
  return count > kMostNamed ? fmt::format("{}{}and {} more", text, separator, count - kMostNamed) : text;
}

/// A store that has lost a request gives its retry a new sample, but receivers that were armed keep to the first.
void correct_sample(Reply& reply) {
  for (const Progress& each : reply.receivers) {
    if (!each.late && each.from > media::SampleTime{}) reply.at = std::min(reply.at, each.from);
  }
  for (Progress& each : reply.receivers) each.late |= each.from && each.from != reply.at;
}

}  // namespace

RequestKey key_of(std::string_view request_id) { return digest_of(encode(std::string(request_id))); }

std::uint64_t digest_of_request(Request request) {
  request.who.clear();
  request.ticket.reset();
  request.is_half_done = request.may_have_ended = request.has_new_id = request.age_is_exact = false;
  request.age = {};
  request.forbidden.clear();
  if (request.offset) request.at.reset();
  const auto forget_what_may_differ = [](Edit& edit) {
    if (edit.announced) edit.foreign.reset();
    if (edit.foreign) edit.foreign->uid = 0;
  };
  if (auto* patch = std::get_if<Patch>(&request.action)) std::ranges::for_each(patch->edits, forget_what_may_differ);
  if (auto* save = std::get_if<SaveScene>(&request.action); save && save->routes)
    std::ranges::for_each(*save->routes, forget_what_may_differ);
  if (auto* apply = std::get_if<ApplyShow>(&request.action); apply && !apply->purpose.empty()) {
    *apply = {.purpose = apply->purpose, .labels = apply->labels};
  }
  if (auto* patch = std::get_if<Patch>(&request.action); patch && !patch->purpose.empty())
    *patch = {.purpose = patch->purpose};
  return digest_of(encode(request));
}

std::string describe(const Request& request) {
  if (const auto* patch = std::get_if<Patch>(&request.action); patch && !patch->purpose.empty())
    return (request.emergency ? "emergency: " : "") + patch->purpose;
  const auto action = std::visit(
      Overloaded{
          [](const Patch& patch) { return patch.edits.empty() ? describe(patch.settings) : describe(patch.edits); },
          [](const SaveScene& save) { return "save scene " + save.name; },
          [](const RecallScene& recall) {
            return "recall scene " + recall.name + (recall.keeps_delays ? ", keeping delays" : "");
          },
          [](const DeleteScene& deletion) { return "delete scene " + deletion.name; },
          [](const Withdraw& withdraw) { return fmt::format("withdraw request {:.64}", withdraw.request); },
          [](const ApplyShow& apply) {
            constexpr const char* kKinds[] = {"apply a show file", "keep one side of a fork", "begin the show afresh"};
            return apply.purpose.empty() ? kKinds[static_cast<int>(apply.kind)] : apply.purpose;
          },
      },
      request.action);
  return request.emergency ? "emergency: " + action : action;
}

void sum_up(Reply& reply) {
  reply.outcome = Outcome::acknowledged;
  for (const Outcome worse : {Outcome::unprotected, Outcome::superseded, Outcome::refused, Outcome::pending}) {
    if (std::ranges::count(reply.receivers, worse, &Progress::outcome) > 0) reply.outcome = worse;
  }
  // A refusal says that no part has taken effect.
  const auto is_refused = [](const Progress& each) { return each.outcome == Outcome::refused; };
  if (reply.outcome == Outcome::refused && !std::ranges::all_of(reply.receivers, is_refused))
    reply.outcome = Outcome::superseded;
  if (reply.has_cue() && reply.outcome != Outcome::pending) correct_sample(reply);
  if (reply.outcome == Outcome::refused && reply.refusal == Refusal::none) reply.refusal = Refusal::invalid;
  const auto explains = [&](const Progress& each) {
    const bool failed_too = reply.outcome == Outcome::superseded && is_refused(each);
    return (each.outcome == reply.outcome || failed_too) && !each.reason.empty();
  };
  const auto has_a_note = [](const Progress& each) {
    return each.outcome == Outcome::acknowledged && !each.reason.empty();
  };
  const auto with_name = [](const Progress& each) { return each.receiver + ": " + each.reason; };
  reply.reason = some_of(
      reply.receivers, "; ", [&](const Progress& each) { return explains(each) && !has_a_note(each); }, with_name);
  if (reply.reason.empty()) {
    const auto is_only_late = [&](const Progress& each) { return each.late && !has_a_note(each); };
    const std::string late = some_of(reply.receivers, ", ", is_only_late, std::mem_fn(&Progress::receiver));
    if (!late.empty()) reply.reason = "switched late: " + late;
    if (reply.outcome == Outcome::unprotected) reply.reason = "an emergency patch, which may rest on one network";
  }
  const std::string notes = some_of(reply.receivers, "; ", has_a_note, with_name);
  reply.reason += (reply.reason.empty() || notes.empty() ? "" : "; ") + notes;
}

std::set<std::string_view> receiver_names(const Request& request) {
  std::set<std::string_view> names;
  const auto* patch = std::get_if<Patch>(&request.action);
  const auto* save = std::get_if<SaveScene>(&request.action);
  if (save) names.insert(save->receivers.begin(), save->receivers.end());
  if (patch || (save && save->routes)) {
    for (const Edit& edit : patch ? patch->edits : *save->routes) names.insert(edit.receiver);
  }
  for (std::size_t each = 0; patch && each < patch->settings.size(); ++each)
    names.insert(patch->settings[each].receiver);
  return names;
}

void supersede_if_refused(Reply& reply) {
  if (reply.outcome != Outcome::refused || reply.refusal == Refusal::id_reused) return;
  reply.outcome = Outcome::superseded;
  reply.refusal = Refusal::none;
  reply.reason = "an earlier step has been made, and this one was refused: " + reply.reason;
}

}  // namespace corvane::control
