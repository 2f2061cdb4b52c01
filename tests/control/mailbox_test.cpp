// Which of a receiver's waiting requests outlive the end of a fork.
#include "control/leader/mailbox.hpp"

#include <gtest/gtest.h>

#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

TEST(AMailbox, KeepsNoUnmuteOfASavedMuteWithoutThePatchThatCameFirst) {
  Mailbox mailbox("mail/");
  RequestKey request = 0;
  for (const auto& [verb, value] : {std::pair(proto::Edit::SET, 1), {proto::Edit::ADD, 0}, {proto::Edit::SET, 0}}) {
    proto::Op op;
    op.set_request(++request);
    proto::Edit& edit = *op.mutable_patch()->add_edits();
    edit.set_verb(verb);
    edit.set_setting(static_cast<std::uint32_t>(Setting::mute));
    edit.set_value(value);
    edit.mutable_route()->set_count(2);
    mailbox.push({op}, 2);
  }
  Outputs outputs(2);
  EXPECT_EQ(mailbox.entries_for_any_show(outputs).size(), 2);
  outputs[1].settings()[Setting::mute] = 1;
  EXPECT_EQ(mailbox.entries_for_any_show(outputs).size(), 1);
}

TEST(AMailbox, KeepsNoUnmuteThatIsWiderThanItsWaitingMute) {
  Mailbox mailbox("mail/");
  RequestKey request = 0;
  for (const auto& [verb, value] : {std::pair(proto::Edit::SET, 1), {proto::Edit::ADD, 0}, {proto::Edit::SET, 0}}) {
    proto::Op op;
    op.set_request(++request);
    proto::Edit& edit = *op.mutable_patch()->add_edits();
    edit.set_verb(verb);
    edit.set_setting(static_cast<std::uint32_t>(Setting::mute));
    edit.set_value(value);
    edit.mutable_route()->set_count(value == 1 ? 1 : 2);
    mailbox.push({op}, 2);
  }
  EXPECT_EQ(mailbox.entries_for_any_show(Outputs(2)).size(), 1) << "the other side may have muted output 2";
}

}  // namespace
}  // namespace corvane::control
