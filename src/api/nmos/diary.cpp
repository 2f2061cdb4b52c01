#include "api/nmos/diary.hpp"

#include "control/leader/memos.hpp"

namespace corvane::api::nmos {
namespace {

const std::string kPrefix = control::Memos::kScheduled;
const std::string kNotesPrefix = control::Memos::kNmosNotes;

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 2ms;

}  // namespace

void Diary::begin(std::uint64_t epoch, const Contents& contents) {
  epoch_ = epoch;
  written_notes_ = {contents.notes.begin(), contents.notes.end()};
}

void Diary::write(const std::string& terminal, const Entry* entry, const Then& then) {
  std::optional<std::string> text;
  if (entry) {
    Json fields =
        Json::array({entry->staged, entry->who, entry->at.ns, entry->request, entry->found, entry->found_at.ns});
    if (entry->stream) fields.push_back(*entry->stream);
    if (entry->stream && entry->birth) fields.push_back(*entry->birth);
    text = text_of(fields);
  }
  keep(kPrefix + terminal, text, then);
}

void Diary::write_notes(const std::string& terminal, const Notes& notes, const Then& then) {
  const std::optional<std::string> text = stored_text(notes);
  if (std::exchange(written_notes_[terminal], text) != text) return keep(kNotesPrefix + terminal, text, then);
  if (then) await(kNotesPrefix + terminal, epoch_, StatusPoller::now() + kPatience, then);
}

void Diary::keep(const std::string& memo, const std::optional<std::string>& text, const Then& then) {
  service_.controller_queue.ask(
      [memo, text, epoch = epoch_](control::ControllerApi& desk) {
        if (desk.leadership().epoch == epoch) desk.keep_memo(memo, text);
        return epoch;
      },
      [=, this](std::uint64_t epoch) {
        if (then) await(memo, epoch, StatusPoller::now() + kPatience, then);
      },
      Urgency::follow_up);
}

void Diary::await(const std::string& memo, std::uint64_t epoch, Duration deadline,
                  const std::function<void(bool)>& then) {
  service_.controller_queue.ask(
      [memo](control::ControllerApi& desk) { return std::pair(desk.leadership(), desk.has_saved_memo(memo)); },
      [=, this](const std::pair<control::Leadership, bool>& seen) {
        const auto& [leadership, saved] = seen;
        // In another spell of leadership, "saved" would speak of whatever the store held.
        if (!leadership.leading || leadership.epoch != epoch) return then(false);
        if (saved || StatusPoller::now() >= deadline) return then(saved);
        service_.server->after(kGlance, [=, this] { await(memo, epoch, deadline, then); });
      },
      Urgency::follow_up);
}

Diary::Contents Diary::read(const control::ControllerApi& desk) {
  Contents contents;
  for (const auto& [memo, text] : desk.memos()) {
    if (memo.starts_with(kNotesPrefix)) contents.notes[memo.substr(kNotesPrefix.size())] = text;
    if (!memo.starts_with(kPrefix)) continue;
    Json fields = Json::parse(text);
    Entry& entry = contents.scheduled[memo.substr(kPrefix.size())] = {
        fields[0], fields[1], ShowTime{fields[2].get<std::int64_t>()},
        fields[3], fields[4], ShowTime{fields[fields.size() > 5 ? 5 : 2].get<std::int64_t>()}};
    if (fields.size() > 6) entry.stream = fields[6].get<Uid>();
    if (fields.size() > 7) entry.birth = fields[7].get<std::uint32_t>();
    entry.was_submitted = desk.reply(entry.request).has_value();
  }
  return contents;
}

}  // namespace corvane::api::nmos
