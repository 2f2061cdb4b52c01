#include "api/request_body.hpp"

#include "api/request_reader.hpp"
#include "base/text.hpp"
#include "show/labels.hpp"

namespace corvane::api {
namespace {

constexpr int kDeepest = 8;

/// The parser's own callback could tell, but with one it takes quadratic time over a list of objects.
bool is_shallow(std::string_view body) {
  int depth = 0;
  bool quoted = false;
  for (std::size_t at = 0; at < body.size() && depth <= kDeepest; ++at) {
    const char letter = body[at];
    if (letter == '\\') ++at;
    if (letter == '"') quoted = !quoted;
    if (!quoted) depth += (letter == '[' || letter == '{') - (letter == ']' || letter == '}');
  }
  return depth <= kDeepest;
}

}  // namespace

Value parse_body(std::string_view body) {
  // A megabyte of brackets would otherwise become hundreds.
  if (!is_shallow(body)) throw BadRequest{"the body is nested too deeply"};
  try {
    return body.empty() ? Value::object() : Value::parse(body);
  } catch (const Value::exception& error) {
    const std::string_view what = error.what();
    throw BadRequest{fmt::format("the body is not JSON: {:.200}", what.substr(what.find("] ") + 2))};
  }
}

control::Request read_request(const Call& call, std::string_view body,
                              const std::function<void(Object&, control::Request&)>& read_rest) {
  const Value value = parse_body(body);
  Object object(value, "the request");
  const std::optional<std::string> id = object.text("id");
  control::Request request{id ? *id : fresh_request_id(), object.text("who").value_or("")};
  if (control::is_name(request.id) && !show::checked_label(request.id))
    object.reject("id", "must be one line of UTF-8, with no control characters");
  request.has_new_id = !id;
  if (!call.caller.name.empty()) request.who = call.caller.name;
  request.emergency = object.flag("emergency");
  if (const std::optional<std::string> ticket = object.text("ticket")) {
    // Any other text is a stale ticket, with which a client can ask for its first.
    request.ticket = whole_number<control::Ticket>(*ticket).value_or(0);
    request.may_have_ended = http::field(call.parameters, "may_have_ended") == "true";
  }
  read_rest(object, request);
  object.finish();
  return request;
}

}  // namespace corvane::api
