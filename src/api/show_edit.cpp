#include "api/show_edit.hpp"

#include "api/service_thread.hpp"
#include "show/document.hpp"

namespace corvane::api {

control::Reply submit(control::ControllerApi& desk, ShowEdit edit) {
  const std::shared_ptr<const control::StoredShow> stored = desk.show();
  auto& apply = std::get<control::ApplyShow>(edit.request.action);
  apply.base = stored->version;
  desk.run_long_work([&] {
    const auto make_file = [&](const std::shared_ptr<const show::Show>& running) { return edit.make_file(*running); };
    if (const Result<show::Show> file = model_of(*stored).and_then(make_file)) {
      apply.file = to_document(*file);
    } else {
      // The controller keeps the refusal. And a retry may find its edit made, which the controller knows by its
      // purpose.
      apply.mistake = file.error().message;
    }
  });
  return desk.submit(edit.request);
}

}  // namespace corvane::api
