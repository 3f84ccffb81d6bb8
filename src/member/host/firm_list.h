// A spreadsheet of firms to invite.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::host {

inline constexpr size_t kMaxListBytes = 1 << 20;

struct Firm {
  std::string name;
  std::string label;
  std::string email;  // It is only handed back beside the link.
  bool operator==(const Firm&) const = default;
};

// CSV in UTF-8, or a workbook of one sheet. It has a column of names, and may have labels, emails,
// other columns and a title. A missing label is made from the name. Fails with `bad_rows`, and a
// line for each, unless all is clear.
Result<std::vector<Firm>> read_firms(ByteView file);

}  // namespace pledger::host
