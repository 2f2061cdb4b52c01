// A responder for use on another thread than the server's.
#pragma once

#include <atomic>

#include "http/server.hpp"

namespace corvane::http {

class ResponseRelay final : public Responder {
 public:
  ResponseRelay(std::shared_ptr<Responder> client, Executor& server)
      : shared_(std::make_shared<Shared>()), server_(server) {
    shared_->client = std::move(client);
  }

  /// The client is let go on the server's thread.
  ~ResponseRelay() override {
    server_.post([shared = std::move(shared_)] {});
  }

  void respond(Response response) override {
    server_.post(
        [shared = shared_, response = std::move(response)]() mutable { shared->client->respond(std::move(response)); });
  }

  void begin_stream(Response response) override {
    server_.post([shared = shared_, response = std::move(response)]() mutable {
      shared->client->begin_stream(std::move(response));
    });
  }

  bool append(std::string_view more) override {
    server_.post([shared = shared_, more = std::string(more)] { shared->is_open = shared->client->append(more); });
    return shared_->is_open;
  }

  bool has_gone() const override { return shared_->client->has_gone(); }

 private:
  struct Shared {
    std::shared_ptr<Responder> client;
    std::atomic<bool> is_open = true;
  };

  std::shared_ptr<Shared> shared_;
  Executor& server_;
};

}  // namespace corvane::http
