// A responder that alters each answer on its way to the client.
#pragma once

#include "http/server.hpp"

namespace corvane::http {

class ResponseFilter final : public Responder {
 public:
  using Dress = std::function<Response(Response)>;

  ResponseFilter(std::shared_ptr<Responder> client, Dress dress)
      : client_(std::move(client)), dress_(std::move(dress)) {}

  void respond(Response response) override { client_->respond(dress_(std::move(response))); }
  void begin_stream(Response response) override { client_->begin_stream(dress_(std::move(response))); }
  bool append(std::string_view more) override { return client_->append(more); }
  bool has_gone() const override { return client_->has_gone(); }

 private:
  std::shared_ptr<Responder> client_;
  Dress dress_;
};

}  // namespace corvane::http
