// The one trouble of a controller that is no fault of its store.
#pragma once

namespace corvane::control {

inline constexpr char kStandsBy[] = "another controller leads this plant from another store; stop one of the two";

}  // namespace corvane::control
