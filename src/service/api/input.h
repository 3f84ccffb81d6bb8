#pragma once

#include "base/codec.h"
#include "service/api/call.h"

namespace pledger::service {

// Null if the body is not plain JSON, which every reader of fields then refuses.
nlohmann::json body_of(const Call& call);

// The named values of a JSON body or a query. Read them all, then `check` before using any: it
// reports the first that was missing or ill-formed, and any that was never read.
class Input {
 public:
  static Input of_body(const Call& call);
  static Input of_query(const Call& call);
  explicit Input(nlohmann::json object);

  // A null counts as absent.
  std::optional<std::string> optional_text(const std::string& name);
  std::string text(const std::string& name);
  bool flag(const std::string& name);
  // Present, even if null.
  bool has(const std::string& name) const { return unread_.contains(name); }
  std::optional<std::vector<std::string>> optional_texts(const std::string& name);
  std::vector<Input> objects(const std::string& name, size_t most);

  // These two are written as text.
  std::optional<uint64_t> number(const std::string& name, uint64_t least, uint64_t most);
  // RFC 3339, or a date for its midnight in UTC.
  std::optional<uint64_t> time_ms(const std::string& name);

  Result<> check() const;

 private:
  nlohmann::json take(const std::string& name);
  void complain(std::string message);

  nlohmann::json unread_;
  std::optional<std::string> complaint_;
};

// The id that stands in hex in the call's path. Fails with `not_found`, saying that no `kind` has
// it.
template <class Id>
Result<Id> id_in_path(const Call& call, const std::string& kind) {
  return decode<Id>(from_hex(call.parameter).value_or(Bytes{})).map_error([&](const Error&) {
    return Error{"not_found", "no " + kind + " has this id"};
  });
}

}  // namespace pledger::service
