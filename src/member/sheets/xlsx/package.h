// An .xlsx file is a zip archive of XML parts. libzip unpacks them and Expat parses them, as a
// stream, so that no part is ever in memory whole.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

struct zip;

namespace pledger::sheets::xlsx {

// A small archive may unpack to any size. This bounds the time that one file can take.
inline constexpr size_t kMaxUnpackedBytes = 256 << 20;

// Names are given without their namespace's prefix.
struct Element {
  std::string_view name;
  std::string_view parent;  // Empty for the root.
  const char** attributes;

  std::string_view operator[](std::string_view attribute) const;  // Empty if it is absent.
  bool is_set(std::string_view attribute, bool if_absent = false) const;
  std::optional<double> number(std::string_view attribute) const;
};

// What to do with an element's contents. One that is passed over gets no `on_end` either.
enum class Then : uint8_t { enter, pass_over };

struct Handlers {
  std::function<Then(const Element&)> on_start;
  // Gets the element's name, and the text since the last tag. Returning false stops the reading.
  std::function<bool(std::string_view, const std::string&)> on_end = [](auto, auto&) {
    return true;
  };
};

// Each copy may unpack `kMaxUnpackedBytes` of its own.
class Package {
 public:
  // `file` must outlive the package.
  static Result<Package> open(ByteView file);

  bool has(std::string_view part) const;

  // Errors are `unreadable_workbook` and `too_large`.
  Result<> read(std::string_view part, const Handlers& handlers);

 private:
  std::shared_ptr<zip> archive_;
  std::shared_ptr<std::map<std::string, size_t>> entries_;
  size_t unpacked_bytes_ = 0;
};

// Nothing unless the text is a whole number.
std::optional<size_t> index_in(std::string_view text);

inline bool is_among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

tl::unexpected<Error> damaged();
tl::unexpected<Error> too_large();

}  // namespace pledger::sheets::xlsx
