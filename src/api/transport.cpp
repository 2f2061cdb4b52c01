#include "api/transport.hpp"

#include "api/service.hpp"
#include "api/show_edit.hpp"
#include "show/revise.hpp"
#include "show/words.hpp"

namespace corvane::api {
namespace {

using Verb = TransportRequest::Verb;
using Mode = media::Playback::Mode;

constexpr show::Word<Verb> kVerbs[] = {{"play", Verb::play},
                                       {"stop", Verb::stop},
                                       {"seek", Verb::seek},
                                       {"loop", Verb::loop},
                                       {"start-take", Verb::start_take},
                                       {"stop-take", Verb::stop_take}};
constexpr show::Word<Mode> kModes[] = {{"looping", Mode::loop}, {"playing", Mode::play}, {"stopped", Mode::stop}};

/// For every box to be told, and for the senders to read their files. The largest plants take longer.
constexpr Duration kLeastLead = 700ms;

/// A box that is told late still needs the changes that came shortly before the last.
constexpr std::size_t kChangesKept = 8;

constexpr std::size_t kLongestTakeName = 32;

/// A sender catches up for as long as the longest latency.
constexpr std::int64_t kCatchUp = media::samples_in(2s);

/// Files loop before the first change, so none goes that a sender may still need. In a burst, one that has not begun
/// does.
void add(std::vector<media::Playback>& changes, const media::Playback& change, media::SampleTime now) {
  if (!changes.empty() && media::has_time_gone_back(changes.back().from, now))
    changes = {changes.back().after_time_went_back()};
  while (changes.size() >= kChangesKept && changes[1].from < now - kCatchUp) changes.erase(changes.begin());
  if (changes.size() >= kChangesKept && changes.back().from > now) changes.pop_back();
  changes.push_back(change);
}

Result<> change_takes(std::vector<media::Take>& takes, const TransportRequest& asked, media::SampleTime now,
                      media::SampleTime at) {
  const bool is_open = !takes.empty() && takes.back().until == media::SampleTime{};
  if (!is_open && asked.verb == Verb::stop_take) return fail("no take is being recorded");
  const media::Take last = takes.empty() ? media::Take{} : takes.back();
  const media::SampleTime earliest = is_open ? last.from + 1 : last.until;
  const bool has_gone_back = media::has_time_gone_back(earliest, now);
  const media::SampleTime after_last = has_gone_back ? at : std::max(at, earliest);
  if (is_open) takes.back().until = after_last;
  if (asked.verb == Verb::stop_take) return {};
  if (has_gone_back) takes.clear();
  if (takes.size() == kChangesKept) takes.erase(takes.begin());
  takes.push_back({last.number + 1, asked.take, takes.empty() ? at : after_last, {}});
  return {};
}

/// Puts the commands in terms of the present show time, by what the senders say of its jumps.
void restate(media::Transport& transport, const std::optional<media::FilePlace>& place) {
  const media::Playback last = transport.last_command();
  if (!place || place->command != last.from || *place == media::FilePlace{last.from}) return;
  transport.playback = {place->has_lapsed ? last.after_time_went_back() : last.after_jumps(place->jumps)};
}

/// The last command, held at its position if show time has gone back behind it.
media::Playback last_command(const media::Transport& transport, std::optional<media::SampleTime> now) {
  const media::Playback last = transport.last_command();
  return now && media::has_time_gone_back(last.from, *now) ? last.after_time_went_back() : last;
}

Result<> change_playback(const show::Show& show, media::Transport& transport, const TransportRequest& asked,
                         media::SampleTime now, media::SampleTime at) {
  if (std::ranges::all_of(show.streams, [](const show::Stream& it) { return it.removed || it.wav.empty(); })) {
    return fail("no stream of the show has a `wav`");
  }
  const media::Playback before = last_command(transport, now);
  const bool plays =
      asked.verb == Verb::play || (asked.verb == Verb::seek && transport.last_command().mode != Mode::stop);
  media::Playback after = plays ? before.resumed_at(at) : before.stopped_at(at);
  if (asked.position) after = {at, plays ? Mode::play : Mode::stop, media::samples_in(*asked.position)};
  add(transport.playback, asked.verb == Verb::loop ? media::Playback{at} : after, now);
  return {};
}

Json describe(const media::Transport& transport, std::optional<ShowTime> time) {
  const media::Playback last = last_command(transport, time ? std::optional(media::sample_at(*time)) : std::nullopt);
  const std::int64_t position = last.position_at(std::max(last.from, media::sample_at(time.value_or(ShowTime{}))));
  Json takes = Json::array();
  for (const media::Take& take : transport.takes) {
    takes.push_back({{"number", take.number}, {"name", take.name}, {"from_sample", take.from.n}});
    if (take.until != media::SampleTime{}) takes.back()["until_sample"] = take.until.n;
  }
  return {{"playback", show::word_for(transport.last_command().mode, kModes)},
          {"from_sample", last.from.n},
          {"now_sample", media::sample_at(time.value_or(ShowTime{})).n},
          {"position_ms", position / media::samples_in(1ms)},
          {"in_loop", last.is_in_loop()},
          {"takes", std::move(takes)}};
}

}  // namespace

TransportRequest read_transport(const Call& call, std::string_view body) {
  TransportRequest asked;
  asked.request = read_request(call, body, [&](Object& object, control::Request& made) {
    made.action = control::ApplyShow{.switched_off = object.names("switched_off")};
    const std::string word = object.need("do", object.text("do"));
    const auto* verb = std::ranges::find(kVerbs, word, &show::Word<Verb>::name);
    if (verb == std::end(kVerbs))
      object.reject("do", "is unknown; " + show::suggestion(word.substr(0, 64), show::names_of(kVerbs)));
    asked.verb = verb->meaning;
    if (asked.verb == Verb::play || asked.verb == Verb::seek) {
      const std::optional<int> position = object.number("position_ms", 0, static_cast<int>(48h / 1ms));
      if (position || asked.verb == Verb::seek) asked.position = object.need("position_ms", position) * 1ms;
    }
    if (asked.verb == Verb::start_take) asked.take = object.text("name").value_or("");
    const bool is_plain = asked.take.empty() || (control::is_name(asked.take) &&
                                                 asked.take.find_first_of("/\\:*?\"<>|") == std::string::npos);
    if (!is_plain || asked.take.size() > kLongestTakeName)
      object.reject("name", "must suit a file's name, in 32 bytes at most");
  });
  return asked;
}

control::Reply submit(control::ControllerApi& desk, TransportRequest asked) {
  auto& apply = std::get<control::ApplyShow>(asked.request.action);
  apply.purpose =
      fmt::format("transport {}{}{}", show::word_for(asked.verb, kVerbs), asked.take.empty() ? "" : " " + asked.take,
                  asked.position ? fmt::format(" at {:g} s", seconds(*asked.position)) : "");
  const auto make_file = [&](const show::Show& running) -> Result<show::Show> {
    show::Show show = without_removed(running);
    const std::optional<ShowTime> time = desk.show_time();
    if (!time) return fail("no device has show time yet");
    const media::SampleTime now = media::sample_at(*time);
    const media::SampleTime at = media::sample_at(*time + desk.lead_of_version(kLeastLead));
    media::Transport& transport = show.transport ? *show.transport : show.transport.emplace();
    ++transport.changes;
    const bool is_take = asked.verb == Verb::start_take || asked.verb == Verb::stop_take;
    if (!is_take) restate(transport, desk.file_place(transport.last_command().from));
    return (is_take ? change_takes(transport.takes, asked, now, at) : change_playback(show, transport, asked, now, at))
        .map([&] { return std::move(show); });
  };
  return submit(desk, ShowEdit{asked.request, make_file});
}

void serve_transport(Service& service) {
  const auto get = [&service](const Call& call, std::string_view /*body*/) {
    const media::SampleTime command = service.show.transport.value_or(media::Transport{}).last_command().from;
    service.ask_about_show(
        call, [command](control::ControllerApi& desk) { return std::pair(desk.show_time(), desk.file_place(command)); },
        [&service, call](const std::pair<std::optional<ShowTime>, std::optional<media::FilePlace>>& found) {
          media::Transport transport = service.show.transport.value_or(media::Transport{});
          restate(transport, found.second);
          call.answer(describe(transport, found.first));
        });
  };
  service.router.add({"GET", "/api/v1/transport", Role::viewer, get});
}

}  // namespace corvane::api
