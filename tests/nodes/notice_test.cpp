// What a device can tell of a notice before it checks the tag.
#include "nodes/notice.hpp"

#include <gtest/gtest.h>

#include "control/codec.hpp"

namespace corvane::nodes {
namespace {

Blob datagram_of(const control::proto::LongNotice& notice) {
  Blob bytes{'l', 'o', 'n', 'g', 'n', 'o', 't', 0, 0, 0};
  control::encode(notice, bytes);
  store_be(&bytes[8], static_cast<std::uint16_t>(bytes.size()));
  bytes.resize(bytes.size() + 8);  // a tag
  return bytes;
}

TEST(AKeepersPage, IsPassedOverOnlyByDevicesThatItDoesNotName) {
  control::proto::LongNotice notice;
  for (const Uid device : {0x01020304U, 0xfe000001U}) notice.mutable_page()->add_states()->set_node(device);
  const Blob page = datagram_of(notice);
  EXPECT_FALSE(is_page_without(page, 0x01020304));
  EXPECT_FALSE(is_page_without(page, 0xfe000001));
  EXPECT_TRUE(is_page_without(page, 0x04030201));
}

TEST(ALongNoticeOfAnotherKind, IsPassedOverByNoDevice) {
  control::proto::LongNotice notice;
  notice.mutable_saved_place()->set_command(5);
  EXPECT_TRUE(is_notice(datagram_of(notice)));
  EXPECT_FALSE(is_page_without(datagram_of(notice), 0x01020304));
}

}  // namespace
}  // namespace corvane::nodes
