#include "routing/controller.hpp"

#include <algorithm>

#include "routing/stored.hpp"
#include "routing/term.hpp"

namespace corvane::routing {
namespace {

std::vector<wire::Endpoint> red_groups_of(const Plant& plant) {
  std::vector<wire::Endpoint> groups;
  for (const Plant::Stream& own : plant.streams) groups.push_back(own.source.stream.flows.red.group);
  return groups;
}

}  // namespace

Controller::Controller(ControllerSettings settings, std::uint64_t entropy, Outlet& outlet,
                       std::function<LocalTime()> now)
    : plant_(std::move(settings.plant)),
      random_(entropy),
      outlet_(outlet),
      now_(std::move(now)),
      courier_(settings.node, outlet),
      key_server_(outlet.keys(), courier_, now_()),
      directory_(red_groups_of(plant_)),
      colleagues_(std::move(settings.colleagues)),
      greeting_{.life = Random(~entropy).next() | 1},
      greet_at_(now_()) {
  for (std::size_t i = 0; i < plant_.devices.size(); ++i) positions_[plant_.devices[i].node] = i;
  key_server_.set_members(settings.members);
  key_server_.run(now_());
}

Controller::~Controller() = default;

bool Controller::on_datagram(Leg leg, Bytes datagram, LocalTime arrived) {
  Courier::Delivery delivery = courier_.receive(datagram);
  if (!delivery.authentic || key_server_.hear(leg, delivery, arrived) != KeyServer::Standing::member) return false;
  if (auto* bulletin = delivery.message ? std::get_if<Bulletin>(&*delivery.message) : nullptr) {
    Noticeboard& board = std::ranges::count(colleagues_, delivery.from) > 0 ? staff_board_ : noticeboard_;
    board.pin(delivery.from, leg, std::move(*bulletin), arrived);
    return true;
  }
  if (!term_) return true;
  const auto device = positions_.find(delivery.from);
  if (device == positions_.end()) return false;
  heard_ = arrived;
  term_->note_pieces(device->second, delivery.lacks_pieces);
  if (!delivery.message) return true;

  if (auto* status = std::get_if<Status>(&*delivery.message)) {
    term_->hear(leg, device->second, std::move(*status), arrived);
  } else if (auto* handover = std::get_if<Handover>(&*delivery.message)) {
    term_->hear(device->second, std::move(*handover));
  }
  return true;
}

void Controller::on_opened(const Contents& contents) {
  trouble_.clear();
  for (const auto& [key, value] : contents) {
    if (const Result<> readable = check_format(value); !readable) return on_failed(readable.error().message);
  }
  heard_ = now_();
  term_ = std::make_unique<Term>(plant_, random_.next() | 1, contents, key_server_, outlet_, events_, now_());
}

void Controller::on_committed() { term_->on_committed(now_()); }

void Controller::on_failed(std::string why) {
  if (term_) return term_->on_failed(std::move(why), now_());
  trouble_ = std::move(why);
}

void Controller::on_fenced() {
  term_.reset();
  trouble_.clear();
}

LocalTime Controller::run() {
  key_server_.run(now_());
  const LocalTime next = term_ ? term_->run(now_()) : LocalTime::never();
  if (const Leadership present = leadership(); present != announced_) events_.push_back(announced_ = present);
  for (const Event& event : std::exchange(events_, {})) {
    for (const auto& listener : listeners_) listener(event);
  }
  return std::min(next, greet_colleagues());
}

/// A standby has nothing else to send, and its link lights stay on if it hangs.
LocalTime Controller::greet_colleagues() {
  if (colleagues_.empty()) return LocalTime::never();
  if (now_() < greet_at_) return greet_at_;
  ++greeting_.sequence;
  const Keyring& ring = outlet_.keys().ring();
  greeting_.keys = {ring.oldest().number, ring.newest().number, ring.newest().number};
  for (const NodeId colleague : colleagues_) key_server_.send(colleague, greeting_);
  return greet_at_ = now_() + kBulletinInterval;
}

Reply Controller::submit(const Request& request) {
  if (term_) return term_->submit(request, now_());
  return {request.id,
          Outcome::unavailable,
          {},
          trouble_.empty() ? "this controller does not lead" : "the controller cannot open its store: " + trouble_};
}

std::optional<Reply> Controller::reply(std::string_view id) const {
  return term_ ? term_->reply(key_of(id), now_()) : std::nullopt;
}

std::vector<ListedDevice> Controller::devices() const {
  std::vector<ListedDevice> listed;
  if (!term_) return listed;
  for (const Station& station : term_->stations()) listed.push_back(station.list(now_()));
  return listed;
}

std::vector<ListedScene> Controller::scenes() const {
  if (!term_) return {};
  std::map<std::string, ListedScene> by_name;
  for (const Station& station : term_->stations()) {
    const Table table = station.ledger.outlook({});
    for (const Share& share : table.shares) {
      ListedScene& scene = by_name.try_emplace(share.scene, ListedScene{share.scene}).first->second;
      scene.receivers.push_back(table.receiver);
      for (const Feed& feed : share.feeds) {
        const auto& [name, stream] = plant_.stream(feed.stream).source;
        scene.routes.push_back({Verb::add, table.receiver, feed.outputs.first, name, feed.first_channel,
                                feed.outputs.count, feed.delay_samples});
        if (stream.dialect) scene.routes.back().foreign = stream;
      }
    }
  }
  std::vector<ListedScene> listed;
  for (auto& each : by_name) listed.push_back(std::move(each.second));
  return listed;
}

std::vector<LogEntry> Controller::log(std::uint64_t after, std::size_t most) const {
  return term_ ? term_->history().log(after, most) : std::vector<LogEntry>{};
}

void Controller::glance(NodeId device) {
  if (positions_.contains(device)) key_server_.send(device, Glance{});
}

bool Controller::order(NodeId node, Order order) {
  for (const Notice& notice : notices(node)) {
    if (notice.bulletin.last_order == order.id) return true;
    order.life = notice.bulletin.life;
    order.sequence = notice.bulletin.sequence;
    key_server_.send(node, order);
  }
  return false;
}

void Controller::keep_memo(const std::string& name, std::optional<std::string> text) {
  if (term_) term_->keep_memo(name, std::move(text), now_());
}

bool Controller::has_saved_memo(const std::string& name) const { return term_ && term_->memos().is_saved(name); }

std::map<std::string, std::string> Controller::memos() const { return term_ ? term_->memos().all() : Memos().all(); }

Leadership Controller::leadership() const { return term_ ? term_->leadership() : Leadership{.trouble = trouble_}; }

std::optional<ShowTime> Controller::show_time() const { return term_ ? term_->show_time(now_()) : std::nullopt; }

void Controller::subscribe(std::function<void(const Event&)> listener) { listeners_.push_back(std::move(listener)); }

}  // namespace corvane::routing
