// Looks for the clerks' amounts and references where they must never be.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "notes/amount.h"
#include "sim/report.h"
#include "store/file_system.h"

namespace pledger::sim {

inline constexpr std::string_view kRefMark = "PLANTED-";  // Every reference starts with it.

class LeakCheck {
 public:
  explicit LeakCheck(Report& report) : report_(report) {}

  // Small amounts are passed over, since other numbers would match them.
  void plant(notes::Amount amount);

  void scan_text(std::string_view text, std::string_view where);
  void scan_bytes(ByteView bytes, std::string_view where);
  void scan_disk(store::FileSystem& disk);

 private:
  void scan_for_refs(std::string_view text, std::string_view where);

  Report& report_;
  absl::flat_hash_set<uint64_t> cents_;
};

}  // namespace pledger::sim
