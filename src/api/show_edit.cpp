#include "api/show_edit.hpp"

#include "show/document.hpp"

namespace corvane::api {

control::Reply submit(control::ControllerApi& desk, ShowEdit edit) {
  const std::shared_ptr<const control::StoredShow> stored = desk.show();
  auto& apply = std::get<control::ApplyShow>(edit.request.action);
  apply.base = stored->version;
  if (const Result<show::Show> file = show::from_document(stored->document).and_then(edit.make_file)) {
    apply.file = to_document(*file);
  } else {
    // The controller keeps the refusal. And a retry may find its edit made, which the controller knows by its purpose.
    apply.mistake = file.error().message;
  }
  return desk.submit(edit.request);
}

}  // namespace corvane::api
