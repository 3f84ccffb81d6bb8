// The styles that a workbook's cells refer to by number.
#pragma once

#include <vector>

#include "sheets/xlsx/number_format.h"
#include "sheets/xlsx/package.h"

namespace pledger::sheets::xlsx {

struct Style {
  std::shared_ptr<const ShownAs> shown_as;
  bool is_struck_out = false;
};

Result<std::vector<Style>> read_styles(Package& package, const std::string& part);

// An attribute's value as an index, or 0 if it is none.
size_t index_in(std::string_view text);

// Whether the element is the one that strikes out a font or a run of text.
bool strikes_out(const Element& element);

}  // namespace pledger::sheets::xlsx
