#include "api/nmos/diary.hpp"

#include "control/leader/memos.hpp"

namespace corvane::api::nmos {
namespace {

const std::string kPrefix = control::Memos::kScheduled;

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 2ms;

}  // namespace

void Diary::write(const std::string& terminal, const Entry* entry, const std::function<void(bool)>& then) {
  std::optional<std::string> text;
  if (entry) {
    Json fields =
        Json::array({entry->staged, entry->who, entry->at.ns, entry->request, entry->found, entry->found_at.ns});
    if (entry->stream) fields.push_back(*entry->stream);
    text = text_of(fields);
  }
  service_.hatch.ask(
      [memo = kPrefix + terminal, text, epoch = epoch_](control::ControllerApi& desk) {
        if (desk.leadership().epoch == epoch) desk.keep_memo(memo, text);
        return epoch;
      },
      [=, this](std::uint64_t epoch) {
        if (then) await(kPrefix + terminal, epoch, StatusPoller::now() + kPatience, then);
      });
}

void Diary::await(const std::string& memo, std::uint64_t epoch, Duration deadline,
                  const std::function<void(bool)>& then) {
  service_.hatch.ask(
      [memo](control::ControllerApi& desk) { return std::pair(desk.leadership(), desk.has_saved_memo(memo)); },
      [=, this](const std::pair<control::Leadership, bool>& seen) {
        const auto& [leadership, saved] = seen;
        // In another spell of leadership, "saved" would speak of whatever the store held.
        if (!leadership.leading || leadership.epoch != epoch) return then(false);
        if (saved || StatusPoller::now() >= deadline) return then(saved);
        service_.server->after(kGlance, [=, this] { await(memo, epoch, deadline, then); });
      });
}

std::set<std::string> Diary::terminals(const control::ControllerApi& desk) {
  std::set<std::string> terminals;
  for (const auto& [memo, text] : desk.memos()) {
    if (memo.starts_with(kPrefix)) terminals.insert(memo.substr(kPrefix.size()));
  }
  return terminals;
}

Diary::Entries Diary::read(const control::ControllerApi& desk) {
  Entries entries;
  for (const auto& [memo, text] : desk.memos()) {
    if (!memo.starts_with(kPrefix)) continue;
    Json fields = Json::parse(text);
    Entry& entry = entries[memo.substr(kPrefix.size())] = {
        fields[0], fields[1], ShowTime{fields[2].get<std::int64_t>()},
        fields[3], fields[4], ShowTime{fields[fields.size() > 5 ? 5 : 2].get<std::int64_t>()}};
    if (fields.size() > 6) entry.stream = fields[6].get<Uid>();
    entry.was_submitted = desk.reply(entry.request).has_value();
  }
  return entries;
}

}  // namespace corvane::api::nmos
