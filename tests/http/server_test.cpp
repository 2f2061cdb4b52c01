// Clients that hold on to their connections cannot keep an operator out.
#include "http/server.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <semaphore>

#include "http/client.hpp"
#include "os/descriptor.hpp"

namespace corvane::http {
namespace {

class CrowdedServer : public testing::Test, Site {
 protected:
  static constexpr int kCrowd = 600;

  void SetUp() override {
    rlimit files{};
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    if (files.rlim_max < 3 * kCrowd || setrlimit(RLIMIT_NOFILE, &files) != 0) GTEST_SKIP() << "too few descriptors";
    server_->start(*this);
  }
  void TearDown() override { server_->stop(); }

  /// Each sends `text` and then nothing, and reads nothing.
  void crowd_in(std::string_view text) {
    const sockaddr_in to{AF_INET, htons(server_->address().port), {htonl(INADDR_LOOPBACK)}};
    for (int i = 0; i < kCrowd; ++i) {
      const int client = crowd_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).number();
      ASSERT_EQ(connect(client, reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
      ASSERT_EQ(send(client, text.data(), text.size(), MSG_NOSIGNAL), text.size());
      ASSERT_TRUE(!text.ends_with("\r\n\r\n") || screened_.try_acquire_for(20s)) << "client " << i << " was kept out";
    }
  }

  int status_of(const Request& request) {
    const Result<Response> response = Client(server_->address()).send(request, 20s);
    return response ? response->status : 0;
  }

 private:
  std::optional<Response> screen(const Request&) override { return screened_.release(), std::nullopt; }
  Response error(int status, std::string_view) override { return {status}; }
  std::size_t longest_body(const Request&) override { return kLongestBody; }
  void handle(Request request, std::shared_ptr<Responder> responder) override {
    if (request.target == "/held") return;
    request.target == "/events" ? responder->begin_stream({}) : responder->respond({});
  }

  std::counting_semaphore<> screened_{0};
  std::vector<Descriptor> crowd_;
  std::unique_ptr<Server> server_ = Server::open({}, {}).value();
};

TEST_F(CrowdedServer, StrangersWhoNeverFinishTheirHeadersGiveWay) {
  crowd_in("GET / HTTP/1.1\r\nhost: lo");
  EXPECT_EQ(status_of({"POST", "/routes"}), 200);
}

TEST_F(CrowdedServer, StrangersWhoNeverSendTheirBodiesGiveWay) {
  crowd_in("GET / HTTP/1.1\r\ncontent-length: 10\r\n\r\n");
  EXPECT_EQ(status_of({"POST", "/routes"}), 200);
}

TEST_F(CrowdedServer, ViewersWhoNeverLeaveGiveWay) {
  crowd_in("GET /events HTTP/1.1\r\n\r\n");
  EXPECT_EQ(status_of({"POST", "/routes"}), 200);
}

TEST_F(CrowdedServer, ChangesThatAreNeverAnsweredGiveWay) {
  crowd_in("POST /held HTTP/1.1\r\n\r\n");
  EXPECT_EQ(status_of({"POST", "/routes"}), 200);
}

TEST_F(CrowdedServer, ChangesWhoseBodiesNeverComeGiveWay) {
  crowd_in("POST /routes HTTP/1.1\r\ncontent-length: 10\r\n\r\n");
  EXPECT_EQ(status_of({"POST", "/routes"}), 200);
}

TEST_F(CrowdedServer, OneCallersLargeBodiesAreLimitedButNotItsMutesOrAnothersFiles) {
  crowd_in("POST /routes HTTP/1.1\r\nauthorization: gina\r\ncontent-length: 8388608\r\n\r\n");
  const std::string file(100'000, ' ');
  EXPECT_EQ(status_of({"POST", "/routes", {{"authorization", "gina"}}, file}), 503);
  EXPECT_EQ(status_of({"POST", "/routes", {{"authorization", "gina"}}, "mute"}), 200);
  EXPECT_EQ(status_of({"POST", "/routes", {{"authorization", "anna"}}, file}), 200);
}

TEST_F(CrowdedServer, AStrangerCannotMakeItHoldALargeBody) {
  EXPECT_EQ(status_of({"GET", "/", {}, std::string(100'000, ' ')}), 413);
}

}  // namespace
}  // namespace corvane::http
