#include "patch_files/waiting_patches.hpp"

#include "control/codec.hpp"
#include "control/leader/memos.hpp"

namespace corvane::patch_files {
namespace {

using control::ControllerApi;
using control::Outcome;
using control::Reply;
using Names = std::set<std::string_view>;

constexpr Duration kBetweenTries = 50ms;
/// Listing the devices costs a large plant more.
constexpr Duration kBetweenListings = 200ms;
/// A client that is still asking has its patch sent, whatever else has come. One that is silent for this long has gone.
constexpr Duration kLongestSilence = 5s;
constexpr std::size_t kEntriesAtOnce = 64;

Names receivers_of(const ShowThenPatch& steps) {
  const auto& patch = std::get<control::Patch>(steps.request.action);
  Names names;
  for (const control::Edit& edit : patch.edits) names.insert(edit.receiver);
  for (const control::OutputEdit& edit : patch.settings) names.insert(edit.receiver);
  return names;
}

/// A restore sets every receiver, and the log may have one under the name that the restore takes away.
bool may_have_changed(const ControllerApi& desk, const control::LogEntry& entry, const Names& receivers,
                      bool restores) {
  const auto is_its = [&](const control::Progress& it) {
    return restores ? it.receiver != control::Progress::kTheShow : receivers.contains(it.receiver);
  };
  const std::optional<Reply> reply = desk.reply(entry.id);
  if (!reply || reply->outcome == Outcome::unavailable) return true;
  return reply->outcome != Outcome::refused && std::ranges::any_of(reply->receivers, is_its);
}

bool has_heard(const ControllerApi& desk, const Names& receivers) {
  const auto is_unheard = [&](const control::ListedDevice& it) {
    return !it.reconciled && receivers.contains(it.name);
  };
  return !desk.may_have_old_show() && std::ranges::none_of(desk.devices(), is_unheard);
}

/// False if that cannot be saved yet.
bool supersede(ControllerApi& desk, const ShowThenPatch& steps) {
  const control::Request& asked = steps.request;
  const auto& patch = std::get<control::Patch>(asked.action);
  ShowThenPatch ending{.request = {.id = asked.id,
                                   .who = asked.who,
                                   .action = control::Patch{.restores = patch.restores, .purpose = patch.purpose},
                                   .emergency = asked.emergency,
                                   .ticket = desk.ticket()},
                       .base = desk.show()->version,
                       .mistake = "it would undo a later change; send the file again under a new id"};
  return submit(desk, ending).outcome != Outcome::unavailable;
}

}  // namespace

std::string encoded(const control::Request& request) {
  const Blob bytes = control::encode(request);
  return {bytes.begin(), bytes.end()};
}

Reply WaitingPatches::submit(ControllerApi& desk, const std::shared_ptr<ShowThenPatch>& steps) {
  Reply reply = patch_files::submit(desk, *steps);
  const control::Request& request = steps->request;
  const std::string memo =
      fmt::format("{}{:016x}", control::Memos::kWaitingPatch,
                  control::key_of(request.id + "\n" + std::get<control::Patch>(request.action).purpose));
  if (reply.outcome != Outcome::unavailable) {
    if (waiting_.erase(memo) > 0) desk.keep_memo(memo, std::nullopt);
  } else if (steps->edit_order != 0 && steps->mistake.empty() &&
             request.ticket.value_or(desk.ticket()) == desk.ticket()) {
    const auto [place, is_new] = waiting_.try_emplace(memo, Waiting{steps, desk.ticket()});
    place->second.unasked = {};
    if (is_new) desk.keep_memo(memo, steps->encoded.empty() ? encoded(request) : std::exchange(steps->encoded, {}));
  }
  return reply;
}

std::optional<Duration> WaitingPatches::go_on(ControllerApi& desk) {
  if (!desk.leadership().leading) waiting_.clear();
  if (std::exchange(loaded_under_, desk.ticket()) != desk.ticket()) {
    for (const auto& [memo, text] : desk.memos()) {
      if (!memo.starts_with(control::Memos::kWaitingPatch) || waiting_.contains(memo)) continue;
      auto request = control::decode<control::Request>(Blob(text.begin(), text.end()));
      if (request && std::holds_alternative<control::Patch>(request->action))
        waiting_[memo].steps = std::make_shared<ShowThenPatch>(ShowThenPatch{std::move(*request), {}});
    }
  }
  std::optional<Duration> next;
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    if (const std::optional<Duration> wait = go_on(desk, each->first, each->second)) {
      next = std::max(next, wait);
      (each++)->second.unasked += *wait;
    } else {
      desk.keep_memo(each->first, std::nullopt);
      each = waiting_.erase(each);
    }
  }
  return next;
}

std::optional<Duration> WaitingPatches::go_on(ControllerApi& desk, const std::string& memo, Waiting& waiting) {
  ShowThenPatch& steps = *waiting.steps;
  const std::optional<Reply> edit = look_up_edit(desk, steps);
  if (!edit) return std::nullopt;
  const auto later = desk.log(std::max(waiting.read_to, edit->order), waiting.is_overtaken ? 0 : kEntriesAtOnce);
  const Names receivers = later.empty() ? Names{} : receivers_of(steps);
  const bool restores = std::get<control::Patch>(steps.request.action).restores;
  for (const control::LogEntry& entry : later) {
    const bool is_its_own = entry.id == steps.request.id || entry.id.starts_with(edit->id);
    waiting.is_overtaken |= !is_its_own && may_have_changed(desk, entry, receivers, restores);
    waiting.read_to = entry.order;
  }
  if (later.size() == kEntriesAtOnce || !is_in_force(*edit)) return kBetweenTries;
  if (waiting.ticket != desk.ticket()) {
    if (!has_heard(desk, receivers_of(steps))) return kBetweenListings;
    // A store that has proved old drops its memo, since its log lacks what came later.
    if (!desk.memos().contains(memo)) return std::nullopt;
    waiting.ticket = desk.ticket();
  }
  waiting.is_overtaken |= desk.show()->request != control::key_of(edit->id);
  if (waiting.is_overtaken && waiting.unasked < kLongestSilence) return kBetweenTries;
  if (waiting.is_overtaken) return supersede(desk, steps) ? std::nullopt : std::optional(kBetweenListings);

  // Its client may send these very steps again, under its own ticket.
  const std::optional<control::Ticket> ticket = std::exchange(steps.request.ticket, desk.ticket());
  const bool waits = patch_files::submit(desk, steps).outcome == Outcome::unavailable;
  steps.request.ticket = ticket;
  return waits ? std::optional(kBetweenTries) : std::nullopt;
}

}  // namespace corvane::patch_files
