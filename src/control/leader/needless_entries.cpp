#include "control/leader/needless_entries.hpp"

#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// The clients of the newest entries may still be waiting, and would send them again, behind the later ones. At
/// most half of the needless ones are spared.
constexpr std::ptrdiff_t kNewestSpared = 128;

/// Marks the outputs that `op` sets. False if all were marked already.
bool mark_outputs(const proto::Op& op, std::vector<bool>& marked) {
  bool has_new = false;
  for (const proto::Edit& edit : op.patch().edits()) {
    const std::size_t end =
        std::min<std::size_t>(std::size_t{edit.route().output()} + edit.route().count(), kAllOutputs.end());
    marked.resize(std::max(marked.size(), end));
    for (std::size_t index = edit.route().output(); index < end; ++index) {
      has_new |= !marked[index];
      marked[index] = true;
    }
  }
  return has_new;
}

/// What `op` sets, without the values, if it only sets gains and waits for nothing. Whatever refuses one such entry
/// would refuse the next.
std::optional<std::string> gains_set_by(const proto::Op& op) {
  const auto sets_gain = [](const proto::Edit& it) { return sets(it, Setting::gain); };
  if (!op.has_patch() || op.patch().restores() || op.has_at() || op.has_if_version() ||
      !std::ranges::all_of(op.patch().edits(), sets_gain))
    return std::nullopt;
  proto::Op::Patch patch = op.patch();
  for (proto::Edit& edit : *patch.mutable_edits()) edit.clear_value();
  return patch.SerializeAsString();
}

std::string contents_of_version(proto::Op op) {
  op.mutable_show()->clear_id();
  op.mutable_show()->clear_number();
  op.clear_accepted();
  return op.SerializeAsString();
}

}  // namespace

std::set<const Mailbox::Entry*> needless_requests(const Mailbox& mailbox, std::uint64_t unsent) {
  std::vector<const Mailbox::Entry*> needless;
  std::set<std::pair<std::string_view, bool>> recalled;
  std::vector<bool> muted;
  std::set<std::string> gains;
  for (auto each = mailbox.entries().rbegin(); each != mailbox.entries().rend() && each->first >= unsent; ++each) {
    const proto::Op& op = each->second.op;
    if (op.has_save() || op.has_erase() || op.patch().restores()) recalled.clear();
    const bool is_repeated = is_of_mutes(op) ? !mark_outputs(op, muted)
                                             : op.has_recall() && !op.scheduled() &&
                                                   !recalled.emplace(op.recall(), op.keeps_delays()).second;
    // Anything else may rest on a gain, as an unmute does.
    const std::optional<std::string> gain = gains_set_by(op);
    if (!gain && !op.has_end()) gains.clear();
    if (is_repeated || op.has_end() || (gain && !gains.insert(*gain).second)) needless.push_back(&each->second);
  }
  return {needless.begin() + std::min(kNewestSpared, std::ssize(needless) / 2), needless.end()};
}

const Mailbox::Entry* needless_version(const Mailbox& mailbox, std::uint64_t unsent, const proto::Op& next) {
  const auto last = mailbox.entries().rbegin();
  if (!next.has_show() || !next.precedences().empty() || mailbox.entries().size() < 2 || last->first < unsent)
    return nullptr;
  const auto is_alike = [contents = contents_of_version(next)](const proto::Op& it) {
    return it.has_show() && contents_of_version(it) == contents;
  };
  return is_alike(last->second.op) && is_alike(std::next(last)->second.op) ? &last->second : nullptr;
}

}  // namespace corvane::control
