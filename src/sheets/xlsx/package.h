// An .xlsx file is a zip archive of XML parts. libzip unpacks them and Expat parses them, as a
// stream, so that no part is ever in memory whole.
#pragma once

#include <functional>
#include <memory>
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
  const char** attributes;

  std::string_view operator[](std::string_view attribute) const;  // Empty if it is absent.
};

struct Handlers {
  std::function<void(const Element&)> on_start;
  // Gets the element's name, and the text since the last tag. Returning false stops the reading.
  std::function<bool(std::string_view, const std::string&)> on_end = [](auto, auto&) {
    return true;
  };
};

class Package {
 public:
  // `file` must outlive the package.
  static Result<Package> open(ByteView file);

  // Errors are `unreadable_workbook` and `too_large`.
  Result<> read(const std::string& part, const Handlers& handlers);

 private:
  std::shared_ptr<zip> archive_;
  size_t unpacked_bytes_ = 0;
};

tl::unexpected<Error> damaged();
tl::unexpected<Error> too_large();

}  // namespace pledger::sheets::xlsx
