#include "show/file/labels_reader.hpp"

#include "show/labels.hpp"

namespace corvane::show::file {

void read_labels(Table& block, std::size_t count, std::string_view noun, Labels& labels, bool has_several) {
  if (const auto given = block.find("labels")) {
    const std::vector<Value> values = given->list(count == 1 && has_several);
    if (values.size() > count)
      given->reject("`labels` has {}, and there {} only {} {}{}", values.size(), count == 1 ? "is" : "are", count, noun,
                    count == 1 ? "" : "s");
    labels.texts.clear();
    for (const Value& value : values) {
      const Result<std::string> text = checked_label(value.text());
      if (!text) value.reject("{}", text.error().message);
      labels.texts.push_back(*text);
    }
  }
  trim(labels.texts, count);
}

}  // namespace corvane::show::file
