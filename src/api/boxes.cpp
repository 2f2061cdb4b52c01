#include "api/boxes.hpp"

#include "api/show_edit.hpp"
#include "show/tree.hpp"

namespace corvane::api {
namespace {

std::string purpose_of(const show::Adoption& adoption) {
  std::string purpose = "adopt " + adoption.box + (adoption.name.empty() ? "" : " as " + adoption.name);
  const std::string outputs = adoption.outputs ? std::to_string(*adoption.outputs) : "";
  for (const auto& [word, value] :
       {std::pair("kind", adoption.kind), std::pair("switch", adoption.network_switch), std::pair("red", adoption.red),
        std::pair("blue", adoption.blue), std::pair("outputs", outputs)}) {
    if (!value.empty()) purpose += fmt::format(", {} {}", word, value);
  }
  return purpose;
}

std::string purpose_of(const Replacement& replacement) {
  return fmt::format("replace {} with {}", replacement.node, replacement.box);
}

/// `box` is null if it cannot be heard, and the desk then refuses.
Result<show::Show> edited(const show::Show& running, show::Adoption adoption, const control::Stranger* box) {
  adoption.is_grandmaster = box ? box->is_grandmaster : adoption.kind.empty();
  return with_adopted(running, adoption);
}

Result<show::Show> edited(const show::Show& running, const Replacement& replacement, const control::Stranger* box) {
  Result<show::Show> file = with_spare(running, replacement.node, replacement.box);
  if (!file || !box) return file;
  const bool for_a_clock = file->nodes[*find_node(*file, replacement.node)].role == show::Role::grandmaster;
  if (for_a_clock == box->is_grandmaster) return file;
  return fail("{} runs as a {}, and cannot replace {}", box->name, for_a_clock ? "device" : "grandmaster",
              replacement.node);
}

}  // namespace

control::Reply submit(control::ControllerApi& desk, BoxRequest asked) {
  auto& apply = asked.request.action.emplace<control::ApplyShow>();
  apply.switched_off = std::move(asked.switched_off);
  apply.purpose = std::visit([](const auto& edit) { return purpose_of(edit); }, asked.edit);
  apply.needs_box = std::visit([](const auto& edit) { return edit.box; }, asked.edit);

  const std::vector<control::Stranger> boxes = desk.strangers();
  const auto box = std::ranges::find(boxes, apply.needs_box, &control::Stranger::name);
  const auto make_file = [&](const show::Show& running) {
    return std::visit([&](const auto& edit) { return edited(running, edit, box == boxes.end() ? nullptr : &*box); },
                      asked.edit);
  };
  return submit(desk, ShowEdit{asked.request, make_file});
}

}  // namespace corvane::api
