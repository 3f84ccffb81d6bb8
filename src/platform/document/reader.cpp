#include "document/reader.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <set>

#include "document/times.h"

namespace pledger::document {

namespace {

// Keeps nothing, and stops at the first thing that `parse_untrusted` does not allow.
class PlainnessCheck final : public Json::json_sax_t {
 public:
  explicit PlainnessCheck(size_t most_values, const LongList* list = nullptr)
      : values_left_(most_values), list_(list) {}

  bool null() override { return count(); }
  bool boolean(bool) override { return count(); }
  bool number_integer(number_integer_t) override { return count(); }
  bool number_unsigned(number_unsigned_t) override { return count(); }
  bool number_float(number_float_t, const string_t&) override { return count(); }
  bool string(string_t&) override { return count(); }
  bool binary(binary_t&) override { return count(); }
  bool start_object(size_t) override {
    if (is_at_item()) left_before_item_ = values_left_;
    return open();
  }
  bool key(string_t& name) override {
    if (list_ != nullptr && depth() < list_->depth_of_items) is_in_list_ = name == list_->name;
    return names_.back().insert(name).second;
  }
  bool end_object() override {
    close();
    if (is_at_item()) values_left_ = left_before_item_;
    return true;
  }
  bool start_array(size_t) override { return open(); }
  bool end_array() override { return close(); }
  bool parse_error(size_t, const std::string&, const Json::exception&) override { return false; }

 private:
  static constexpr size_t kMaxDepth = 16;

  int depth() const { return static_cast<int>(names_.size()); }
  bool is_at_item() const { return is_in_list_ && depth() == list_->depth_of_items; }
  bool count() { return values_left_-- > 0 && names_.size() <= kMaxDepth; }
  bool open() {
    const bool is_allowed = count();
    names_.emplace_back();
    return is_allowed;
  }
  bool close() {
    names_.pop_back();
    return true;
  }

  size_t values_left_;
  const LongList* list_;
  bool is_in_list_ = false;
  size_t left_before_item_ = 0;
  std::vector<std::set<std::string>> names_;  // Of each open object or list.
};

Json parse_checked(std::string_view text, PlainnessCheck check,
                   const Json::parser_callback_t& keep) {
  Json value = Json::sax_parse(text, &check) ? Json::parse(text, keep, false) : Json();
  return value.is_discarded() ? Json() : std::move(value);
}

}  // namespace

Json parse_untrusted(std::string_view text) {
  constexpr size_t kMaxValues = 500'000;  // The longest extract has under 200,000.
  return parse_checked(text, PlainnessCheck(kMaxValues), nullptr);
}

Json parse_untrusted(std::string_view text, const LongList& list) {
  // With a callback, the library searches an object's whole parent at the object's end.
  constexpr size_t kMaxKeptValues = 200;
  bool is_in_list = false;
  const auto keep = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    using enum Json::parse_event_t;
    if (event == key && depth < list.depth_of_items) is_in_list = parsed == list.name;
    if (!is_in_list || event != object_end || depth != list.depth_of_items) return true;
    list.take(parsed);
    return false;
  };
  return parse_checked(text, PlainnessCheck(kMaxKeptValues, &list), keep);
}

Reader::Reader(Json object, std::string code) : unread_(std::move(object)), code_(std::move(code)) {
  if (unread_.is_object()) return;
  unread_ = Json::object();
  complaint_ = kPlainObjectExpected;
}

std::optional<std::string> Reader::optional_text(const std::string& name) {
  const Json value = take(name);
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_null()) complain(name, " must be a string");
  return std::nullopt;
}

std::string Reader::text(const std::string& name) {
  std::optional<std::string> value = optional_text(name);
  if (!value) complain(name, " is missing");
  return std::move(value).value_or("");
}

bool Reader::flag(const std::string& name) {
  const Json value = take(name);
  if (!value.is_null() && !value.is_boolean()) {
    complain(name, " must be true or false");
  }
  return value == true;
}

std::optional<std::vector<std::string>> Reader::optional_texts(const std::string& name) {
  const Json value = take(name);
  const auto is_string = [](const Json& item) { return item.is_string(); };
  if (value.is_array() && std::all_of(value.begin(), value.end(), is_string)) {
    return value.get<std::vector<std::string>>();
  }
  if (!value.is_null()) complain(name, " must be a list of strings");
  return std::nullopt;
}

std::vector<Reader> Reader::objects(const std::string& name, size_t most, size_t least) {
  Json value = take(name);
  std::vector<Reader> objects;
  if (!value.is_array() || value.size() < least || value.size() > most) {
    complain(name, fmt::format(" must be a list of {} to {} objects", least, most));
    return objects;
  }
  for (Json& item : value) objects.emplace_back(std::move(item), code_);
  return objects;
}

std::optional<uint64_t> Reader::number(const std::string& name, uint64_t least, uint64_t most) {
  const std::optional<std::string> text = optional_text(name);
  uint64_t value = 0;
  if (!text) return std::nullopt;
  if (absl::SimpleAtoi(*text, &value) && value >= least && value <= most) return value;
  complain(name, fmt::format(" must be a whole number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<uint64_t> Reader::time_ms(const std::string& name) {
  const std::optional<std::string> text = optional_text(name);
  if (!text) return std::nullopt;
  for (const char* midnight : {"", "T00:00:00Z"}) {
    if (const auto time = parse_time(*text + midnight)) return *time;
  }
  complain(name, " must be like 2027-03-31 or 2027-03-31T17:00:00Z");
  return std::nullopt;
}

uint64_t Reader::integer(const std::string& name, uint64_t most) {
  const Json value = take(name);
  if (value.is_number_integer() && value >= 0 && value.get<uint64_t>() <= most) return value;
  complain(name, fmt::format(" must be a whole number from 0 to {}", most));
  return 0;
}

Json Reader::object(const std::string& name) {
  Json value = take(name);
  if (value.is_object()) return value;
  if (!value.is_null()) complain(name, " must be an object");
  return Json::object();
}

Result<> Reader::check() const {
  constexpr size_t kMaxQuotedBytes = 64;
  if (complaint_) return fail(code_, *complaint_);
  if (unread_.empty()) return {};
  return fail(code_, fmt::format("{:?} is not known here",
                                 unread_.begin().key().substr(0, kMaxQuotedBytes)));
}

Json Reader::take(const std::string& name) {
  const auto found = unread_.find(name);
  if (found == unread_.end()) return nullptr;
  Json value = std::move(*found);  // Never copied: that would recurse as deep as the sender chose.
  unread_.erase(found);
  return value;
}

void Reader::complain(const std::string& name, const std::string& problem) {
  if (!complaint_) complaint_ = "`" + name + "`" + problem;
}

}  // namespace pledger::document
