#include "api/incident_backlog.hpp"

#include <gtest/gtest.h>

namespace corvane::api {
namespace {

TEST(IncidentBacklog, CountsWhatAStarvedServerHasNoRoomForAndTellsItOnceThereIs) {
  IncidentBacklog backlog;
  std::size_t admitted = 0;
  for (std::size_t each = 0; each < IncidentBacklog::kMostWaiting + 6; ++each)
    admitted += backlog.admit({static_cast<NodeId>(each % 2), {{}, media::Gap{}}});
  EXPECT_EQ(admitted, IncidentBacklog::kMostWaiting);
  EXPECT_FALSE(backlog.admit({1, {{}, control::IncidentsLost{100}}}));
  EXPECT_TRUE(backlog.take_losses().empty());

  for (; admitted > 0; --admitted) backlog.note_served();
  const std::vector<control::DeviceIncident> losses = backlog.take_losses();
  ASSERT_EQ(losses.size(), 2);
  EXPECT_EQ(std::get<control::IncidentsLost>(losses[0].incident.what).count, 3);
  EXPECT_EQ(std::get<control::IncidentsLost>(losses[1].incident.what).count, 103);
  EXPECT_TRUE(backlog.take_losses().empty());
  EXPECT_TRUE(backlog.admit(losses[0]));
}

}  // namespace
}  // namespace corvane::api
