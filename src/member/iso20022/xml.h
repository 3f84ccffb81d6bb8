// Reads XML that anyone may have written, with Expat. A document type is refused, so no entity is
// ever declared, expanded or fetched.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::iso20022 {

inline constexpr size_t kMaxFileBytes = 64 << 20;
inline constexpr size_t kMaxDepth = 64;
inline constexpr size_t kMaxElementsKept = 1'000'000;
inline constexpr size_t kMaxTextBytes = 32 << 10;  // Of one element. The schemas allow far less.

// A path is names with slashes between them, such as "Acct/Id/IBAN".
struct Element {
  std::string name;      // Without its namespace's prefix, since banks differ in those.
  std::string text;      // Each run of white space is one space, and there is none at its ends.
  std::string currency;  // The attribute Ccy.
  size_t line = 0;
  std::vector<Element> children;

  const Element* find(std::string_view path) const;
  std::vector<const Element*> all(std::string_view path) const;
  // The first text that any of the paths has, or nothing.
  std::string text_at(std::initializer_list<std::string_view> paths) const;
  std::vector<std::string> texts_at(std::string_view path) const;
};

// Gets each element as it ends, with its parent as far as that has been read. It returns whether it
// has used the element up, which is then dropped. So a long file is never in memory whole.
using OnElement = std::function<Result<bool>(const Element& element, const Element& parent)>;

// Gives what is left of the root. Errors are `bad_document`, `too_large` and those of `on_element`.
Result<Element> read_xml(ByteView file, const OnElement& on_element);

// A `bad_document` that names the element's line.
tl::unexpected<Error> fault_in(const Element& element, std::string_view problem);

}  // namespace pledger::iso20022
