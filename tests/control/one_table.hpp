// A fixture with one table, and the operations that a leader would give it.
#pragma once

#include <gmock/gmock.h>

#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {

class OneTable : public testing::Test {
 protected:
  OneTable() {
    for (StreamId id = 0; id < 4; ++id)
      plant.streams.push_back({{fmt::format("s{}", id), {.id = id, .format = media::AudioFormat{8}, .uid = 100 + id}}});
    take_show();
  }

  void take_show() {
    proto::Op op;
    Streams streams;
    for (const auto& [key, source] : table.sources()) streams.insert(key);
    ++requests;
    set_show(op, requests << 32, requests, plant, device, streams);
    step(table, op);
  }

  proto::Op request() {
    proto::Op op;
    op.set_request(++requests);
    op.set_digest(requests << 32);
    set_receivers(op, {1});
    return op;
  }

  proto::Op edit(proto::Edit::Verb verb, Span outputs, std::optional<StreamId> stream, std::optional<int> delay = {}) {
    proto::Op op = request();
    proto::Route route = make_route(outputs, stream ? name_source(op, plant.streams[*stream].source) : 0);
    if (delay) route.set_delay(*delay);
    *op.mutable_patch()->add_edits() = make_edit(verb, route);
    return op;
  }
  proto::Op add(Span outputs, StreamId stream) { return edit(proto::Edit::ADD, outputs, stream); }
  proto::Op swap(Span outputs, StreamId stream) { return edit(proto::Edit::SWAP, outputs, stream); }
  proto::Op remove(Span outputs) { return edit(proto::Edit::REMOVE, outputs, {}); }
  proto::Op delay(Span outputs, int samples) { return edit(proto::Edit::DELAY, outputs, {}, samples); }
  proto::Op save(const std::string& scene) {
    proto::Op op = request();
    op.mutable_save()->set_scene(scene);
    return op;
  }
  proto::Op withdraw(const proto::Op& target) {
    proto::Op op = request();
    op.mutable_withdraw()->set_request(target.request());
    return op;
  }
  static proto::Op armed(proto::Op op, std::int64_t at) {
    op.set_at(at);
    op.set_scheduled(true);
    return op;
  }

  proto::Receipt run(const proto::Op& op) {
    step(table, op);
    return *table.receipt(op.request(), op.digest());
  }
  Feeds feeds() const { return table.feeds(table.outputs()); }

  /// Returns the bytes written.
  std::size_t commit() {
    Transaction transaction;
    table.begin_save(transaction, "t/");
    table.end_save();
    corvane::apply(transaction, disk);
    std::size_t bytes = 0;
    for (const auto& [key, value] : transaction) bytes += key.size() + (value ? value->size() : 0);
    return bytes;
  }

  Plant plant;
  Plant::Device device{.name = "amp", .outputs = 8, .feeds = {{{0, 2}, 0}}};
  Table table;
  Contents disk;
  std::uint64_t requests = 0;
};

}  // namespace corvane::control
