// The endpoints that compare the running show with a file, and list its forks. changes.cpp has those that change it.
#include "api/request_reader.hpp"
#include "api/service.hpp"
#include "api/views.hpp"
#include "control/show/losses.hpp"
#include "show/diff.hpp"
#include "show/document.hpp"
#include "show/export.hpp"
#include "show/revise.hpp"

namespace corvane::api {
namespace {

void post_diff(Service& service, const Call& call, std::string_view body) {
  const show::Show file = read_show_file(body, service.show);
  service.ask_about_show(
      call,
      [apply = control::ApplyShow{.file = to_document(file)}](control::ControllerApi& desk) {
        return desk.losses(apply);
      },
      [&service, call, file](const Result<std::vector<control::Loss>>& losses) {
        if (!losses) return call.refuse(422, losses.error().message);
        const Result<show::Show> next = revise(service.show, file);
        if (!next) return call.refuse(422, next.error().message);
        Json changes = Json::array();
        for (const auto& [change, kind, its_name, detail] : differences(service.show, *next)) {
          changes.push_back({{"change", name(change)}, {"kind", kind}, {"name", its_name}, {"detail", detail}});
        }
        call.answer({{"version", service.version},
                     {"changes", std::move(changes)},
                     {"removals", view_of(*losses)},
                     {"removals_digest", control::digest_of(*losses)}});
      },
      call.text("unconfirmed") == "true");
}

void get_forks(Service& service, const Call& call) {
  service.ask_leader(
      call, [](control::ControllerApi& desk) { return desk.forks(); },
      [call](const std::vector<control::Fork>& forks) {
        Json views = Json::array();
        for (const control::Fork& fork : forks) {
          const Result<std::string> text = show::from_document(fork.show.document).map(show::to_toml);
          views.push_back({{"version", fork.show.version},
                           {"boxes", fork.boxes},
                           {"preferred", fork.is_preferred},
                           {"text", text ? Json(*text) : Json()}});
        }
        call.answer({{"forks", std::move(views)}});
      });
}

}  // namespace

void serve_show_diff(Service& service) {
  service.router.add({"GET", "/api/v1/show/forks", Role::viewer,
                      [&service](const Call& call, std::string_view) { get_forks(service, call); }});
  service.router.add({"POST", "/api/v1/show/diff", Role::operator_,
                      [&service](const Call& call, std::string_view body) { post_diff(service, call, body); }});
}

}  // namespace corvane::api
