// Reads JSON that anyone may have written: the API's bodies and queries, and the files that people
// pass to one another.
#pragma once

#include <nlohmann/json.hpp>

#include "base/codec.h"

namespace pledger::document {

using Json = nlohmann::json;

// Null unless `text` is JSON that is safe to use: no name twice in an object, since a proxy or a
// log might read the other value, and not deep, since copying and printing recurse.
// The number of values is bounded, since each takes many times the memory of its text.
Json parse_untrusted(std::string_view text);

// A list that may have any number of small objects, which are handed over and not kept.
struct LongList {
  std::string name;
  int depth_of_items = 0;  // It is 2 for a list in the outermost object.
  std::function<void(const Json&)> take;
};
// The rest of such a document must be small.
Json parse_untrusted(std::string_view text, const LongList& list);

inline constexpr const char* kPlainObjectExpected =
    "a JSON object in UTF-8 was expected, with no name twice and at most 500,000 values";

// The named values of one object. Read them all, and then call `check` or `finish` before using
// any: a value that is missing or ill-formed reads as an empty one, and the first is reported then.
// A null counts as absent.
class Reader {
 public:
  // `code` is that of the error which it reports.
  explicit Reader(Json object, std::string code = "bad_request");

  // Present, even if null.
  bool has(const std::string& name) const { return unread_.contains(name); }

  std::optional<std::string> optional_text(const std::string& name);
  std::string text(const std::string& name);
  std::optional<std::vector<std::string>> optional_texts(const std::string& name);
  bool flag(const std::string& name);
  uint64_t integer(const std::string& name, uint64_t most = INT64_MAX);
  // These two are written as text, as in a query.
  std::optional<uint64_t> number(const std::string& name, uint64_t least, uint64_t most);
  // RFC 3339, or a date for its midnight in UTC.
  std::optional<uint64_t> time_ms(const std::string& name);
  // An empty object if it is absent.
  Json object(const std::string& name);
  std::vector<Reader> objects(const std::string& name, size_t most, size_t least = 1);

  // The value of `result`, whose error counts as a fault of the named value.
  template <class T>
  T value_of(const std::string& name, Result<T> result) {
    if (result) return std::move(*result);
    complain(name, ": " + result.error().message);
    return T();
  }
  // Text that `parse` turns into a Result.
  template <class Parse>
  auto parsed(const std::string& name, Parse parse) {
    return value_of(name, parse(text(name)));
  }
  // An encoded value, in hexadecimal.
  template <class T>
  T hex(const std::string& name) {
    const std::optional<Bytes> bytes = from_hex(text(name));
    if (!bytes) complain(name, " must be hexadecimal");
    return value_of(name, decode<T>(bytes.value_or(Bytes())));
  }
  // Applies `read`, which returns a Result, to each item of a list.
  template <class Read>
  auto items(const std::string& name, Read read) {
    std::vector<typename std::invoke_result_t<Read, const Json&>::value_type> values;
    const Json list = take(name);
    if (!list.is_array()) complain(name, " must be a list");
    for (auto item = list.begin(); item != list.end() && !complaint_; ++item) {
      values.push_back(value_of(name, read(*item)));
    }
    return values;
  }

  // Also fails for a value that was never read, since its sender must have meant something by it.
  Result<> check() const;
  // Gives `value` unless there was a fault. Values that were never read are allowed.
  template <class T>
  Result<T> finish(T value) const {
    if (complaint_) return fail(code_, *complaint_);
    return value;
  }

 private:
  Json take(const std::string& name);
  void complain(const std::string& name, const std::string& problem);

  Json unread_;
  std::string code_;
  std::optional<std::string> complaint_;
};

}  // namespace pledger::document
