#include "api/boxes.hpp"

#include "show/document.hpp"
#include "show/tree.hpp"

namespace corvane::api {
namespace {

std::string purpose_of(const show::Adoption& adoption) {
  return "adopt " + adoption.box + (adoption.name.empty() ? "" : " as " + adoption.name);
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
  const std::shared_ptr<const control::StoredShow> stored = desk.show();
  auto& apply = asked.request.action.emplace<control::ApplyShow>();
  apply.base = stored->version;
  apply.switched_off = std::move(asked.switched_off);
  apply.purpose = std::visit([](const auto& edit) { return purpose_of(edit); }, asked.edit);
  apply.needs_box = std::visit([](const auto& edit) { return edit.box; }, asked.edit);

  const std::vector<control::Stranger> boxes = desk.strangers();
  const auto box = std::ranges::find(boxes, apply.needs_box, &control::Stranger::name);
  const Result<show::Show> file = show::from_document(stored->document).and_then([&](const show::Show& running) {
    return std::visit([&](const auto& edit) { return edited(running, edit, box == boxes.end() ? nullptr : &*box); },
                      asked.edit);
  });
  if (file) {
    apply.file = to_document(*file);
  } else {
    // The desk keeps the refusal. And a retry finds the box in the show already, which the desk knows by its purpose.
    apply.mistake = file.error().message;
  }
  return desk.submit(asked.request);
}

}  // namespace corvane::api
