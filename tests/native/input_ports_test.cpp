#include "native/input_ports.hpp"

#include <gmock/gmock.h>

namespace corvane::native {
namespace {

using testing::ElementsAre;
using Streams = std::vector<InputPorts::Stream>;

TEST(InputPorts, APortStaysWithItsStreamThroughARenameThoughTheNameIsReused) {
  InputPorts ports;
  ports.assign(Streams{{1, "mix", 1}, {2, "click", 1}}, false);
  EXPECT_THAT(ports.assign(Streams{{3, "mix", 1}, {1, "support", 2}}, true),
              ElementsAre(ElementsAre(2), ElementsAre(0, 3)));
  EXPECT_THAT(ports.names(), ElementsAre("support_1", "unused.2", "mix_1", "support_2"));
}

TEST(InputPorts, AfterAFileThatLostItsWasEachPortKeepsItsName) {
  InputPorts ports;
  ports.assign(Streams{{1, "mix", 1}, {9, "support", 1}}, false);
  EXPECT_THAT(ports.assign(Streams{{3, "mix", 1}, {1, "support", 1}}, true),
              ElementsAre(ElementsAre(0), ElementsAre(1)));
}

}  // namespace
}  // namespace corvane::native
