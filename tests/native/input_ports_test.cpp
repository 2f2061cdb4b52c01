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

TEST(InputPorts, OfRemovedStreamsAreUsedAgainButOnlyOnceTheyHaveBeenParted) {
  InputPorts ports;
  std::vector<std::size_t> parted;
  for (Uid act = 1; act <= 100; ++act) {
    const std::size_t before = ports.names().size();
    const auto assigned = ports.assign(Streams{{act, "act-" + std::to_string(act), 64}}, false);
    for (const std::size_t port : assigned.front())
      ASSERT_TRUE(port >= before || std::ranges::count(parted, port) == 1);
    if (act % 3 != 0) {
      parted = ports.given_up();
      ports.note_parted(ports.serial());
    }
    if (act % 2 == 0) ports.assign({}, false);
  }
  EXPECT_LE(ports.names().size(), 4 * 64);
}

TEST(InputPorts, KeepTheirWiringForAShowThatComesBack) {
  InputPorts ports;
  const Streams first{{1, "a", 64}, {2, "b", 64}, {3, "c", 64}};
  const auto wired = ports.assign(first, false);
  ports.assign({}, false);
  ports.assign(Streams{{4, "d", 64}, {5, "e", 64}, {6, "f", 64}}, false);
  EXPECT_THAT(ports.given_up(), testing::IsEmpty());
  EXPECT_EQ(ports.assign(first, false), wired);
}

}  // namespace
}  // namespace corvane::native
