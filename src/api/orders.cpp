// The endpoint that gives an operator's order to a clock, as if at its front panel.
#include <fmt/format.h>

#include "api/request_reader.hpp"
#include "api/service.hpp"
#include "control/table/table.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"

namespace corvane::api {
namespace {

constexpr Duration kBetweenTries = 100ms;
constexpr int kTries = 20;

/// The store keeps a line for each of the last orders that were obeyed: its id's digest, its contents' and its node.
/// A node forgets them with its disk, and an order that names no node may find another by then.
constexpr char kMemo[] = "orders";
constexpr std::size_t kMostKept = 256;
constexpr Duration kBetweenLooks = 5ms;
constexpr int kLooks = 400;

struct Delivery {
  Call call;
  OrderRequest request;
  std::vector<NodeId> nodes;
};

void answer(const Call& call, const OrderRequest& request, bool obeyed) {
  call.answer({{"id", request.id},
               {"outcome", obeyed ? "acknowledged" : "pending"},
               {"reason", fmt::format("{} {} the order", request.node, obeyed ? "took" : "has not confirmed")},
               {"node", request.node}},
              obeyed ? 200 : 202);
}

Json obeyed_orders(const control::ControllerApi& desk) {
  const Json kept = Json::parse(desk.memos()[kMemo], nullptr, false);
  return kept.is_array() ? kept : Json::array();
}

/// The node remembers the order too, so a store that cannot save delays the answer only for a while.
void answer_when_saved(Service& service, const Delivery& delivery, int looks_left) {
  service.controller_queue.ask(
      [](control::ControllerApi& desk) { return !desk.leadership().leading || desk.has_saved_memo(kMemo); },
      [=, &service](bool saved) {
        if (saved || looks_left == 0) return answer(delivery.call, delivery.request, true);
        service.server->after(kBetweenLooks, [=, &service] { answer_when_saved(service, delivery, looks_left - 1); });
      });
}

void finish(Service& service, const Delivery& delivery, bool obeyed) {
  if (!obeyed) return answer(delivery.call, delivery.request, false);
  service.controller_queue.ask(
      [request = delivery.request](control::ControllerApi& desk) {
        Json kept = obeyed_orders(desk);
        if (kept.size() >= kMostKept) kept.erase(0);
        kept.push_back(Json::array({control::key_of(request.id), request.digest, request.node}));
        desk.keep_memo(kMemo, text_of(kept));
        return true;
      },
      [=, &service](bool) { answer_when_saved(service, delivery, kLooks); });
}

/// What a node knows an order by. Another order under the same id must not pass for one that it has obeyed.
std::uint64_t mark_of(const OrderRequest& request) { return (control::key_of(request.id) ^ request.digest) | 1; }

void deliver(Service& service, const Delivery& delivery, int tries_left) {
  const control::Order order{.id = mark_of(delivery.request),
                             .button = static_cast<std::uint8_t>(delivery.request.button),
                             .port = delivery.request.port};
  service.ask_leader(
      delivery.call,
      [nodes = delivery.nodes, order](control::ControllerApi& desk) {
        bool obeyed = true;
        for (const NodeId node : nodes) obeyed &= desk.order(node, order);
        return obeyed;
      },
      [&service, delivery, tries_left](bool obeyed) {
        if (obeyed || tries_left == 0) return finish(service, delivery, obeyed);
        service.server->after(kBetweenTries, [=, &service] { deliver(service, delivery, tries_left - 1); });
      });
}

/// In the rig the launcher presses the button, so that the order is in the evidence with the faults.
void deliver_in_rig(Service& service, const Delivery& delivery) {
  std::vector<std::string> boxes;
  for (const NodeId id : delivery.nodes) {
    const show::Node& node = service.show.nodes[id];
    boxes.push_back(fmt::format("{} {}", node.box.empty() ? node.name : node.box, node.uid));
  }
  Json event = Json::array({"order", std::to_string(mark_of(delivery.request)),
                            fmt::format("{}", fmt::join(boxes, ",")), name(delivery.request.button)});
  if (delivery.request.button == platform::Button::accept_cable)
    event.push_back(fmt::format("port={}", delivery.request.port));
  service.ask_launcher(delivery.call, event,
                       [&service, delivery](const Json& reply) { finish(service, delivery, reply["targets"] != 0); });
}

/// A client sends a pending order again and again, which is worth one line for each node that it goes to.
void log_once(Service& service, const OrderRequest& request) {
  std::deque<std::uint64_t>& logged = service.logged_orders;
  const std::uint64_t mark = mark_of(request) ^ control::key_of(request.node);
  if (std::ranges::count(logged, mark) > 0) return;
  if (logged.size() >= kMostKept) logged.pop_front();
  logged.push_back(mark);
  service.add_to_show_log({{"kind", "order"},
                           {"id", request.id},
                           {"who", request.who},
                           {"title", name(request.button)},
                           {"name", request.node}});
}

void give(Service& service, const Delivery& delivery) {
  log_once(service, delivery.request);
  if (service.launcher) return deliver_in_rig(service, delivery);
  deliver(service, delivery, kTries);
  // The delivery goes on after a shorter wait. Only the first answer to a call is sent.
  if (const Duration wait = delivery.request.wait; wait < kTries * kBetweenTries)
    service.server->after(wait, [delivery] { answer(delivery.call, delivery.request, false); });
}

/// After a blackout there may be hundreds. The rig's switches keep time too, and no alarm lists them.
void set_slewing_clocks(Service& service, const Call& call, OrderRequest request) {
  std::vector<NodeId> nodes;
  for (const alarms::Alarm& alarm : service.poller.monitor().assessment().alarms) {
    if (alarm.cause == alarms::Cause::wrong_time) nodes.insert(nodes.end(), alarm.nodes.begin(), alarm.nodes.end());
  }
  if (nodes.empty()) return call.refuse(409, "no clock is known to be slewing; name the node that is to be set");
  request.node = nodes.size() == 1 ? service.show.nodes[nodes.front()].name : fmt::format("{} clocks", nodes.size());
  for (NodeId node = 0; node < service.show.nodes.size() && service.launcher; ++node) {
    if (service.show.nodes[node].role == show::Role::network_switch) nodes.push_back(node);
  }
  give(service, {call, std::move(request), std::move(nodes)});
}

void post_order(Service& service, const Call& call, OrderRequest request) {
  if (request.node.empty() && request.button == platform::Button::set_clock)
    return set_slewing_clocks(service, call, std::move(request));
  if (request.node.empty()) {
    const std::optional<NodeId> leader = service.poller.monitor().assessment().grandmaster;
    if (!leader) return call.refuse(409, "no grandmaster is known to lead; name the node that is to take the order");
    request.node = service.show.nodes[*leader].name;
  }
  const std::optional<NodeId> node = show::find_node(service.show, request.node);
  if (!node || !show::keeps_time(service.show.nodes[*node].role)) {
    const std::string shortened = request.node.substr(0, control::kLongestName);
    return call.refuse(404, fmt::format("the show has no clock named \"{}\"; {}", shortened,
                                        show::suggestion(shortened, show::names_of(service.show.nodes))));
  }
  if (request.button == platform::Button::take_over && !service.show.nodes[*node].is_grandmaster())
    return call.refuse(422, fmt::format("{} is no grandmaster, so it cannot take over", request.node));
  if (request.button == platform::Button::found && !service.show.nodes[*node].is_grandmaster())
    return call.refuse(
        422, fmt::format("{} is no grandmaster, so it cannot found show time; switch a grandmaster on", request.node));
  if (!service.launcher && service.show.nodes[*node].role == show::Role::network_switch)
    return call.refuse(422, "a real switch takes no orders from here; name a grandmaster or a device");
  if (request.port >= service.show.nodes[*node].ports.size())
    return call.refuse(422, fmt::format("{} has no port {}", request.node, request.port));
  give(service, {call, std::move(request), {*node}});
}

void post_order_once(Service& service, const Call& call, const OrderRequest& asked) {
  service.ask_leader(call, obeyed_orders, [&service, call, asked](const Json& kept) {
    OrderRequest request = asked;
    for (const Json& each : kept) {
      if (each[0] != control::key_of(request.id)) continue;
      if (each[1] != request.digest) return call.refuse(409, "another order had that id");
      request.node = each[2];
      return answer(call, request, true);
    }
    post_order(service, call, request);
  });
}

}  // namespace

void serve_orders(Service& service) {
  service.router.add({"POST", "/api/v1/orders", Role::operator_, [&service](const Call& call, std::string_view body) {
                        using enum platform::Button;
                        OrderRequest request = read_order(call, body);
                        request.wait = static_cast<std::int64_t>(call.number("wait_ms", 2000, 60'000)) * 1ms;
                        const bool needs_node =
                            request.button != declare_off && request.button != found && request.button != set_clock;
                        if (request.node.empty() && needs_node)
                          throw BadRequest{"this order needs a `node`: name the clock that is to take it"};
                        post_order_once(service, call, request);
                      }});
}

}  // namespace corvane::api
