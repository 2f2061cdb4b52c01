// Reads the keys of the crew's events.
#pragma once

#include <optional>

#include "scenario/scenario.hpp"
#include "show/file/table.hpp"

namespace corvane::show::file {

/// Without a verb, each edit draws its own.
Action read_edits(Table& table, const Show& show, std::optional<control::Verb> verb);
Action read_save_scene(Table& table, const Show& show);
Action read_delete_scene(Table& table, const Show& show);
Action read_set_outputs(Table& table, const Show& show);
Action read_withdraw(Table& table, const Show& show);
Action read_label(Table& table, const Show& show);
Action read_back_up(Table& table, const Show& show);
Action read_restore(Table& table, const Show& show);
Action read_recall_scene(Table& table, const Show& show);
Action read_apply_show(Table& table, const Show& show);
Action read_reset_show(Table& table, const Show& show);
Action read_keep_show(Table& table, const Show& show);
Action read_replace(Table& table, const Show& show);

}  // namespace corvane::show::file
