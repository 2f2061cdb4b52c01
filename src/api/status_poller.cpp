#include "api/status_poller.hpp"

#include <boost/container_hash/hash.hpp>

#include "assembly/controller_services.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kMostRemembered = 50;

template <class T>
void remember(std::deque<T>& list, T latest) {
  list.push_front(std::move(latest));
  if (list.size() > kMostRemembered) list.pop_back();
}

/// One stream's storm must not push out the only gap of another.
void make_room(StatusPoller::RecentGaps& gaps) {
  if (gaps.listed.size() < kMostRemembered) return;
  const auto stream_of = [](const StatusPoller::RecentGap& it) {
    return std::get<media::Gap>(it.incident.what).stream;
  };
  std::map<StreamId, int> counts;
  for (const StatusPoller::RecentGap& each : gaps.listed) ++counts[stream_of(each)];
  const auto oldest = std::max_element(
      gaps.listed.rbegin(), gaps.listed.rend(),
      [&](const auto& one, const auto& other) { return counts[stream_of(one)] < counts[stream_of(other)]; });
  gaps.listed.erase(std::prev(oldest.base()));
  ++gaps.left_out;
}

/// A long outage is reported piece by piece, and is shown as one gap.
void remember_gap(StatusPoller::RecentGaps& gaps, const control::DeviceIncident& news, const alarms::Survey& survey) {
  std::deque<StatusPoller::RecentGap>& list = gaps.listed;
  const media::Gap& gap = std::get<media::Gap>(news.incident.what);
  for (StatusPoller::RecentGap& each : list) {
    media::Gap& earlier = std::get<media::Gap>(each.incident.what);
    if (earlier.output != gap.output || earlier.stream != gap.stream || earlier.cause != gap.cause) continue;
    if (earlier.first + earlier.packets != gap.first) break;
    earlier.packets += gap.packets;
    each.incident.last_of_several = news.incident.last_of_several;
    return;
  }
  make_room(gaps);
  list.push_front({news.incident});
  const auto device = std::ranges::find(survey.devices, news.node, &control::ListedDevice::node);
  if (device == survey.devices.end()) return;
  for (const control::ListedRoute& it : device->routes) {
    if (it.route.output == gap.output && it.route.selected().id == gap.stream)
      list.front().channels = it.route.channels;
  }
}

std::uint64_t digest_of(const std::vector<control::ListedDevice>& devices) {
  std::size_t digest = 0;
  for (const control::ListedDevice& device : devices) {
    for (const auto& [route, stream, standing, reason, is_arriving, backup, unselected_arriving, lacks_input,
                      is_untaken] : device.routes) {
      boost::hash_combine(digest, std::tie(device.node, route.output, route.stream.id, route.first_channel,
                                           route.channels, route.delay_samples, standing, reason, is_untaken));
      if (!route.backup) continue;
      const PerLeg<bool> arriving = unselected_arriving.value_or(PerLeg<bool>{true, true});
      boost::hash_combine(digest, std::tie(backup, route.backup->first_channel, route.backup->is_selected, arriving.red,
                                           arriving.blue));
    }
  }
  return digest;
}

}  // namespace

StatusPoller::StatusPoller(const show::Show& show, NodeId home, http::Executor& server,
                           ControllerQueue& controller_queue)
    : show_(show),
      server_(server),
      controller_queue_(controller_queue),
      monitor_(show, home),
      history_(show),
      gaps_(show.nodes.size()) {
  controller_queue.subscribe([this](const control::Event& event) {
    // The next survey may be 200 ms away, and a console is to show a patch sooner than that.
    if (std::holds_alternative<control::TableChanged>(event) || std::holds_alternative<control::Reply>(event))
      ++changes_;
    const auto* news = std::get_if<control::DeviceIncident>(&event);
    if (news && std::holds_alternative<media::Gap>(news->incident.what))
      remember_gap(gaps_[news->node], *news, survey_);
  });
  look();
}

void StatusPoller::follow_show(NodeId home) {
  monitor_.follow_show(home);
  history_.follow_show();
  gaps_.resize(show_.nodes.size());
}

Duration StatusPoller::now() { return assembly::office_time(); }

std::optional<ShowTime> StatusPoller::show_time_at(Duration when) const {
  return origin_ ? std::optional(*origin_ + when) : std::nullopt;
}

void StatusPoller::look() {
  const auto question = [](const control::ControllerApi& desk) {
    alarms::Survey survey;
    desk.run_long_work([&] { survey = alarms::Survey::of(desk); });
    return survey;
  };
  controller_queue_.ask(question, [this](alarms::Survey survey) {
    server_.after(alarms::survey_interval(show_.nodes.size()), [this] { look(); });
    take(std::move(survey));
  });
}

void StatusPoller::take(alarms::Survey survey) {
  const Duration at = now();
  survey_ = std::move(survey);
  if (complete_survey) complete_survey(survey_);
  utc_offset_ = TimeZone::of(0, survey_.devices).utc_offset;
  // Held still, so that the time at which an alarm began does not flicker between two seconds.
  if (survey_.time && (!origin_ || abs(*survey_.time - at - *origin_) > 500ms)) origin_ = *survey_.time - at;
  if (on_survey) on_survey(survey_);
  patch_digest_ = digest_of(survey_.devices);
  const std::optional<NodeId> grandmaster = monitor_.assessment().grandmaster;
  const std::vector<alarms::Change> changes = monitor_.observe(survey_, at);
  const alarms::Hearsay hearsay(survey_, show_.nodes.size());
  if (vanished_ && hearsay.age(*vanished_) < vanished_age_) vanished_.reset();
  if (grandmaster && monitor_.assessment().grandmaster != grandmaster) vanished_ = grandmaster;
  if (vanished_) vanished_age_ = hearsay.age(*vanished_);
  history_.add(hearsay, monitor_.beats(), at);
  for (const alarms::Change& change : changes) {
    if (const auto* over = std::get_if<alarms::Cleared>(&change); over && !over->is_hidden) {
      remember(cleared_, {over->alarm, titles_[over->alarm.key]});
      std::erase(cleared_.front().earlier_titles, over->alarm.title);
    }
    if (const auto* succession = std::get_if<alarms::Succession>(&change)) remember(successions_, {at, *succession});
    for (const auto& listener : listeners_) listener(change);
  }
  note_titles();
}

void StatusPoller::note_titles() {
  constexpr std::size_t kMostTitles = 6;
  auto earlier = std::exchange(titles_, {});
  for (const alarms::Alarm& alarm : monitor_.assessment().alarms) {
    if (auto known = earlier.extract(alarm.key)) titles_.insert(std::move(known));
    std::vector<std::string>& titles = titles_[alarm.key];
    if (titles.size() < kMostTitles && std::ranges::count(titles, alarm.title) == 0) titles.push_back(alarm.title);
  }
}

}  // namespace corvane::api
