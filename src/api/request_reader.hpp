// Reads the bodies of changes. An unknown key is an error, since a misspelt one would patch something else.
#pragma once

#include "api/boxes.hpp"
#include "api/router.hpp"
#include "api/sides.hpp"
#include "control/request.hpp"
#include "platform/panel.hpp"
#include "show/show.hpp"

namespace corvane::api {

/// By control::Verb.
inline constexpr std::string_view kVerbWords[] = {"add",    "remove",        "swap",  "delay",
                                                  "backup", "remove-backup", "revert"};

// Each throws BadRequest. A request without an id is given one. A token's name overrides `who`.
control::Request read_patch(const Call& call, std::string_view body);
control::Request read_settings(const Call& call, std::string_view body);
control::Request read_tone(const Call& call, std::string_view body);
control::Request read_save(const Call& call, std::string_view body);
control::Request read_recall(const Call& call, std::string_view body);
control::Request read_deletion(const Call& call, std::string_view body);
control::Request read_withdrawal(const Call& call, std::string_view body);
ShowRequest read_apply(const Call& call, std::string_view body, const show::Show& running);
ShowRequest read_keep(const Call& call, std::string_view body);
BoxRequest read_adoption(const Call& call, std::string_view body);
BoxRequest read_replacement(const Call& call, std::string_view body);
show::Show read_show_file(std::string_view body, const show::Show& running);

struct OrderRequest {
  std::string id;
  std::string who;
  platform::Button button{};
  std::string node;  ///< empty for the grandmaster that leads
  PortId port = 0;
  std::uint64_t digest = 0;  ///< of the three above, as they were asked
  Duration wait{};           ///< for the node, before the answer is `pending`
};
OrderRequest read_order(const Call& call, std::string_view body);

struct ShelfRequest {
  std::string id;
  std::string who;
  std::string key;                 ///< of an alarm, or a pattern
  std::optional<Duration> length;  ///< empty to unshelve
};
ShelfRequest read_shelving(const Call& call, std::string_view body, bool shelves);

std::string fresh_request_id();

}  // namespace corvane::api
